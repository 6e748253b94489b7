package dev.dockslip.engine.input;

import dev.dockslip.engine.journal.KeyId;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Tells when the inputs that a key has yet to receive arrived. It mirrors the queue of {@link
 * InputAdmission}, and indexes a request by key only once a lookup needs it.
 */
public final class QueuedArrivals {
  private static final class Arrival {
    final long time;
    final List<KeyId> keyIds;
    int admittedCount;

    Arrival(long time, List<KeyId> keyIds) {
      this.time = time;
      this.keyIds = keyIds;
    }

    List<KeyId> getWaitingKeyIds() {
      return keyIds.subList(admittedCount, keyIds.size());
    }
  }

  private final ArrayDeque<Arrival> indexedArrivals = new ArrayDeque<>();
  private final ArrayDeque<Arrival> unindexedArrivals = new ArrayDeque<>();
  private final Map<KeyId, ArrayDeque<Arrival>> arrivalsByKey = new HashMap<>();

  /** Every request that arrived before this time has been added. */
  private long handledTime;

  public QueuedArrivals(long handledTime) {
    this.handledTime = handledTime;
  }

  public void advanceHandledTime(long time) {
    handledTime = Math.max(handledTime, time);
  }

  /** Returns when the oldest queued request arrived, or {@link Long#MAX_VALUE} if there is none. */
  public long getOldestTime() {
    Arrival oldest = indexedArrivals.isEmpty() ? unindexedArrivals.peek() : indexedArrivals.peek();
    return oldest == null ? Long.MAX_VALUE : oldest.time;
  }

  void addRequest(long arrivalTime, List<KeyId> keyIds) {
    unindexedArrivals.add(new Arrival(arrivalTime, keyIds));
    advanceHandledTime(arrivalTime);
  }

  /** Removes the first input of the oldest request. */
  void removeOldestInput() {
    Arrival oldest = indexedArrivals.peek();
    if (oldest == null) {
      unindexedArrivals.element().admittedCount++;
    } else {
      removeFromIndex(oldest.keyIds.get(oldest.admittedCount++));
    }
  }

  void removeOldestRequest() {
    if (indexedArrivals.isEmpty()) {
      unindexedArrivals.remove();
    } else {
      indexedArrivals.remove().getWaitingKeyIds().forEach(this::removeFromIndex);
    }
  }

  /** Returns whether an input of {@code keyId} that arrived before {@code time} is queued. */
  public boolean hasInputBefore(KeyId keyId, long time) {
    return getOldestTime() < time && findNextQueuedTime(keyId) < time;
  }

  /** Returns when the first queued input of {@code keyId} arrived, or else the handled time. */
  public long findNextQueuedTime(KeyId keyId) {
    while (!unindexedArrivals.isEmpty()) {
      Arrival arrival = unindexedArrivals.remove();
      indexedArrivals.add(arrival);
      for (KeyId queuedKeyId : arrival.getWaitingKeyIds()) {
        arrivalsByKey.computeIfAbsent(queuedKeyId, _ -> new ArrayDeque<>(1)).add(arrival);
      }
    }
    ArrayDeque<Arrival> arrivals = arrivalsByKey.get(keyId);
    return arrivals == null ? handledTime : arrivals.element().time;
  }

  private void removeFromIndex(KeyId keyId) {
    arrivalsByKey.computeIfPresent(
        keyId,
        (_, arrivals) -> {
          arrivals.remove();
          return arrivals.isEmpty() ? null : arrivals;
        });
  }
}
