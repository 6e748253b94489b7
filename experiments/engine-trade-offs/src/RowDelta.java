package dev.dockslip.engine.journal;

import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import java.util.Arrays;

/**
 * Encodes a row as {@code (copyLength skipLength literal)*} against its previous value. After a
 * mismatch both values resynchronize at their next comma, which is correct for any bytes and
 * compact for JSON whose fields keep their order.
 */
final class RowDelta {
  private RowDelta() {}

  static void encodeDelta(byte[] previous, byte[] source, int offset, int end, ByteWriter delta) {
    int previousOffset = 0;
    while (offset < end) {
      int mismatch = Arrays.mismatch(previous, previousOffset, previous.length, source, offset, end);
      int copyLength = mismatch < 0 ? end - offset : mismatch;
      previousOffset += copyLength;
      offset += copyLength;
      int skipLength = countBytesBeforeComma(previous, previousOffset, previous.length);
      int literalLength =
          previousOffset == previous.length
              ? end - offset
              : countBytesBeforeComma(source, offset, end);
      delta.writeVarint(copyLength).writeVarint(skipLength).writeVarint(literalLength);
      delta.writeRaw(source, offset, literalLength);
      previousOffset += skipLength;
      offset += literalLength;
    }
  }

  static void applyDelta(byte[] previous, byte[] source, int offset, int length, ByteWriter value) {
    int previousOffset = 0;
    for (ByteReader delta = new ByteReader(source, offset, length); delta.hasRemaining(); ) {
      int copyLength = delta.readVarintAsInt();
      value.writeRaw(previous, previousOffset, copyLength);
      previousOffset += copyLength + delta.readVarintAsInt();
      int literalLength = delta.readVarintAsInt();
      value.writeRaw(source, delta.skip(literalLength), literalLength);
    }
  }

  private static int countBytesBeforeComma(byte[] bytes, int offset, int end) {
    int index = offset;
    while (index < end && bytes[index] != ',') {
      index++;
    }
    return index - offset;
  }
}
