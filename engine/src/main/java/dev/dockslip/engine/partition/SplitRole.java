package dev.dockslip.engine.partition;

import static java.util.Objects.requireNonNull;

import dev.dockslip.engine.admin.RestoredErasures;
import dev.dockslip.engine.journal.Journal;
import dev.dockslip.engine.limit.EngineLimits;
import dev.dockslip.engine.limit.MemoryAccount;
import dev.dockslip.engine.limit.MemoryUse;
import dev.dockslip.engine.split.Lineage;
import dev.dockslip.engine.split.SplitHost;
import dev.dockslip.engine.split.Splits;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.Frame;
import dev.dockslip.protocol.message.FrameCodec;
import dev.dockslip.protocol.message.SplitMessage;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Connects the {@link Splits} of one term to their partition. It owns the term's {@link Journal},
 * because a leader that may not serve yet has no {@link Leadership}.
 */
final class SplitRole implements SplitHost {
  private final long term;
  private final PartitionEngine engine;
  private final Partition partition;
  private final NodeServices services;
  private final Lineage lineage;
  private final MemoryAccount uncommittedMemory;
  private final Journal journal;
  private final Splits splits;

  /** What a restore has left to erase. Until then, the leader does not serve. */
  private final @Nullable RestoredErasures erasures;

  SplitRole(
      long term,
      PartitionEngine engine,
      Partition partition,
      NodeServices services,
      Lineage lineage) {
    this.term = term;
    this.engine = engine;
    this.partition = partition;
    this.services = services;
    this.lineage = lineage;
    uncommittedMemory = services.memoryBudgets().openAccount(MemoryUse.UNCOMMITTED_ENTRIES);
    journal =
        new Journal(
            engine.getRows().getCache(),
            engine.getRows().getAppliedIndex(),
            getLimits(),
            uncommittedMemory);
    List<Integer> activeIds = lineage.listActiveIds();
    if (!activeIds.isEmpty()) {
      long recordIndexOffset = journal.getHeader().recordIndexOffset;
      engine.runOnLoop(
          () -> {
            services.splitListener().accept(activeIds);
            partition.setAncestry(lineage.ancestry(), recordIndexOffset);
          });
    }
    splits = new Splits(this, journal, engine.getRows().getCache(), lineage);
    erasures =
        splits.mayServe()
            ? RestoredErasures.resume(journal, partition.getId(), getOwnPlacement(), getLimits())
            : null;
  }

  boolean isErasing() {
    return erasures != null;
  }

  /** Takes a bounded step of the erasures, or else of the splits. It may restart the leader. */
  void advance() {
    if (erasures == null) {
      splits.advance();
    } else if (erasures.isDone()) {
      restart();
    } else {
      erasures.runStep();
    }
  }

  /** Returns whether {@link #advance} can take another step at once. */
  boolean hasWork() {
    return erasures == null ? splits.hasWork() : !journal.isCongested();
  }

  Journal getJournal() {
    return journal;
  }

  Splits getSplits() {
    return splits;
  }

  /** Returns the current placement, with the splits that the rows have finished. */
  Placement getOwnPlacement() {
    return getPlacement().finishSplits(lineage.listActiveIds());
  }

  /** Proposes what has been written, if anything. */
  void proposeEntry() {
    Leadership leadership = engine.getLeadership();
    if (leadership != null) {
      leadership.getLeader().proposeEntry();
    } else if (journal.hasOpenEntry()) {
      engine.proposeCommand(term, journal.sealEntry(), List.of());
    }
  }

  void close() {
    partition.isMissingKeys = false;
    uncommittedMemory.close();
  }

  @Override
  public int getPartitionId() {
    return partition.getId();
  }

  @Override
  public long getTerm() {
    return term;
  }

  @Override
  public Placement getPlacement() {
    return services.placementSupplier().get();
  }

  @Override
  public EngineLimits getLimits() {
    return services.settings().limits();
  }

  @Override
  public @Nullable Duration getErasureDeadline() {
    return services.settings().erasureDeadline();
  }

  @Override
  public long getNanoTime() {
    return services.environment().eventLoop().getNanoTime();
  }

  @Override
  public long getTimeMillis() {
    return requireNonNull(partition.getClockBounds()).getEarliestMillis(getNanoTime());
  }

  @Override
  public long getCommittedIndex() {
    return engine.getRows().getAppliedIndex();
  }

  @Override
  public long getIndexOnAllVoters() {
    return partition.indexOnAllVoters;
  }

  @Override
  public boolean hasShortage() {
    return partition.getShortage() != null;
  }

  @Override
  public void setCleanupIndex(long index) {
    partition.cleanupIndex = index;
    if (index != Long.MAX_VALUE) {
      engine.requestCheckpoint(index);
    }
  }

  @Override
  public void setMissingKeys(boolean isMissingKeys) {
    partition.isMissingKeys = isMissingKeys;
  }

  @Override
  public void sendMessage(int nodeId, SplitMessage message) {
    byte[] frame = FrameCodec.encode(new Frame(Frame.NOTIFICATION_ID, message));
    engine.runOnLoop(() -> services.peerSender().accept(nodeId, frame));
  }

  @Override
  public boolean drainCalls() {
    Leadership leadership = engine.getLeadership();
    return leadership == null || leadership.drainCallsForSplit();
  }

  @Override
  public void resumeCalls() {
    partition.splitDrain = null;
  }

  @Override
  public void finishServing() {
    Leadership leadership = engine.getLeadership();
    if (leadership != null) {
      leadership.proposeLastEntry();
    }
  }

  @Override
  public void restart() {
    proposeEntry();
    engine.stopLeading();
  }
}
