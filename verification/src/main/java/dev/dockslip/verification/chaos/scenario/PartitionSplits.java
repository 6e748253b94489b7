package dev.dockslip.verification.chaos.scenario;

import static java.util.Objects.requireNonNull;

import dev.dockslip.client.ClusterAdmin;
import dev.dockslip.client.ClusterStatus;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.DockslipException;
import dev.dockslip.server.cluster.LocalNode;
import dev.dockslip.verification.chaos.history.Interval;
import dev.dockslip.verification.chaos.history.RunClock;
import dev.dockslip.verification.chaos.load.Workload;
import java.time.Duration;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicReference;

/**
 * Splits partitions under load: on a healthy cluster, and with nodes killed during and after the
 * copy.
 */
final class PartitionSplits {
  private static final long MAX_WAIT_MS = 1000;

  private final ScenarioContext context;
  private final ProcessFaults processes;
  private final DockslipClient client;
  private final ClusterAdmin admin;

  PartitionSplits(ScenarioContext context) {
    this.context = context;
    processes = new ProcessFaults(context);
    client = context.workload().getClient();
    admin = client.getClusterAdmin();
  }

  void runScenario() {
    int initialCount = client.getPlacement().partitions().size();
    int childId = splitWithoutFaults();
    splitAndKillLeader(childId);
    splitAndKillAllNodes();
    processes.restartClients();
    int splitCount = client.getPlacement().partitions().size() - initialCount;
    context.getMeasurements().requirePositive("split_count", _ -> splitCount);
  }

  /** Returns the child's id. No fault is recorded, so every deadline applies. */
  private int splitWithoutFaults() {
    int parentId = choosePartition();
    long firstHash = admin.findMiddleHash(parentId);
    context.run().recordStep("Partition " + parentId + " is split");
    Interval split =
        Interval.measureAction(
            () -> {
              startSplit(firstHash);
              awaitSplit(firstHash);
              context.sleepScaled(4);
            });
    context
        .getMeasurements()
        .requireAtMost(
            "split_wait_ms",
            MAX_WAIT_MS,
            statistics -> statistics.computeMaxLatencyMs(Workload.LIVE_LOAD, split));
    context
        .getMeasurements()
        .requireAtMost("client_error_count", 0, statistics -> statistics.countErrors(split));
    return awaitSplit(firstHash);
  }

  private void splitAndKillLeader(int parentId) {
    long firstHash = admin.findMiddleHash(parentId);
    context.injectFault(
        "the leader of partition " + parentId + " is killed during its split",
        () -> {
          LocalNode leader = findLeader(parentId);
          startSplit(firstHash);
          RunClock.sleepFor(Duration.ofMillis(context.random().nextInt(500)));
          leader.kill();
          context.holdFaultThroughFailover();
          context.cluster().startNodes();
          awaitSplit(firstHash);
        });
  }

  private void splitAndKillAllNodes() {
    long firstHash = admin.findMiddleHash(choosePartition());
    startSplit(firstHash);
    awaitSplit(firstHash);
    processes.killAllNodes(() -> context.sleepScaled(1));
  }

  private int choosePartition() {
    return context.chooseRandomly(client.getPlacement().partitions()).id();
  }

  /** Returns a node that has just led {@code partition}. */
  private LocalNode findLeader(int partition) {
    AtomicReference<LocalNode> leader = new AtomicReference<>();
    context
        .workload()
        .awaitClusterState(
            "partition " + partition + " has a leader",
            () -> {
              for (ClusterStatus.GroupState group : admin.getStatus().join().groups()) {
                if (group.assignment().id() == partition) {
                  context.cluster().getNodes().stream()
                      .filter(node -> node.getId() == group.leaderId())
                      .forEach(leader::set);
                }
              }
              return leader.get() != null;
            });
    return requireNonNull(leader.get());
  }

  /** The controller refuses a split until every replica of the parent is in sync. */
  private void startSplit(long firstHash) {
    context
        .workload()
        .awaitClusterState(
            "the split at hash " + firstHash + " has started",
            () -> {
              try {
                admin.startSplit(firstHash).join();
                return true;
              } catch (CompletionException failure) {
                if (failure.getCause() instanceof DockslipException refusal
                    && (refusal.getReason() == DockslipException.Reason.CONFLICT
                        || refusal.getReason() == DockslipException.Reason.TIMEOUT)) {
                  return false;
                }
                throw failure;
              }
            });
  }

  /** Returns the child's id, as soon as the client has learned of the cutover. */
  private int awaitSplit(long firstHash) {
    return admin.waitForSplit(firstHash, Workload.PROGRESS_TIMEOUT).join();
  }
}
