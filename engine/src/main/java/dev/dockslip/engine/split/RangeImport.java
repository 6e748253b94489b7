package dev.dockslip.engine.split;

import dev.dockslip.engine.journal.Journal;
import dev.dockslip.engine.journal.PartitionHeader;
import dev.dockslip.engine.journal.PartitionRows;
import dev.dockslip.engine.journal.RowChange;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.engine.recovery.RecoveryLoss;
import dev.dockslip.engine.timer.KnownClients;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.SplitMessage;
import dev.dockslip.raft.Terms;
import dev.dockslip.storage.state.RowCache;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The child's side of a split: it commits its parent's batches, and reports how far it is. */
final class RangeImport {
  private static final Logger LOGGER = LoggerFactory.getLogger(RangeImport.class);

  private static final long QUERY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final SplitHost host;
  private final Journal journal;
  private final RowCache rows;
  private final int parentId;

  /** Whether a recovery may have lost batches that the parent cannot send again. */
  private final boolean isRecovered;

  private long nextQueryNanos;
  private ImportProgress progress;
  private ImportProgress committedProgress;

  /** An entry that {@link #committedProgress} does not follow. */
  private long committedIndex;

  /** Set while the rows of an earlier attempt are deleted. */
  private @Nullable RowPager deletionPager;

  /** The node that waits until all voters have the progress, or 0. */
  private int requesterId;

  private boolean hasAnswered;
  private boolean isEmptyStartAccepted;

  RangeImport(SplitHost host, Journal journal, RowCache rows, Placement.Origin origin) {
    this.host = host;
    this.journal = journal;
    this.rows = rows;
    parentId = origin.parentId();
    isRecovered = Terms.getRecoveryId(host.getTerm()) > origin.recoveryId();
    nextQueryNanos = host.getNanoTime();
    progress = ImportProgress.load(rows);
    committedProgress = progress;
    committedIndex = host.getCommittedIndex();
  }

  boolean hasRequester() {
    return requesterId != 0;
  }

  boolean isDeleting() {
    return deletionPager != null;
  }

  void handleQuery(int nodeId) {
    requesterId = nodeId;
    hasAnswered = false;
  }

  /** Returns whether {@code batch} has activated the child. */
  boolean handleBatch(int nodeId, SplitMessage.Batch batch) {
    handleQuery(nodeId);
    int order = batch.attempt().compareTo(progress.attempt());
    if (progress.isActive()) {
      return false;
    }
    if (batch.number() == 0) {
      if (order > 0) {
        host.setMissingKeys(false);
      }
      startDeletionIfNeeded(batch.attempt());
      return false;
    }
    // The parent repeats a batch, and serves meanwhile unless it is the last.
    if (order != 0
        || batch.number() != progress.batchCount()
        || (host.hasShortage() && !batch.isLast())) {
      return false;
    }
    ByteReader reader = new ByteReader(batch.changes());
    long excessInboxBytes = batch.isLast() ? inheritHeader(reader) : 0;
    applyChanges(reader);
    journal.countBacklog(Table.INBOX.getPrefix(), -excessInboxBytes);
    saveProgress(new ImportProgress(progress.attempt(), progress.batchCount() + 1, batch.isLast()));
    if (batch.isLast()) {
      LOGGER.info(
          "Partition {} takes over its range from partition {}", host.getPartitionId(), parentId);
    }
    return batch.isLast();
  }

  void acceptEmptyStart(long term) {
    isEmptyStartAccepted |= term == host.getTerm();
  }

  /**
   * If an operator has accepted that, deletes an incomplete copy, and activates the child on a
   * later repetition of {@code start}. Returns whether it has done the latter. The child decides,
   * because its query may be outdated.
   */
  boolean handleEmptyStart(SplitMessage.EmptyStart start) {
    boolean awaitsLastBatch =
        !start.copyAttempt().equals(SplitMessage.Attempt.NONE)
            && progress.attempt().equals(start.copyAttempt())
            && progress.batchCount() == start.copyBatchCount();
    if (!isRecovered || progress.isActive() || awaitsLastBatch) {
      return false;
    }
    // A backup, the archive or a lost node may have the keys, and could not be merged afterwards.
    host.setMissingKeys(!isEmptyStartAccepted);
    if (!isEmptyStartAccepted) {
      return false;
    }
    startDeletionIfNeeded(start.attempt());
    if (!progress.attempt().equals(start.attempt()) || progress.batchCount() == 0) {
      return false;
    }
    LOGGER.warn(
        "Partition {} was recovered from a copy that predates its split from partition {}, so it starts without keys",
        host.getPartitionId(),
        parentId);
    PartitionHeader header = journal.getHeader();
    header.recordIndexOffset = start.recordIndexOffset();
    header.inheritedLetterCount = start.letterCount();
    header.recordRecovery(Terms.getRecoveryId(host.getTerm()));
    RecoveryLoss.recordInterval(
        journal, /* previousRecoveryId= */ 0, /* previousTime= */ 0, host.getTimeMillis());
    applyChanges(new ByteReader(start.changes()));
    saveProgress(new ImportProgress(start.attempt(), /* batchCount= */ 2, /* isActive= */ true));
    return true;
  }

  void advance() {
    if (isRecovered && !progress.isActive() && host.getNanoTime() - nextQueryNanos >= 0) {
      nextQueryNanos = host.getNanoTime() + QUERY_INTERVAL_NANOS;
      host.broadcastMessage(new SplitMessage.CutoverQuery(parentId, host.getPartitionId()));
    }
    if (deletionPager != null) {
      deletePage(deletionPager);
    } else if (requesterId != 0 && progress.equals(committedProgress)) {
      boolean isOnAllVoters = host.getIndexOnAllVoters() >= committedIndex;
      if (isOnAllVoters || !hasAnswered) {
        host.sendMessage(
            requesterId,
            new SplitMessage.Progress(
                parentId,
                host.getPartitionId(),
                host.getTerm(),
                progress.attempt(),
                progress.batchCount(),
                progress.isActive(),
                isOnAllVoters));
      }
      hasAnswered = true;
      requesterId = isOnAllVoters ? 0 : requesterId;
    }
  }

  /** Returns the part of the imported inbox rows that does not count toward the backlog. */
  private long inheritHeader(ByteReader reader) {
    PartitionHeader header = journal.getHeader();
    PartitionHeader parent = PartitionHeader.decode(reader.readBytes());
    header.inheritFrom(parent);
    // The keys have had no owner since the cutover.
    KnownClients.holdWatermark(
        header, host.getTimeMillis(), Math.max(0, host.getTimeMillis() - parent.time));
    header.recordIndexOffset = reader.readVarint();
    header.inheritedLetterCount = reader.readVarint();
    return reader.readVarint();
  }

  private void applyChanges(ByteReader reader) {
    while (reader.hasRemaining()) {
      applyChange(RowChange.readFrom(reader));
    }
  }

  private void applyChange(RowChange change) {
    byte[] key = change.key();
    byte[] value = change.value();
    if (RowOwners.isBacklogRow(key)) {
      journal.countBacklog(
          key, RowOwners.measureBacklog(key, value) - RowOwners.measureBacklog(key, rows.get(key)));
    } else if (Table.PAUSED_KEY.hasRow(key)) {
      journal.getHeader().pausedKeyCount +=
          (value == null ? 0 : 1) - (rows.get(key) == null ? 0 : 1);
    }
    // The change addresses the stored row. A bundle, which may be outdated, would intercept it.
    byte[] bundleKey = PartitionRows.findBundleKey(key);
    byte[] bundle = bundleKey == null ? null : rows.get(bundleKey);
    if (bundleKey != null && bundle != null) {
      journal.delete(bundleKey);
    }
    if (change.isPrefix()) {
      journal.deletePrefix(key);
    } else if (value == null) {
      journal.delete(key);
    } else {
      journal.put(key, value);
    }
    if (bundleKey != null && bundle != null) {
      journal.put(bundleKey, bundle);
    }
  }

  /**
   * Starts {@code attempt} if it is new, or if an earlier leader has left its deletion unfinished.
   */
  private void startDeletionIfNeeded(SplitMessage.Attempt attempt) {
    int order = attempt.compareTo(progress.attempt());
    if (order > 0 || (order == 0 && progress.batchCount() == 0 && deletionPager == null)) {
      deletionPager = new RowPager(rows, host.getLimits().pageRowCount());
      saveProgress(new ImportProgress(attempt, /* batchCount= */ 0, /* isActive= */ false));
    }
  }

  private void deletePage(RowPager pager) {
    List<byte[]> keys = new ArrayList<>();
    pager.visitPage(
        key -> RowOwners.findOwnerHash(key, null, rows) != RowOwners.PARENT,
        (key, _) -> keys.add(key));
    keys.forEach(key -> applyChange(new RowChange(key, null, /* isPrefix= */ false)));
    if (pager.isDone()) {
      deletionPager = null;
      saveProgress(
          new ImportProgress(progress.attempt(), /* batchCount= */ 1, /* isActive= */ false));
    }
  }

  private void saveProgress(ImportProgress next) {
    progress = next;
    next.save(journal);
    journal.getHeader().time = Math.max(journal.getHeader().time, host.getTimeMillis());
    journal.afterCommit(
        () -> {
          committedProgress = next;
          committedIndex = host.getCommittedIndex();
        });
  }
}
