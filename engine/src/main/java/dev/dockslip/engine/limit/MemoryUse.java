package dev.dockslip.engine.limit;

/** What the partitions of a node hold in memory, apart from rows. Each has its own budget. */
public enum MemoryUse {
  QUEUED_REQUESTS(18, Long.MAX_VALUE),
  UNSENT_RESPONSES(18, 64 << 20),
  DETACHED_RUNS(18, Long.MAX_VALUE),
  UNCOMMITTED_ENTRIES(12, 16 << 20),
  UNAPPLIED_ENTRIES(12, 8 << 20),
  OPEN_CALLS(12, 8 << 20),
  WAITING_SENDERS(4, 16 << 20),
  CACHED_PRODUCERS(3, 16 << 20),
  RUNNABLE_KEYS(3, 2 << 20);

  /** The budget, as a percentage of the node's {@link MemoryBudgets}. */
  final int percentage;

  /** The most that one account takes, however much is free. */
  final long maxAccountBytes;

  MemoryUse(int percentage, long maxAccountBytes) {
    this.percentage = percentage;
    this.maxAccountBytes = maxAccountBytes;
  }
}
