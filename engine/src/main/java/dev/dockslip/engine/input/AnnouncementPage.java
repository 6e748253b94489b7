package dev.dockslip.engine.input;

import dev.dockslip.protocol.message.AnnouncedInput;
import java.util.Arrays;

/**
 * Consecutive announced inputs of one producer, which can be searched by position and key hash.
 * Positions and times are stored as offsets from those of the first input.
 */
final class AnnouncementPage {
  private static final int MAX_INPUT_COUNT = 4096;
  private static final long INDEX_MASK = MAX_INPUT_COUNT - 1;
  private static final long INPUT_BYTES = Integer.BYTES + Short.BYTES + Long.BYTES;

  /** The approximate heap size of a page without inputs, and of its producer's entry. */
  private static final int OVERHEAD_BYTES = 1024;

  private final long firstPosition;
  private final long firstTime;
  private int[] positionOffsets = new int[1];
  private short[] timeOffsets = new short[1];

  /** The key hashes, with the index of their input in the low bits. Sorted on demand. */
  private long[] indexedHashes = new long[1];

  private int inputCount;
  private boolean isSorted;

  AnnouncementPage(long firstPosition, long firstTime) {
    this.firstPosition = firstPosition;
    this.firstTime = firstTime;
  }

  boolean canAddInput(long position, long time) {
    return inputCount < MAX_INPUT_COUNT
        && position - firstPosition <= Integer.MAX_VALUE
        && Math.abs(time - firstTime) <= Short.MAX_VALUE;
  }

  long getUsedBytes() {
    return OVERHEAD_BYTES + INPUT_BYTES * indexedHashes.length;
  }

  /** Adds an input whose position exceeds the others, and that was announced at {@code time}. */
  void addInput(AnnouncedInput input, long time) {
    if (inputCount == indexedHashes.length) {
      positionOffsets = Arrays.copyOf(positionOffsets, 2 * inputCount);
      timeOffsets = Arrays.copyOf(timeOffsets, 2 * inputCount);
      indexedHashes = Arrays.copyOf(indexedHashes, 2 * inputCount);
    }
    positionOffsets[inputCount] = (int) (input.position() - firstPosition);
    timeOffsets[inputCount] = (short) (time - firstTime);
    indexedHashes[inputCount] = (input.keyHash() & ~INDEX_MASK) | inputCount;
    inputCount++;
    isSorted = false;
  }

  long getLastPosition() {
    return getPosition(inputCount - 1);
  }

  long getPosition(int index) {
    return firstPosition + positionOffsets[index];
  }

  long getTime(int index) {
    return firstTime + timeOffsets[index];
  }

  /** Returns the index of the first input after {@code position}, which precedes the last one. */
  int findInputAfter(long position) {
    return position < firstPosition
        ? 0
        : toCeilingIndex(
            Arrays.binarySearch(
                positionOffsets, 0, inputCount, (int) (position + 1 - firstPosition)));
  }

  /** Returns the index of the first input with {@code keyHash} after {@code position}, or -1. */
  int findKeyAfter(long keyHash, long position) {
    if (!isSorted) {
      Arrays.sort(indexedHashes, 0, inputCount);
      isSorted = true;
    }
    long hashBits = keyHash & ~INDEX_MASK;
    int hashIndex =
        toCeilingIndex(
            Arrays.binarySearch(indexedHashes, 0, inputCount, hashBits | findInputAfter(position)));
    return hashIndex < inputCount && (indexedHashes[hashIndex] & ~INDEX_MASK) == hashBits
        ? (int) (indexedHashes[hashIndex] & INDEX_MASK)
        : -1;
  }

  private static int toCeilingIndex(int searchResult) {
    return searchResult < 0 ? ~searchResult : searchResult;
  }
}
