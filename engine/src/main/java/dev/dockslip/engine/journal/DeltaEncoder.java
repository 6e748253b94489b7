package dev.dockslip.engine.journal;

import dev.dockslip.protocol.ByteWriter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Computes {@link Delta}s in linear time. After each mismatch, it advances through both strings at
 * once to the nearest word that they share, so it hashes only the bytes that differ.
 */
final class DeltaEncoder {
  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final int TABLE_BITS = 10;
  private static final int COMPLETE = -1;

  /** Most hunks are a few fields that keep their lengths, and need no hashing. */
  private static final int MAX_ALIGNED_SEARCH_BYTES = 128;

  /** Sampling ever fewer words keeps the first ones in the tables, however long a hunk is. */
  private static final int SAMPLES_PER_DOUBLING = 32;

  /** The offsets of recent words, by hash. A stale one fails the checks of {@link #findWord}. */
  private final int[] sourceOffsets = new int[1 << TABLE_BITS];

  private final int[] targetOffsets = new int[1 << TABLE_BITS];

  /** The part of a byte string that the delta does not cover yet. */
  private static final class Remainder {
    final byte[] bytes;
    int start;
    int end;

    Remainder(byte[] bytes, int start, int end) {
      this.bytes = bytes;
      this.start = start;
      this.end = end;
    }

    int getLength() {
      return end - start;
    }

    boolean hasWordAt(int distance) {
      return distance >= 0 && distance + Long.BYTES <= getLength();
    }

    long getWordAt(int distance) {
      return (long) WORD.get(bytes, start + distance);
    }
  }

  /** Appends the delta of section {@code index} to {@code delta}. */
  void writeDelta(SectionedRow sourceRow, SectionedRow targetRow, int index, ByteWriter delta) {
    int sourceStart = sourceRow.endOffsets()[index - 1];
    int sourceEnd = sourceRow.endOffsets()[index];
    int targetStart = targetRow.endOffsets()[index - 1];
    int targetEnd = targetRow.endOffsets()[index];
    int length = sourceEnd - sourceStart;
    int coveredLength = 0;
    if (length == targetEnd - targetStart && Math.min(sourceEnd, targetEnd) >= Long.BYTES) {
      coveredLength =
          writeAlignedDelta(
              sourceRow.bytes(), sourceEnd, targetRow.bytes(), targetEnd, length, delta);
    }
    if (coveredLength != COMPLETE) {
      writeShiftedDelta(
          new Remainder(sourceRow.bytes(), sourceStart + coveredLength, sourceEnd),
          new Remainder(targetRow.bytes(), targetStart + coveredLength, targetEnd),
          delta);
    }
  }

  /**
   * Compares the last {@code length} bytes before both ends in one pass over their words. Offsets
   * are relative to those ends, and so negative.
   *
   * @return {@link #COMPLETE}, or the length up to the last written hunk, if the next one is so
   *     long that its bytes may have shifted
   */
  private static int writeAlignedDelta(
      byte[] source, int sourceEnd, byte[] target, int targetEnd, int length, ByteWriter delta) {
    int hunkEnd = -length;
    for (int offset = -length; offset < 0; offset += Long.BYTES) {
      long difference = xorWords(source, sourceEnd, target, targetEnd, offset);
      if (difference == 0) {
        continue;
      }
      int hunkStart = offset + Long.numberOfTrailingZeros(difference) / Byte.SIZE;
      long lastDifference;
      do {
        lastDifference = difference;
        offset += Long.BYTES;
        if (offset - hunkStart > MAX_ALIGNED_SEARCH_BYTES) {
          return hunkEnd + length;
        }
        difference = offset < 0 ? xorWords(source, sourceEnd, target, targetEnd, offset) : 0;
      } while (difference != 0);
      delta.writeVarint(hunkStart - hunkEnd);
      hunkEnd = offset - Long.numberOfLeadingZeros(lastDifference) / Byte.SIZE;
      delta.writeVarint(hunkEnd - hunkStart).writeVarint(hunkEnd - hunkStart);
      for (int next = hunkStart; next < hunkEnd; next += Long.BYTES) {
        delta.writeHighBytes(
            Long.reverseBytes(xorWords(source, sourceEnd, target, targetEnd, next)),
            Math.min(Long.BYTES, hunkEnd - next));
      }
    }
    delta.writeVarint(-hunkEnd).writeHighBytes(0, 2);
    return COMPLETE;
  }

  /** Returns the difference at the negative {@code offset}, with zeros past the ends. */
  private static long xorWords(
      byte[] source, int sourceEnd, byte[] target, int targetEnd, int offset) {
    int wordOffset = Math.min(offset, -Long.BYTES);
    long difference =
        (long) WORD.get(source, sourceEnd + wordOffset)
            ^ (long) WORD.get(target, targetEnd + wordOffset);
    return difference >>> (Byte.SIZE * (offset - wordOffset));
  }

  private void writeShiftedDelta(Remainder source, Remainder target, ByteWriter delta) {
    int equalLength = skipCommonPrefix(source, target);
    int suffixLength = trimCommonSuffix(source, target);
    while (source.getLength() > 0 || target.getLength() > 0) {
      writeHunk(source, target, delta.writeVarint(equalLength));
      equalLength = skipCommonPrefix(source, target);
    }
    delta.writeVarint(equalLength + suffixLength).writeByte(0).writeByte(0);
  }

  private void writeHunk(Remainder source, Remainder target, ByteWriter delta) {
    int alignedDistance = findAlignedMatch(source, target);
    if (alignedDistance >= 0) {
      writeReplacement(source, alignedDistance, target, alignedDistance, delta);
      return;
    }
    boolean canMatch = source.hasWordAt(0) && target.hasWordAt(0);
    int lastDistance = Math.max(source.getLength(), target.getLength()) - Long.BYTES;
    for (int distance = 0; canMatch && distance <= lastDistance; distance++) {
      if ((distance & (Integer.highestOneBit((distance / SAMPLES_PER_DOUBLING) | 1) - 1)) == 0) {
        addWord(source, distance, sourceOffsets);
        addWord(target, distance, targetOffsets);
      }
      int sourceDistance = findWord(target, distance, source, sourceOffsets);
      if (sourceDistance >= 0) {
        writeReplacement(source, sourceDistance, target, distance, delta);
        return;
      }
      int targetDistance = findWord(source, distance, target, targetOffsets);
      if (targetDistance >= 0) {
        writeReplacement(source, distance, target, targetDistance, delta);
        return;
      }
    }
    writeReplacement(source, source.getLength(), target, target.getLength(), delta);
  }

  /** Returns the distance of a nearby word that has the same offset in both, or -1. */
  private static int findAlignedMatch(Remainder source, Remainder target) {
    int limit =
        Math.min(MAX_ALIGNED_SEARCH_BYTES, Math.min(source.getLength(), target.getLength()));
    int distance = 0;
    while (distance + Long.BYTES <= limit) {
      long difference = source.getWordAt(distance) ^ target.getWordAt(distance);
      if (difference == 0) {
        return distance;
      }
      // No equal word starts at or before the last differing byte.
      distance += Long.BYTES - Long.numberOfLeadingZeros(difference) / Byte.SIZE;
    }
    return limit == source.getLength() && limit == target.getLength() ? limit : -1;
  }

  private static void addWord(Remainder remainder, int distance, int[] offsets) {
    if (remainder.hasWordAt(distance)) {
      offsets[hashWord(remainder.getWordAt(distance))] = remainder.start + distance;
    }
  }

  /** Returns where, up to {@code distance}, {@code other} has the word of {@code own}, or -1. */
  private static int findWord(Remainder own, int distance, Remainder other, int[] otherOffsets) {
    if (!own.hasWordAt(distance)) {
      return -1;
    }
    long word = own.getWordAt(distance);
    int found = otherOffsets[hashWord(word)] - other.start;
    return found <= distance && other.hasWordAt(found) && other.getWordAt(found) == word
        ? found
        : -1;
  }

  private static int hashWord(long word) {
    return (int) ((word * HASH_MULTIPLIER) >>> (Long.SIZE - TABLE_BITS));
  }

  private static void writeReplacement(
      Remainder source, int sourceLength, Remainder target, int targetLength, ByteWriter delta) {
    Remainder longer = sourceLength > targetLength ? source : target;
    Remainder shorter = sourceLength > targetLength ? target : source;
    int offset = delta.writeVarint(sourceLength).writeVarint(targetLength).getSize();
    byte[] buffer =
        delta
            .writeRaw(longer.bytes, longer.start, Math.max(sourceLength, targetLength))
            .getBuffer();
    Delta.xorInto(
        buffer, offset, shorter.bytes, shorter.start, Math.min(sourceLength, targetLength));
    source.start += sourceLength;
    target.start += targetLength;
  }

  private static int skipCommonPrefix(Remainder source, Remainder target) {
    int maxLength = Math.min(source.getLength(), target.getLength());
    int length = 0;
    long difference = 0;
    while (difference == 0 && length + Long.BYTES <= maxLength) {
      difference = source.getWordAt(length) ^ target.getWordAt(length);
      length += difference == 0 ? Long.BYTES : Long.numberOfTrailingZeros(difference) / Byte.SIZE;
    }
    while (length < maxLength
        && source.bytes[source.start + length] == target.bytes[target.start + length]) {
      length++;
    }
    source.start += length;
    target.start += length;
    return length;
  }

  private static int trimCommonSuffix(Remainder source, Remainder target) {
    int maxLength = Math.min(source.getLength(), target.getLength());
    int length = 0;
    while (length + Long.BYTES <= maxLength
        && source.getWordAt(source.getLength() - length - Long.BYTES)
            == target.getWordAt(target.getLength() - length - Long.BYTES)) {
      length += Long.BYTES;
    }
    while (length < maxLength
        && source.bytes[source.end - length - 1] == target.bytes[target.end - length - 1]) {
      length++;
    }
    source.end -= length;
    target.end -= length;
    return length;
  }
}
