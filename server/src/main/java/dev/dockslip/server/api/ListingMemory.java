package dev.dockslip.server.api;

import dev.dockslip.protocol.message.Response;
import java.util.concurrent.Semaphore;

/**
 * The entries that one listing holds until it is encoded. All listings of a node share a budget.
 */
final class ListingMemory {
  private static final int MAX_LISTING_BYTES = 8 << 20;
  private static final int HEAP_BYTES_PER_BUDGET_BYTE = 64;
  private static final int ENTRY_OVERHEAD_BYTES = 256;

  private final Semaphore budget;
  private int reservedBytes;
  private boolean isExhausted;

  ListingMemory(Semaphore budget) {
    this.budget = budget;
  }

  /** Returns a budget with one permit per byte. The encoding of an entry takes a few times more. */
  static Semaphore createBudget() {
    long byteCount = Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_BUDGET_BYTE;
    return new Semaphore(Math.clamp(byteCount, MAX_LISTING_BYTES, Integer.MAX_VALUE));
  }

  boolean reserveFailure(Response.FailedInvocation failure) {
    return reserveBytes(failure.key().length() + failure.error().length());
  }

  boolean reserveCall(Response.OpenCall call) {
    return reserveBytes(call.key().length() + call.lastError().length() + call.request().length);
  }

  /** Returns whether a reservation has failed. */
  boolean isExhausted() {
    return isExhausted;
  }

  void releaseBytes() {
    budget.release(reservedBytes);
  }

  private boolean reserveBytes(int contentBytes) {
    // An entry above the limit is still listed, alone.
    int byteCount = Math.min(contentBytes + ENTRY_OVERHEAD_BYTES, MAX_LISTING_BYTES);
    isExhausted = reservedBytes + byteCount > MAX_LISTING_BYTES || !budget.tryAcquire(byteCount);
    reservedBytes += isExhausted ? 0 : byteCount;
    return !isExhausted;
  }
}
