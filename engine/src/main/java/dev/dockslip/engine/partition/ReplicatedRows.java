package dev.dockslip.engine.partition;

import dev.dockslip.engine.journal.DecodedEntry;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.replication.Replica;
import dev.dockslip.raft.Entry;
import dev.dockslip.storage.state.Checkpoint;
import dev.dockslip.storage.state.CheckpointPacer;
import dev.dockslip.storage.state.PartitionStore;
import dev.dockslip.storage.state.RowCache;
import dev.dockslip.storage.state.RowChanges;
import dev.dockslip.storage.state.RowLoad;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A partition's rows, kept in step with its log. A follower applies committed entries. A leader has
 * applied its entries already, speculatively; if a later term overwrites one of them, the rows are
 * rebuilt from the last checkpoint, as after a restart. A checkpoint never holds speculative rows.
 */
final class ReplicatedRows {
  /** What the rows need from their engine. */
  interface Listener {
    /** The oldest entry that this replica proposed has committed at {@code index}. */
    void onProposalCommitted(long index);

    /** Another leader's {@code entry} is about to change {@code rows}. */
    default void beforeApplying(DecodedEntry entry, RowCache rows) {}

    /** Runs {@code action} on the event loop, unless a snapshot has replaced {@code store}. */
    void notifyReplica(PartitionStore store, Consumer<Replica> action);

    /**
     * Runs {@code task} on another thread, and then {@code completion} on the engine's. A node runs
     * one task at a time, because checkpoints side by side take the CPUs from live input.
     *
     * @return an action that starts the task at once, if it is still waiting for its turn
     */
    Runnable runInBackground(Runnable task, Runnable completion);

    /** Returns whether a task of {@link #runInBackground} waits for its turn. Thread-safe. */
    default boolean hasWaitingCheckpoint() {
      return false;
    }

    long getNanoTime();

    /** See {@link PartitionEnvironment#loadsRowsInAdvance}. */
    boolean loadsRowsInAdvance();

    /**
     * Returns whether {@code load} has ended at once. If not, it continues on other threads, and
     * then {@code completion} runs on the engine's.
     */
    boolean runLoad(RowLoad load, Runnable completion);
  }

  /** The decompressed size of the entries whose rows a follower loads together. */
  private static final int MAX_DECODED_BYTES = 1 << 20;

  /**
   * Bounds the work that a restart repeats. A patch copies its whole row, however little it adds to
   * the log and to the dirty bytes.
   */
  private static final int MAX_COPIES_PER_DIRTY_BYTE = 128;

  /** During a checkpoint, changes of this fraction of the memory proceed even if none is free. */
  private static final int MAX_BYTES_PER_EXCESS_BYTE = 8;

  /**
   * Applying during a checkpoint gains little if the wait for its end is this many times longer.
   */
  private static final int MIN_WAIT_PER_APPLY_TIME = 3;

  /** A checkpoint may pause for this fraction of the time since the previous one. */
  private static final int INTERVAL_PER_PAUSE_TIME = 16;

  /** Bounds the delay of a snapshot, which waits for the checkpoint that is being written. */
  private static final long MAX_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final PartitionStore store;
  private final Listener listener;

  private final ArrayDeque<Entry> committedEntries = new ArrayDeque<>();

  /** The first commands of {@link #committedEntries}, whose rows are loaded or being loaded. */
  private final ArrayDeque<DecodedEntry> decodedEntries = new ArrayDeque<>();

  private final ArrayDeque<List<Runnable>> speculativeCommitActions = new ArrayDeque<>();

  private long committedEntryBytes;
  private long maxDirtyBytes;
  private boolean isLoadingEntries;
  private RowCache cache;
  private Checkpoint applied;
  private long speculativeTerm;
  private int speculativeEntryCount;
  private long requestedCheckpointIndex;

  /** Changes that are written once the speculative entries among them have committed. */
  private @Nullable RowChanges frozenChanges;

  private int frozenSpeculativeCount;

  /** The fraction of {@link #getHalfBytes} at which the next checkpoint starts. */
  private double checkpointFraction;

  /** Starts the checkpoint that is being written ahead of its turn. */
  private @Nullable Runnable expediteAction;

  /** Whether something needs the end of the checkpoint that is being written. */
  private volatile boolean isCheckpointUrgent;

  private long lastCheckpointEndNanos;

  /** Since when committed entries have waited for the checkpoint that is being written, or null. */
  private @Nullable Long waitStartNanos;

  /** Whether committed entries have mostly waited for the previous checkpoint. */
  private boolean isLimitedByCheckpoints;

  private boolean isReclamationRequested;
  private boolean isWritingCheckpoint;
  private boolean isClosed;

  /**
   * Keeps about {@code maxDirtyBytes} of rows in memory, and checkpoints once half have changed.
   *
   * @param phase how far, from 0 to 1, the first checkpoint comes early. Replicas fill at the same
   *     rate, and would otherwise all write their checkpoints at the same time
   */
  ReplicatedRows(PartitionStore store, long maxDirtyBytes, double phase, Listener listener) {
    checkpointFraction = 1 - phase;
    this.store = store;
    this.maxDirtyBytes = maxDirtyBytes;
    this.listener = listener;
    cache = createCache();
    applied = store.getCheckpoint();
    lastCheckpointEndNanos = listener.getNanoTime();
  }

  RowCache getCache() {
    return cache;
  }

  /** Changes the bound of the constructor. The next checkpoint writes what exceeds it. */
  void setMaxDirtyBytes(long byteCount) {
    maxDirtyBytes = byteCount;
    cache.setMaxBytes(byteCount);
  }

  long getAppliedIndex() {
    return applied.index();
  }

  /** Returns whether the rows reflect exactly the log up to an entry of {@code term}. */
  boolean hasReachedTerm(long term) {
    return applied.term() == term && speculativeEntryCount == 0;
  }

  /** Returns whether changes have to wait for a checkpoint. */
  boolean isFull() {
    return (isWritingCheckpoint || frozenChanges != null)
        && cache.getActiveBytes()
            >= (cache.getUsedBytes() < maxDirtyBytes
                ? getHalfBytes()
                : Math.ceilDiv(maxDirtyBytes, MAX_BYTES_PER_EXCESS_BYTE));
  }

  /**
   * Notes that the rows now include one more uncommitted entry of {@code term}. If it commits,
   * {@code commitActions} run.
   */
  void addSpeculativeEntry(long term, List<Runnable> commitActions) {
    speculativeCommitActions.add(commitActions);
    speculativeTerm = term;
    speculativeEntryCount++;
  }

  void applyEntries(List<Entry> entries) {
    for (Entry entry : entries) {
      // Other indexes were delivered before a restart of delivery took effect.
      if (entry.index() == applied.index() + committedEntries.size() + 1) {
        committedEntries.add(entry);
        committedEntryBytes += entry.payload().length;
      }
    }
    applyCommittedEntries();
  }

  /**
   * Returns whether the point rows with {@code keys} are in memory. If not, it starts to load about
   * {@code maxBytes} of them, and runs {@code completion} afterwards.
   */
  boolean loadRows(List<byte[]> keys, long maxBytes, Runnable completion) {
    RowLoad load = listener.loadsRowsInAdvance() ? cache.createLoad(keys, maxBytes) : null;
    if (load == null) {
      return true;
    }
    boolean hasEnded =
        listener.runLoad(
            load,
            () -> {
              if (!isClosed) {
                cache.finishLoad(load);
                completion.run();
              }
            });
    if (hasEnded) {
      cache.finishLoad(load);
    }
    return hasEnded;
  }

  void requestCheckpoint(long index) {
    requestedCheckpointIndex = Math.max(requestedCheckpointIndex, index);
  }

  /** Has the applied deletions checkpointed, and their disk space freed. */
  void requestReclamation() {
    isReclamationRequested = true;
    isCheckpointUrgent = true;
    requestCheckpoint(applied.index());
  }

  /** Starts a checkpoint if one is needed. The rows must be at the end of an entry. */
  void startCheckpointIfNeeded() {
    if (expediteAction != null
        && (cache.getActiveBytes() >= maxDirtyBytes / 4
            || cache.isShortOfMemory()
            || cache.displacesPriorityRows())) {
      isCheckpointUrgent = true;
      expediteAction.run();
      expediteAction = null;
    }
    boolean resumesCollection = isReclamationRequested && store.hasPendingCollection();
    boolean isRequested =
        resumesCollection
            || (requestedCheckpointIndex > store.getCheckpoint().index()
                && applied.index() >= requestedCheckpointIndex);
    boolean hasProgress =
        applied.index() > store.getCheckpoint().index()
            || speculativeEntryCount > 0
            || resumesCollection;
    if (!isWritingCheckpoint
        && frozenChanges == null
        && hasProgress
        && (isRequested
            || cache.hasManyTombstones()
            || hasEnoughChanges()
            || cache.getCopiedBytes() / MAX_COPIES_PER_DIRTY_BYTE >= maxDirtyBytes)) {
      checkpointFraction = 1;
      frozenChanges = cache.freezeChanges();
      frozenSpeculativeCount = speculativeEntryCount;
      writeCheckpointIfCommitted();
    }
  }

  void close() {
    isClosed = true;
    isCheckpointUrgent = true;
    if (!isWritingCheckpoint) {
      store.close();
    }
  }

  /** Main rows have priority, because every use of a key's other rows needs its main row too. */
  private RowCache createCache() {
    return new RowCache(store, maxDirtyBytes, KeyId::isMainRowKey);
  }

  /**
   * A follower whose checkpoints are as large as its saturated leader's never catches up. One that
   * mostly waits for them therefore fills nearly all of its memory first, while it has a backlog.
   * If that is less than a batch of entries, it takes as much as the backlog occupies anyway.
   */
  private boolean hasEnoughChanges() {
    if (isLimitedByCheckpoints && !committedEntries.isEmpty()) {
      return cache.getActiveBytes()
          >= Math.max(
              maxDirtyBytes - maxDirtyBytes / MAX_BYTES_PER_EXCESS_BYTE,
              Math.min(committedEntryBytes, MAX_DECODED_BYTES));
    }
    return cache.displacesPriorityRows()
        || cache.getActiveBytes() >= checkpointFraction * maxDirtyBytes / 2;
  }

  private long getHalfBytes() {
    return Math.ceilDiv(maxDirtyBytes, 2);
  }

  private void applyCommittedEntries() {
    long startIndex = applied.index();
    while (!committedEntries.isEmpty()) {
      Entry entry = committedEntries.element();
      boolean isSpeculating = speculativeEntryCount > 0;
      if (isSpeculating && entry.term() != speculativeTerm) {
        // The checkpoint must stand still while the rows are rebuilt from it.
        isCheckpointUrgent = true;
        if (!isWritingCheckpoint) {
          discardSpeculation();
          applyCommittedEntries();
        }
        break;
      }
      if (!isSpeculating && entry.type() == Entry.Type.COMMAND && (isFull() || !prepareEntries())) {
        if (waitStartNanos == null && isFull()) {
          waitStartNanos = listener.getNanoTime();
        }
        break;
      }
      committedEntries.remove();
      committedEntryBytes -= entry.payload().length;
      applied = applied.advanceTo(entry);
      if (entry.type() == Entry.Type.COMMAND && isSpeculating) {
        confirmSpeculativeEntry();
      } else if (entry.type() == Entry.Type.COMMAND) {
        listener.beforeApplying(decodedEntries.element(), cache);
        decodedEntries.remove().applyTo(cache);
        startCheckpointIfNeeded();
      }
    }
    long endIndex = applied.index();
    if (endIndex > startIndex) {
      listener.notifyReplica(store, replica -> replica.acknowledgeApplied(endIndex));
    }
  }

  /** Returns whether the next command can be applied. If not, its rows are being loaded. */
  private boolean prepareEntries() {
    if (decodedEntries.isEmpty()) {
      List<byte[]> keys = new ArrayList<>();
      int byteCount = 0;
      for (Iterator<Entry> entries = committedEntries.iterator();
          entries.hasNext() && byteCount < MAX_DECODED_BYTES; ) {
        Entry entry = entries.next();
        if (entry.type() == Entry.Type.COMMAND) {
          DecodedEntry decoded = new DecodedEntry(entry.payload());
          decodedEntries.add(decoded);
          decoded.collectReadKeys(cache, keys);
          byteCount += decoded.getByteCount();
        }
      }
      isLoadingEntries =
          !loadRows(
              keys,
              Long.MAX_VALUE,
              () -> {
                isLoadingEntries = false;
                applyCommittedEntries();
              });
    }
    return !isLoadingEntries;
  }

  private void confirmSpeculativeEntry() {
    speculativeEntryCount--;
    frozenSpeculativeCount--;
    speculativeCommitActions.remove().forEach(Runnable::run);
    writeCheckpointIfCommitted();
    listener.onProposalCommitted(applied.index());
  }

  private void discardSpeculation() {
    cache = createCache();
    speculativeEntryCount = 0;
    speculativeCommitActions.clear();
    frozenChanges = null;
    Checkpoint checkpoint = store.getCheckpoint();
    if (checkpoint.index() < applied.index()) {
      applied = checkpoint;
      committedEntries.clear();
      committedEntryBytes = 0;
      listener.notifyReplica(store, replica -> replica.redeliverAfter(checkpoint.index()));
    }
  }

  private void writeCheckpointIfCommitted() {
    RowChanges changes = frozenChanges;
    if (changes != null && frozenSpeculativeCount == 0) {
      Checkpoint checkpoint = applied;
      frozenChanges = null;
      isWritingCheckpoint = true;
      boolean reclaimsSpace = isReclamationRequested;
      isReclamationRequested = false;
      isCheckpointUrgent = reclaimsSpace;
      long intervalNanos = listener.getNanoTime() - lastCheckpointEndNanos;
      changes.setPacer(
          new CheckpointPacer(
              Math.min(intervalNanos / INTERVAL_PER_PAUSE_TIME, MAX_PAUSE_NANOS),
              () -> isCheckpointUrgent || listener.hasWaitingCheckpoint()));
      expediteAction =
          listener.runInBackground(
              () -> {
                store.writeCheckpoint(checkpoint, changes);
                if (reclaimsSpace) {
                  store.reclaimSpace();
                }
              },
              this::onCheckpointWritten);
    }
  }

  private void onCheckpointWritten() {
    isWritingCheckpoint = false;
    expediteAction = null;
    if (isClosed) {
      store.close();
      return;
    }
    cache.releaseFrozenChanges();
    long nowNanos = listener.getNanoTime();
    isLimitedByCheckpoints =
        waitStartNanos != null
            && nowNanos - waitStartNanos
                > MIN_WAIT_PER_APPLY_TIME * (waitStartNanos - lastCheckpointEndNanos);
    waitStartNanos = null;
    lastCheckpointEndNanos = nowNanos;
    listener.notifyReplica(store, replica -> replica.onCheckpointWritten(store));
    applyCommittedEntries();
  }
}
