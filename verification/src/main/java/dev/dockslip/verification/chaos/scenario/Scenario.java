package dev.dockslip.verification.chaos.scenario;

import dev.dockslip.client.ClientConfiguration;
import dev.dockslip.client.ClientSettings;
import dev.dockslip.server.cluster.JavaCommand;
import dev.dockslip.server.cluster.LocalNode;
import dev.dockslip.server.startup.AotCacheBuilder;
import dev.dockslip.verification.chaos.fault.FaultyCluster;
import dev.dockslip.verification.chaos.restore.RestoreScenario;
import dev.dockslip.verification.chaos.run.CheckedRun;
import dev.dockslip.verification.chaos.run.Report;
import dev.dockslip.verification.chaos.run.RunSettings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** A sequence of faults on a local cluster under load. docs/testing.md describes each one. */
public enum Scenario {
  KILL,
  ZOMBIE,
  PARTITION,
  DISK,
  CLOCK,
  SLOW_NODE,
  TIMERS,
  TIMER_STORM,
  HOT_KEY,
  SERVICE_OUTAGE,
  OVERLOAD,
  REBALANCE,
  ROLLING_RESTART,
  SPLIT,
  INTERFACES,
  OPERATOR,
  POISON,
  RESTORE,
  RANDOM;

  /** The ports of the cluster, and two for the mock services. */
  public static final int PORT_COUNT = FaultyCluster.PORT_COUNT + 2;

  /** Returns the name on the command line. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  /** Runs this scenario on a new cluster that uses {@link #PORT_COUNT} ports. */
  public Report runScenario(RunSettings settings, int basePort)
      throws IOException, InterruptedException {
    if (this == RESTORE) {
      return RestoreScenario.runScenario(settings, basePort, basePort + FaultyCluster.PORT_COUNT);
    }
    var servicesAddress =
        new InetSocketAddress(
            InetAddress.getLoopbackAddress(), basePort + FaultyCluster.PORT_COUNT);
    try (CheckedRun run = new CheckedRun(settings, servicesAddress, Duration.ZERO);
        FaultyCluster cluster =
            new FaultyCluster(
                settings.directory(),
                createClusterSettings(settings, basePort),
                run.getServices().getUri())) {
      cluster.startNodes();
      run.setFinalMeasurement(new MemoryCheck(run, cluster)::compareMemory);
      return run.checkCluster(
          new ClientConfiguration(cluster.getClientAddresses(), ClientSettings.DEFAULTS),
          this == INTERFACES
                  || (this == SPLIT && !settings.isShort())
                  || settings.usesAllInterfaces()
              ? cluster.getNodes().stream().map(LocalNode::getHttpUrl).toList()
              : List.of(),
          this == OPERATOR || settings.usesOperatorCommands(),
          workload -> {
            ScenarioContext context = new ScenarioContext(run, cluster, workload);
            context.injectFault("the JVMs warm up", () -> context.sleepScaled(8));
            injectFaults(context);
            cluster.awaitReady();
          });
    }
  }

  private void injectFaults(ScenarioContext context) {
    switch (this) {
      case KILL -> new ProcessFaults(context).runKillScenario();
      case ZOMBIE -> new ProcessFaults(context).runZombieScenario();
      case PARTITION -> new NetworkFaults(context).runScenario();
      case DISK -> new DiskFaults(context).runScenario();
      case CLOCK -> new ClockFaults(context).runScenario();
      case SLOW_NODE -> new SlowNodeFaults(context).runScenario();
      case TIMERS -> new TimerLoads(context).runHealthyScenario();
      case TIMER_STORM -> new TimerLoads(context).runStormScenario();
      case HOT_KEY -> new HotKeyLoad(context).runScenario();
      case SERVICE_OUTAGE -> new ServiceFaults(context).runScenario();
      case OVERLOAD -> new Overload(context).runScenario();
      case REBALANCE -> new MembershipChanges(context).runRebalanceScenario();
      case ROLLING_RESTART -> new MembershipChanges(context).runRollingRestartScenario();
      case SPLIT -> new PartitionSplits(context).runScenario();
      case INTERFACES -> new InterfaceFaults(context).runScenario();
      case OPERATOR -> new OperatorFaults(context).runScenario();
      case POISON -> new PoisonInputs(context).runScenario();
      case RESTORE -> throw new IllegalStateException("the restore scenario has its own clusters");
      case RANDOM -> new RandomFaults(context).runScenario();
    }
  }

  private FaultyCluster.Settings createClusterSettings(RunSettings settings, int basePort) {
    // The log is short, so that segments are recycled and replicas need snapshots.
    Map<String, String> nodeSettings =
        new HashMap<>(
            settings.chooseBySize(
                Map.of("log.retention", "256MiB"),
                Map.of(
                    "log.retention",
                    "8MiB",
                    "limits.dirty-state",
                    "64KiB",
                    "cluster.partitions",
                    "6")));
    if (this == OVERLOAD) {
      nodeSettings.putAll(Overload.createNodeSettings(settings));
    }
    if (this == POISON) {
      nodeSettings.putAll(PoisonInputs.createNodeSettings(settings));
    }
    if (this == REBALANCE) {
      nodeSettings.putAll(MembershipChanges.NODE_SETTINGS);
    }
    // A node exits when its heap, which has a fixed size, is exhausted. That fails the run.
    List<String> jvmOptions =
        new ArrayList<>(
            settings.chooseBySize(
                JavaCommand.readNodeOptions(), List.of("-Xmx512m", "-XX:TieredStopAtLevel=1")));
    if (!settings.isShort()) {
      jvmOptions.addAll(AotCacheBuilder.prepareLocalClusterOptions("verification"));
    }
    boolean usesProxies =
        this == PARTITION
            || this == SLOW_NODE
            || this == RANDOM
            || this == OPERATOR
            || (this == INTERFACES && !settings.isShort());
    return new FaultyCluster.Settings(basePort, usesProxies, jvmOptions, nodeSettings);
  }
}
