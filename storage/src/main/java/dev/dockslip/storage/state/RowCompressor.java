package dev.dockslip.storage.state;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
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

  /** The distance between probes, and the shortest match. See journal/follower-path.md. */
  private static final int STEP_BYTES = Long.BYTES;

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

  void compress(byte[] source, int offset, int length, ByteBuffer target) {
    addSample(source, offset, length);
    int end = offset + length;
    for (int position = offset; position < end; ) {
      int start = position;
      int literalEnd = Math.min(end, start + MAX_RUN_LENGTH);
      int searchEnd = Math.min(literalEnd, end - Long.BYTES + 1);
      int matchOffset = 0;
      int matchLength = 0;
      for (; position < searchEnd; position += STEP_BYTES) {
        long word = (long) WORD.get(source, position);
        matchOffset = offsetsByHash[hashWord(word)];
        if (word == (long) WORD.get(dictionary, matchOffset)) {
          while (position > start
              && matchOffset > 0
              && source[position - 1] == dictionary[matchOffset - 1]) {
            position--;
            matchOffset--;
          }
          matchLength = measureMatch(source, position, end, matchOffset);
          break;
        }
      }
      position = matchLength == 0 ? literalEnd : position;
      target.put((byte) (position - start)).put(source, start, position - start);
      target.put((byte) matchLength).putShort((short) matchOffset);
      position += matchLength;
    }
  }

  private int measureMatch(byte[] source, int position, int end, int matchOffset) {
    int limit = Math.min(MAX_RUN_LENGTH, Math.min(end - position, dictionaryBytes - matchOffset));
    int mismatch =
        Arrays.mismatch(
            source, position, position + limit, dictionary, matchOffset, matchOffset + limit);
    return mismatch < 0 ? limit : mismatch;
  }

  private void addSample(byte[] source, int offset, int length) {
    int start = dictionaryBytes;
    dictionaryBytes = Math.min(MAX_DICTIONARY_BYTES, start + Math.min(length, MAX_SAMPLE_BYTES));
    System.arraycopy(source, offset, dictionary, start, dictionaryBytes - start);
    for (int position = start; position + Long.BYTES <= dictionaryBytes; position++) {
      offsetsByHash[hashWord((long) WORD.get(dictionary, position))] = (short) position;
    }
  }

  private static int hashWord(long word) {
    return (int) ((word * HASH_MULTIPLIER) >>> (Long.SIZE - TABLE_BITS));
  }
}
