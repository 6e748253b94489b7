package dev.dockslip.engine.key;

import java.util.ArrayDeque;

/**
 * The earliest submit time among the items that have been read from the front of one inbox. Each
 * item is read once, however many timers fire ahead of it.
 */
final class InboxTimes {
  private record ItemTime(long sequence, long time) {}

  /** The items that are earlier than all read ones behind them. Both fields increase. */
  private final ArrayDeque<ItemTime> minima = new ArrayDeque<>();

  private long endSequence;
  private long unreadWatermark;

  /** Returns the sequence of the first unread item. */
  long getEndSequence() {
    return endSequence;
  }

  int getSize() {
    return minima.size();
  }

  /** Returns a lower bound on the submit times of the unread and the future items. */
  long getUnreadWatermark() {
    return unreadWatermark;
  }

  /** Returns the earliest time of the read items, up to {@code maxTime}. */
  long getEarliestTime(long maxTime) {
    return minima.isEmpty() ? maxTime : Math.min(maxTime, minima.getFirst().time());
  }

  /** Adds the item at {@link #getEndSequence}. */
  void addItem(KeyStore.InboxItem item) {
    while (!minima.isEmpty() && minima.getLast().time() >= item.earliestTime()) {
      minima.removeLast();
    }
    minima.add(new ItemTime(endSequence++, item.earliestTime()));
    unreadWatermark = item.watermark();
  }

  void removeItemsBefore(long sequence) {
    while (!minima.isEmpty() && minima.getFirst().sequence() < sequence) {
      minima.removeFirst();
    }
    if (endSequence <= sequence) {
      endSequence = sequence;
      unreadWatermark = 0;
    }
  }
}
