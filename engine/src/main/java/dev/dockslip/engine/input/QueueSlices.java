package dev.dockslip.engine.input;

import dev.dockslip.engine.input.InputAdmission.QueuedRequest;
import dev.dockslip.engine.scheduler.CreditIssuer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Shares a queue that holds far more work than credit intends, as when a sender's inputs become
 * expensive. Time slices of the oldest request alternate with slices of other connections'
 * requests, least served sender first. The order of each connection, producer and key stays that of
 * arrival. See journal/bugs/LIMIT-F6-stale-window.md.
 */
final class QueueSlices {
  private static final long MIN_OVERTAKEN_WAIT_NANOS = 3 * CreditIssuer.TARGET_QUEUE_NANOS;
  private static final long SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final Iterable<QueuedRequest> queue;
  private final QueuedArrivals arrivals;
  private final LongSupplier nanoClock;
  private final ArrayDeque<QueuedRequest> candidates = new ArrayDeque<>();
  private boolean isOldestSlice = true;
  private long sliceEndNanos;

  QueueSlices(Iterable<QueuedRequest> queue, QueuedArrivals arrivals, LongSupplier nanoClock) {
    this.queue = queue;
    this.arrivals = arrivals;
    this.nanoClock = nanoClock;
    sliceEndNanos = nanoClock.getAsLong();
  }

  /** Returns a request that may run before {@code oldest} until the slice is over, or null. */
  @Nullable QueuedRequest pollOvertakingRequest(QueuedRequest oldest, long roundNanos) {
    if (roundNanos - oldest.arrivalNanos() < MIN_OVERTAKEN_WAIT_NANOS) {
      candidates.clear();
      return null;
    }
    long nowNanos = nanoClock.getAsLong();
    boolean isOver = nowNanos - sliceEndNanos >= 0;
    if (isOldestSlice) {
      if (!isOver) {
        return null;
      }
      listCandidates();
      isOldestSlice = false;
      sliceEndNanos = nowNanos + SLICE_NANOS;
    } else if (isOver) {
      candidates.clear();
    }
    while (!candidates.isEmpty()) {
      QueuedRequest request = candidates.remove();
      if (!request.arrival().isRemoved
          && !request.arrival().equals(oldest.arrival())
          && request.keyBatch().pollLoaded()
          && arrivals.isFirstOfItsKeys(request.arrival())) {
        return request;
      }
    }
    isOldestSlice = true;
    sliceEndNanos = nowNanos + SLICE_NANOS;
    return null;
  }

  boolean isSliceOver() {
    return nanoClock.getAsLong() - sliceEndNanos >= 0;
  }

  private void listCandidates() {
    Set<Session> sessions = new HashSet<>();
    Set<String> producerNames = new HashSet<>();
    List<QueuedRequest> requests = new ArrayList<>();
    for (QueuedRequest request : queue) {
      String producerName = request.getProducerName();
      boolean isFirstOfProducer = producerName == null || producerNames.add(producerName);
      if (sessions.add(request.caller().session())
          && isFirstOfProducer
          && request.pacingNanos() == 0) {
        requests.add(request);
      }
    }
    requests.sort(Comparator.comparingDouble(request -> request.sender().getRecentNanos()));
    candidates.addAll(requests);
  }
}
