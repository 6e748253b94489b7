package dev.dockslip.engine.leader;

import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.Table;
import java.util.Arrays;
import java.util.PriorityQueue;

/**
 * Reads the keys of overdue timers into the row cache, one step at a time. It collects a batch of
 * keys from the timer index and then loads them in key order, because reads in the order of due
 * times miss every CPU cache. See journal/timer-storm.md.
 */
final class OverdueKeyLoader {
  static final int BATCH_SIZE = 32_000;

  private final LeaderContext context;
  private final InvocationStarter starter;
  private final TimerIndex.Cursor cursor;
  private final PriorityQueue<byte[]> rowKeys = new PriorityQueue<>(Arrays::compareUnsigned);
  private long collectedCount;
  private boolean isCacheFull;

  OverdueKeyLoader(LeaderContext context, TimerIndex timers, InvocationStarter starter) {
    this.context = context;
    this.starter = starter;
    cursor = timers.createOverdueLookahead();
  }

  /** Returns the number of keys that have been found so far, whether loaded or not. */
  long getCollectedCount() {
    return collectedCount;
  }

  /** Returns whether the current batch is incomplete. */
  boolean canCollect() {
    return !isCacheFull
        && (rowKeys.isEmpty() || collectedCount % BATCH_SIZE != 0)
        && cursor.hasHintUpTo(Long.MAX_VALUE);
  }

  boolean hasWork() {
    return !rowKeys.isEmpty() || canCollect();
  }

  /** Collects or loads one key. Requires {@link #hasWork}. */
  void runStep() {
    if (canCollect()) {
      rowKeys.add(cursor.getHint().keyId().getRowKey());
      cursor.advance();
      collectedCount++;
      return;
    }
    KeyId keyId = KeyId.readFrom(Table.readFields(rowKeys.remove()));
    isCacheFull = !context.journal().preloadKey(keyId, context.host().getMaxCleanBytes());
    starter.movePostponedHint(keyId, cursor.lastTime);
    if (isCacheFull) {
      rowKeys.clear();
    }
  }
}
