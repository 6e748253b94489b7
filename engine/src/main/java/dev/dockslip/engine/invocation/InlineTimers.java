package dev.dockslip.engine.invocation;

import dev.dockslip.engine.journal.RowWriter;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import java.util.Arrays;

/**
 * The timers in a key's main row. They stay encoded, so an invocation allocates nothing for those
 * that it does not use, and a changed timer keeps its offset, so the row's delta is small.
 */
final class InlineTimers {
  private static final int MAX_COUNT = 64;

  /** Bounds what each invocation copies. */
  private static final int MAX_BYTES = 2048;

  private byte[] bytes = RowWriter.EMPTY_VALUE;

  /** Timer {@code n} lies between the offsets {@code n} and {@code n + 1}. */
  private int[] offsets = {0};

  private long[] dueTimes = {};
  private int count;

  InlineTimers() {}

  /** Reads a list of {@link Trigger.Timer#writeFields}. */
  InlineTimers(ByteReader reader) {
    count = reader.readVarintAsInt();
    offsets = new int[count + 1];
    dueTimes = new long[count];
    int startOffset = reader.getOffset();
    for (int index = 0; index < count; index++) {
      reader.skip(reader.readVarintAsInt());
      dueTimes[index] = reader.readVarint() & ~Trigger.Timer.PAYLOAD_MARK;
      reader.skip(reader.readVarintAsInt());
      offsets[index + 1] = reader.getOffset() - startOffset;
    }
    bytes = reader.copySince(startOffset);
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarint(count).writeRaw(bytes, 0, offsets[count]);
  }

  int getCount() {
    return count;
  }

  long getDueTime(int index) {
    return dueTimes[index];
  }

  Trigger.Timer get(int index) {
    return Trigger.Timer.readFields(openReader(index));
  }

  /** Returns the index of timer {@code name}, or -1. */
  int findIndex(String name) {
    byte[] field = new ByteWriter().writeString(name).toByteArray();
    for (int index = 0; index < count; index++) {
      int endOffset = Math.min(offsets[index] + field.length, offsets[count]);
      if (Arrays.equals(bytes, offsets[index], endOffset, field, 0, field.length)) {
        return index;
      }
    }
    return -1;
  }

  /** Returns the index of the earliest timer, or -1. Of equal ones, it is the one set first. */
  int findFirstIndex() {
    int first = -1;
    for (int index = 0; index < count; index++) {
      if (first < 0 || dueTimes[index] < dueTimes[first]) {
        first = index;
      }
    }
    return first;
  }

  /**
   * Stores {@code timer}, or returns false if it does not fit. Either way, the timer at {@code
   * replacedIndex} is removed, unless that is -1.
   */
  boolean tryPut(int replacedIndex, Trigger.Timer timer) {
    ByteWriter encoded = new ByteWriter();
    timer.writeFields(encoded);
    int index = replacedIndex;
    if (index >= 0 && (!fits(index, encoded) || hasDueTimeAfter(index, timer.dueTime()))) {
      remove(index);
      index = -1;
    }
    if (index < 0) {
      if (count >= MAX_COUNT || offsets[count] + encoded.getSize() > MAX_BYTES) {
        return false;
      }
      index = count++;
      offsets = Arrays.copyOf(offsets, count + 1);
      offsets[count] = offsets[index];
      dueTimes = Arrays.copyOf(dueTimes, count);
    }
    resize(index, encoded.getSize());
    System.arraycopy(encoded.getBuffer(), 0, bytes, offsets[index], encoded.getSize());
    dueTimes[index] = timer.dueTime();
    return true;
  }

  void remove(int index) {
    resize(index, 0);
    System.arraycopy(offsets, index + 1, offsets, index, count - index);
    count--;
    System.arraycopy(dueTimes, index + 1, dueTimes, index, count - index);
  }

  void clear() {
    count = 0;
  }

  private boolean fits(int index, ByteWriter replacement) {
    return offsets[count] - getLength(index) + replacement.getSize() <= MAX_BYTES;
  }

  private boolean hasDueTimeAfter(int index, long dueTime) {
    for (int later = index + 1; later < count; later++) {
      if (dueTimes[later] == dueTime) {
        return true;
      }
    }
    return false;
  }

  private void resize(int index, int length) {
    int distance = length - getLength(index);
    if (distance == 0) {
      return;
    }
    int nextOffset = offsets[index + 1];
    bytes = Arrays.copyOf(bytes, offsets[count] + Math.max(0, distance));
    System.arraycopy(bytes, nextOffset, bytes, nextOffset + distance, offsets[count] - nextOffset);
    for (int later = index + 1; later <= count; later++) {
      offsets[later] += distance;
    }
  }

  private int getLength(int index) {
    return offsets[index + 1] - offsets[index];
  }

  private ByteReader openReader(int index) {
    return new ByteReader(bytes, offsets[index], getLength(index));
  }
}
