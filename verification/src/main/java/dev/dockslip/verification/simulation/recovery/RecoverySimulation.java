package dev.dockslip.verification.simulation.recovery;

import dev.dockslip.client.ClientSettings;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.DockslipException;
import dev.dockslip.engine.NodeSettings;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.verification.simulation.checker.Violation;
import dev.dockslip.verification.simulation.fault.FaultInjector;
import dev.dockslip.verification.simulation.fault.FaultType;
import dev.dockslip.verification.simulation.fault.SplitOperator;
import dev.dockslip.verification.simulation.kernel.ClusterConfiguration;
import dev.dockslip.verification.simulation.kernel.SimulatedArchive;
import dev.dockslip.verification.simulation.kernel.SimulatedClient;
import dev.dockslip.verification.simulation.kernel.SimulatedCluster;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import dev.dockslip.verification.simulation.kernel.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;

/**
 * One seeded run that repeatedly loses a majority's data. The other runs' checkers do not apply,
 * because they require every acknowledged event to remain.
 */
public final class RecoverySimulation {
  /** The checker name of a cluster that fails, or does not serve after the operator's commands. */
  private static final String RECOVERY_COMPLETES = "RecoveryCompletes";

  private static final int LOSS_COUNT = 3;
  private static final Duration LOAD_DURATION = Duration.ofSeconds(3);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);
  private static final Duration SETTLING_DURATION = Duration.ofSeconds(5);
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final String CLIENT_HOST = "client";
  private static final List<FaultType> FAULTS_DURING_RECOVERY =
      List.of(
          FaultType.CONNECTION_RESET,
          FaultType.PARTITION,
          FaultType.KILL,
          FaultType.POWER_LOSS,
          FaultType.PAUSE,
          FaultType.KILL_DURING_DISK_WRITE);

  private final Simulator simulator;
  private final RecoveryHistory history = new RecoveryHistory();
  private final List<Violation> violations = new ArrayList<>();
  private final RecoveryWorkload workload;
  private final SimulatedCluster cluster;
  private final MajorityLoss majorityLoss;
  private final boolean hasArchive;
  private final boolean hasSplits;

  public RecoverySimulation(
      Simulator simulator, ClusterConfiguration configuration, boolean hasSplits) {
    this.hasSplits = hasSplits;
    this.simulator = simulator;
    workload = new RecoveryWorkload(simulator, history);
    hasArchive = simulator.drawChance(0.4);
    // A short handler timeout would pause keys, which nobody resumes in this run.
    cluster =
        new SimulatedCluster(
            simulator,
            configuration.withNodeSettings(NodeSettings.DEFAULT),
            RecoveryWorkload.createApplication(),
            workload.createServices(),
            hasArchive ? SimulatedArchive.createEmpty(simulator) : null);
    cluster.setRunStartListener(history::recordRun);
    majorityLoss = new MajorityLoss(cluster, history);
  }

  /** Runs the simulation, and returns its violations. */
  public List<Violation> runLosses() {
    simulator.trace("simulation", () -> "majority losses on " + cluster.getConfiguration());
    try {
      for (int lossCount = 0; lossCount <= LOSS_COUNT && violations.isEmpty(); lossCount++) {
        SimulatedClient process = new SimulatedClient(cluster, CLIENT_HOST);
        DockslipClient client = recoverUnderLoad(process);
        checkEffects(client);
        if (lossCount < LOSS_COUNT) {
          majorityLoss.takeBackup(LOAD_DURATION);
          Runnable stopSplits = hasSplits ? SplitOperator.start(cluster, _ -> {}) : () -> {};
          runLoad(client);
          stopSplits.run();
          process.kill();
          majorityLoss.loseData(hasArchive);
        }
      }
    } catch (TimeoutException timeout) {
      violations.add(
          new Violation(RECOVERY_COMPLETES, timeout.getMessage() + cluster.describeNodes()));
    } catch (IllegalStateException refusal) {
      simulator.reportFatalError("operator", refusal);
    }
    if (!simulator.getFatalErrors().isEmpty()) {
      return List.of(new Violation(RECOVERY_COMPLETES, simulator.getFatalErrors().getFirst()));
    }
    violations.addAll(history.getViolations());
    return violations;
  }

  /**
   * Starts the nodes in random order and recovers under faults, and enables calls once all are
   * ready.
   */
  private DockslipClient recoverUnderLoad(SimulatedClient process) throws TimeoutException {
    cluster
        .getNodes()
        .forEach(node -> simulator.schedule(simulator.drawNanos(1, 2_000), node::start));
    CompletableFuture<DockslipClient> connection = new CompletableFuture<>();
    process.connect(ClientSettings.DEFAULTS, connection::complete);
    DockslipClient client = awaitResult("the client is connected", connection);
    FaultInjector faults =
        new FaultInjector(
            cluster,
            List.of(CLIENT_HOST, SimulatedOperator.HOST),
            _ -> () -> {},
            FAULTS_DURING_RECOVERY,
            /* meanIntervalMillis= */ 1_000);
    faults.start();
    runLoad(client);
    for (int count = simulator.getRandom().nextInt(3); count > 0; count--) {
      workload.scheduleEvents(client, LOAD_DURATION);
      attemptRecovery();
      simulator.runFor(Duration.ofNanos(simulator.drawNanos(1, 3_000)));
    }
    faults.heal();
    completeRecovery();
    waitUntilReady();
    runLoad(client);
    history.recordCallsEnabled();
    awaitResult(
        "calls are enabled",
        client
            .getAdmin()
            .getLossReport()
            .thenCompose(client.getAdmin()::enableCalls)
            .thenApply(_ -> true));
    return client;
  }

  /** Runs the command, which a fault can refuse or interrupt at any step. */
  private void attemptRecovery() {
    try {
      Response.RecoveryPlan plan = runRecoverCommand();
      simulator.trace("operator", plan::toString);
      simulator.incrementCounter(
          plan.applied() ? "recovery.applied_under_faults" : "recovery.refused_under_faults");
    } catch (CompletionException failure) {
      if (!(failure.getCause() instanceof DockslipException exception
          && (exception.getReason() == DockslipException.Reason.TIMEOUT
              || String.valueOf(exception.getMessage()).contains("another node is applying")))) {
        throw failure;
      }
    }
  }

  /** {@code RetainedEffectsExactlyOnce} reports a partition that starts without its keys. */
  private Response.RecoveryPlan runRecoverCommand() {
    return new SimulatedOperator(cluster).ignoreArchive().acceptEmptyPartitions().recover();
  }

  /**
   * Without faults, one run of the command must suffice, unless a split starts during it and so
   * changes the plan.
   */
  private void completeRecovery() {
    Response.RecoveryPlan plan;
    int partitionCount;
    do {
      simulator.runFor(SETTLING_DURATION);
      partitionCount = cluster.findNewestPlacement().partitions().size();
      plan = runRecoverCommand();
      simulator.trace("operator", plan::toString);
    } while (!plan.applied() && cluster.findNewestPlacement().partitions().size() > partitionCount);
    if (!plan.refusals().isEmpty() || (plan.refoundsControlGroup() && !plan.applied())) {
      throw new IllegalStateException("the recovery was not applied: " + plan);
    }
  }

  private void checkEffects(DockslipClient client) throws TimeoutException {
    long deadlineNanos = simulator.getNowNanos() + TIMEOUT.toNanos();
    List<Violation> effectViolations;
    do {
      if (hasArchive) {
        var _ =
            awaitResult(
                "the keys of lost calls are resumed",
                SimulatedOperator.resumeKeysOfLostCalls(
                    client.getAdmin(),
                    _ -> simulator.incrementCounter("recovery.keys_with_lost_calls")));
      }
      List<String> appliedInputs = new ArrayList<>();
      for (String key : RecoveryWorkload.KEYS) {
        appliedInputs.addAll(
            awaitResult("key " + key + " is read", RecoveryWorkload.readInputs(client, key)));
      }
      // Also lets the effects that were read reach every replica.
      simulator.runFor(POLL_INTERVAL);
      waitUntilReady();
      effectViolations = history.checkEffects(appliedInputs);
    } while (!effectViolations.isEmpty() && simulator.getNowNanos() < deadlineNanos);
    violations.addAll(effectViolations);
  }

  private void runLoad(DockslipClient client) {
    workload.scheduleEvents(client, LOAD_DURATION);
    simulator.runFor(LOAD_DURATION);
  }

  private void waitUntilReady() throws TimeoutException {
    waitUntil(
        "all nodes are ready", () -> cluster.getNodes().stream().allMatch(SimulatedNode::isReady));
  }

  private <T> T awaitResult(String description, CompletableFuture<T> future)
      throws TimeoutException {
    waitUntil(description, () -> future.isDone() && !future.isCompletedExceptionally());
    return future.resultNow();
  }

  private void waitUntil(String description, BooleanSupplier condition) throws TimeoutException {
    if (!simulator.runUntil(condition, TIMEOUT)) {
      throw new TimeoutException(
          "timeout after " + TIMEOUT + " while waiting until " + description);
    }
  }
}
