package dev.dockslip.verification.simulation.fault;

import dev.dockslip.protocol.Placement;
import dev.dockslip.verification.simulation.disk.SimulatedDisk;
import dev.dockslip.verification.simulation.kernel.SimulatedCluster;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import dev.dockslip.verification.simulation.kernel.Simulator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Starts faults at random times, overlapping each other, and ends each after a random duration. */
public final class FaultInjector {
  private static final double MIN_DURATION_MILLIS = 20;
  private static final double MIN_LONG_DURATION_MILLIS = 2_000;
  private static final double MAX_DURATION_MILLIS = 6_000;

  /** Starts a fault that depends on the workload, and returns the action that ends it. */
  @FunctionalInterface
  public interface WorkloadFaults {
    Runnable startFault(FaultType type);
  }

  private final Simulator simulator;
  private final SimulatedCluster cluster;
  private final List<FaultType> enabledTypes;
  private final double meanIntervalMillis;
  private final WorkloadFaults workloadFaults;
  private final NetworkFaults networkFaults;
  private final DataLossFaults dataLossFaults;
  private final MembershipFaults membershipFaults;
  private final List<SimulatedNode> skewableNodes;
  private final List<Runnable> pendingRepairs = new ArrayList<>();
  private Runnable stopSplits = () -> {};
  private long faultFreeUntilNanos;
  private boolean isHealed;

  /** Creates an injector. {@code clientHosts} take part in partitions. */
  public FaultInjector(
      SimulatedCluster cluster,
      List<String> clientHosts,
      WorkloadFaults workloadFaults,
      List<FaultType> enabledTypes,
      double meanIntervalMillis) {
    this.simulator = cluster.getSimulator();
    this.cluster = cluster;
    this.enabledTypes = enabledTypes;
    this.meanIntervalMillis = meanIntervalMillis;
    this.workloadFaults = workloadFaults;
    this.networkFaults = new NetworkFaults(cluster, clientHosts);
    this.dataLossFaults = new DataLossFaults(cluster);
    this.membershipFaults = new MembershipFaults(cluster);
    List<SimulatedNode> nodes = new ArrayList<>(cluster.getNodes());
    Collections.shuffle(nodes, simulator.getRandom());
    this.skewableNodes = nodes.subList(0, cluster.getConfiguration().getMinoritySize());
  }

  public void start() {
    if (enabledTypes.contains(FaultType.NODE_DRAIN)) {
      membershipFaults.connect();
    }
    if (enabledTypes.contains(FaultType.ROLLED_BACK_DISK)) {
      faultFreeUntilNanos = dataLossFaults.prepareRollback();
    }
    scheduleFault();
  }

  /** Also splits partitions until {@link #heal}. */
  public void startSplits() {
    stopSplits = SplitOperator.start(cluster, this::injectFault);
  }

  /** Ends every fault, and starts no more. */
  public void heal() {
    stopSplits.run();
    isHealed = true;
    simulator.trace("faults", () -> "heal");
    List.copyOf(pendingRepairs).forEach(this::runRepair);
    skewableNodes.forEach(node -> node.setClockOffset(0));
    cluster.getNodes().forEach(SimulatedNode::start);
  }

  private void scheduleFault() {
    if (enabledTypes.isEmpty()) {
      return;
    }
    simulator.schedule(
        Math.max(0, faultFreeUntilNanos - simulator.getNowNanos())
            + (long) (simulator.getRandom().nextExponential() * meanIntervalMillis * 1e6),
        () -> {
          if (isHealed) {
            return;
          }
          if (simulator.drawChance(0.5)) {
            injectFault(drawNode());
          } else {
            // Most windows of interest lie between a handler run and the effects of its commit.
            cluster.onNextHandlerRun(
                node -> simulator.schedule(simulator.drawNanos(0.05, 50), () -> injectFault(node)));
          }
          scheduleFault();
        });
  }

  private void injectFault(SimulatedNode node) {
    if (isHealed || enabledTypes.isEmpty() || simulator.getNowNanos() < faultFreeUntilNanos) {
      return;
    }
    FaultType type = simulator.drawElement(enabledTypes);
    // A quarter of the faults outlast the timeouts of elections, connections and sessions.
    long durationNanos =
        simulator.drawNanos(
            simulator.drawChance(0.25) ? MIN_LONG_DURATION_MILLIS : MIN_DURATION_MILLIS,
            MAX_DURATION_MILLIS);
    String description = type + " (" + node.getHost() + ")";
    simulator.trace("faults", () -> "start " + description);
    Runnable end = startFault(type, node, durationNanos);
    if (end == null) {
      simulator.trace("faults", () -> "skip " + description + ", which is not possible now");
      return;
    }
    simulator.incrementCounter("fault." + type.name().toLowerCase(Locale.ROOT));
    Runnable repair =
        () -> {
          simulator.trace("faults", () -> "end " + description);
          end.run();
        };
    pendingRepairs.add(repair);
    simulator.schedule(durationNanos, () -> runRepair(repair));
  }

  private void runRepair(Runnable repair) {
    if (pendingRepairs.remove(repair)) {
      repair.run();
    }
  }

  /** Prefers leaders, whose faults matter most. */
  private SimulatedNode drawNode() {
    SimulatedNode anyNode = simulator.drawElement(cluster.getNodes());
    int partition = simulator.drawElement(cluster.getConfiguration().partitionIds());
    return simulator.drawChance(0.5) ? cluster.findLeader(partition).orElse(anyNode) : anyNode;
  }

  /** Returns the action that ends the fault, or null if the fault model forbids it now. */
  private @Nullable Runnable startFault(FaultType type, SimulatedNode node, long durationNanos) {
    return switch (type) {
      case CONNECTION_RESET -> networkFaults.resetConnections();
      case CONNECTION_STALL -> networkFaults.stallConnections(durationNanos);
      case PARTITION -> networkFaults.splitHosts();
      case PEER_ISOLATION -> networkFaults.isolateFromPeers(node);
      case PEER_REFUSAL -> networkFaults.refuseConnections(node);
      case ONE_WAY_PARTITION -> networkFaults.blockOneDirection(node);
      case PARTIAL_PARTITION -> networkFaults.blockRandomLinks();
      case KILL -> startReversibleFault(node::kill, node::start);
      case POWER_LOSS -> startReversibleFault(node::losePower, node::start);
      case POWER_LOSS_OF_ALL_NODES -> cutPowerOfAllNodes();
      case PAUSE -> startReversibleFault(node::pause, node::resume);
      case DISK_STALL ->
          startReversibleFault(() -> node.stallDisk(durationNanos), () -> node.stallDisk(0));
      case DISK_SPACE_LOW ->
          startReversibleFault(() -> node.setDiskSpaceLow(true), () -> node.setDiskSpaceLow(false));
      case FAILED_FSYNC -> failDisk(node, SimulatedDisk::failNextSync);
      case KILL_DURING_DISK_WRITE ->
          failDisk(node, disk -> disk.crashAfterOperations(simulator.getRandom().nextInt(30)));
      case CORRUPT_LOG -> dataLossFaults.corruptLog(node);
      case EMPTY_DISK -> dataLossFaults.emptyDisk(node);
      case EMPTY_STATE_STORE -> dataLossFaults.emptyStateStore(node);
      case EMPTY_DISK_WITH_LAGGING_PEER -> emptyDiskWithLaggingPeer(node, durationNanos);
      case RESTORED_BACKUP -> dataLossFaults.restoreBackup(node);
      case ROLLED_BACK_DISK -> dataLossFaults.rollBackDisk(node);
      case CLOCK_JUMP -> moveClock();
      case NODE_DRAIN -> membershipFaults.drainNode(node);
      case GRACEFUL_RESTART ->
          startReversibleFault(
              node::startHandover,
              () -> {
                node.kill();
                node.start();
              });
      case LEADERSHIP_TRANSFER -> transferLeadership();
      case DEPLOYMENT,
          SERVICE_OUTAGE,
          PRODUCER_CRASH,
          PRODUCER_TAKEOVER,
          CONSUMER_CRASH,
          CONSUMER_PAUSE,
          OPERATOR_INTERFERENCE ->
          workloadFaults.startFault(type);
    };
  }

  private static Runnable startReversibleFault(Runnable start, Runnable end) {
    start.run();
    return end;
  }

  /** Some nodes return before the end of the fault, and so form a majority without the others. */
  private Runnable cutPowerOfAllNodes() {
    for (SimulatedNode node : cluster.getNodes()) {
      node.losePower();
      simulator.schedule(
          simulator.drawNanos(MIN_DURATION_MILLIS, MAX_DURATION_MILLIS), node::start);
    }
    return () -> simulator.drawElement(cluster.getNodes()).start();
  }

  private Runnable emptyDiskWithLaggingPeer(SimulatedNode node, long durationNanos) {
    SimulatedNode laggingNode = simulator.drawElement(cluster.getNodes());
    laggingNode.kill();
    simulator.schedule(
        durationNanos / 4,
        () -> {
          if (!isHealed && dataLossFaults.emptyDisk(node) != null) {
            cluster.getNodes().forEach(SimulatedNode::kill);
            laggingNode.start();
            node.start();
          }
        });
    return () -> cluster.getNodes().forEach(SimulatedNode::start);
  }

  private @Nullable Runnable failDisk(SimulatedNode node, Consumer<SimulatedDisk> failure) {
    if (!node.isRunning()) {
      return null;
    }
    node.expectFailure(IOException.class::isInstance);
    failure.accept(node.getStorage().logDisk());
    return () -> {
      if (simulator.drawChance(0.5)) {
        node.losePower();
      } else {
        node.kill();
      }
      node.start();
    };
  }

  private @Nullable Runnable moveClock() {
    if (skewableNodes.isEmpty()) {
      return null;
    }
    SimulatedNode node = simulator.drawElement(skewableNodes);
    long offsetNanos = simulator.drawNanos(10, 1e7);
    node.setClockOffset(simulator.drawChance(0.5) ? offsetNanos : -offsetNanos);
    return simulator.drawChance(0.5) ? () -> node.setClockOffset(0) : () -> {};
  }

  private Runnable transferLeadership() {
    Placement.Partition partition =
        simulator.drawElement(cluster.findNewestPlacement().partitions());
    SimulatedNode target = cluster.getNodes().get(simulator.drawElement(partition.replicas()) - 1);
    cluster.getNodes().forEach(node -> node.transferLeadership(partition.id(), target));
    return () -> {};
  }
}
