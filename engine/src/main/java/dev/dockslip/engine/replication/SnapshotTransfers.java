package dev.dockslip.engine.replication;

import dev.dockslip.engine.replication.PeerMessage.SnapshotOffer;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.transport.Connection;
import dev.dockslip.storage.state.PartitionStore;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/** The snapshots that one replica sends to its followers, and the one that it receives. */
final class SnapshotTransfers {
  private final HostContext host;
  private final PartitionReplica replica;
  private final RetainedJournal journal;
  private final ReplicaArchiver archiver;
  private final Executor storeExecutor;
  private final Map<Integer, SnapshotSender> senders = new TreeMap<>();
  private @Nullable SnapshotReceiver receiver;

  SnapshotTransfers(
      HostContext host,
      PartitionReplica replica,
      RetainedJournal journal,
      ReplicaArchiver archiver,
      Executor storeExecutor) {
    this.archiver = archiver;
    this.journal = journal;
    this.host = host;
    this.replica = replica;
    this.storeExecutor = storeExecutor;
  }

  void tick(IntToLongFunction followerIndexes, long checkpointIndex) {
    if (receiver != null) {
      receiver.tick();
    }
    if (!senders.isEmpty()) {
      senders.forEach(
          (id, sender) -> sender.tick(followerIndexes.applyAsLong(id), checkpointIndex));
      senders.values().removeIf(SnapshotSender::isFinished);
    }
  }

  /** Starts a transfer, unless the node is at its limit or the follower has had one just now. */
  void startSender(Placement.Partition partition, long term, int followerId, PartitionStore store) {
    long transferCount =
        host.replicas.values().stream().mapToLong(PartitionReplica::countOutgoingSnapshots).sum();
    SnapshotSender previous = senders.get(followerId);
    if (transferCount < SnapshotSender.MAX_CONCURRENT_TRANSFERS
        && (previous == null || previous.canRetry())) {
      senders.put(
          followerId,
          new SnapshotSender(host, journal, archiver, partition, term, followerId, store));
    }
  }

  long countActiveSenders() {
    return senders.values().stream().filter(SnapshotSender::isTransferring).count();
  }

  /**
   * Drops the senders to all nodes but {@code followerIds}. One that has completed its transfer
   * would retain the log until its catch-up timeout.
   */
  void retainSenders(List<Integer> followerIds) {
    senders.values().stream()
        .filter(sender -> !followerIds.contains(sender.getFollowerId()))
        .forEach(SnapshotSender::close);
    senders.keySet().retainAll(followerIds);
  }

  /** Returns the index after which a follower still needs the log. */
  long getRetainedIndex() {
    long index = Long.MAX_VALUE;
    for (SnapshotSender sender : senders.values()) {
      index = Math.min(index, sender.getRetainedIndex());
    }
    return index;
  }

  /** Replaces the current receiver. Returns null if that one is already installing its snapshot. */
  @Nullable SnapshotReceiver startReceiver(Connection connection, SnapshotOffer offer) {
    if (isInstalling()) {
      return null;
    }
    closeReceiver();
    // A forced recovery may have replaced the history that they belong to.
    journal.clearMovedEntries();
    receiver = new SnapshotReceiver(host, replica, journal, storeExecutor, connection, offer);
    return receiver;
  }

  boolean isReceiving() {
    return receiver != null && receiver.isOpen();
  }

  boolean isInstalling() {
    return receiver != null && receiver.isInstalling();
  }

  void onInstalled() {
    receiver = null;
  }

  /** Closes a store that was installed after its replica had been removed. */
  void discardStore(PartitionStore store) {
    storeExecutor.execute(store::close);
  }

  void close() {
    retainSenders(List.of());
    closeReceiver();
  }

  private void closeReceiver() {
    if (receiver != null) {
      receiver.close();
    }
  }
}
