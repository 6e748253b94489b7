package dev.dockslip.verification.scenarios;

import static java.util.Objects.requireNonNull;

import dev.dockslip.archive.Archive;
import dev.dockslip.archive.restore.RestorePlan;
import dev.dockslip.archive.restore.RestoreTarget;
import dev.dockslip.client.ClusterStatus;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.protocol.Placement.MemberState;
import dev.dockslip.verification.simulation.kernel.NodeStorage;
import dev.dockslip.verification.simulation.kernel.SimulatedClient;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.UnaryOperator;

/** A scenario in which an operator copies, restores and starts nodes. */
abstract class RecoveryScenario extends SimulatedScenario {
  List<NodeStorage> copyStorages(UnaryOperator<NodeStorage> copier) {
    return cluster.getNodes().stream().map(SimulatedNode::getStorage).map(copier).toList();
  }

  /** Starts copies, and recovers. The nodes that do not run count as lost. */
  void restoreNodes(List<NodeStorage> copies, int... nodeIds) {
    startCopies(copies, nodeIds);
    recoverCluster(listStoppedNodeIds());
  }

  void startCopies(List<NodeStorage> copies, int... nodeIds) {
    for (int nodeId : nodeIds) {
      getNode(nodeId).replaceStorage(copies.get(nodeId - 1).copyFiles());
    }
    startNodes(nodeIds);
  }

  /** Stops the nodes, and gives them empty disks. */
  void clearNodes(int... nodeIds) {
    for (int nodeId : nodeIds) {
      getNode(nodeId).replaceStorage(NodeStorage.createEmpty(simulator));
    }
  }

  /** Returns the archive of a scenario that has one. */
  Archive openArchive() {
    return new Archive(requireNonNull(archive).store(), cluster.getPlacement().clusterId());
  }

  /** Destroys all nodes, restores onto three new ones, and connects a new client. */
  RestorePlan restoreFromArchive(RestoreTarget target) throws IOException {
    cluster.getNodes().forEach(SimulatedNode::destroy);
    cluster = cluster.createSuccessor(3, 3);
    RestorePlan plan =
        ArchiveScenario.savePlan(openArchive(), target, getTrueTime(), simulator.getRandom());
    for (SimulatedNode node : cluster.getNodes()) {
      node.restoreStorage(plan.timelineId());
    }
    startNodes(1, 2, 3);
    client = connectClient(new SimulatedClient(cluster, CLIENT_HOST));
    return plan;
  }

  void stopAllNodes() {
    cluster.getNodes().forEach(SimulatedNode::losePower);
  }

  Integer[] listStoppedNodeIds() {
    return cluster.getNodes().stream()
        .filter(node -> !node.isRunning())
        .map(SimulatedNode::getId)
        .filter(id -> cluster.findNewestPlacement().findMember(id) != null)
        .toArray(Integer[]::new);
  }

  String describeWaits(int nodeId) {
    return String.join("\n", getNode(nodeId).listWaitReasons());
  }

  boolean areCallsSuspended() {
    return readStatus().groups().getFirst().status().callsSuspended();
  }

  void startNodes(int... nodeIds) {
    for (int nodeId : nodeIds) {
      getNode(nodeId).start();
    }
    runFor(Duration.ofSeconds(10));
  }

  void drainNodes(int... nodeIds) {
    for (int nodeId : nodeIds) {
      awaitResult(client.getClusterAdmin().setMemberState(nodeId, MemberState.DRAINING));
      waitUntil(
          "node " + nodeId + " holds no replica",
          () -> cluster.findNewestPlacement().listGroups(nodeId).isEmpty());
    }
  }

  /** Processes {@code event} with a new producer, and leaves time for its call. */
  void processAndWait(String event) {
    producer = openProducer(ProducerSettings.anonymous());
    processEvent("key", event);
    runFor(Duration.ofSeconds(5));
  }

  int readCountWithNewClient() {
    return readCountWithNewClient(cluster.getClientAddresses());
  }

  int readCountWithNewClient(List<String> addresses) {
    client =
        connectClient(
            new SimulatedClient(cluster, CLIENT_HOST + simulator.getNowNanos()), addresses);
    return readCount("key");
  }

  SimulatedNode getNode(int nodeId) {
    return cluster.getNodes().get(nodeId - 1);
  }

  ClusterStatus readStatus() {
    return awaitResult(client.getClusterAdmin().getStatus());
  }
}
