package dev.dockslip.verification.scenarios;

import dev.dockslip.archive.Archive;
import dev.dockslip.archive.maintenance.ArchiveExpiry;
import dev.dockslip.archive.maintenance.ArchiveVerifier;
import dev.dockslip.archive.restore.RestorePlan;
import dev.dockslip.archive.restore.RestorePlanner;
import dev.dockslip.archive.restore.RestoreTarget;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.verification.simulation.kernel.NodeStorage;
import dev.dockslip.verification.simulation.kernel.SimulatedArchive;
import dev.dockslip.verification.simulation.kernel.SimulatedClient;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import dev.dockslip.verification.simulation.kernel.SimulatedObjectStore;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.random.RandomGenerator;

/** A cluster that uploads to a simulated store. */
abstract class ArchiveScenario extends SimulatedScenario {
  final SimulatedObjectStore store;

  ArchiveScenario() {
    archive = SimulatedArchive.createEmpty(simulator);
    store = archive.store();
    startsConsumer = false;
  }

  Archive getArchive() {
    return new Archive(store, cluster.getPlacement().clusterId());
  }

  Response.ArchiveStatus readArchiveStatus() {
    return readPartitionStatus().archive();
  }

  /** Processes {@code count} incompressible events of 10 KB for {@code key}, one after another. */
  void processLargeEvents(String key, int count) {
    for (int index = 0; index < count; index++) {
      processEvent(key, createRandomText(10_000));
    }
  }

  /** Destroys all nodes, restores onto {@code nodeCount} new ones, and connects a new client. */
  RestorePlan restoreCluster(RestoreTarget target, int nodeCount) throws IOException {
    destroyCluster(nodeCount);
    RestorePlan plan = savePlan(target);
    for (SimulatedNode node : cluster.getNodes()) {
      node.restoreStorage(plan.timelineId());
    }
    startRestoredNodes();
    return plan;
  }

  void startRestoredNodes() {
    cluster.getNodes().forEach(SimulatedNode::start);
    waitUntilReady();
    client = connectClient(new SimulatedClient(cluster, CLIENT_HOST));
  }

  /** Replaces the cluster with {@code nodeCount} empty nodes, and repairs the store. */
  void destroyCluster(int nodeCount) {
    cluster.getNodes().forEach(SimulatedNode::destroy);
    cluster = cluster.createSuccessor(nodeCount, Math.min(3, nodeCount));
    store.setAvailable(true);
  }

  /** Restarts {@code nodes} without their data, and leaves time for them to connect. */
  void emptyDisks(List<SimulatedNode> nodes) {
    for (SimulatedNode node : nodes) {
      node.replaceStorage(NodeStorage.createEmpty(simulator));
      node.start();
    }
    runFor(Duration.ofSeconds(10));
  }

  RestorePlan savePlan(RestoreTarget target) throws IOException {
    return savePlan(getArchive(), target, getTrueTime(), simulator.getRandom());
  }

  static RestorePlan savePlan(
      Archive source, RestoreTarget target, Instant now, RandomGenerator random)
      throws IOException {
    RestorePlanner planner = new RestorePlanner(source, source, target);
    RestorePlan plan =
        planner.createPlan(now, random).addErasures(source, Runnable::run, Runnable::run);
    return planner.savePlan(plan, () -> {}, Runnable::run);
  }

  List<String> listExpiredObjects(Instant time) throws IOException {
    return ArchiveExpiry.listExpiredObjects(getArchive(), time, Runnable::run, Runnable::run);
  }

  ArchiveVerifier.Report verifyArchive() throws IOException {
    return ArchiveVerifier.verifyArchive(getArchive(), Runnable::run, Runnable::run);
  }
}
