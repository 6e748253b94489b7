package dev.dockslip.storage.log;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The XOR of a batch's blocks, which follows the newest batch until the next one overwrites it.
 *
 * <p>The parity restores any one block, whether it was torn or damaged later. See
 * journal/write-ahead-log.md.
 */
final class BatchParity {
  private BatchParity() {}

  /** Sets the last block of {@code blocks} to the parity of the others. */
  static void writeParity(ByteBuffer blocks, int blockBytes) {
    int parityOffset = blocks.limit() - blockBytes;
    blocks.put(parityOffset, computeParity(blocks.slice(0, parityOffset), blockBytes));
  }

  /** Returns whether the last block of {@code blocks} is the parity of the others. */
  static boolean hasParity(ByteBuffer blocks, int blockBytes) {
    return Arrays.equals(computeParity(blocks, blockBytes), new byte[blockBytes]);
  }

  /**
   * Repairs one block of the invalid batch at the start of {@code blocks}, which include its
   * parity.
   *
   * @param isExpected whether a header is that of this batch, and not a stale one
   * @return the offset of the repaired block, or -1 if no repair makes the batch valid
   */
  static int repairBlock(ByteBuffer blocks, int blockBytes, Predicate<BatchHeader> isExpected) {
    BatchHeader header = findHeader(blocks, blockBytes, isExpected);
    if (header == null || header.batchBytes() > blocks.limit() - blockBytes) {
      return -1;
    }
    int paddedBytes = Blocks.roundUp(header.batchBytes(), blockBytes);
    byte[] error = computeParity(blocks.slice(0, paddedBytes + blockBytes), blockBytes);
    for (int offset = 0; offset < paddedBytes; offset += blockBytes) {
      flipBits(blocks, offset, error);
      if (header.equals(BatchHeader.decode(blocks)) && header.matchesRecords(blocks)) {
        return offset;
      }
      flipBits(blocks, offset, error);
    }
    return -1;
  }

  /** A damaged header hides the batch's length, so each later block is tried as the parity. */
  private static @Nullable BatchHeader findHeader(
      ByteBuffer blocks, int blockBytes, Predicate<BatchHeader> isExpected) {
    byte[] parity = new byte[BatchHeader.BYTES];
    byte[] blockStart = new byte[BatchHeader.BYTES];
    BatchHeader header = BatchHeader.decode(blocks);
    for (int offset = blockBytes;
        header == null || !isExpected.test(header);
        offset += blockBytes) {
      if (offset >= blocks.limit()) {
        return null;
      }
      blocks.get(offset, blockStart);
      addToParity(blockStart, parity);
      header = BatchHeader.decode(ByteBuffer.wrap(parity));
    }
    return header;
  }

  private static byte[] computeParity(ByteBuffer blocks, int blockBytes) {
    byte[] parity = new byte[blockBytes];
    byte[] block = new byte[blockBytes];
    for (int offset = 0; offset < blocks.limit(); offset += blockBytes) {
      blocks.get(offset, block);
      addToParity(block, parity);
    }
    return parity;
  }

  /** The JIT compiler vectorizes this loop over arrays, but not one over a buffer. */
  private static void addToParity(byte[] block, byte[] parity) {
    for (int index = 0; index < parity.length; index++) {
      parity[index] ^= block[index];
    }
  }

  private static void flipBits(ByteBuffer blocks, int offset, byte[] mask) {
    byte[] block = new byte[mask.length];
    blocks.get(offset, block);
    addToParity(mask, block);
    blocks.put(offset, block);
  }
}
