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
 * timers wait for that input.
 */
final class InputAnnouncer {
  /** A producer is behind once an input has not been accepted for this long. */
  private static final long MIN_LAG_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A round trip has to announce more inputs than the batches in flight can hold. */
  private static final int MAX_IN_FLIGHT_COUNT = 16;

  private final Router router;
  private final Route route;
  private final ProducerSession session;

  /** Lists the unaccepted inputs after a position, in order. */
  private final LongFunction<List<PendingInput>> inputLister;

  private long announcedPosition;
  private long retryTimeNanos;
  private int inFlightCount;

  InputAnnouncer(
      Router router,
      Route route,
      ProducerSession session,
      LongFunction<List<PendingInput>> inputLister) {
    this.router = router;
    this.route = route;
    this.session = session;
    this.inputLister = inputLister;
    retryTimeNanos = router.getLoop().getNanoTime();
  }

  /** Announces the new inputs, if {@code oldestInput} has waited long enough. */
  void announceIfBehind(PendingInput oldestInput, long nowNanos) {
    if (nowNanos - oldestInput.getSubmitTimeNanos() >= MIN_LAG_NANOS
        && nowNanos - retryTimeNanos >= 0
        && inFlightCount == 0
        && route.isConnected()) {
      List<PendingInput> inputs = inputLister.apply(announcedPosition);
      if (!inputs.isEmpty()) {
        sendPages(inputs, 0);
      }
    }
  }

  /** A leader keeps announcements only for its term, and for the life of the connection. */
  void onRouteReset() {
    announcedPosition = 0;
    inFlightCount = 0;
    retryTimeNanos = router.getLoop().getNanoTime();
  }

  /** Sends the pages from {@code startIndex} on. The last answer to a group starts the next. */
  private void sendPages(List<PendingInput> inputs, int startIndex) {
    int pageSize = Request.AnnounceInputs.MAX_INPUT_COUNT;
    int endIndex = Math.min(inputs.size(), startIndex + MAX_IN_FLIGHT_COUNT * pageSize);
    Runnable onLastAnswer =
        () -> {
          if (endIndex < inputs.size()) {
            sendPages(inputs, endIndex);
          }
        };
    for (int index = startIndex; index < endIndex; index += pageSize) {
      sendPage(inputs.subList(index, Math.min(endIndex, index + pageSize)), onLastAnswer);
    }
  }

  private void sendPage(List<PendingInput> inputs, Runnable onLastAnswer) {
    List<AnnouncedInput> page = new ArrayList<>(inputs.size());
    for (PendingInput input : inputs) {
      page.add(AnnouncedInput.fromInput(input.getInput()));
    }
    ProducerIdentity identity = session.getIdentity();
    inFlightCount++;
    route.send(
        new Request.AnnounceInputs(route.getPartition(), identity.name(), identity.epoch(), page),
        response -> {
          inFlightCount--;
          long nowNanos = router.getLoop().getNanoTime();
          if (!(response instanceof Response.Done)) {
            // The batches themselves report any failure that matters to the producer.
            retryTimeNanos = nowNanos + RETRY_DELAY_NANOS;
          } else if (nowNanos - retryTimeNanos >= 0) {
            announcedPosition = page.get(page.size() - 1).position();
            if (inFlightCount == 0) {
              onLastAnswer.run();
            }
          }
        });
  }
}
