package dev.dockslip.server.http;

import dev.dockslip.client.netty.BufferBudget;

/** What one request, and then its response, holds of the listener's budget. */
final class RequestMemory {
  /** Keeps a response within one array, however large the heap is. */
  private static final int MAX_RESERVED_BYTES = 1 << 30;

  private final BufferBudget budget;
  private final BufferBudget.Transfer upload;
  private long reservedBytes;
  private boolean isUploading = true;

  /** {@code upload} belongs to the connection, which receives one request at a time. */
  RequestMemory(BufferBudget budget, BufferBudget.Transfer upload) {
    this.budget = budget;
    this.upload = upload;
  }

  /** Throws {@link Problem} if {@code byteCount} more bytes do not fit. */
  void reserveBytes(int byteCount) {
    if (!tryReserveBytes(byteCount)) {
      throw new Problem(
          ProblemType.OVERLOADED,
          "the node's memory for HTTP requests and responses has no capacity for a message of %d bytes"
              .formatted(reservedBytes + byteCount));
    }
  }

  boolean tryReserveBytes(int byteCount) {
    if (isUploading) {
      upload.addTransferredBytes(byteCount);
    }
    if (reservedBytes + byteCount > MAX_RESERVED_BYTES
        || !budget.ensureCapacity(byteCount, reservedBytes + byteCount)) {
      return false;
    }
    reservedBytes += byteCount;
    if (isUploading) {
      upload.setBufferedBytes(reservedBytes);
    } else {
      budget.addBytes(byteCount);
    }
    return true;
  }

  /** Returns whether {@code byteCount} bytes do not fit while transfers hold memory. */
  boolean isHeldByTransfers(int byteCount) {
    return !budget.ensureCapacity(byteCount - reservedBytes, byteCount) && budget.hasTransfers();
  }

  /** From now on the request waits for the node, which does not count as a stall of its client. */
  void finishUpload() {
    if (isUploading) {
      isUploading = false;
      upload.setBufferedBytes(0);
      budget.addBytes(reservedBytes);
    }
  }

  void releaseBytes() {
    finishUpload();
    budget.releaseBytes(reservedBytes);
    reservedBytes = 0;
  }
}
