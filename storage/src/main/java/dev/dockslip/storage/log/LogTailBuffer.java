package dev.dockslip.storage.log;

import static java.util.Objects.requireNonNull;

import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A ring buffer with the log's most recently written bytes, by their addresses. Its arrays are
 * reused, so the garbage collector has nothing to copy. See journal/storage-costs.md.
 *
 * <p>One thread writes at a time, and any may read meanwhile.
 */
final class LogTailBuffer {
  private static final int CHUNK_BYTES = 64 << 10;

  /** Each is allocated by its first write. */
  private final byte[] @Nullable [] chunks;

  /** The bytes from this address, inclusive, to {@link #endAddress} are intact. */
  private volatile long startAddress;

  private volatile long endAddress;

  /** Creates a buffer of at most {@code capacityBytes}, which may be 0. */
  LogTailBuffer(long capacityBytes) {
    chunks = new byte[Math.toIntExact(capacityBytes / CHUNK_BYTES)][];
  }

  /** Keeps the first {@code length} bytes of {@code source}. They follow all earlier ones. */
  void writeBytes(long address, ByteBuffer source, int length) {
    long newEndAddress = address + length;
    long firstAddress = address == endAddress ? startAddress : address;
    startAddress = Math.max(firstAddress, newEndAddress - (long) chunks.length * CHUNK_BYTES);
    VarHandle.storeStoreFence();
    for (long position = Math.max(address, startAddress); position < newEndAddress; ) {
      int index = getChunkIndex(position);
      byte[] chunk = chunks[index];
      if (chunk == null) {
        chunk = new byte[CHUNK_BYTES];
        chunks[index] = chunk;
      }
      int offset = (int) (position % CHUNK_BYTES);
      int count = (int) Math.min(CHUNK_BYTES - offset, newEndAddress - position);
      source.get((int) (position - address), chunk, offset, count);
      position += count;
    }
    endAddress = newEndAddress;
  }

  /** Returns a copy of {@code length} bytes, or null if the buffer lacks any of them. */
  byte @Nullable [] readBytes(long address, int length) {
    if (address + length > endAddress || address < startAddress) {
      return null;
    }
    byte[] bytes = new byte[length];
    for (int copiedCount = 0; copiedCount < length; ) {
      long position = address + copiedCount;
      int offset = (int) (position % CHUNK_BYTES);
      int count = Math.min(CHUNK_BYTES - offset, length - copiedCount);
      System.arraycopy(
          requireNonNull(chunks[getChunkIndex(position)]), offset, bytes, copiedCount, count);
      copiedCount += count;
    }
    // A write that has overwritten any of the bytes has first advanced startAddress past them.
    VarHandle.acquireFence();
    return address < startAddress ? null : bytes;
  }

  private int getChunkIndex(long address) {
    return (int) (address / CHUNK_BYTES % chunks.length);
  }
}
