package dev.dockslip.storage.state;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Compresses the rows of one segment singly, against a dictionary made of its first rows. Rows
 * share little with themselves and much with each other: above all, the field names of their
 * values. See journal/point-row-store.md.
 *
 * <pre>
 * row:      | sequence+ |
 * sequence: | literal count (1) | literals | match length (1) | offset in the dictionary (2) |
 * </pre>
 */
final class RowCompressor {
  static final int MAX_DICTIONARY_BYTES = 8 << 10;

  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int MAX_SAMPLE_BYTES = MAX_DICTIONARY_BYTES / 8;
  private static final int MAX_RUN_LENGTH = 255;
  private static final int SEQUENCE_OVERHEAD_BYTES = 4;

  private static final int TABLE_BITS = 13;
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  /** A shorter match saves at most one byte. */
  private static final int MIN_MATCH_BYTES = 6;

  /** Shifts all but the first {@link #MIN_MATCH_BYTES} out of a word. */
  private static final int PREFIX_SHIFT = (Long.BYTES - MIN_MATCH_BYTES) * Byte.SIZE;

  /** The distance between probes. See journal/storage-costs.md. */
  private static final int STEP_BYTES = 4;

  /** The distance after a sequence without a match, which bounds the work on random bytes. */
  private static final int LONG_STEP_BYTES = Long.BYTES;

  private final byte[] dictionary = new byte[MAX_DICTIONARY_BYTES];
  private final short[] offsetsByHash = new short[1 << TABLE_BITS];
  private int dictionaryBytes;

  static int getMaxCompressedLength(int length) {
    return length + (length / MAX_RUN_LENGTH + 1) * SEQUENCE_OVERHEAD_BYTES;
  }

  /** Returns the {@code length} bytes whose sequences start at {@code offset} of {@code source}. */
  static byte[] decompress(byte[] dictionary, byte[] source, int offset, int length) {
    byte[] row = new byte[length];
    int position = offset;
    for (int size = 0; size < length; position += SEQUENCE_OVERHEAD_BYTES - 1) {
      int literalCount = source[position++] & 0xFF;
      System.arraycopy(source, position, row, size, literalCount);
      position += literalCount;
      int matchLength = source[position] & 0xFF;
      int matchOffset = (source[position + 1] << Byte.SIZE) | (source[position + 2] & 0xFF);
      System.arraycopy(dictionary, matchOffset, row, size + literalCount, matchLength);
      size += literalCount + matchLength;
    }
    return row;
  }

  /** Returns the dictionary for all rows so far. */
  byte[] copyDictionary() {
    return Arrays.copyOf(dictionary, dictionaryBytes);
  }

  /**
   * Writes the sequences to {@code target}, which has room for {@link #getMaxCompressedLength}
   * bytes at {@code targetOffset}, and returns their end offset.
   */
  int compress(byte[] source, int offset, int length, byte[] target, int targetOffset) {
    addSample(source, offset, length);
    int end = offset + length;
    int output = targetOffset;
    int stepBytes = STEP_BYTES;
    for (int position = offset; position < end; ) {
      int start = position;
      int literalEnd = Math.min(end, start + MAX_RUN_LENGTH);
      int searchEnd = Math.min(literalEnd, end - Long.BYTES + 1);
      int matchOffset = 0;
      int matchLength = 0;
      for (; position < searchEnd; position += stepBytes) {
        long word = (long) WORD.get(source, position);
        int candidate = offsetsByHash[hashPrefix(word)];
        if ((word ^ (long) WORD.get(dictionary, candidate)) << PREFIX_SHIFT == 0) {
          int earlierCount =
              Math.min(position - start, measureEarlierMatch(source, position, candidate));
          position -= earlierCount;
          matchOffset = candidate - earlierCount;
          matchLength = measureMatch(source, position, end, matchOffset);
          break;
        }
      }
      position = matchLength == 0 ? literalEnd : position;
      target[output++] = (byte) (position - start);
      System.arraycopy(source, start, target, output, position - start);
      output += position - start;
      target[output++] = (byte) matchLength;
      target[output++] = (byte) (matchOffset >>> Byte.SIZE);
      target[output++] = (byte) matchOffset;
      position += matchLength;
      stepBytes = matchLength == 0 ? LONG_STEP_BYTES : STEP_BYTES;
    }
    return output;
  }

  /** Returns how many of the 8 bytes before both positions match, without a loop to mispredict. */
  private int measureEarlierMatch(byte[] source, int position, int matchOffset) {
    if (position < Long.BYTES || matchOffset < Long.BYTES) {
      return 0;
    }
    long difference =
        (long) WORD.get(source, position - Long.BYTES)
            ^ (long) WORD.get(dictionary, matchOffset - Long.BYTES);
    return Long.numberOfLeadingZeros(difference) / Byte.SIZE;
  }

  private int measureMatch(byte[] source, int position, int end, int matchOffset) {
    int limit = Math.min(MAX_RUN_LENGTH, Math.min(end - position, dictionaryBytes - matchOffset));
    int length = 0;
    while (length + Long.BYTES <= limit) {
      long difference =
          (long) WORD.get(source, position + length)
              ^ (long) WORD.get(dictionary, matchOffset + length);
      if (difference != 0) {
        return length + Long.numberOfTrailingZeros(difference) / Byte.SIZE;
      }
      length += Long.BYTES;
    }
    while (length < limit && source[position + length] == dictionary[matchOffset + length]) {
      length++;
    }
    return length;
  }

  private void addSample(byte[] source, int offset, int length) {
    int start = dictionaryBytes;
    dictionaryBytes = Math.min(MAX_DICTIONARY_BYTES, start + Math.min(length, MAX_SAMPLE_BYTES));
    System.arraycopy(source, offset, dictionary, start, dictionaryBytes - start);
    for (int position = start; position + Long.BYTES <= dictionaryBytes; position++) {
      offsetsByHash[hashPrefix((long) WORD.get(dictionary, position))] = (short) position;
    }
  }

  private static int hashPrefix(long word) {
    return (int) (((word << PREFIX_SHIFT) * HASH_MULTIPLIER) >>> (Long.SIZE - TABLE_BITS));
  }
}
