package dev.dockslip.verification.chaos.scenario;

import dev.dockslip.server.cluster.LocalNode;
import dev.dockslip.verification.chaos.fault.FaultyCluster;
import dev.dockslip.verification.chaos.fault.MetricsProbe;
import dev.dockslip.verification.chaos.history.Interval;
import dev.dockslip.verification.chaos.history.RunClock;
import dev.dockslip.verification.chaos.load.Progress;
import dev.dockslip.verification.chaos.load.Workload;
import dev.dockslip.verification.chaos.run.CheckedRun;
import dev.dockslip.verification.chaos.run.Measurements;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/** What a scenario acts on, and the steps that all scenarios share. */
record ScenarioContext(
    CheckedRun run,
    FaultyCluster cluster,
    Workload workload,
    RandomGenerator random,
    Deque<String> activeFaults) {
  /** The latency goal, which inputs that a fault does not concern must keep. */
  static final long MAX_P99_MS = 100;

  private static final int SHORT_TIME_DIVISOR = 8;

  /** The fourth consecutive hold of a slow node has the maximum duration. */
  private static final int MAX_SLOW_HOLD_COUNT = 4;

  /** How long after a fault the cluster still counts as unhealthy. */
  private static final Duration RECOVERY_TIME = Duration.ofSeconds(5);

  ScenarioContext(CheckedRun run, FaultyCluster cluster, Workload workload) {
    this(
        run,
        cluster,
        workload,
        new SplittableRandom(~run.getSettings().seed()),
        new ArrayDeque<>());
  }

  Measurements getMeasurements() {
    return run.getMeasurements();
  }

  <T> T chooseBySize(T fullValue, T shortValue) {
    return run.getSettings().chooseBySize(fullValue, shortValue);
  }

  <T> T chooseRandomly(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }

  LocalNode chooseNode() {
    return chooseRandomly(cluster.getNodes());
  }

  /** Sleeps for {@code seconds} in a full run, and for a fraction of that in a short one. */
  Interval sleepScaled(double seconds) {
    long durationMs = Math.round(seconds * 1000 / chooseBySize(1, SHORT_TIME_DIVISOR));
    return Interval.measureAction(() -> RunClock.sleepFor(Duration.ofMillis(durationMs)));
  }

  /** Sleeps long enough for an election, in runs of every size. */
  Interval sleepThroughFailover() {
    Duration duration = Duration.ofMillis(chooseBySize(random.nextInt(3000, 6000), 1500));
    return Interval.measureAction(() -> RunClock.sleepFor(duration));
  }

  /**
   * Keeps a fault that leaves a quorum for {@code seconds} of {@link #sleepScaled}, and then until
   * every partition has acknowledged new inputs.
   */
  Interval holdFault(double seconds) {
    return sleepUntilAcknowledged(() -> sleepScaled(seconds));
  }

  /** Like {@link #holdFault}, for the duration of {@link #sleepThroughFailover}. */
  Interval holdFaultThroughFailover() {
    return sleepUntilAcknowledged(this::sleepThroughFailover);
  }

  /**
   * Runs {@code fault}, which also ends the fault, and records that the cluster was unhealthy. The
   * outermost fault then waits until the live load is acknowledged and, in a full run, has no
   * backlog.
   */
  Interval injectFault(String description, Runnable fault) {
    run.recordStep("Begin: " + description);
    int firstInputId = run.getRecorder().getInputCount();
    long startUs = RunClock.getTimeUs();
    activeFaults.push(description);
    try {
      fault.run();
    } finally {
      activeFaults.pop();
      run.getRecorder()
          .recordFault(new Interval(startUs, RunClock.computeDeadlineUs(RECOVERY_TIME)));
    }
    if (activeFaults.isEmpty()) {
      awaitAcknowledgements(firstInputId);
      awaitCatchUp();
    }
    run.recordStep("End: " + description);
    return new Interval(startUs, RunClock.getTimeUs());
  }

  /** Waits until the live load has no backlog, unless the run is short and so requires no speed. */
  void awaitCatchUp() {
    if (!run.getSettings().isShort()) {
      long startUs = RunClock.getTimeUs();
      try {
        workload.awaitCatchUp();
      } finally {
        run.getRecorder().recordCatchUp(new Interval(startUs, RunClock.getTimeUs()));
      }
    }
  }

  /** Starts the nodes that are down, and waits until all have caught up and lead partitions. */
  void recoverCluster() {
    cluster.startNodes();
    cluster.getNodes().forEach(this::awaitLeadership);
    sleepScaled(2);
  }

  /**
   * Waits until {@code node} leads a partition, and returns all that it leads. A busy machine can
   * make a node slower than its peers, so a short run also waits through holds that count down.
   */
  Set<Integer> awaitLeadership(LocalNode node) {
    Set<Integer> partitions = new TreeSet<>();
    BooleanSupplier isLeading =
        () -> {
          cluster.readLeaders(node).stream()
              .filter(leader -> leader.leaderId() == node.getId())
              .forEach(leader -> partitions.add(leader.partition()));
          return !partitions.isEmpty();
        };
    for (int holdCount = 0; ; holdCount++) {
      boolean permitsHold = holdCount < chooseBySize(0, MAX_SLOW_HOLD_COUNT);
      workload.awaitClusterState(
          "node " + node.getId() + " leads a partition",
          () ->
              isLeading.getAsBoolean()
                  || (permitsHold && MetricsProbe.readSlowHoldMillis(node) > 0));
      if (!partitions.isEmpty()) {
        return partitions;
      }
      AtomicLong holdMillis = new AtomicLong(Long.MAX_VALUE);
      Progress.awaitCompletion(
          () -> {
            // A hold never grows, so a greater value belongs to the next one.
            long previousMillis = holdMillis.getAndSet(MetricsProbe.readSlowHoldMillis(node));
            return holdMillis.get() == 0
                || holdMillis.get() > previousMillis
                || isLeading.getAsBoolean();
          },
          holdMillis::get,
          () -> "expected that the hold of the slow node " + node.getId() + " ends");
    }
  }

  /** Runs {@code action} while a client sends requests for its keys to {@code node} alone. */
  void runWithPinnedClient(LocalNode node, Runnable action) {
    workload.runWithPinnedClient(
        node.getClientAddress(), workload.findLiveKeys(awaitLeadership(node)), action);
  }

  /** Requires that nothing submitted during {@code quorumLoss} is acknowledged before its end. */
  void requireNoAcknowledgement(Interval quorumLoss) {
    getMeasurements()
        .requireZero(
            "acknowledged_without_quorum_count",
            statistics -> statistics.countRoundTrips(quorumLoss));
    getMeasurements()
        .requirePositive(
            "submitted_without_quorum_count", statistics -> statistics.countSubmitted(quorumLoss));
  }

  /** Requires that no partition is unavailable for more than 2 s during {@code fault}. */
  void requireFailover(Interval fault) {
    getMeasurements()
        .requireAtMost(
            "failover_ms", 2000, statistics -> statistics.computeMaxUnavailableMs(fault));
  }

  private Interval sleepUntilAcknowledged(Runnable sleep) {
    int firstInputId = run.getRecorder().getInputCount();
    return Interval.measureAction(
        () -> {
          sleep.run();
          awaitAcknowledgements(firstInputId);
        });
  }

  /** A full run limits the duration of the unavailability instead. */
  private void awaitAcknowledgements(int firstInputId) {
    if (run.getSettings().isShort()) {
      workload.awaitAcknowledgements(firstInputId);
    }
  }
}
