package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.api.Application;
import dev.dockslip.api.Codec;
import dev.dockslip.api.KeyType;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.Placement.MemberState;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.transport.Connection;
import dev.dockslip.protocol.transport.ConnectionListener;
import dev.dockslip.storage.log.WriteAheadLog;
import dev.dockslip.testsupport.ExpectedFailure;
import dev.dockslip.verification.simulation.kernel.ClusterConfiguration;
import dev.dockslip.verification.simulation.kernel.SimulatedClient;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Restarts, membership changes and operator commands in a degraded cluster. */
class ClusterOperationsTest extends SimulatedScenario {
  private static final KeyType<String> PARCELS = new KeyType<>("parcel", Codec.utf8());
  private static final Duration CONVERGENCE_TIME = Duration.ofSeconds(30);

  private int replicaCount = 3;

  @Override
  ClusterConfiguration createConfiguration() {
    ClusterConfiguration defaults = super.createConfiguration();
    return new ClusterConfiguration(
        defaults.nodeCount(),
        defaults.joiningNodeCount(),
        defaults.clusterSettings(),
        replicaCount,
        defaults.partitionIds(),
        defaults.nodeSettings(),
        new WriteAheadLog.Settings(1 << 20, 128 << 20, 256 << 10),
        defaults.networkSettings(),
        defaults.workerSettings(),
        defaults.maxDiskLatencyMillis(),
        defaults.snapshotChunkBytes());
  }

  @Test
  @ExpectedFailure(bugs = "K14", message = "expected: ACTIVE.*but was: DRAINING")
  void duplicateOfADrainDoesNotUndoALaterActivation() {
    foundingNodeCount = 4;
    startCluster();
    Request drain = new Request.SetMemberState(4, MemberState.DRAINING);
    cluster.getNodes().forEach(node -> new RawConnection(cluster, node).exchangeRequest(drain));
    setMemberState(4, MemberState.ACTIVE);

    cluster.getNodes().forEach(node -> new RawConnection(cluster, node).exchangeRequest(drain));
    runFor(Duration.ofSeconds(1));

    assertThat(cluster.findNewestPlacement().members().getLast().state())
        .isEqualTo(MemberState.ACTIVE);
  }

  @Test
  @ExpectedFailure(bugs = "CLUSTER-F12", message = "running processes of node 4")
  void formerProcessOfAMovedNodeDoesNotShareItsId() {
    joiningNodeCount = 1;
    partitionCount = 4;
    startCluster();
    runFor(CONVERGENCE_TIME);
    SimulatedNode original = cluster.getNodes().getLast();
    original.kill();
    SimulatedNode moved = cluster.startReplacement(4, "moved");
    moved.replaceStorage(original.getStorage().copyFiles());
    moved.start();
    runFor(CONVERGENCE_TIME);

    original.start();
    List<SimulatedNode> nodes = List.of(original, moved);
    nodes.forEach(
        node -> node.expectFailure(error -> error.toString().contains("belongs to the member at")));
    runFor(CONVERGENCE_TIME);

    assertThat(nodes.stream().filter(SimulatedNode::isRunning).count())
        .as("running processes of node 4")
        .isEqualTo(1);
  }

  @Test
  @ExpectedFailure(bugs = "CLUSTER-F13", message = "until node 3 has no replica")
  void rebuildAvoidsANodeWithLowDiskSpace() {
    foundingNodeCount = 5;
    startCluster();
    cluster.getNodes().get(3).setDiskSpaceLow(true);
    cluster.getNodes().get(2).kill();

    removeNode(3);
  }

  @Test
  void deadNodeIsReplacedWithFourReplicas() {
    foundingNodeCount = 5;
    replicaCount = 4;
    startCluster();
    cluster.getNodes().get(2).kill();

    removeNode(3);
  }

  @Test
  @ExpectedFailure(bugs = "CLUSTER-F13", message = "Expecting code to raise a throwable")
  void drainOfADeadNodeIsRefusedIfTooFewRemain() {
    startCluster();
    cluster.getNodes().getLast().kill();
    runFor(cluster.getConfiguration().clusterSettings().deadNodeTimeout().plus(CONVERGENCE_TIME));

    assertThatThrownBy(() -> setMemberState(3, MemberState.DRAINING))
        .hasMessageContaining("add a node first");
  }

  @Test
  @ExpectedFailure(bugs = "K13", message = "frames sent to the removed node")
  void peersRefuseARemovedNode() {
    foundingNodeCount = 4;
    startCluster();
    removeNode(4);
    cluster.getNodes().getLast().kill();
    List<byte[]> frames = new ArrayList<>();
    ConnectionListener listener =
        new ConnectionListener() {
          @Override
          public void onFrame(Connection connection, byte[] frame) {
            frames.add(frame);
          }

          @Override
          public void onClose(Connection connection) {}
        };
    Placement placement = cluster.findNewestPlacement();
    byte[] hello =
        new ByteWriter()
            .writeByte(0)
            .writeVarint(placement.formatVersion())
            .writeLong(placement.clusterId().getMostSignificantBits())
            .writeLong(placement.clusterId().getLeastSignificantBits())
            .writeVarint(4) // senderId
            .writeVarint(1) // receiverId
            .writeLong(1) // bootId
            .writeVarint(placement.version())
            .toByteArray();

    cluster
        .getNetwork()
        .attachProcess(new SimulatedClient(cluster, "node4").getProcess())
        .connect(placement.members().getFirst().peerAddress(), listener)
        .send(hello);
    runFor(Duration.ofSeconds(1));

    assertThat(frames).as("frames sent to the removed node").isEmpty();
  }

  @Test
  @ExpectedFailure(bugs = "HISTORY-F5", message = "until key .* has 1 emits")
  void messageArrivesAlthoughTheLinkBetweenTwoLeadersIsCut() {
    sendMessageOverBlockedLink();

    assertEmits(findKey(1), "message");
  }

  @Test
  @ExpectedFailure(bugs = "LEADS-F16", message = "keys of the purged type")
  void undeliveredMessageDoesNotRecreateAPurgedKey() {
    replicaCount = 1;
    sendMessageOverBlockedLink();
    Application version =
        Application.builder()
            .addKeyType(ITEMS, SimulatedScenario::countAndEmit)
            .addOutput(LOG, SUBSCRIPTION)
            .build();
    for (SimulatedNode node : cluster.getNodes()) {
      node.setApplication(version);
      node.kill();
      node.start();
    }
    runFor(CONVERGENCE_TIME);
    awaitResult(client.getAdmin().purgeKeyType("parcel"));

    cluster.getNetwork().unblockLink("node1", "node2");
    cluster.getNetwork().unblockLink("node2", "node1");
    runFor(CONVERGENCE_TIME);

    assertThat(awaitResult(client.getAdmin().listPausedKeys(1)))
        .as("keys of the purged type")
        .isEmpty();
  }

  @Test
  @ExpectedFailure(
      bugs = "UPGRADE-F17",
      type = RuntimeException.class,
      message = "before its inbox is purged")
  void inboxOfAKeyWithAStoppedCallIsPurged() {
    eventHandler = (context, event) -> context.call("charge", PAYMENTS, event);
    services.responder = _ -> RecordingServices.UNAVAILABLE;
    startCluster();
    var _ = submitEvent("key", "first");
    var _ = submitEvent("key", "second");
    runFor(Duration.ofSeconds(1));
    awaitResult(client.getAdmin().stopCall("item", "key", services.getCallIds().getFirst()));

    assertThat(awaitResult(client.getAdmin().purgeInbox("item", "key"))).isEqualTo(1);
  }

  private void sendMessageOverBlockedLink() {
    partitionCount = 2;
    application.addKeyType(PARCELS, SimulatedScenario::countAndEmit);
    eventHandler = (context, key) -> context.send(PARCELS, key, "message");
    startCluster();
    waitUntil(
        "nodes 1 and 2 lead",
        () ->
            cluster.getNodes().get(0).getLeadingTerm(0) > 0
                && cluster.getNodes().get(1).getLeadingTerm(1) > 0);
    cluster.getNetwork().blockLink("node1", "node2");
    cluster.getNetwork().blockLink("node2", "node1");
    processEvents(List.of(findKey(0)), findKey(1));
  }

  private String findKey(int partition) {
    return createNames("key", 100).stream()
        .filter(key -> client.getPlacement().findPartition(key).id() == partition)
        .findFirst()
        .orElseThrow();
  }

  private void removeNode(int nodeId) {
    setMemberState(nodeId, MemberState.DRAINING);
    waitUntil(
        "node " + nodeId + " has no replica",
        () -> cluster.findNewestPlacement().listGroups(nodeId).isEmpty());
    setMemberState(nodeId, MemberState.REMOVED);
    runFor(Duration.ofSeconds(5));
  }

  private void setMemberState(int nodeId, MemberState state) {
    awaitResult(client.getClusterAdmin().setMemberState(nodeId, state));
  }
}
