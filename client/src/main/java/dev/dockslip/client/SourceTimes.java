package dev.dockslip.client;

import java.util.Map;
import java.util.TreeMap;

/**
 * The times that a lagging source has declared. Each holds until the inputs that were submitted
 * under it have been accepted. Thread-safe.
 */
final class SourceTimes {
  /** The time of a source that does not lag. */
  static final long NO_TIME = Long.MAX_VALUE;

  /** The former times, by the last position to which they apply. Both increase. */
  private final TreeMap<Long, Long> timesByLastPosition = new TreeMap<>();

  private long currentTimeMillis = NO_TIME;

  /** Declares {@code timeMillis} for the inputs after {@code lastPosition}. */
  synchronized void setTime(long lastPosition, long timeMillis) {
    if (timeMillis > currentTimeMillis) {
      while (!timesByLastPosition.isEmpty()
          && timesByLastPosition.lastEntry().getValue() >= currentTimeMillis) {
        timesByLastPosition.pollLastEntry();
      }
      timesByLastPosition.putIfAbsent(lastPosition, currentTimeMillis);
    }
    currentTimeMillis = timeMillis;
  }

  /** Returns the earliest time of the inputs from {@code position} on, including future ones. */
  synchronized long findEarliestTime(long position) {
    Map.Entry<Long, Long> entry = timesByLastPosition.ceilingEntry(position);
    return entry == null ? currentTimeMillis : Math.min(currentTimeMillis, entry.getValue());
  }

  synchronized void removeTimesUpTo(long position) {
    timesByLastPosition.headMap(position, /* inclusive= */ true).clear();
  }
}
