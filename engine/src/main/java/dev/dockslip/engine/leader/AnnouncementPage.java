package dev.dockslip.engine.leader;

import dev.dockslip.protocol.message.AnnouncedInput;
import java.util.Arrays;

/** Consecutive announced inputs of one producer, which can be searched by position and key hash. */
final class AnnouncementPage {
  private static final int MAX_INPUT_COUNT = 4096;
  private static final long INDEX_MASK = MAX_INPUT_COUNT - 1;

  /** The approximate heap size of a page without inputs, and of its producer's entry. */
  private static final int OVERHEAD_BYTES = 1024;

  private long[] positions = new long[1];
  private long[] times = new long[1];

  /** The key hashes, with the index of their input in the low bits. Sorted on demand. */
  private long[] indexedHashes = new long[1];

  private int inputCount;
  private boolean isSorted;

  boolean isFull() {
    return inputCount == MAX_INPUT_COUNT;
  }

  long getUsedBytes() {
    return OVERHEAD_BYTES + 3L * Long.BYTES * positions.length;
  }

  /** Adds an input whose position exceeds the others, and that was announced at {@code time}. */
  void addInput(AnnouncedInput input, long time) {
    if (inputCount == positions.length) {
      positions = Arrays.copyOf(positions, 2 * inputCount);
      times = Arrays.copyOf(times, 2 * inputCount);
      indexedHashes = Arrays.copyOf(indexedHashes, 2 * inputCount);
    }
    positions[inputCount] = input.position();
    times[inputCount] = time;
    indexedHashes[inputCount] = (input.keyHash() & ~INDEX_MASK) | inputCount;
    inputCount++;
    isSorted = false;
  }

  long getLastPosition() {
    return positions[inputCount - 1];
  }

  long getPosition(int index) {
    return positions[index];
  }

  long getTime(int index) {
    return times[index];
  }

  /** Returns the index of the input at {@code position}, or a negative number. */
  int findPosition(long position) {
    return Arrays.binarySearch(positions, 0, inputCount, position);
  }

  /** Returns the index of the first input with {@code keyHash} after {@code position}, or -1. */
  int findKeyAfter(long keyHash, long position) {
    if (position >= getLastPosition()) {
      return -1;
    }
    if (!isSorted) {
      Arrays.sort(indexedHashes, 0, inputCount);
      isSorted = true;
    }
    long hashBits = keyHash & ~INDEX_MASK;
    int firstIndex = position < positions[0] ? 0 : findCeilingIndex(positions, position + 1);
    int hashIndex = findCeilingIndex(indexedHashes, hashBits | firstIndex);
    return hashIndex < inputCount && (indexedHashes[hashIndex] & ~INDEX_MASK) == hashBits
        ? (int) (indexedHashes[hashIndex] & INDEX_MASK)
        : -1;
  }

  private int findCeilingIndex(long[] sortedValues, long value) {
    int index = Arrays.binarySearch(sortedValues, 0, inputCount, value);
    return index < 0 ? ~index : index;
  }
}
