package dev.dockslip.engine.leader;

import dev.dockslip.engine.journal.KeyId;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Tells when the inputs that a key has yet to receive arrived. It mirrors the queue of {@link
 * InputAdmission}, and indexes a request by key only once a lookup needs it.
 */
final class QueuedArrivals {
  private record Arrival(long time, List<KeyId> keyIds) {}

  private final ArrayDeque<Arrival> indexedArrivals = new ArrayDeque<>();
  private final ArrayDeque<Arrival> unindexedArrivals = new ArrayDeque<>();
  private final Map<KeyId, ArrayDeque<Arrival>> arrivalsByKey = new HashMap<>();

  /** Every request that arrived before this time on the timer clock has been added. */
  private long handledTime;

  QueuedArrivals(long handledTime) {
    this.handledTime = handledTime;
  }

  void advanceHandledTime(long time) {
    handledTime = Math.max(handledTime, time);
  }

  long getHandledTime() {
    return handledTime;
  }

  void addRequest(long arrivalTime, List<KeyId> keyIds) {
    unindexedArrivals.add(new Arrival(arrivalTime, keyIds));
    advanceHandledTime(arrivalTime);
  }

  void removeOldestRequest() {
    if (indexedArrivals.isEmpty()) {
      unindexedArrivals.remove();
      return;
    }
    for (KeyId keyId : indexedArrivals.remove().keyIds()) {
      arrivalsByKey.computeIfPresent(
          keyId,
          (_, arrivals) -> {
            arrivals.remove();
            return arrivals.isEmpty() ? null : arrivals;
          });
    }
  }

  /** Returns a lower bound on the arrival time of the next input of {@code keyId}. */
  long findNextArrivalTime(KeyId keyId) {
    while (!unindexedArrivals.isEmpty()) {
      Arrival arrival = unindexedArrivals.remove();
      indexedArrivals.add(arrival);
      for (KeyId queuedKeyId : arrival.keyIds()) {
        arrivalsByKey.computeIfAbsent(queuedKeyId, _ -> new ArrayDeque<>(1)).add(arrival);
      }
    }
    ArrayDeque<Arrival> arrivals = arrivalsByKey.get(keyId);
    return arrivals == null ? handledTime : arrivals.element().time();
  }
}
