package dev.dockslip.engine.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.raft.Entry;
import dev.dockslip.storage.state.Checkpoint;
import dev.dockslip.storage.state.PartitionStore;
import dev.dockslip.storage.state.RowCache;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A state machine that stores each command as a row, and checks the order of its callbacks. */
final class RecordingListener implements ReplicaListener {
  private static final byte[] ROW_PREFIX = {1};

  final Replica replica;
  long leadingTerm;
  long deliveredIndex;
  int openCount;
  long requestedCheckpointIndex;
  ClockBounds clockBounds;
  boolean isAcknowledging = true;
  boolean isStalled;
  Runnable storeOpenedAction = () -> {};
  Consumer<Runnable> drainAction = Runnable::run;

  private PartitionStore store;
  private RowCache rows;
  private Checkpoint delivered;
  boolean isRemoved;

  RecordingListener(Replica replica) {
    this.replica = replica;
  }

  void writeCheckpoint() {
    store.writeCheckpoint(delivered, rows.freezeChanges());
    rows.releaseFrozenChanges();
    replica.onCheckpointWritten(store);
  }

  /** Returns the first byte of each applied command. */
  List<Integer> getCommandIds() {
    List<Integer> ids = new ArrayList<>();
    rows.scan(ROW_PREFIX, ROW_PREFIX, (_, command) -> ids.add((int) command[0]));
    return ids;
  }

  @Override
  public boolean isStalled() {
    return isStalled;
  }

  @Override
  public void onStoreOpened(PartitionStore newStore) {
    if (store != null) {
      store.close();
    }
    openCount++;
    store = newStore;
    rows = new RowCache(store);
    deliveredIndex = store.getCheckpoint().index();
    delivered = store.getCheckpoint();
    storeOpenedAction.run();
  }

  @Override
  public void onCommitted(List<Entry> entries) {
    for (Entry entry : entries) {
      assertThat(entry.index()).isEqualTo(++deliveredIndex);
      assertThat(leadingTerm == 0 || entry.term() <= leadingTerm).isTrue();
      delivered = delivered.advanceTo(entry);
      if (entry.type() == Entry.Type.COMMAND) {
        rows.put(
            new ByteWriter().writeRaw(ROW_PREFIX).writeLong(entry.index()).toByteArray(),
            entry.payload());
      }
    }
    if (isAcknowledging) {
      replica.acknowledgeApplied(deliveredIndex);
    }
  }

  @Override
  public void onElected(long term) {
    assertThat(leadingTerm).isZero();
    assertThat(delivered.term()).isLessThan(term);
    leadingTerm = term;
  }

  @Override
  public void onSteppedDown() {
    assertThat(leadingTerm).isPositive();
    leadingTerm = 0;
  }

  @Override
  public void runAfterProposals(Runnable task) {
    drainAction.accept(task);
  }

  @Override
  public void onCheckpointNeeded(long index) {
    requestedCheckpointIndex = index;
  }

  @Override
  public void onClockUpdated(ClockBounds bounds) {
    clockBounds = bounds;
  }

  @Override
  public void onRemoved() {
    isRemoved = true;
    leadingTerm = 0;
    store.close();
  }
}
