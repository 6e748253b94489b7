package dev.dockslip.engine;

import dev.dockslip.api.Application;
import dev.dockslip.engine.call.CallScheduler;
import dev.dockslip.engine.deployment.DeploymentHost;
import dev.dockslip.engine.invocation.InvocationEnvironment;
import dev.dockslip.engine.replication.ReplicationHost;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.BundleMessage;
import dev.dockslip.protocol.message.Frame;
import dev.dockslip.protocol.message.FrameCodec;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The application that a node runs. A deployment replaces it in each part of the node. */
final class NodeApplication implements DeploymentHost {
  private final int nodeId;
  private final ReplicationHost replication;
  private final LocalPartitions partitions;
  private final CallScheduler callScheduler;
  private final Previews previews;
  private final Runnable changeListener;
  private Application latest;
  private volatile @Nullable InvocationEnvironment invocations;

  NodeApplication(
      int nodeId,
      Application configured,
      ReplicationHost replication,
      LocalPartitions partitions,
      CallScheduler callScheduler,
      Previews previews,
      Runnable changeListener) {
    this.nodeId = nodeId;
    this.replication = replication;
    this.partitions = partitions;
    this.callScheduler = callScheduler;
    this.previews = previews;
    this.changeListener = changeListener;
    latest = configured;
    invocations = createEnvironment(configured);
  }

  /** Returns the application that the node runs, or else the last one that it has run. */
  Application getLatest() {
    return latest;
  }

  /** Returns a new object after each change, and null while no leader may serve. Thread-safe. */
  @Nullable InvocationEnvironment getInvocations() {
    return invocations;
  }

  /** Each node starts with another peer, so that a bundle spreads from many nodes at once. */
  @Override
  public List<Integer> listPeerIds() {
    List<Integer> peerIds = new ArrayList<>();
    for (Placement.Member member : partitions.getPlacement().members()) {
      if (member.id() != nodeId
          && member.state() != Placement.MemberState.REMOVED
          && !member.dead()) {
        peerIds.add(member.id());
      }
    }
    Collections.rotate(peerIds, -nodeId);
    peerIds.sort(Comparator.comparing(peerId -> !replication.isConnected(peerId)));
    return peerIds;
  }

  @Override
  public void sendMessage(int peerId, BundleMessage message) {
    replication.sendToNode(peerId, FrameCodec.encode(new Frame(Frame.NOTIFICATION_ID, message)));
  }

  @Override
  public void setApplication(@Nullable Application application) {
    if (application == null) {
      invocations = null;
      return;
    }
    latest = application;
    callScheduler.setApplication(application);
    invocations = createEnvironment(application);
    changeListener.run();
  }

  /** A new cluster starts with format 4 too, but has no node of the earlier release. */
  private InvocationEnvironment createEnvironment(Application application) {
    return new InvocationEnvironment(partitions.getPlacement().clusterId(), application, previews)
        .withFormat4Parameters(replication.isStoreFromFormat4());
  }

  @Override
  public boolean haveLeadersSwitched() {
    return partitions.haveLeadersSwitched();
  }
}
