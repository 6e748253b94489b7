package dev.dockslip.engine.split;

import static java.util.Objects.requireNonNull;

import dev.dockslip.api.Output;
import dev.dockslip.engine.input.ProducerRow;
import dev.dockslip.engine.journal.Journal;
import dev.dockslip.engine.journal.RowChange;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.engine.message.Outbox;
import dev.dockslip.engine.output.StreamRow;
import dev.dockslip.engine.output.Streams;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.protocol.message.SplitMessage;
import dev.dockslip.storage.state.RowCache;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A leader's part in splits, from its start to the end of its term or to its next restart.
 *
 * <ol>
 *   <li>The parent copies the rows of the child's range while it serves ({@link RangeExport}), and
 *       the child commits them to its own log ({@link RangeImport}).
 *   <li>The parent commits a {@link Cutover} with the last batch, and restarts.
 *   <li>Any leader of the parent delivers that batch, which activates the child.
 *   <li>The parent deletes the {@link MovedRows}, and the child's {@link StreamHolds} end.
 * </ol>
 */
public final class Splits {
  private static final Logger LOGGER = LoggerFactory.getLogger(Splits.class);

  /** More than the entries by which one can follow its estimated index. */
  private static final int RECORD_INDEX_GAP = 128;

  private final SplitHost host;
  private final Journal journal;
  private final RowCache rows;
  private final Lineage lineage;
  private final boolean mayServe;
  private final int recoveryId;
  private final SortedMap<Integer, Cutover> cutovers = new TreeMap<>();

  /** By child, the last batches that may not have reached all its voters. */
  private final SortedMap<Integer, BatchSender> activations = new TreeMap<>();

  /** Answers that read the streams, and so wait for the end of a round. */
  private final List<Runnable> answers = new ArrayList<>();

  private final StreamHolds holds;
  private final Placement.@Nullable Origin origin;
  private final @Nullable RangeImport rangeImport;
  private @Nullable RangeExport export;
  private @Nullable MovedRows movedRows;
  private long checkedTimelineId = -1;
  private long checkedVersion;
  private boolean hasActiveChild;

  /** Must precede every other use of {@code journal}, whose scans it filters. */
  public Splits(SplitHost host, Journal journal, RowCache rows, Lineage lineage) {
    this.host = host;
    this.journal = journal;
    this.rows = rows;
    this.lineage = lineage;
    Placement placement = host.getPlacement();
    mayServe = lineage.mayServe(placement, host.getTerm());
    recoveryId =
        Math.max(journal.getHeader().recoveryId, lineage.getRecoveryId(placement, host.getTerm()));
    holds = new StreamHolds(host, journal, recoveryId);
    origin = placement.getGroup(host.getPartitionId()).origin();
    rangeImport = origin == null ? null : new RangeImport(host, journal, rows, origin);
    lineage.cutovers().forEach(this::resumeCutover);
    if (lineage.cutovers().stream().anyMatch(cutover -> !cutover.isCleanedUp())) {
      movedRows =
          new MovedRows(journal, rows, lineage.getLastOwnHash(), host.getLimits().pageRowCount());
    }
    host.setCleanupIndex(
        movedRows != null
            ? Long.MAX_VALUE
            : cutovers.values().stream().mapToLong(Cutover::cleanupIndex).max().orElse(0));
  }

  /** See {@link Lineage#mayServe}. */
  public boolean mayServe() {
    return mayServe;
  }

  /** Returns the id of the last recovery or restore that the rows must reflect. */
  public int getRecoveryId() {
    return recoveryId;
  }

  /**
   * Returns about how much of the stored rows is no reason for a split: the backlog, and what the
   * last split has had to give to both sides, such as the producers' checksums.
   */
  public long estimateIndivisibleBytes() {
    return journal.getHeader().backlogBytes + lineage.getSharedBytes();
  }

  public boolean isStreamHeld(String stream, String subscriber) {
    return holds.isHeld(stream, subscriber);
  }

  /** See {@link StreamHolds#revokeRelease}. */
  public void revokeRelease(String stream, String subscriber) {
    holds.revokeRelease(stream, subscriber);
  }

  /** Returns whether no handler may start now, except for obligations. */
  public boolean throttlesRuns() {
    return export != null && export.throttlesRuns();
  }

  /** Returns whether obligations must wait too. */
  public boolean throttlesObligations() {
    return export != null && export.throttlesObligations();
  }

  /** Returns whether {@link #advance} must be called every tick. */
  public boolean needsTicks() {
    return !mayServe
        || export != null
        || movedRows != null
        || !activations.isEmpty()
        || holds.hasWaitingReader()
        || (rangeImport != null && rangeImport.hasRequester());
  }

  /** Returns whether {@link #advance} can take another step at once. */
  public boolean hasWork() {
    return !journal.isCongested()
        && ((export != null && export.canScan()) || (rangeImport != null && rangeImport.hasPage()));
  }

  /** Handles {@code message} of node {@code nodeId}. */
  public void handleMessage(int nodeId, SplitMessage message) {
    switch (message) {
      case SplitMessage.ProgressQuery _ when rangeImport != null -> rangeImport.handleQuery(nodeId);
      case SplitMessage.Batch batch when rangeImport != null -> {
        if (rangeImport.handleBatch(nodeId, batch)) {
          host.restart();
        }
      }
      case SplitMessage.EmptyStart start when rangeImport != null -> {
        if (rangeImport.handleEmptyStart(start)) {
          host.restart();
        }
      }
      case SplitMessage.AcceptEmptyStart acceptance when rangeImport != null ->
          rangeImport.acceptEmptyStart(acceptance.term());
      case SplitMessage.CutoverQuery query ->
          answers.add(() -> answerCutoverQuery(nodeId, query.childId()));
      case SplitMessage.Progress progress -> handleProgress(nodeId, progress);
      case SplitMessage.HoldQuery query ->
          answers.add(() -> answerHoldQuery(nodeId, query.childId()));
      case SplitMessage.Holds answer when mayServe -> holds.applyAnswer(answer.streams());
      default -> {}
    }
  }

  /** Takes a bounded step. The journal must have no open entry, and no handler may be running. */
  public void advance() {
    Placement placement = host.getPlacement();
    if (placement.version() != checkedVersion || placement.timelineId() != checkedTimelineId) {
      checkedVersion = placement.version();
      checkedTimelineId = placement.timelineId();
      if (!lineage.isKnownTo(placement)
          || lineage.mayServe(placement, host.getTerm()) != mayServe) {
        host.finishServing();
        host.restart();
        return;
      }
      updateExport(placement);
    }
    activations.values().forEach(BatchSender::retryIfDue);
    if (export != null && (hasActiveChild || export.advance())) {
      commitCutover(export);
      return;
    }
    answers.forEach(Runnable::run);
    answers.clear();
    if (origin != null && rangeImport != null) {
      holds.sendQueryIfDue(origin.parentId());
      if (rangeImport.advance()) {
        host.restart();
        return;
      }
    }
    if (movedRows != null && movedRows.canDeletePage() && movedRows.deletePage()) {
      LOGGER.info(
          "Partition {} has deleted the rows that its splits have moved", host.getPartitionId());
      movedRows = null;
      long index = journal.estimateOpenIndex() - journal.getHeader().recordIndexOffset;
      List.copyOf(cutovers.values()).forEach(cutover -> saveCutover(cutover.markCleanedUp(index)));
      host.setCleanupIndex(index);
    }
  }

  private void resumeCutover(Cutover cutover) {
    cutovers.put(cutover.childId(), cutover);
    ImportProgress progress = cutover.requiredProgress();
    if (!progress.isActive()) {
      BatchSender sender = new BatchSender(host);
      activations.put(cutover.childId(), sender);
      sender.startBatch(
          new SplitMessage.Batch(
              cutover.childId(),
              progress.attempt(),
              progress.batchCount(),
              /* isLast= */ true,
              journal.getExisting(Cutover.createBatchKey(cutover.childId()))));
    }
  }

  private void updateExport(Placement placement) {
    List<Placement.Partition> children =
        lineage.ownsRange(placement) ? lineage.listUnfinishedChildren(placement) : List.of();
    if (export != null && (children.isEmpty() || children.getFirst().id() != export.child.id())) {
      export.cancel();
      export = null;
      hasActiveChild = false;
    }
    if (export == null && !children.isEmpty()) {
      export = new RangeExport(host, journal, rows, children.getFirst(), lineage.getLastOwnHash());
    } else if (export != null) {
      export.updateMemoryLimit(placement);
    }
  }

  private void handleProgress(int nodeId, SplitMessage.Progress progress) {
    int childId = progress.childId();
    BatchSender activation = activations.get(childId);
    if (export != null && export.child.id() == childId) {
      hasActiveChild |= progress.isActive();
      export.handleProgress(nodeId, progress);
    } else if (activation != null
        && !(progress.isActive() && (progress.isOnAllVoters() || activation.delaysPurge()))) {
      // A child that lacks an earlier batch sends a CutoverQuery.
      var _ = activation.handleProgress(nodeId, progress);
    } else if (activation != null) {
      activations.remove(childId);
      journal.delete(Cutover.createBatchKey(childId));
      saveCutover(requireNonNull(cutovers.get(childId)).markActive());
    }
  }

  private void answerCutoverQuery(int nodeId, int childId) {
    Cutover cutover = cutovers.get(childId);
    if (cutover == null) {
      return;
    }
    SortedMap<String, StreamRow> streams = loadStreams();
    ByteWriter changes = new ByteWriter();
    createChildRows(cutover, streams).forEach(row -> row.writeTo(changes));
    var start =
        new SplitMessage.EmptyStart(
            childId,
            new SplitMessage.Attempt(host.getTerm(), /* index= */ Long.MAX_VALUE),
            cutover.requiredProgress().attempt(),
            cutover.requiredProgress().batchCount(),
            journal.estimateOpenIndex() + RECORD_INDEX_GAP,
            countLetters(streams),
            changes.toByteArray());
    journal.afterCommit(() -> host.sendMessage(nodeId, start));
  }

  private void answerHoldQuery(int nodeId, int childId) {
    Cutover cutover = cutovers.get(childId);
    byte[] streams = cutover == null ? null : holds.describeChildHolds(cutover);
    if (streams != null) {
      journal.afterCommit(() -> host.sendMessage(nodeId, new SplitMessage.Holds(childId, streams)));
    }
  }

  /** A child that is active already needs no batch: a recovery has lost the first cutover. */
  private void commitCutover(RangeExport finished) {
    host.finishServing();
    SortedMap<String, StreamRow> streams = loadStreams();
    SortedMap<String, Long> streamEnds = new TreeMap<>();
    streams.forEach(
        (name, stream) -> {
          if (stream.getTrimmedSequence() < stream.getLastSequence()) {
            streamEnds.put(name, stream.getLastSequence());
          }
        });
    Cutover cutover =
        new Cutover(
            finished.child.id(),
            finished.child.firstHash(),
            finished.getProgress(),
            /* cleanupIndex= */ 0,
            finished.getSharedBytes(),
            streamEnds,
            ProducerRow.readOutboxPositions(journal));
    if (!hasActiveChild) {
      journal.put(
          Cutover.createBatchKey(cutover.childId()),
          finished.finishCopy(
              createChildRows(cutover, streams),
              journal.estimateOpenIndex() + RECORD_INDEX_GAP,
              countLetters(streams)));
    }
    saveCutover(hasActiveChild ? cutover.markActive() : cutover);
    LOGGER.info("Partition {} cuts over to partition {}", host.getPartitionId(), cutover.childId());
    host.restart();
  }

  private long countLetters(Map<String, StreamRow> streams) {
    StreamRow letters = streams.get(Output.DEAD_LETTERS.name());
    return journal.getHeader().inheritedLetterCount
        + (letters == null ? 0 : letters.getLastSequence());
  }

  private List<RowChange> createChildRows(Cutover cutover, Map<String, StreamRow> streams) {
    List<RowChange> childRows = new ArrayList<>();
    streams.forEach(
        (name, stream) -> {
          if (!Streams.isOutbox(name) && !stream.getCursors().isEmpty()) {
            childRows.add(
                new RowChange(
                    Table.STREAM.startKey().writeString(name).toByteArray(),
                    stream.encodeForChild(),
                    /* isPrefix= */ false));
          }
        });
    Ancestry.Ancestor parent =
        new Ancestry.Ancestor(host.getPartitionId(), journal.getHeader().recordIndexOffset);
    childRows.add(
        new RowChange(
            Ancestry.ROW_KEY,
            lineage
                .ancestry()
                .createForChild(
                    parent, recoveryId, cutover.sharedBytes(), createCutoverPoint(streams))
                .encode(),
            /* isPrefix= */ false));
    childRows.add(StreamHolds.createRow(recoveryId, holds.describeChildHolds(cutover)));
    return childRows;
  }

  private Ancestry.@Nullable CutoverPoint createCutoverPoint(Map<String, StreamRow> streams) {
    if (host.getPlacement().formatVersion() < Request.GetAncestorOutboxes.MIN_FORMAT_VERSION) {
      return null;
    }
    List<Response.OutboxEnd> ends = new ArrayList<>();
    streams.forEach(
        (name, stream) -> {
          if (Streams.isOutbox(name)) {
            long id = Streams.getOutboxId(name);
            ends.add(
                new Response.OutboxEnd(
                    host.getPartitionId(),
                    Outbox.getPartition(id),
                    (int) Outbox.getRecoveryId(id),
                    stream.getLastSequence()));
          }
        });
    return new Ancestry.CutoverPoint(host.getPartitionId(), host.getTerm(), ends);
  }

  private SortedMap<String, StreamRow> loadStreams() {
    SortedMap<String, StreamRow> streams = new TreeMap<>();
    byte[] prefix = Table.STREAM.getPrefix();
    journal.scan(
        prefix,
        prefix,
        (key, value) -> {
          streams.put(Table.readFields(key).readString(), StreamRow.decode(value));
          return true;
        });
    return streams;
  }

  private void saveCutover(Cutover cutover) {
    cutovers.put(cutover.childId(), cutover);
    cutover.save(journal);
  }
}
