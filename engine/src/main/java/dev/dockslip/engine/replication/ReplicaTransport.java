package dev.dockslip.engine.replication;

import dev.dockslip.raft.Message;
import dev.dockslip.raft.Message.AppendAccepted;
import dev.dockslip.raft.RaftTransport;
import org.jspecify.annotations.Nullable;

/** Carries one replica's Raft messages over its node's links. */
final class ReplicaTransport implements RaftTransport {
  private final HostContext host;
  private final int group;
  private final PartitionReplica replica;
  private @Nullable AppendAccepted lastAcceptance;

  ReplicaTransport(HostContext host, int group, PartitionReplica replica) {
    this.host = host;
    this.group = group;
    this.replica = replica;
  }

  @Override
  public void send(int nodeId, Message message) {
    if (!replica.isReplicatedOn(nodeId)) {
      return;
    }
    PeerMessage envelope =
        message instanceof Message.VoteResponse vote
                && vote.granted()
                && !replica.getArchiveCheck().isCurrent()
            ? new PeerMessage.UncheckedVote(group, vote)
            : new PeerMessage.Raft(group, message);
    if (message instanceof AppendAccepted acceptance && recordAcceptance(acceptance)) {
      host.getOutboundLink(nodeId).sendWithNextFrame(envelope);
    } else {
      host.getOutboundLink(nodeId).send(envelope);
    }
  }

  @Override
  public boolean isWritable(int nodeId) {
    return replica.isReplicatedOn(nodeId) && host.getOutboundLink(nodeId).checkWritable();
  }

  @Override
  public boolean permitsCampaign() {
    return replica.getArchiveCheck().permitsCampaign() && !host.slowNodeDetector.hasSteppedDown();
  }

  @Override
  public void requestSnapshot(int nodeId) {
    replica.sendSnapshot(nodeId);
  }

  @Override
  public long getInitialSnapshotIndex(int nodeId) {
    return replica.getInitialSnapshotIndex(nodeId);
  }

  @Override
  public long getRoundTripNanos(int nodeId) {
    return host.getPeerDelay(nodeId).getRoundTripNanos();
  }

  @Override
  public boolean isDown(int nodeId) {
    return host.peerLiveness.isDown(nodeId);
  }

  @Override
  public boolean declinesLeadership(int nodeId) {
    return replica.isDeclinedBy(nodeId);
  }

  @Override
  public boolean isDegraded(int nodeId) {
    return replica.isDegraded(nodeId);
  }

  @Override
  public boolean requestLeaseExtension() {
    return host.extendedLeaseMarker.requestExtension();
  }

  /** Returns whether {@code acceptance} only answers a heartbeat, and repeats the previous one. */
  private boolean recordAcceptance(AppendAccepted acceptance) {
    AppendAccepted previous = lastAcceptance;
    lastAcceptance = acceptance;
    return previous != null
        && previous.term() == acceptance.term()
        && previous.matchIndex() == acceptance.matchIndex()
        && previous.durableIndex() == acceptance.durableIndex()
        && previous.health() == acceptance.health();
  }
}
