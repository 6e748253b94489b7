package dev.dockslip.engine.journal;

import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.MalformedDataException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * The difference between a source and a target byte string. It works in both directions: followers
 * apply it, and journal reads undo it. See journal/row-deltas.md.
 *
 * <pre>
 * delta = hunk*  equal:varint  0  0
 * hunk  = equal:varint  sourceLength:varint  targetLength:varint  xor:byte*
 * </pre>
 *
 * <p>A hunk skips {@code equal} bytes, and then replaces a range. {@code xor} is the exclusive or
 * of that range and its replacement, with the shorter one padded with zeros.
 */
public final class Delta {
  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private Delta() {}

  /**
   * Consumes hunks and their source, and changes that source into their target. It stops before the
   * first hunk that changes a length, from which {@link #apply} can continue.
   */
  static void applyInPlace(ByteReader deltas, ByteReader source) {
    while (deltas.hasRemaining()) {
      int hunkOffset = deltas.getOffset();
      int equalLength = deltas.readVarintAsInt();
      int length = deltas.readVarintAsInt();
      if (deltas.readVarintAsInt() != length) {
        deltas.rewindTo(hunkOffset);
        return;
      }
      source.skip(equalLength);
      xorInto(
          source.getBuffer(), source.skip(length), deltas.getBuffer(), deltas.skip(length), length);
    }
  }

  /** Consumes one delta and its source, and appends the target to {@code target}. */
  static void apply(ByteReader delta, ByteReader source, ByteWriter target) {
    convert(delta, source, target, /* isForward= */ true);
  }

  /** Returns what the first delta in {@code deltas} makes of {@code source}. */
  public static byte[] redo(byte[] deltas, byte[] source) {
    return convertWhole(deltas, source, /* isForward= */ true);
  }

  /** Returns the source from which the first delta in {@code deltas} makes {@code target}. */
  public static byte[] undo(byte[] deltas, byte[] target) {
    return convertWhole(deltas, target, /* isForward= */ false);
  }

  private static byte[] convertWhole(byte[] deltas, byte[] bytes, boolean isForward) {
    ByteReader input = new ByteReader(bytes);
    ByteWriter output = new ByteWriter(bytes.length);
    convert(new ByteReader(deltas), input, output, isForward);
    checkConsumed(input);
    return output.toByteArray();
  }

  static void checkConsumed(ByteReader input) {
    if (input.hasRemaining()) {
      throw new MalformedDataException(
          "a delta ends at offset " + input.getOffset() + ", before the end of its row");
    }
  }

  static void xorInto(byte[] target, int targetOffset, byte[] source, int offset, int length) {
    int wordEnd = Math.min(target.length - targetOffset, source.length - offset) - Long.BYTES;
    int index = 0;
    for (; index < length && index <= wordEnd; index += Long.BYTES) {
      // The last word's bytes past length keep their values.
      long mask = -1L >>> (Byte.SIZE * Math.max(0, index + Long.BYTES - length));
      long word = (long) WORD.get(source, offset + index) & mask;
      WORD.set(target, targetOffset + index, (long) WORD.get(target, targetOffset + index) ^ word);
    }
    for (; index < length; index++) {
      target[targetOffset + index] ^= source[offset + index];
    }
  }

  private static void convert(
      ByteReader delta, ByteReader input, ByteWriter output, boolean isForward) {
    int xorLength;
    do {
      input.transferTo(output, delta.readVarintAsInt());
      int sourceLength = delta.readVarintAsInt();
      int targetLength = delta.readVarintAsInt();
      int inputLength = isForward ? sourceLength : targetLength;
      int outputLength = isForward ? targetLength : sourceLength;

      xorLength = Math.max(sourceLength, targetLength);

      int offset = output.getSize();
      delta.transferTo(output, outputLength);
      xorInto(
          output.getBuffer(),
          offset,
          input.getBuffer(),
          input.skip(inputLength),
          Math.min(sourceLength, targetLength));
      delta.skip(xorLength - outputLength);

    } while (xorLength > 0);
  }
}
