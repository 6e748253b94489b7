package dev.dockslip.engine.input;

import dev.dockslip.engine.input.InputAdmission.QueuedRequest;
import dev.dockslip.engine.scheduler.CreditIssuer;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The queued requests of {@linkplain CreditIssuer#isLight light} clients. In a long queue, they
 * overtake those of other connections and keys, so each connection's and each key's order stays
 * that of arrival. They do so in passes, between which the oldest request advances. See
 * journal/light-senders.md.
 */
final class LightRequests {
  /** A shorter queue is not worth indexing by key. */
  private static final long MIN_OVERTAKEN_WAIT_NANOS = CreditIssuer.TARGET_QUEUE_NANOS / 4;

  /** Bounds the cost of the requests that cannot overtake yet. */
  private static final int STEPS_PER_RECHECK = 16;

  private final Iterable<QueuedRequest> queue;
  private final QueuedArrivals arrivals;

  /** May include requests that have been admitted in order. */
  private final ArrayDeque<QueuedRequest> requests = new ArrayDeque<>();

  /** How many of {@link #requests} belong to the current pass. */
  private int remainingCount;

  private int stepsUntilPass;

  LightRequests(Iterable<QueuedRequest> queue, QueuedArrivals arrivals) {
    this.queue = queue;
    this.arrivals = arrivals;
  }

  void addRequest(QueuedRequest request) {
    requests.add(request);
    stepsUntilPass = 0;
  }

  /** Counts a step of the oldest request, after which a pass may check each request once. */
  void countInOrderStep() {
    if (--stepsUntilPass > 0) {
      return;
    }
    stepsUntilPass = STEPS_PER_RECHECK;
    while (!requests.isEmpty() && requests.element().arrival().isRemoved) {
      requests.remove();
    }
    remainingCount = requests.size();
  }

  /** Returns the pass's next request that may run before the rest of {@code oldest}, or null. */
  @Nullable QueuedRequest pollOvertakingRequest(QueuedRequest oldest, long nowNanos) {
    while (remainingCount > 0 && nowNanos - oldest.arrivalNanos() >= MIN_OVERTAKEN_WAIT_NANOS) {
      remainingCount--;
      QueuedRequest request = requests.remove();
      if (request.arrival().isRemoved) {
        continue;
      }
      if (mayOvertake(request, oldest)) {
        return request;
      }
      requests.add(request);
    }
    return null;
  }

  private boolean mayOvertake(QueuedRequest request, QueuedRequest oldest) {
    return request.sender().isNextRequest(request.senderRequestIndex())
        && !request.arrival().equals(oldest.arrival())
        && request.keyBatch().pollLoaded()
        && arrivals.isFirstOfItsKeys(request.arrival())
        && isFirstOfItsConnectionAndProducer(request);
  }

  /** Takes linear time, so the cheaper check of the sender's order comes first. */
  private boolean isFirstOfItsConnectionAndProducer(QueuedRequest request) {
    String producerName = request.getProducerName();
    for (QueuedRequest queued : queue) {
      // An earlier batch may have begun, and its producer may have another connection by now.
      if (queued.caller().session().equals(request.caller().session())
          || (producerName != null && producerName.equals(queued.getProducerName()))) {
        return queued.arrival().equals(request.arrival());
      }
    }
    return false;
  }
}
