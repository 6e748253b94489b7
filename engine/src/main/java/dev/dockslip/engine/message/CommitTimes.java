package dev.dockslip.engine.message;

import java.util.ArrayDeque;
import java.util.Iterator;

/**
 * When the undelivered messages of one {@link Outbox} have committed. Nothing is stored, so the
 * times of an earlier leader's messages are unknown, as are most in a long backlog.
 */
final class CommitTimes {
  /** Stands for the time of a message that is not known. */
  static final long UNKNOWN_TIME = 0;

  /** Bounds the memory of an outbox that cannot deliver. */
  private static final int MAX_RANGE_COUNT = 256;

  /**
   * The messages after {@code startSequence}, up to {@code endSequence}.
   *
   * @param isExact if false, {@code time} is that of the first message, and a lower bound
   */
  private record Range(long startSequence, long endSequence, long time, boolean isExact) {}

  private final ArrayDeque<Range> ranges = new ArrayDeque<>(1);
  private long lastSequence;

  CommitTimes(long lastInheritedSequence) {
    lastSequence = lastInheritedSequence;
  }

  /** Records that the further messages up to {@code sequence} have committed at {@code time}. */
  void addCommit(long sequence, long time) {
    if (sequence <= lastSequence) {
      return;
    }
    Range last = ranges.peekLast();
    if (last != null && (last.time() == time || ranges.size() == MAX_RANGE_COUNT)) {
      ranges.removeLast();
      ranges.add(
          new Range(
              last.startSequence(), sequence, last.time(), last.isExact() && last.time() == time));
    } else {
      ranges.add(new Range(lastSequence, sequence, time, /* isExact= */ true));
    }
    lastSequence = sequence;
  }

  void removeMessagesUpTo(long sequence) {
    while (!ranges.isEmpty() && ranges.getFirst().endSequence() <= sequence) {
      ranges.removeFirst();
    }
  }

  /**
   * Returns a lower bound on the times of the messages after {@code sequence}, or the maximum value
   * if there is none.
   */
  long getEarliestTimeAfter(long sequence) {
    if (sequence >= lastSequence) {
      return Long.MAX_VALUE;
    }
    Range first = ranges.peek();
    return first != null && first.startSequence() <= sequence ? first.time() : UNKNOWN_TIME;
  }

  /** Returns a reader that is valid until the next change. */
  Reader createReader() {
    return new Reader();
  }

  /** Looks up increasing sequences in one pass. */
  final class Reader {
    private final Iterator<Range> remainingRanges = ranges.iterator();
    private Range range = new Range(0, 0, UNKNOWN_TIME, /* isExact= */ false);

    /** Returns the commit time of the message with {@code sequence}, or {@link #UNKNOWN_TIME}. */
    long readTime(long sequence) {
      while (range.endSequence() < sequence && remainingRanges.hasNext()) {
        range = remainingRanges.next();
      }
      return range.isExact() && range.startSequence() < sequence && sequence <= range.endSequence()
          ? range.time()
          : UNKNOWN_TIME;
    }
  }
}
