package dev.dockslip.verification.chaos.scenario;

import dev.dockslip.protocol.message.Response;
import dev.dockslip.server.cluster.LocalNode;
import dev.dockslip.verification.chaos.fault.FaultyCluster;
import dev.dockslip.verification.chaos.history.Interval;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;

/** Kills and pauses nodes. */
final class ProcessFaults {
  private static final int MIN_ZOMBIE_KEY_COUNT = 50_000;

  private final ScenarioContext context;
  private final FaultyCluster cluster;

  ProcessFaults(ScenarioContext context) {
    this.context = context;
    cluster = context.cluster();
  }

  void runKillScenario() {
    int firstIndex = context.random().nextInt(FaultyCluster.NODE_COUNT);
    for (int round = 0; round < context.chooseBySize(FaultyCluster.NODE_COUNT, 1); round++) {
      context.requireFailover(
          killNode(cluster.getNodes().get((firstIndex + round) % FaultyCluster.NODE_COUNT)));
    }
    restartClients();
    killAllNodes(() -> context.sleepScaled(1));
  }

  void runZombieScenario() {
    LocalNode zombie = context.chooseNode();
    Set<Integer> partitions = context.awaitLeadership(zombie);
    long keyCount =
        Arrays.stream(context.run().getRecorder().getKeys())
            .filter(key -> partitions.contains(context.workload().findPartition(key)))
            .count();
    context
        .getMeasurements()
        .requireAtLeast("zombie_key_count", MIN_ZOMBIE_KEY_COUNT, _ -> keyCount);

    LocalNode peer = cluster.getPeers(zombie).getFirst();
    List<Response.Leader> leadersBefore = new ArrayList<>();
    Interval pause =
        pauseNode(
            zombie,
            () -> {
              context.holdFault(30);
              leadersBefore.addAll(cluster.readLeaders(peer));
            });
    context.sleepScaled(5);
    long electionCount = countElections(leadersBefore, cluster.readLeaders(peer), zombie);
    context.requireFailover(pause);
    context.getMeasurements().requireAtMost("forced_election_count", 0, _ -> electionCount);
  }

  Interval killNode(LocalNode node) {
    return context.injectFault(
        "node " + node.getId() + " is killed",
        () -> {
          context.awaitLeadership(node);
          node.kill();
          context.holdFaultThroughFailover();
          context.recoverCluster();
        });
  }

  /** Kills all nodes, runs {@code outage}, and restarts them. */
  void killAllNodes(Runnable outage) {
    context.injectFault(
        "all nodes are killed",
        () -> {
          cluster.getNodes().parallelStream().forEach(LocalNode::kill);
          outage.run();
          context.recoverCluster();
        });
  }

  /** Pauses {@code node} during {@code action}. It resumes with stale requests in its sockets. */
  Interval pauseNode(LocalNode node, Runnable action) {
    return context.injectFault(
        "node " + node.getId() + " is paused",
        () -> {
          context.runWithPinnedClient(
              node,
              () -> {
                node.pause();
                action.run();
                node.resume();
                context.sleepScaled(2);
              });
          context.recoverCluster();
        });
  }

  /** Replaces the live producer and the consumer by new instances. */
  void restartClients() {
    context.injectFault(
        "the producer and the consumer restart",
        () -> {
          context.workload().getLiveLoad().restartProducer();
          context.workload().getConsumer().restartInstance();
          context.sleepScaled(3);
        });
  }

  /** Counts new terms, except the one in which {@code zombie} is handed a partition back. */
  private static long countElections(
      List<Response.Leader> before, List<Response.Leader> after, LocalNode zombie) {
    long newTermCount =
        after.stream().mapToLong(Response.Leader::term).sum()
            - before.stream().mapToLong(Response.Leader::term).sum();
    return newTermCount
        - after.stream().filter(leader -> leader.leaderId() == zombie.getId()).count();
  }
}
