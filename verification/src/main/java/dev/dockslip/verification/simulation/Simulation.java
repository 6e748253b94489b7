package dev.dockslip.verification.simulation;

import dev.dockslip.api.Context;
import dev.dockslip.engine.spi.HandlerRun;
import dev.dockslip.protocol.Placement;
import dev.dockslip.verification.simulation.application.Command;
import dev.dockslip.verification.simulation.application.InvocationReport;
import dev.dockslip.verification.simulation.application.KeyId;
import dev.dockslip.verification.simulation.application.ScriptGenerator;
import dev.dockslip.verification.simulation.application.ScriptedApplication;
import dev.dockslip.verification.simulation.checker.Checker;
import dev.dockslip.verification.simulation.checker.CompletedRun;
import dev.dockslip.verification.simulation.checker.Violation;
import dev.dockslip.verification.simulation.fault.Deployments;
import dev.dockslip.verification.simulation.fault.FaultInjector;
import dev.dockslip.verification.simulation.fault.FaultType;
import dev.dockslip.verification.simulation.history.History;
import dev.dockslip.verification.simulation.kernel.ClusterConfiguration;
import dev.dockslip.verification.simulation.kernel.SimulatedCluster;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import dev.dockslip.verification.simulation.kernel.Simulator;
import dev.dockslip.verification.simulation.lifecycle.LifecycleSimulation;
import dev.dockslip.verification.simulation.recovery.RecoverySimulation;
import dev.dockslip.verification.simulation.restore.RestoreSimulation;
import dev.dockslip.verification.simulation.workload.SimulatedServices;
import dev.dockslip.verification.simulation.workload.Workload;
import dev.dockslip.verification.simulation.workload.WorkloadContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One seeded run: a workload under faults, then the same workload on the healed cluster, which has
 * to finish all work, and then the checkers.
 */
public final class Simulation {
  /** The checker name of an exception, or a livelock, that no injected fault explains. */
  public static final String NO_FATAL_ERROR = "NoFatalError";

  /** The checker name of a healed cluster that does not recover or does not finish its work. */
  public static final String PROGRESS = "Progress";

  /** The checker name of a log that stays far above its retention once all work is done. */
  public static final String BOUNDED_LOG = "BoundedLog";

  /** The checker name of a violation that the {@link LeaseMonitor} finds. */
  public static final String EXCLUSIVE_LEASE = "ExclusiveLease";

  /**
   * A seed that is a multiple of this also runs a {@link RecoverySimulation}, the next one a {@link
   * RestoreSimulation}, and the one after that a {@link LifecycleSimulation}.
   */
  private static final int RECOVERY_SEED_INTERVAL = 5;

  /** Room for segments that hold one very large entry, and for spare segment files. */
  private static final long LOG_SLACK_BYTES = 2 << 20;

  private static final int REPORTING_SAMPLE_COUNT = 5;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration HEALTHY_LOAD_DURATION = Duration.ofSeconds(4);
  private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(5);

  /** Long enough for every timer that is not distant to be more than 5 s late. */
  private static final Duration QUIET_DURATION =
      Duration.ofMillis(ScriptGenerator.MAX_NEAR_DELAY_MILLIS + 5_200);

  private final Simulator simulator;
  private final boolean hasSplits;
  private final RunConfiguration configuration;
  private final History history = new History();
  private final ScriptGenerator scripts;
  private final SimulatedCluster cluster;
  private final Workload workload;
  private final FaultInjector faults;
  private final HealthMonitor health;

  private Simulation(Simulator simulator, boolean hasSplits) {
    this.simulator = simulator;
    this.hasSplits = hasSplits;
    configuration = RunConfiguration.draw(simulator, hasSplits);
    simulator.trace("simulation", configuration::toString);
    List<KeyId> keys = ScriptedApplication.createKeys(configuration.keyCount());
    scripts = new ScriptGenerator(simulator.getRandom(), keys, configuration.hasLargeSteps());
    var application = new ScriptedApplication(simulator, scripts, this::recordHandlerStart);
    var services =
        new SimulatedServices(simulator, history, configuration.maxServiceLatencyMillis());
    var deployments =
        new Deployments(
            version -> application.createApplication(configuration.servicePolicy(), version));
    cluster =
        new SimulatedCluster(
            simulator, configuration.cluster(), deployments.getFirstApplication(), services);
    cluster.setHandlerTimeoutListener(this::recordHandlerTimeout);
    health = new HealthMonitor(cluster);
    workload =
        new Workload(
            new WorkloadContext(cluster, application, scripts, keys, history),
            services,
            configuration.eventsPerSecond(),
            hasSplits);
    faults =
        new FaultInjector(
            cluster,
            workload.getHosts(),
            type ->
                type == FaultType.DEPLOYMENT
                    ? deployments.startRollout(cluster)
                    : workload.startFault(type),
            configuration.faultTypes(),
            configuration.meanFaultIntervalMillis());
  }

  /**
   * Runs {@code seed}, and passes its trace to {@code traceSink} unless that is null. The runs of
   * odd seeds split partitions.
   */
  public static RunResult runSeed(long seed, @Nullable Consumer<String> traceSink) {
    RunResult result = runWorkloads(seed, traceSink);
    return seed % RECOVERY_SEED_INTERVAL == 2
        ? result.merge(runLifecycles(seed, traceSink))
        : result;
  }

  /** Runs only the {@link LifecycleSimulation} of {@code seed}, which may be any. */
  public static RunResult runLifecycles(long seed, @Nullable Consumer<String> traceSink) {
    boolean hasSplits = seed % 2 != 0;
    Simulator simulator = new Simulator(seed, traceSink);
    ClusterConfiguration cluster = RunConfiguration.draw(simulator, hasSplits).cluster();
    List<Violation> violations = new LifecycleSimulation(simulator, cluster, hasSplits).runPhases();
    return new RunResult(seed, violations, simulator.getCounters());
  }

  /** Like {@link #runSeed}, without the {@link LifecycleSimulation}. */
  public static RunResult runWorkloads(long seed, @Nullable Consumer<String> traceSink) {
    boolean hasSplits = seed % 2 != 0;
    Simulator simulator = new Simulator(seed, traceSink);
    List<Violation> violations = new ArrayList<>(new Simulation(simulator, hasSplits).run());
    SortedMap<String, Long> counters = new TreeMap<>(simulator.getCounters());
    if (seed % RECOVERY_SEED_INTERVAL == 0) {
      Simulator recoverySimulator = new Simulator(seed, traceSink);
      ClusterConfiguration cluster = RunConfiguration.draw(recoverySimulator, hasSplits).cluster();
      violations.addAll(new RecoverySimulation(recoverySimulator, cluster, hasSplits).runLosses());
      recoverySimulator
          .getCounters()
          .forEach((name, count) -> counters.merge(name, count, Long::sum));
    }
    if (seed % RECOVERY_SEED_INTERVAL == 1) {
      Simulator restoreSimulator = new Simulator(seed, traceSink);
      ClusterConfiguration cluster = RunConfiguration.draw(restoreSimulator, hasSplits).cluster();
      violations.addAll(new RestoreSimulation(restoreSimulator, cluster, hasSplits).runRestores());
      restoreSimulator
          .getCounters()
          .forEach((name, count) -> counters.merge(name, count, Long::sum));
    }
    return new RunResult(seed, violations, counters);
  }

  private List<Violation> run() {
    LeaseMonitor leases = new LeaseMonitor(cluster);
    faults.start();
    watchOutboxReports(/* sampleCount= */ 0);
    if (hasSplits) {
      faults.startSplits();
    }
    simulator.runFor(configuration.faultDuration());
    faults.heal();
    String unfinishedWork = recoverAndDrain();
    HistoryCoverage.countEvents(history, simulator);
    if (!simulator.getFatalErrors().isEmpty()) {
      return List.of(new Violation(NO_FATAL_ERROR, simulator.getFatalErrors().getFirst()));
    }
    if (unfinishedWork != null) {
      return List.of(new Violation(PROGRESS, unfinishedWork + cluster.describeNodes()));
    }
    List<Violation> violations = findOversizedLogs();
    String leaseViolation = leases.findViolation();
    if (leaseViolation != null) {
      violations.add(new Violation(EXCLUSIVE_LEASE, leaseViolation));
    }
    violations.addAll(
        Checker.findViolations(
            new CompletedRun(
                history,
                scripts,
                configuration.servicePolicy(),
                configuration.faultTypes().contains(FaultType.CLOCK_JUMP),
                health.getHealthySinceNanos(),
                simulator.getNowNanos())));
    return violations;
  }

  /** Waits until all nodes have served and reported for a while, so all logs have recorded that. */
  private void watchOutboxReports(int sampleCount) {
    boolean areAllReporting =
        cluster.getNodes().stream()
            .allMatch(node -> node.isRemoved() || (node.isReady() && node.isReportingOutboxes()));
    if (areAllReporting && sampleCount == REPORTING_SAMPLE_COUNT) {
      history.messagesExpectedNanos = simulator.getNowNanos();
    } else {
      simulator.schedule(
          POLL_INTERVAL.toNanos(), () -> watchOutboxReports(areAllReporting ? sampleCount + 1 : 0));
    }
  }

  private List<Violation> findOversizedLogs() {
    long maxBytes = 2 * configuration.cluster().logSettings().retentionBytes() + LOG_SLACK_BYTES;
    List<Violation> violations = new ArrayList<>();
    for (SimulatedNode node : cluster.getNodes()) {
      long logBytes = node.getStorage().getLogBytes();
      if (logBytes > maxBytes) {
        violations.add(
            new Violation(
                BOUNDED_LOG,
                "the log of %s has %d bytes, expected at most %d"
                    .formatted(node.getHost(), logBytes, maxBytes)));
      }
    }
    return violations;
  }

  /** Returns a lack of progress, or null. */
  private @Nullable String recoverAndDrain() {
    if (!pollUntil(health::isClusterReady, RECOVERY_TIMEOUT)) {
      return "the cluster is not ready " + RECOVERY_TIMEOUT + " after the last fault";
    }
    pollUntil(() -> false, HEALTHY_LOAD_DURATION);
    workload.stopLoad();
    if (hasSplits && !pollUntil(() -> health.listPendingPartitions().isEmpty(), DRAIN_TIMEOUT)) {
      return "splits do not finish: " + health.listPendingPartitions();
    }
    if (!pollUntil(() -> workload.findUnfinishedWork(QUIET_DURATION) == null, DRAIN_TIMEOUT)) {
      return workload.findUnfinishedWork(QUIET_DURATION) + ", " + DRAIN_TIMEOUT + " after the load";
    }
    // An automatic split may start at any time, and its child has no replica at first.
    if (!pollUntil(
        () -> health.listMovingGroups().isEmpty() && health.listPendingPartitions().isEmpty(),
        RECOVERY_TIMEOUT)) {
      return "moves or splits do not finish: %s, %s"
          .formatted(health.listMovingGroups(), health.listPendingPartitions());
    }
    return health.findNeedlessElection();
  }

  /** Runs until {@code condition} holds, and samples the health on the way. */
  private boolean pollUntil(BooleanSupplier condition, Duration timeout) {
    for (long count = timeout.dividedBy(POLL_INTERVAL); count > 0; count--) {
      simulator.runFor(POLL_INTERVAL);
      health.takeSample();
      if (condition.getAsBoolean()) {
        return true;
      }
    }
    return false;
  }

  private void recordHandlerTimeout(HandlerRun run) {
    KeyId key = new KeyId(run.getKeyType(), run.getKey());
    history.handlerTimeouts.add(
        new History.HandlerTimeout(key, run.getInvocationId(), simulator.getNowNanos()));
  }

  /** Sums the highest terms of the key's founding partition and of all later partitions. */
  private long sumTerms(KeyId key) {
    Placement founding = cluster.getPlacement();
    Map<Integer, Long> termsByPartition = new HashMap<>();
    cluster.getNodes().stream()
        .flatMap(node -> node.getStatus().stream())
        .forEach(status -> termsByPartition.merge(status.partition(), status.term(), Math::max));
    int keyPartition = founding.findPartition(key.key()).id();
    founding.listGroups().stream()
        .filter(group -> group.id() != keyPartition)
        .forEach(group -> termsByPartition.remove(group.id()));
    return termsByPartition.values().stream().mapToLong(Long::longValue).sum();
  }

  private void recordHandlerStart(
      KeyId key, Context context, InvocationReport.Trigger trigger, Command command) {
    long clockLagNanos =
        simulator.getEpochNanos() - TimeUnit.MILLISECONDS.toNanos(context.now().toEpochMilli());
    var start =
        new History.HandlerStart(
            key,
            context.invocationId(),
            trigger,
            command,
            simulator.getCurrentProcessId(),
            simulator.getNowNanos(),
            simulator.getNowNanos() - clockLagNanos,
            sumTerms(key));
    history.handlerStarts.add(start);
    simulator.trace("handler", () -> start + " " + scripts.getScript(command.id()));
  }
}
