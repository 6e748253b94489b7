package dev.dockslip.api.codec;

import org.jspecify.annotations.Nullable;
import tools.jackson.core.util.BufferRecycler;
import tools.jackson.core.util.RecyclerPool;

/**
 * Jackson's buffers, one set per thread. Its own pools allow a parser to move between threads, and
 * pay for that with two atomic operations per buffer. A codec's call stays on one thread.
 */
final class ThreadBufferPool extends RecyclerPool.ThreadLocalPoolBase<BufferRecycler> {
  private static final long serialVersionUID = 1;
  private static final ThreadLocal<BufferRecycler> RECYCLERS =
      ThreadLocal.withInitial(UnsynchronizedRecycler::new);

  @Override
  public BufferRecycler acquirePooled() {
    return RECYCLERS.get();
  }

  /** A buffer in use is absent from its slot, so a nested call of a codec allocates its own. */
  private static final class UnsynchronizedRecycler extends BufferRecycler {
    private final byte[] @Nullable [] byteBuffers = new byte[BYTE_BASE64_CODEC_BUFFER + 1][];
    private final char[] @Nullable [] charBuffers = new char[CHAR_NAME_COPY_BUFFER + 1][];

    @Override
    public byte[] allocByteBuffer(int index, int minSize) {
      byte[] buffer = byteBuffers[index];
      byteBuffers[index] = null;
      return buffer != null && buffer.length >= minSize
          ? buffer
          : new byte[Math.max(minSize, byteBufferLength(index))];
    }

    @Override
    public void releaseByteBuffer(int index, byte[] buffer) {
      byteBuffers[index] = buffer;
    }

    @Override
    public char[] allocCharBuffer(int index, int minSize) {
      char[] buffer = charBuffers[index];
      charBuffers[index] = null;
      return buffer != null && buffer.length >= minSize
          ? buffer
          : new char[Math.max(minSize, charBufferLength(index))];
    }

    @Override
    public void releaseCharBuffer(int index, char[] buffer) {
      charBuffers[index] = buffer;
    }

    /** Does nothing, because a thread-local pool never links its recyclers. */
    @Override
    public void releaseToPool() {}
  }
}
