package dev.dockslip.engine.journal;

import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.MalformedDataException;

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
  private Delta() {}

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
    for (int index = 0; index < length; index++) {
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
