package dev.dockslip.server.http;

/**
 * Bounds the memory of requests and unsent responses over all connections. Used on the HTTP loop
 * only.
 */
final class RequestMemory {
  private static final long MAX_BYTES = 128 << 20;

  private long usedBytes;

  /** Throws {@link Problem} if {@code byteCount} more bytes do not fit. */
  void reserveBytes(int byteCount) {
    if (usedBytes + byteCount > MAX_BYTES) {
      throw new Problem(
          ProblemType.OVERLOADED,
          "the node holds %d bytes of HTTP requests and responses; the limit is %d"
              .formatted(usedBytes, MAX_BYTES));
    }
    usedBytes += byteCount;
  }

  void releaseBytes(long byteCount) {
    usedBytes -= byteCount;
  }
}
