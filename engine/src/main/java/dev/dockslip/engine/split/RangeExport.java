package dev.dockslip.engine.split;

import static java.util.Objects.requireNonNull;

import dev.dockslip.engine.journal.Journal;
import dev.dockslip.engine.journal.RowChange;
import dev.dockslip.engine.journal.RowWriter;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.SplitMessage;
import dev.dockslip.storage.state.RowCache;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The parent's side of a split, up to the point at which it can cut over. */
final class RangeExport {
  private static final Logger LOGGER = LoggerFactory.getLogger(RangeExport.class);

  /** How long runs wait for a child that has fallen behind the changes, per batch. */
  private static final long MAX_THROTTLE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /**
   * The first limit on how long new calls wait for the attempts in flight. It doubles each time.
   */
  private static final long MIN_DRAIN_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /**
   * The memory for the keys of changed rows at which a copy starts again, per row of a page. That
   * is 48 MiB by default, which concurrent copies share.
   */
  private static final long MAX_CHANGE_BYTES_PER_PAGE_ROW = 96 << 10;

  /** The most pages that one batch waits for, if few of their rows move. */
  private static final int MAX_SCAN_PAGE_COUNT = 32;

  /**
   * How many rows handlers may be made to wait for at a time. It exceeds what a typical run
   * changes.
   */
  private static final int MAX_THROTTLE_ROW_COUNT = 16;

  /** Obligations that keep all other runs waiting for this long alone exceed the copy's rate. */
  private static final long MAX_OBLIGATIONS_ONLY_NANOS = TimeUnit.SECONDS.toNanos(10);

  final Placement.Partition child;
  private final SplitHost host;
  private final Journal journal;
  private final RowCache rows;
  private final long lastHash;
  private final BatchSender sender;
  private SplitMessage.Attempt attempt = SplitMessage.Attempt.NONE;
  private long batchCount;
  private long maxChangeBytes;

  /** Null until the child has deleted the rows of earlier attempts. */
  private @Nullable RangeReader reader;

  private int scannedPageCount;

  /**
   * Set for the batch after one that the scan has left too full for the changed rows. The scan
   * takes every other batch then, or it would never reach the end of a table that grows.
   */
  private boolean isScanPaused;

  /** Whether the last batch had no room for all changed rows. */
  private boolean isChildBehind;

  /** While the child is behind, the changed rows at which handlers wait. */
  private double maxChangedRowCount;

  /** The last time at which every handler could run. */
  private long unthrottledNanos;

  private boolean throttlesObligations;
  private boolean isDraining;
  private long drainTimeoutNanos = MIN_DRAIN_NANOS;

  /** The end of the current drain, or of the pause after one that has timed out. */
  private long drainDeadlineNanos;

  RangeExport(
      SplitHost host, Journal journal, RowCache rows, Placement.Partition child, long lastHash) {
    this.host = host;
    this.journal = journal;
    this.rows = rows;
    this.child = child;
    this.lastHash = lastHash;
    sender = new BatchSender(host);
    drainDeadlineNanos = host.getNanoTime();
    unthrottledNanos = drainDeadlineNanos;
    updateMemoryLimit(host.getPlacement());
    startAttempt();
  }

  /** Divides the memory for changed rows by the copies that each of the child's nodes may lead. */
  void updateMemoryLimit(Placement placement) {
    long pendingCount = 1;
    for (int nodeId : child.replicas()) {
      pendingCount =
          Math.max(
              pendingCount,
              placement.listGroups(nodeId).stream().filter(Placement.Partition::isPending).count());
    }
    maxChangeBytes =
        MAX_CHANGE_BYTES_PER_PAGE_ROW
            * host.getLimits().pageRowCount()
            / Math.ceilDiv(pendingCount, child.replicas().size());
  }

  void handleProgress(int nodeId, SplitMessage.Progress progress) {
    if (!sender.handleProgress(nodeId, progress)) {
      startAttempt();
    }
  }

  /**
   * Returns whether handlers must wait, so that the copy catches up with their writes. During the
   * scan, changed rows have only a part of the batches, and may accumulate while memory allows.
   */
  boolean throttlesRuns() {
    if (!isChildBehind) {
      return false;
    }
    RangeReader current = requireNonNull(reader);
    return (current.isScanDone() || current.getChangeMemoryBytes() > maxChangeBytes / 2)
        && current.countChangedRows() > maxChangedRowCount
        && sender.getWaitNanos() < MAX_THROTTLE_NANOS;
  }

  /** Returns whether due timers and the results of calls must wait with the other runs. */
  boolean throttlesObligations() {
    return throttlesObligations && throttlesRuns();
  }

  boolean canScan() {
    return reader != null
        && !isScanPaused
        && reader.canScan()
        && scannedPageCount < MAX_SCAN_PAGE_COUNT;
  }

  /**
   * Takes one step between two entries. Returns whether the child has all rows except those of
   * {@link #finishCopy}, and no call is in flight.
   */
  boolean advance() {
    sender.retryIfDue();
    if (!throttlesRuns()) {
      unthrottledNanos = host.getNanoTime();
    }
    throttlesObligations |= host.getNanoTime() - unthrottledNanos > MAX_OBLIGATIONS_ONLY_NANOS;
    if (reader == null && sender.isIdle()) {
      reader = new RangeReader(rows, child.firstHash(), lastHash, host.getLimits());
      journal.setWriteListener(reader);
    }
    RangeReader current = reader;
    if (current == null) {
      return false;
    }
    // A new attempt also makes the child's running replicas delete their outdated rows.
    if (current.getChangeMemoryBytes() > maxChangeBytes || sender.delaysPurge()) {
      startAttempt();
      return false;
    }
    if (canScan()) {
      current.scanPage();
      scannedPageCount++;
      return false;
    }
    boolean areCallsDrained = current.isScanDone() && pollDrain();
    // A batch in flight at the end of the drain would delay the cutover, and so the waiting calls.
    boolean savesChangesForLastBatch =
        isDraining
            && !areCallsDrained
            && !isChildBehind
            && current.countChangedRows() < host.getLimits().pageRowCount();
    if (!sender.isIdle() || savesChangesForLastBatch) {
      return false;
    }
    readChanges(current);
    if (areCallsDrained && !isChildBehind) {
      return true;
    }
    isScanPaused = isChildBehind && scannedPageCount > 0;
    scannedPageCount = 0;
    if (!current.isBatchEmpty()) {
      sendBatch(current.takeBatch());
    }
    return false;
  }

  /** Returns what the child has acknowledged. */
  ImportProgress getProgress() {
    return new ImportProgress(attempt, batchCount, /* isActive= */ false);
  }

  /** See {@link RangeReader#getSharedBytes}. */
  long getSharedBytes() {
    return reader == null ? 0 : reader.getSharedBytes();
  }

  /** Returns the last batch, which ends with {@code childRows}. The leader has stopped serving. */
  byte[] finishCopy(List<RowChange> childRows, long recordIndexOffset, long letterCount) {
    RangeReader current = requireNonNull(reader);
    current.readLastChanges();
    journal.setWriteListener(null);
    ByteWriter batch =
        new ByteWriter()
            .writeBytes(journal.getHeader().encode())
            .writeVarint(recordIndexOffset)
            .writeVarint(letterCount)
            .writeVarint(current.getExcessInboxBytes())
            .writeRaw(current.takeBatch());
    childRows.forEach(row -> row.writeTo(batch));
    return batch.toByteArray();
  }

  /** Ends the copy without a cutover. */
  void cancel() {
    reader = null;
    journal.setWriteListener(null);
    isChildBehind = false;
    isDraining = false;
    host.resumeCalls();
  }

  /**
   * Handlers may change half as many rows as the batch has taken, so they continue and the rest
   * shrinks.
   */
  private void readChanges(RangeReader current) {
    int previousCount = current.countChangedRows();
    double previousLimit =
        isChildBehind ? Math.min(maxChangedRowCount, previousCount) : previousCount;
    isChildBehind = !current.readChanges();
    int count = current.countChangedRows();
    maxChangedRowCount =
        Math.max(previousLimit - (previousCount - count) / 2.0, count - MAX_THROTTLE_ROW_COUNT);
  }

  /** A slow call, or a child that does not answer, must not stop the other calls for long. */
  private boolean pollDrain() {
    long nowNanos = host.getNanoTime();
    if (nowNanos - drainDeadlineNanos >= 0) {
      drainDeadlineNanos = nowNanos + drainTimeoutNanos;
      if (isDraining) {
        host.resumeCalls();
        drainTimeoutNanos *= sender.getWaitNanos() < MIN_DRAIN_NANOS / 2 ? 2 : 1;
      }
      isDraining = !isDraining && sender.getWaitNanos() < MIN_DRAIN_NANOS / 2;
    }
    return isDraining && host.drainCalls();
  }

  private void startAttempt() {
    cancel();
    LOGGER.info(
        "Partition {} starts to copy its rows to partition {}", host.getPartitionId(), child.id());
    attempt =
        new SplitMessage.Attempt(
            host.getTerm(), Math.max(host.getCommittedIndex(), attempt.index() + 1));
    batchCount = 0;
    scannedPageCount = 0;
    sendBatch(RowWriter.EMPTY_VALUE);
  }

  private void sendBatch(byte[] changes) {
    sender.startBatch(
        new SplitMessage.Batch(child.id(), attempt, batchCount++, /* isLast= */ false, changes));
  }
}
