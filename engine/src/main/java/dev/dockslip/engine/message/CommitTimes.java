package dev.dockslip.engine.message;

import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import java.util.ArrayDeque;
import java.util.Iterator;

/**
 * When the undelivered messages of one {@link Outbox} have committed. Only a planned handover
 * stores the times. After a failover, as for most messages in a long backlog, only bounds are
 * known.
 */
final class CommitTimes {
  /** Stands for the time of a message that is not known. */
  static final long UNKNOWN_TIME = 0;

  /** Bounds the memory of an outbox that cannot deliver. */
  private static final int MAX_RANGE_COUNT = 256;

  /**
   * The messages after {@code startSequence}, up to {@code endSequence}, which have committed from
   * {@code earliestTime} to {@code latestTime}.
   */
  private record Range(long startSequence, long endSequence, long earliestTime, long latestTime) {
    boolean isExact() {
      return earliestTime == latestTime;
    }
  }

  private final ArrayDeque<Range> ranges = new ArrayDeque<>(1);
  private long lastSequence;

  CommitTimes(long acknowledgedSequence) {
    lastSequence = acknowledgedSequence;
  }

  /** Records that the further messages up to {@code sequence} have committed at {@code time}. */
  void addCommit(long sequence, long time) {
    addRange(sequence, time, time);
  }

  /** Like {@link #addCommit}, for messages that have committed no later than {@code latestTime}. */
  void addInheritedMessages(long sequence, long latestTime) {
    addRange(sequence, UNKNOWN_TIME, latestTime);
  }

  /** Adds the ranges in {@code row}, which is a result of {@link #encode}. */
  void addStoredRanges(byte[] row) {
    for (ByteReader reader = new ByteReader(row); reader.hasRemaining(); ) {
      long startSequence = reader.readVarint();
      long endSequence = reader.readVarint();
      long earliestTime = reader.readVarint();
      long latestTime = reader.readVarint();
      addInheritedMessages(startSequence, latestTime);
      addRange(endSequence, earliestTime, latestTime);
    }
  }

  boolean isEmpty() {
    return ranges.isEmpty();
  }

  byte[] encode() {
    ByteWriter writer = new ByteWriter();
    for (Range range : ranges) {
      writer
          .writeVarint(range.startSequence())
          .writeVarint(range.endSequence())
          .writeVarint(range.earliestTime())
          .writeVarint(range.latestTime());
    }
    return writer.toByteArray();
  }

  private void addRange(long sequence, long earliestTime, long latestTime) {
    if (sequence <= lastSequence) {
      return;
    }
    Range last = ranges.peekLast();
    if (last != null
        && (ranges.size() == MAX_RANGE_COUNT
            || (last.earliestTime() == earliestTime && last.latestTime() == latestTime))) {
      ranges.removeLast();
      ranges.add(
          new Range(
              last.startSequence(),
              sequence,
              Math.min(last.earliestTime(), earliestTime),
              Math.max(last.latestTime(), latestTime)));
    } else {
      ranges.add(new Range(lastSequence, sequence, earliestTime, latestTime));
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
    return first != null && first.startSequence() <= sequence ? first.earliestTime() : UNKNOWN_TIME;
  }

  /** Returns a reader that is valid until the next change. */
  Reader createReader() {
    return new Reader();
  }

  /** Looks up increasing sequences in one pass. */
  final class Reader {
    private final Iterator<Range> remainingRanges = ranges.iterator();
    private Range range = new Range(0, 0, UNKNOWN_TIME, UNKNOWN_TIME);

    /**
     * Returns the commit time of the message with {@code sequence}, or else a negated upper bound,
     * or else {@link #UNKNOWN_TIME}.
     */
    long readTime(long sequence) {
      while (range.endSequence() < sequence && remainingRanges.hasNext()) {
        range = remainingRanges.next();
      }
      if (sequence <= range.startSequence() || sequence > range.endSequence()) {
        return UNKNOWN_TIME;
      }
      return range.isExact() ? range.latestTime() : -range.latestTime();
    }
  }
}
