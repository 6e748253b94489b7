package dev.dockslip.engine.replication;

import dev.dockslip.protocol.Placement;
import dev.dockslip.raft.Entry;
import dev.dockslip.raft.EntryId;
import dev.dockslip.raft.HardState;
import dev.dockslip.raft.Membership;
import dev.dockslip.raft.RaftStorage;
import dev.dockslip.storage.log.PartitionLog;
import dev.dockslip.storage.state.Checkpoint;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Presents a partition's log and metadata to its Raft replica. */
final class PartitionRaftStorage implements RaftStorage {
  private final HostContext host;
  private final int partition;
  private final PartitionLog log;
  private final Membership foundingMembership;
  private final Supplier<Checkpoint> checkpointSupplier;

  PartitionRaftStorage(
      HostContext host, Placement.Partition partition, Supplier<Checkpoint> checkpointSupplier) {
    this.host = host;
    this.partition = partition.id();
    this.log = host.logStore.getLog(partition.id());
    this.foundingMembership = new Membership(partition.founders(), List.of());
    this.checkpointSupplier = checkpointSupplier;
  }

  @Override
  public HardState getHardState() {
    return host.metadata.getHardState(partition);
  }

  @Override
  public void saveHardState(HardState state) {
    host.metadata.putHardState(partition, state);
    host.scheduleFlush();
  }

  @Override
  public long getWrittenPosition() {
    return host.logStore.getWrittenPosition();
  }

  @Override
  public long getBaseIndex() {
    return log.getBaseIndex();
  }

  @Override
  public long getLastIndex() {
    return log.getLastIndex();
  }

  @Override
  public long getTerm(long index) {
    return log.getTerm(index);
  }

  @Override
  public Membership getBaseMembership() {
    return Objects.requireNonNullElse(checkpointSupplier.get().membership(), foundingMembership);
  }

  @Override
  public List<Entry> getMembershipEntries() {
    return log.getMembershipEntries();
  }

  @Override
  public void append(Entry entry) {
    log.append(entry);
  }

  @Override
  public void reset(EntryId base) {
    log.reset(base.index(), base.term());
  }

  @Override
  public List<Entry> readCached(long firstIndex, long lastIndex, int maxBytes) {
    return log.readCached(firstIndex, lastIndex, maxBytes);
  }

  @Override
  public void read(long firstIndex, long lastIndex, int maxBytes, Consumer<List<Entry>> callback) {
    log.read(firstIndex, lastIndex, maxBytes, host.loop.guardCallback(callback));
  }
}
