package dev.dockslip.engine.partition;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the memory of reads over all partitions of a node, until their responses are passed to a
 * connection. Each partition has its own limits too, but a node can lead hundreds of partitions.
 */
public final class ReadBudget {
  static final int MAX_SCAN_COUNT = 32;
  static final long MAX_RESPONSE_BYTES = 128 << 20;

  /** What each partition may always hold, so that large reads of others do not starve it. */
  private static final long GUARANTEED_RESPONSE_BYTES = 64 << 10;

  private final AtomicLong responseBytes = new AtomicLong();

  /** Used on the event loop only. */
  private int scanCount;

  boolean canStartScan() {
    return scanCount < MAX_SCAN_COUNT;
  }

  void startScan() {
    scanCount++;
  }

  void finishScan() {
    scanCount--;
  }

  Account openAccount() {
    return new Account();
  }

  /** The responses of one leader that wait for a commit or the event loop. Thread-safe. */
  final class Account {
    private long accountBytes;
    private boolean isClosed;

    synchronized boolean tryReserveBytes(int byteCount) {
      if (isClosed
          || (accountBytes + byteCount > GUARANTEED_RESPONSE_BYTES
              && responseBytes.get() + byteCount > MAX_RESPONSE_BYTES)) {
        return false;
      }
      accountBytes += byteCount;
      responseBytes.addAndGet(byteCount);
      return true;
    }

    synchronized void releaseBytes(long byteCount) {
      if (!isClosed) {
        accountBytes -= byteCount;
        responseBytes.addAndGet(-byteCount);
      }
    }

    /**
     * Releases everything: a leader whose term ends drops the responses that have not committed.
     */
    synchronized void close() {
      releaseBytes(accountBytes);
      isClosed = true;
    }
  }
}
