package dev.dockslip.verification.chaos.scenario;

import dev.dockslip.client.ClusterAdmin;
import dev.dockslip.client.ClusterStatus;
import dev.dockslip.protocol.Placement.MemberState;
import dev.dockslip.server.cluster.LocalNode;
import dev.dockslip.verification.chaos.fault.FaultyCluster;
import dev.dockslip.verification.chaos.history.Interval;
import dev.dockslip.verification.chaos.load.Workload;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/** Grows, shrinks, repairs and restarts the cluster under load. */
final class MembershipChanges {

  static final Map<String, String> NODE_SETTINGS =
      Map.of("cluster.rebalance-delay", "1s", "cluster.dead-node-timeout", "5s");

  /** A handover costs no election timeout, which is at least 350 ms. */
  private static final long MAX_HANDOVER_MS = 300;

  private final ScenarioContext context;
  private final FaultyCluster cluster;
  private final ClusterAdmin admin;

  MembershipChanges(ScenarioContext context) {
    this.context = context;
    cluster = context.cluster();
    admin = context.workload().getClient().getClusterAdmin();
  }

  void runRebalanceScenario() {
    LocalNode drainedNode = context.chooseNode();
    LocalNode lostNode = context.chooseRandomly(cluster.getPeers(drainedNode));
    Interval growth =
        context.injectFault(
            FaultyCluster.MAX_JOINING_NODE_COUNT + " nodes join",
            () -> {
              for (int count = 0; count < FaultyCluster.MAX_JOINING_NODE_COUNT; count++) {
                cluster.addNode().start();
              }
              awaitConvergence(
                  "every node holds replicas",
                  status ->
                      status.nodes().size() == cluster.getNodes().size()
                          && status.nodes().stream().allMatch(node -> node.replicaCount() > 0));
            });
    Interval drain =
        context.injectFault(
            "node " + drainedNode.getId() + " is drained and removed",
            () -> {
              admin.setMemberState(drainedNode.getId(), MemberState.DRAINING).join();
              awaitDrained(drainedNode);
              admin.setMemberState(drainedNode.getId(), MemberState.REMOVED).join();
              drainedNode.stop();
            });
    // A stall starts at the last acknowledgement, so an immediate kill would count for the drain.
    context.sleepScaled(1);
    context.requireFailover(
        context.injectFault(
            "node " + lostNode.getId() + " is lost for good",
            () -> {
              lostNode.kill();
              awaitDrained(lostNode);
            }));
    context
        .getMeasurements()
        .addFigure("growth_duration_ms", _ -> (growth.endUs() - growth.startUs()) / 1000);
    context
        .getMeasurements()
        .addFigure(
            "growth_p99_ms", statistics -> statistics.computeP99Ms(Workload.LIVE_LOAD, growth));
    requireNoDisruption(new Interval(growth.startUs(), drain.endUs()));
  }

  void runRollingRestartScenario() {
    for (LocalNode node : cluster.getNodes()) {
      context.awaitLeadership(node);
      requireNoDisruption(
          context.injectFault(
              "node " + node.getId() + " restarts",
              () -> {
                node.stop();
                cluster.startNodes();
              }));
    }
    requireNoDisruption(
        context.injectFault("the nodes take their partitions back", context::recoverCluster));
  }

  private void requireNoDisruption(Interval interval) {
    context
        .getMeasurements()
        .requireAtMost(
            "handover_ms",
            MAX_HANDOVER_MS,
            statistics -> statistics.computeMaxUnavailableMs(interval));
    context
        .getMeasurements()
        .requireAtMost("client_error_count", 0, statistics -> statistics.countErrors(interval));
  }

  private void awaitDrained(LocalNode node) {
    awaitConvergence(
        "node " + node.getId() + " holds no replica",
        status ->
            status.groups().stream()
                .noneMatch(group -> group.assignment().replicas().contains(node.getId())));
  }

  private void awaitConvergence(String description, Predicate<ClusterStatus> condition) {
    BooleanSupplier isConverged =
        () -> {
          ClusterStatus status = admin.getStatus().join();
          return status.hasConverged() && condition.test(status);
        };
    try {
      context.workload().awaitClusterState(description, isConverged);
    } catch (IllegalStateException exception) {
      throw new IllegalStateException(
          exception.getMessage() + ", but " + describeMoves(), exception);
    }
  }

  private String describeMoves() {
    ClusterStatus status = admin.getStatus().join();
    return "the groups are %s, and the nodes wait for %s"
        .formatted(
            status.groups().stream()
                .map(group -> group.assignment() + " led by " + group.leaderId())
                .toList(),
            status.nodes().stream()
                .map(node -> node.member().id() + ": " + node.waitReasons())
                .toList());
  }
}
