package dev.dockslip.client;

import dev.dockslip.protocol.message.AnnouncedInput;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;

/**
 * Tells a partition which keys have input in the buffer of a producer that is behind, so that their
 * timers wait for that input. One request is in flight at a time.
 */
final class InputAnnouncer {
  /** A producer is behind once an input has not been accepted for this long. */
  private static final long MIN_LAG_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Router router;
  private final Route route;
  private final ProducerSession session;
  private final SubmitThrottle throttle;

  /** Lists the unaccepted inputs after a position, in order. */
  private final LongFunction<List<PendingInput>> inputLister;

  private long announcedPosition;
  private long retryTimeNanos;
  private boolean isInFlight;

  InputAnnouncer(
      Router router,
      Route route,
      ProducerSession session,
      SubmitThrottle throttle,
      LongFunction<List<PendingInput>> inputLister) {
    this.router = router;
    this.route = route;
    this.session = session;
    this.throttle = throttle;
    this.inputLister = inputLister;
    retryTimeNanos = router.getLoop().getNanoTime();
  }

  boolean canAnnounce() {
    return route.isConnected()
        && router.getPlacement().formatVersion() >= Request.AnnounceInputs.MIN_FORMAT_VERSION;
  }

  /** Announces the new inputs, if {@code oldestInput} has waited long enough. */
  void announceIfBehind(PendingInput oldestInput, long nowNanos) {
    if (nowNanos - oldestInput.getSubmitTimeNanos() >= MIN_LAG_NANOS
        && nowNanos - retryTimeNanos >= 0
        && !isInFlight
        && canAnnounce()) {
      List<PendingInput> inputs = inputLister.apply(announcedPosition);
      // The answer to an empty announcement may widen the window.
      if (!inputs.isEmpty() || throttle.isWindowFull()) {
        sendPage(inputs, 0);
      }
    }
  }

  /** A leader keeps announcements only for its term, and for the life of the connection. */
  void onRouteReset() {
    announcedPosition = 0;
    isInFlight = false;
    retryTimeNanos = router.getLoop().getNanoTime();
  }

  private void sendPage(List<PendingInput> inputs, int startIndex) {
    int endIndex = Math.min(inputs.size(), startIndex + Request.AnnounceInputs.MAX_INPUT_COUNT);
    isInFlight = true;
    List<AnnouncedInput> page = new ArrayList<>(endIndex - startIndex);
    for (PendingInput input : inputs.subList(startIndex, endIndex)) {
      page.add(AnnouncedInput.fromInput(input.getInput()));
    }
    ProducerIdentity identity = session.getIdentity();
    route.send(
        new Request.AnnounceInputs(route.getPartition(), identity.name(), identity.epoch(), page),
        response -> {
          isInFlight = false;
          if (response instanceof Response.InputsAnnounced answer) {
            throttle.recordAnswer(answer.spillableBytes());
            if (!page.isEmpty()) {
              announcedPosition = inputs.get(endIndex - 1).getPosition();
            }
            if (endIndex < inputs.size()) {
              sendPage(inputs, endIndex);
            }
          } else {
            // The batches themselves report any failure that matters to the producer.
            retryTimeNanos = router.getLoop().getNanoTime() + RETRY_DELAY_NANOS;
          }
        });
  }
}
