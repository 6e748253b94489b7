package dev.dockslip.engine.split;

import dev.dockslip.engine.journal.Journal;
import dev.dockslip.engine.journal.PartitionHeader;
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

/**
 * The child's side of a split: it commits its parent's batches, and reports how far it is.
 *
 * <p>A batch takes as many entries as its writes need, and only the last of them counts it. A later
 * leader gets the batch again, and repeats it over the earlier pages, which has the same result.
 */
final class RangeImport {
  private static final Logger LOGGER = LoggerFactory.getLogger(RangeImport.class);

  private static final long QUERY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** What the last batch has before its changes. See {@link RangeExport#finishCopy}. */
  private record Inheritance(
      PartitionHeader parentHeader,
      long recordIndexOffset,
      long letterCount,
      long excessInboxBytes) {
    static Inheritance readFrom(ByteReader reader) {
      return new Inheritance(
          PartitionHeader.decode(reader.readBytes()),
          reader.readVarint(),
          reader.readVarint(),
          reader.readVarint());
    }
  }

  /** The unwritten changes of a batch. Only the last batch has an {@code inheritance}. */
  private record OpenBatch(ByteReader changes, @Nullable Inheritance inheritance) {}

  private final SplitHost host;
  private final Journal journal;
  private final RowCache rows;
  private final ImportWriter writer;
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

  private @Nullable OpenBatch openBatch;

  /** The node that waits until all voters have the progress, or 0. */
  private int requesterId;

  private boolean hasAnswered;
  private boolean isEmptyStartAccepted;

  RangeImport(SplitHost host, Journal journal, RowCache rows, Placement.Origin origin) {
    this.host = host;
    this.journal = journal;
    this.rows = rows;
    writer = new ImportWriter(journal, rows);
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

  /** Returns whether {@link #advance} has another page to write. */
  boolean hasPage() {
    return deletionPager != null || openBatch != null;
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
        || openBatch != null
        || batch.number() != progress.batchCount()
        || (host.hasShortage() && !batch.isLast())) {
      return false;
    }
    ByteReader reader = new ByteReader(batch.changes());
    openBatch = new OpenBatch(reader, batch.isLast() ? Inheritance.readFrom(reader) : null);
    return importPage(openBatch);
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
        journal,
        host.getPlacement().getGroup(host.getPartitionId()),
        /* previousRecoveryId= */ 0,
        /* previousTime= */ 0,
        host.getTimeMillis());
    for (ByteReader reader = new ByteReader(start.changes()); reader.hasRemaining(); ) {
      writer.applyChange(RowChange.readFrom(reader));
    }
    saveProgress(new ImportProgress(start.attempt(), /* batchCount= */ 2, /* isActive= */ true));
    return true;
  }

  /** Returns whether this step has activated the child. */
  boolean advance() {
    if (isRecovered && !progress.isActive() && host.getNanoTime() - nextQueryNanos >= 0) {
      nextQueryNanos = host.getNanoTime() + QUERY_INTERVAL_NANOS;
      host.broadcastMessage(new SplitMessage.CutoverQuery(parentId, host.getPartitionId()));
    }
    if (openBatch != null) {
      return importPage(openBatch);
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
    return false;
  }

  /**
   * Writes changes until the entry is full, and returns whether that has activated the child. The
   * child's own rows, which end the last batch, share one entry with the activation.
   */
  private boolean importPage(OpenBatch batch) {
    ByteReader changes = batch.changes();
    boolean hasOwnRow = false;
    while (changes.hasRemaining() && (hasOwnRow || !journal.isEntryFull())) {
      RowChange change = RowChange.readFrom(changes);
      Table table = Table.findTable(change.key());
      hasOwnRow |= table != null && table.getOwner() == Table.Owner.PARTITION;
      writer.applyChange(change);
    }
    writer.restoreBundles();
    if (changes.hasRemaining()) {
      return false;
    }
    openBatch = null;
    Inheritance inheritance = batch.inheritance();
    if (inheritance != null) {
      inheritHeader(inheritance);
      LOGGER.info(
          "Partition {} takes over its range from partition {}", host.getPartitionId(), parentId);
    }
    saveProgress(
        new ImportProgress(progress.attempt(), progress.batchCount() + 1, inheritance != null));
    return progress.isActive();
  }

  private void inheritHeader(Inheritance inheritance) {
    PartitionHeader header = journal.getHeader();
    PartitionHeader parent = inheritance.parentHeader();
    header.inheritFrom(parent);
    // The keys have had no owner since the cutover.
    KnownClients.holdWatermark(
        header, host.getTimeMillis(), Math.max(0, host.getTimeMillis() - parent.time));
    header.recordIndexOffset = inheritance.recordIndexOffset();
    header.inheritedLetterCount = inheritance.letterCount();
    journal.countBacklog(Table.INBOX.getPrefix(), -inheritance.excessInboxBytes());
    recordPendingRecovery(parent.time);
  }

  /**
   * Applies a recovery that the parent's rows do not reflect. Its lost interval starts at {@code
   * parentTime}, because the import has advanced the child's own time past the lost events.
   */
  private void recordPendingRecovery(long parentTime) {
    PartitionHeader header = journal.getHeader();
    Placement placement = host.getPlacement();
    int previousRecoveryId = header.recoveryId;
    header.recordRecovery(
        Lineage.load(host.getPartitionId(), rows).getRecoveryId(placement, host.getTerm()));
    if (header.recoveryId > previousRecoveryId) {
      RecoveryLoss.recordInterval(
          journal,
          placement.getGroup(host.getPartitionId()),
          previousRecoveryId,
          parentTime,
          host.getTimeMillis());
    }
  }

  /**
   * Starts {@code attempt} if it is new, or if an earlier leader has left its deletion unfinished.
   */
  private void startDeletionIfNeeded(SplitMessage.Attempt attempt) {
    int order = attempt.compareTo(progress.attempt());
    if (order > 0 || (order == 0 && progress.batchCount() == 0 && deletionPager == null)) {
      openBatch = null;
      deletionPager = new RowPager(rows, host.getLimits().pageRowCount());
      saveProgress(new ImportProgress(attempt, /* batchCount= */ 0, /* isActive= */ false));
    }
  }

  private void deletePage(RowPager pager) {
    List<byte[]> keys = new ArrayList<>();
    pager.visitPage(
        key -> RowOwners.findOwnerHash(key, null, rows) != RowOwners.PARENT,
        (key, _) -> keys.add(key));
    keys.forEach(key -> writer.applyChange(new RowChange(key, null, /* isPrefix= */ false)));
    writer.restoreBundles();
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
