package dev.dockslip.storage.log;

import dev.dockslip.storage.disk.Disk;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** Alignment and checksums of the buffers that are read from and written to a {@link Disk}. */
final class Blocks {
  private Blocks() {}

  /** Rounds {@code byteCount} up to a multiple of {@code blockBytes}. */
  static int roundUp(int byteCount, int blockBytes) {
    return Math.ceilDiv(byteCount, blockBytes) * blockBytes;
  }

  /** Allocates zeroed, aligned blocks that hold at least {@code byteCount} bytes. */
  static ByteBuffer allocateBuffer(Arena arena, int byteCount, int blockBytes) {
    return arena.allocate(roundUp(byteCount, blockBytes), blockBytes).asByteBuffer();
  }

  /** Returns the CRC32C of the bytes from {@code start} to {@code end}, exclusive. */
  static int computeChecksum(ByteBuffer buffer, int start, int end) {
    CRC32C checksum = new CRC32C();
    checksum.update(buffer.slice(start, end - start));
    return (int) checksum.getValue();
  }
}
