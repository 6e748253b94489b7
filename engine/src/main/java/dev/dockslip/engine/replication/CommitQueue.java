package dev.dockslip.engine.replication;

import dev.dockslip.engine.limit.MemoryAccount;
import dev.dockslip.raft.Entry;
import dev.dockslip.raft.RaftStorage;
import java.util.ArrayDeque;
import java.util.List;

/** Hands out a partition's committed entries in order, within a window that applying reopens. */
final class CommitQueue {
  private static final int MAX_BATCH_BYTES = 1 << 20;

  /** The state machine lags if an entry is still unapplied this many ticks after its commit. */
  private static final int MAX_LAG_TICKS = 10;

  private static final int MAX_TICKS_WITHOUT_PROGRESS = 20;

  private record Batch(long lastIndex, long byteCount) {}

  private final RaftStorage storage;
  private final Runnable readListener;
  private final ArrayDeque<Batch> unappliedBatches = new ArrayDeque<>();
  private final MemoryAccount unappliedMemory;
  private long deliveredIndex;
  private long appliedIndex;
  private boolean isReading;
  private List<Entry> entriesRead = List.of();
  private long lagTargetIndex;
  private boolean hasReachedLagTarget = true;

  /** The commit index at each recent tick, oldest first. */
  private final ArrayDeque<Long> recentCommitIndexes = new ArrayDeque<>();

  private boolean isLagging;
  private long ticksSinceProgress;

  /** Creates a queue that runs {@code readListener} when entries have arrived from the disk. */
  CommitQueue(RaftStorage storage, MemoryAccount unappliedMemory, Runnable readListener) {
    this.storage = storage;
    this.unappliedMemory = unappliedMemory;
    this.readListener = readListener;
  }

  void restartAfter(long index) {
    if (index < storage.getBaseIndex()) {
      throw new IllegalStateException(
          "cannot deliver after index %d: the log's base index is %d"
              .formatted(index, storage.getBaseIndex()));
    }
    deliveredIndex = index;
    appliedIndex = index;
    unappliedBatches.clear();
    unappliedMemory.setUsedBytes(0);
  }

  void acknowledgeApplied(long index) {
    ticksSinceProgress = 0;
    appliedIndex = Math.max(appliedIndex, Math.min(index, deliveredIndex));
    while (!unappliedBatches.isEmpty() && unappliedBatches.getFirst().lastIndex() <= appliedIndex) {
      unappliedMemory.releaseBytes(unappliedBatches.removeFirst().byteCount());
    }
  }

  /** Returns the next entries up to {@code commitIndex}, or none if they must wait. */
  List<Entry> pollEntries(long commitIndex) {
    if (isReading || deliveredIndex >= commitIndex || unappliedMemory.isExhausted()) {
      return List.of();
    }
    List<Entry> entries = entriesRead;
    entriesRead = List.of();
    if (entries.isEmpty() || entries.getFirst().index() != deliveredIndex + 1) {
      long maxBytes =
          Math.max(unappliedMemory.getReservedBytes(), unappliedMemory.getFreeSharedBytes());
      entries = storage.readCached(deliveredIndex + 1, commitIndex, limitBatchBytes(maxBytes));
    }
    if (entries.isEmpty()) {
      isReading = true;
      // Every replica may read at once, and none is charged before its entries are delivered.
      int maxBytes = limitBatchBytes(unappliedMemory.getReservedBytes());
      storage.read(deliveredIndex + 1, commitIndex, maxBytes, this::onEntriesRead);
      return entries;
    }
    long byteCount = Entry.sumSizes(entries);
    deliveredIndex = entries.getLast().index();
    unappliedMemory.addBytes(byteCount);
    unappliedBatches.addLast(new Batch(deliveredIndex, byteCount));
    return entries;
  }

  void tick(long commitIndex) {
    ticksSinceProgress = appliedIndex < commitIndex ? ticksSinceProgress + 1 : 0;
    isLagging =
        recentCommitIndexes.size() > MAX_LAG_TICKS
            && appliedIndex < recentCommitIndexes.removeFirst();
    recentCommitIndexes.addLast(commitIndex);
    hasReachedLagTarget = appliedIndex >= lagTargetIndex;
    if (hasReachedLagTarget) {
      lagTargetIndex = commitIndex;
    }
  }

  boolean isLagging() {
    return isLagging;
  }

  /** Returns whether the last tick found no entry unapplied that an earlier one saw committed. */
  boolean hasReachedLagTarget() {
    return hasReachedLagTarget;
  }

  /** Returns whether the state machine lags, but has recently made progress. */
  boolean isWorkingOffBacklog() {
    return ticksSinceProgress <= MAX_TICKS_WITHOUT_PROGRESS && !hasReachedLagTarget;
  }

  long getDeliveredIndex() {
    return deliveredIndex;
  }

  long getAppliedIndex() {
    return appliedIndex;
  }

  void close() {
    unappliedMemory.close();
  }

  private static int limitBatchBytes(long byteCount) {
    return Math.clamp(byteCount, 1, MAX_BATCH_BYTES);
  }

  private void onEntriesRead(List<Entry> entries) {
    isReading = false;
    entriesRead = entries;
    readListener.run();
  }
}
