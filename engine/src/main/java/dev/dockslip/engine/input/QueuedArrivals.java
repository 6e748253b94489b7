package dev.dockslip.engine.input;

import dev.dockslip.engine.journal.KeyId;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

/**
 * Tells when the inputs that a key has yet to receive arrived. It mirrors the queue of {@link
 * InputAdmission} in the order of arrival, and indexes a request by key only once a lookup needs
 * it.
 */
public final class QueuedArrivals {
  /** A queued request. */
  static final class Arrival {
    final long sequence;
    final long time;
    final List<KeyId> keyIds;
    final boolean hasMessages;

    /**
     * Whether the input at an index has been accepted from another request, so nothing waits for
     * it.
     */
    final IntPredicate isDuplicate;

    int admittedCount;
    boolean isIndexed;
    boolean isRemoved;

    Arrival(
        long sequence,
        long time,
        List<KeyId> keyIds,
        boolean hasMessages,
        IntPredicate isDuplicate) {
      this.hasMessages = hasMessages;
      this.sequence = sequence;
      this.isDuplicate = isDuplicate;
      this.time = time;
      this.keyIds = keyIds;
    }
  }

  private record QueuedInput(Arrival arrival, int index) {}

  private final ArrayDeque<Arrival> indexedArrivals = new ArrayDeque<>();
  private final ArrayDeque<Arrival> unindexedArrivals = new ArrayDeque<>();
  private final Map<KeyId, ArrayDeque<QueuedInput>> inputsByKey = new HashMap<>();

  /** Every request that arrived before this time has been added. */
  private long handledTime;

  private long requestCount;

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

  Arrival addRequest(
      long arrivalTime, List<KeyId> keyIds, boolean hasMessages, IntPredicate isDuplicate) {
    Arrival arrival = new Arrival(requestCount++, arrivalTime, keyIds, hasMessages, isDuplicate);
    unindexedArrivals.add(arrival);
    advanceHandledTime(arrivalTime);
    return arrival;
  }

  /**
   * Removes the next input of {@code arrival}, which is the oldest or {@link #isFirstOfItsKeys}.
   */
  void removeNextInput(Arrival arrival) {
    if (arrival.isIndexed) {
      removeFromIndex(arrival, arrival.admittedCount);
    }
    arrival.admittedCount++;
  }

  /** Removes {@code arrival}, which is the oldest or {@link #isFirstOfItsKeys}. */
  void removeRequest(Arrival arrival) {
    arrival.isRemoved = true;
    if (!arrival.isIndexed) {
      unindexedArrivals.remove();
      return;
    }
    while (arrival.admittedCount < arrival.keyIds.size()) {
      removeNextInput(arrival);
    }
    while (!indexedArrivals.isEmpty() && indexedArrivals.element().isRemoved) {
      indexedArrivals.remove();
    }
  }

  /** Returns whether no earlier request has an input for any key of {@code arrival}. */
  boolean isFirstOfItsKeys(Arrival arrival) {
    indexArrivals();
    return arrival.keyIds.stream()
        .map(inputsByKey::get)
        .allMatch(
            inputs -> inputs == null || inputs.element().arrival().sequence >= arrival.sequence);
  }

  /** Returns whether a new input of {@code keyId} that arrived before {@code time} is queued. */
  public boolean hasInputBefore(KeyId keyId, long time) {
    return getOldestTime() < time && findNextQueuedTime(keyId) < time;
  }

  /** Like {@link #hasInputBefore}, without the messages between keys. */
  public boolean hasClientInputBefore(KeyId keyId, long time) {
    return hasInputBefore(keyId, time)
        && inputsByKey.getOrDefault(keyId, new ArrayDeque<>(0)).stream()
            .takeWhile(input -> input.arrival().time < time)
            .anyMatch(
                input ->
                    !input.arrival().hasMessages
                        && !input.arrival().isDuplicate.test(input.index()));
  }

  /** Returns when the first queued new input of {@code keyId} arrived, or else the handled time. */
  public long findNextQueuedTime(KeyId keyId) {
    indexArrivals();
    ArrayDeque<QueuedInput> inputs = inputsByKey.get(keyId);
    while (inputs != null && !inputs.isEmpty()) {
      QueuedInput input = inputs.element();
      if (!input.arrival().isDuplicate.test(input.index())) {
        return input.arrival().time;
      }
      inputs.remove();
    }
    inputsByKey.remove(keyId);
    return handledTime;
  }

  private void indexArrivals() {
    while (!unindexedArrivals.isEmpty()) {
      Arrival arrival = unindexedArrivals.remove();
      arrival.isIndexed = true;
      indexedArrivals.add(arrival);
      for (int index = arrival.admittedCount; index < arrival.keyIds.size(); index++) {
        inputsByKey
            .computeIfAbsent(arrival.keyIds.get(index), _ -> new ArrayDeque<>(1))
            .add(new QueuedInput(arrival, index));
      }
    }
  }

  /** A lookup may have removed the input as a duplicate. */
  private void removeFromIndex(Arrival arrival, int index) {
    inputsByKey.computeIfPresent(
        arrival.keyIds.get(index),
        (_, inputs) -> {
          if (inputs.element().equals(new QueuedInput(arrival, index))) {
            inputs.remove();
          }
          return inputs.isEmpty() ? null : inputs;
        });
  }
}
