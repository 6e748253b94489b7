package dev.dockslip.engine.limit;

/**
 * What one partition holds of a node's memory budget. Its owner checks {@link #isExhausted} before
 * it adds an item, so an account exceeds its limit by one item at most. An empty account is never
 * exhausted, so an owner only ever waits for its own items. Thread-safe.
 */
public final class MemoryAccount {
  private final MemoryBudgets.Budget budget;
  private final long maxBytes;
  private volatile long usedBytes;
  private boolean isClosed;

  MemoryAccount(MemoryBudgets.Budget budget, long maxBytes) {
    this.budget = budget;
    this.maxBytes = maxBytes;
    budget.accountCount().incrementAndGet();
  }

  public long getUsedBytes() {
    return usedBytes;
  }

  /** Returns the part of the budget that is reserved for this account. */
  public long getReservedBytes() {
    return budget.sharedBytes() / Math.max(1, budget.accountCount().get());
  }

  /** Returns the free part of what all accounts share, which is negative once that is exceeded. */
  public long getFreeSharedBytes() {
    return budget.sharedBytes() - budget.usedBytes().get();
  }

  public synchronized void addBytes(long byteCount) {
    if (!isClosed) {
      usedBytes += byteCount;
      budget.usedBytes().addAndGet(byteCount);
    }
  }

  public void releaseBytes(long byteCount) {
    addBytes(-byteCount);
  }

  public synchronized void setUsedBytes(long byteCount) {
    addBytes(byteCount - usedBytes);
  }

  public boolean isExhausted() {
    return reachesLimit(1);
  }

  /** Returns whether half of the limit is reached, at which work of lower priority yields. */
  public boolean isHalfExhausted() {
    return reachesLimit(2);
  }

  /** Like {@link #isHalfExhausted}, for work of the lowest priority. */
  public boolean isThirdExhausted() {
    return reachesLimit(3);
  }

  /** Returns all bytes to the budget, and ignores later changes. */
  public synchronized void close() {
    if (!isClosed) {
      setUsedBytes(0);
      isClosed = true;
      budget.accountCount().decrementAndGet();
    }
  }

  private boolean reachesLimit(int usageFactor) {
    long scaledBytes = usedBytes * usageFactor;
    return scaledBytes >= maxBytes
        || (scaledBytes * budget.accountCount().get() > budget.sharedBytes()
            && budget.usedBytes().get() * usageFactor >= budget.sharedBytes());
  }
}
