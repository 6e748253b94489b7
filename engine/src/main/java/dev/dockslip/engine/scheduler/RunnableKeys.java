package dev.dockslip.engine.scheduler;

import dev.dockslip.engine.invocation.Execution;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.engine.limit.EngineLimits;
import dev.dockslip.engine.limit.MemoryAccount;
import dev.dockslip.engine.limit.MemoryUse;
import dev.dockslip.engine.processor.LeaderContext;
import dev.dockslip.engine.timer.TimeIndex;
import dev.dockslip.storage.state.RowReader;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The keys that have an open invocation or inbox item to run, served in turn. A key is held back
 * while it has a detached run or is in backoff. <em>Urgent</em> keys, whose inputs keep a due timer
 * waiting, have a queue of their own. So have <em>expedited</em> keys, whose call has just ended.
 *
 * <p>An input costs several times as much if it passes through an inbox, and it does so whenever
 * its key has one. That state would sustain itself at a load that the partition otherwise handles.
 * So each input that joins a runnable key's inbox <em>owes</em> the queues two runs.
 *
 * <p>{@link Table#RUNNABLE_KEY} lists them all. While they exceed the queue's memory, it is filled
 * from that table, in cyclic scans of one page at a time.
 */
public final class RunnableKeys {
  /** The approximate heap size of a queued key. */
  private static final int QUEUED_KEY_BYTES = 192;

  /** The approximate size of a blocked thread's stack and of a run, apart from its input. */
  private static final int RUN_OVERHEAD_BYTES = 8 << 10;

  /** Each blocked timer's key may cost a read from the disk. */
  private static final int BLOCKED_TIMER_PAGE_SIZE = 64;

  /** The least number with which the inboxes shrink. */
  private static final int OWED_RUNS_PER_INPUT = 2;

  private record Backoff(KeyId keyId, long endNanos, boolean followsFailure) {}

  private final RowReader rows;
  private final EngineLimits limits;
  private final MemoryAccount keyMemory;
  private final MemoryAccount runMemory;
  private final MemoryAccount reservedRunMemory;
  private final LinkedHashSet<KeyId> keys = new LinkedHashSet<>();
  private final LinkedHashSet<KeyId> urgentKeys = new LinkedHashSet<>();
  private final LinkedHashSet<KeyId> expeditedKeys = new LinkedHashSet<>();
  private final Map<KeyId, Execution> detachedRuns = new LinkedHashMap<>();
  private final Map<KeyId, Backoff> backoffs = new HashMap<>();
  private final PriorityQueue<Backoff> backoffsByEnd =
      new PriorityQueue<>((first, second) -> Long.signum(first.endNanos() - second.endNanos()));

  /** The keys that have not run since their backoff has ended in this term. */
  private final Set<KeyId> keysAfterBackoff = new HashSet<>();

  /** The keys that are urgent once their backoff ends. */
  private final Set<KeyId> heldUrgentKeys = new HashSet<>();

  private int reservedRunCount;
  private int owedRunCount;

  /** Where the scan in progress continues, or null. */
  private byte @Nullable [] scanKey;

  /** Whether another scan is needed, at first for the keys that earlier leaders left runnable. */
  private boolean hasUnqueuedKeys = true;

  /** Where the scan for the urgent keys of earlier leaders continues, or null after its end. */
  private byte @Nullable [] blockedTimerScanKey = Table.BLOCKED_TIMER.getPrefix();

  public RunnableKeys(LeaderContext context) {
    rows = context.journal();
    limits = context.limits();
    keyMemory = context.host().openAccount(MemoryUse.RUNNABLE_KEYS);
    runMemory = context.host().openAccount(MemoryUse.DETACHED_RUNS);
    reservedRunMemory = context.host().openAccount(MemoryUse.DETACHED_RUNS);
  }

  public void add(KeyId keyId, boolean hasDueTimer) {
    if (hasDueTimer && backoffs.containsKey(keyId)) {
      heldUrgentKeys.add(keyId);
    }
    if (hasDueTimer && !isHeld(keyId) && hasCapacity(urgentKeys)) {
      keys.remove(keyId);
      expeditedKeys.remove(keyId);
      urgentKeys.add(keyId);
    } else {
      add(keyId);
    }
  }

  public void expediteKey(KeyId keyId) {
    if (!isHeld(keyId) && !urgentKeys.contains(keyId) && hasCapacity(expeditedKeys)) {
      keys.remove(keyId);
      expeditedKeys.add(keyId);
    }
  }

  /** Counts an input that has joined the inbox of a key that is neither paused nor in a call. */
  public void countAppendedInput(KeyId keyId) {
    if (!isHeld(keyId)) {
      owedRunCount += OWED_RUNS_PER_INPUT;
    }
  }

  /** Returns the runs of waiting inputs that are still owed. None is once no key can run. */
  public int getOwedRunCount() {
    if (owedRunCount > 0 && !hasUrgentKeys() && !hasExpeditedKeys() && isEmpty()) {
      owedRunCount = 0;
    }
    return owedRunCount;
  }

  /** Queues a key. It must not overtake those that wait for a scan, so it may join them instead. */
  void add(KeyId keyId) {
    if (isHeld(keyId)
        || keys.contains(keyId)
        || urgentKeys.contains(keyId)
        || expeditedKeys.contains(keyId)) {
      return;
    }
    hasUnqueuedKeys |= scanKey != null || isFull();
    if (!hasUnqueuedKeys) {
      keys.add(keyId);
    }
  }

  public boolean isEmpty() {
    while (keys.isEmpty() && (scanKey != null || hasUnqueuedKeys)) {
      scanNextPage();
    }
    return keys.isEmpty();
  }

  public KeyId removeFirst() {
    return removeFirst(keys);
  }

  /**
   * Queues the next page of keys whose timers were blocked in an earlier term. Such a key has no
   * hint, so nothing else makes it urgent before its turn in the backlog.
   */
  public void loadInheritedUrgentKeys() {
    byte[] startKey = blockedTimerScanKey;
    if (startKey == null || urgentKeys.size() >= limits.pageRowCount()) {
      return;
    }
    blockedTimerScanKey = null;
    if (isEmpty()) {
      return;
    }
    int pageSize = Math.min(BLOCKED_TIMER_PAGE_SIZE, limits.pageRowCount() - urgentKeys.size());
    List<byte[]> rowKeys = new ArrayList<>();
    rows.scan(
        Table.BLOCKED_TIMER.getPrefix(),
        startKey,
        (key, _) -> rowKeys.add(key) && rowKeys.size() <= pageSize);
    if (rowKeys.size() > pageSize) {
      blockedTimerScanKey = rowKeys.removeLast();
    }
    for (byte[] rowKey : rowKeys) {
      byte[] runnableKey =
          Table.RUNNABLE_KEY.startKey().writeRaw(TimeIndex.getSuffix(rowKey)).toByteArray();
      if (rows.get(runnableKey) != null) {
        add(KeyId.readFrom(Table.readFields(runnableKey)), /* hasDueTimer= */ true);
      }
    }
  }

  public boolean hasUrgentKeys() {
    return !urgentKeys.isEmpty();
  }

  public KeyId removeFirstUrgent() {
    return removeFirst(urgentKeys);
  }

  public boolean hasExpeditedKeys() {
    return !expeditedKeys.isEmpty();
  }

  public KeyId removeFirstExpedited() {
    return removeFirst(expeditedKeys);
  }

  /** Returns whether a run may start, given that any run may have to be detached. */
  public boolean canDetachRun() {
    return detachedRuns.size() - reservedRunCount < limits.maxDetachedRunCount()
        && !runMemory.isExhausted();
  }

  /**
   * Returns whether a timer or an urgent key may still start a run after {@link #canDetachRun} is
   * false.
   */
  public boolean canDetachReservedRun() {
    return reservedRunCount < Math.ceilDiv(limits.maxDetachedRunCount(), 4)
        && !reservedRunMemory.isExhausted();
  }

  public void addDetachedRun(Execution run) {
    run.isReserved = !canDetachRun();
    countDetachedRuns(run, 1);
    detachedRuns.put(run.keyId, run);
    dequeueKey(run.keyId);
  }

  public @Nullable Execution removeDetachedRun(KeyId keyId) {
    Execution run = detachedRuns.remove(keyId);
    if (run != null) {
      countDetachedRuns(run, -1);
    }
    return run;
  }

  public Collection<Execution> getDetachedRuns() {
    return detachedRuns.values();
  }

  public void startBackoff(KeyId keyId, long endNanos) {
    addBackoff(new Backoff(keyId, endNanos, /* followsFailure= */ false));
  }

  /** Starts a backoff whose end {@link #takeEndedBackoff} reports. */
  public void startFailureBackoff(KeyId keyId, long endNanos) {
    addBackoff(new Backoff(keyId, endNanos, /* followsFailure= */ true));
  }

  /** Holds a key back until {@link #releaseKey}. Returns false if it is held already. */
  public boolean holdKey(KeyId keyId) {
    if (isHeld(keyId)) {
      return false;
    }
    backoffs.put(keyId, createEndlessBackoff(keyId));
    dequeueKey(keyId);
    return true;
  }

  /** Ends the effect of {@link #holdKey}, and expedites the key. */
  public void releaseKey(KeyId keyId) {
    if (backoffs.remove(keyId, createEndlessBackoff(keyId))) {
      add(keyId, heldUrgentKeys.remove(keyId));
      expediteKey(keyId);
    }
  }

  private static Backoff createEndlessBackoff(KeyId keyId) {
    return new Backoff(keyId, /* endNanos= */ Long.MAX_VALUE, /* followsFailure= */ false);
  }

  private void addBackoff(Backoff backoff) {
    backoffs.put(backoff.keyId(), backoff);
    backoffsByEnd.add(backoff);
    if (urgentKeys.contains(backoff.keyId())) {
      heldUrgentKeys.add(backoff.keyId());
    }
    dequeueKey(backoff.keyId());
  }

  /** Abandons the key's detached run, if it has one, and ends its backoff. */
  public void cancelRun(KeyId keyId) {
    Execution run = removeDetachedRun(keyId);
    if (run != null) {
      run.abandon();
    }
    cancelBackoff(keyId);
  }

  public void cancelBackoff(KeyId keyId) {
    backoffs.remove(keyId);
    heldUrgentKeys.remove(keyId);
    keysAfterBackoff.remove(keyId);
  }

  /** Returns true once after each failure backoff of the key that has ended in this term. */
  public boolean takeEndedBackoff(KeyId keyId) {
    return keysAfterBackoff.remove(keyId);
  }

  public boolean isHeld(KeyId keyId) {
    return detachedRuns.containsKey(keyId) || backoffs.containsKey(keyId);
  }

  public boolean hasHeldKeys() {
    return !backoffsByEnd.isEmpty() || !detachedRuns.isEmpty();
  }

  public void endBackoffs(long nowNanos) {
    while (!backoffsByEnd.isEmpty() && nowNanos - backoffsByEnd.element().endNanos() >= 0) {
      Backoff backoff = backoffsByEnd.remove();
      if (backoffs.remove(backoff.keyId(), backoff)) {
        if (backoff.followsFailure()) {
          markBackoffEnded(backoff.keyId());
        }
        add(backoff.keyId(), heldUrgentKeys.remove(backoff.keyId()));
      }
    }
  }

  private void markBackoffEnded(KeyId keyId) {
    keysAfterBackoff.add(keyId);
  }

  private void countDetachedRuns(Execution run, int count) {
    (run.isReserved ? reservedRunMemory : runMemory).addBytes((long) count * estimateBytes(run));
    reservedRunCount += run.isReserved ? count : 0;
  }

  private KeyId removeFirst(SequencedSet<KeyId> queue) {
    KeyId keyId = queue.removeFirst();
    owedRunCount = Math.max(0, owedRunCount - 1);
    updateKeyMemory();
    return keyId;
  }

  private void dequeueKey(KeyId keyId) {
    keys.remove(keyId);
    urgentKeys.remove(keyId);
    expeditedKeys.remove(keyId);
  }

  /** One page of keys is allowed even if the other queues have taken all the memory. */
  private boolean hasCapacity(Set<KeyId> queue) {
    return queue.size() < limits.pageRowCount() || !isFull();
  }

  private boolean isFull() {
    updateKeyMemory();
    return keyMemory.isExhausted();
  }

  private void updateKeyMemory() {
    keyMemory.setUsedBytes(
        ((long) keys.size() + urgentKeys.size() + expeditedKeys.size()) * QUEUED_KEY_BYTES);
  }

  private void scanNextPage() {
    byte[] prefix = Table.RUNNABLE_KEY.getPrefix();
    byte[] startKey = scanKey;
    if (startKey == null) {
      startKey = prefix;
      hasUnqueuedKeys = false;
    }
    scanKey = null;
    rows.scan(
        prefix,
        startKey,
        (key, _) -> {
          if (isFull() && !keys.isEmpty()) {
            scanKey = key;
            return false;
          }
          KeyId keyId = KeyId.readFrom(Table.readFields(key));
          if (!isHeld(keyId)) {
            keys.add(keyId);
          }
          return true;
        });
  }

  private static int estimateBytes(Execution run) {
    return RUN_OVERHEAD_BYTES + run.invocation.trigger().payload().length;
  }
}
