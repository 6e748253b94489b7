package dev.dockslip.benchmarks;

import dev.dockslip.benchmarks.load.LatencyProbe;
import dev.dockslip.benchmarks.load.RateResult;
import dev.dockslip.benchmarks.load.TimerBurst;
import dev.dockslip.benchmarks.verify.Violations;
import dev.dockslip.client.ClientConfiguration;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.server.cluster.LocalCluster;
import dev.dockslip.server.cluster.LocalNode;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;

/** The kill of all nodes for {@code --outage}. Every figure counts from the nodes' start. */
final class ClusterOutage implements Restart {
  /** A timer or an input is behind if it is later than this. */
  private static final long MAX_LAG_MILLIS = 1000;

  /** The probe's latency counts from this long after its first acknowledgement. */
  private static final Duration PROBE_WARM_UP = Duration.ofSeconds(3);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  private record Recovery(long firstAcknowledgementMillis, long timerMillis, LatencyProbe probe) {}

  private final LocalCluster cluster;
  private final ClientConfiguration configuration;
  private final PrintWriter progress;
  private final Duration downtime;

  /** The second of the first rate's measurement in which the nodes start. */
  private final int startSecond;

  private final TimerBurst burst;
  private final FutureTask<Recovery> recovery;

  /** Sets the timers of {@code --timer-burst}, and schedules the kill. The warm-up starts next. */
  ClusterOutage(
      LocalCluster cluster,
      ClientConfiguration configuration,
      BenchOptions options,
      int killSeconds,
      PrintWriter progress,
      Violations violations)
      throws InterruptedException {
    this.cluster = cluster;
    this.configuration = configuration;
    this.progress = progress;
    downtime = Duration.ofSeconds(options.outageSeconds);
    startSecond = killSeconds + options.outageSeconds - options.warmUpSeconds;
    int timerCount = options.burstTimerCount == null ? 0 : options.burstTimerCount;
    burst = new TimerBurst(configuration, timerCount, violations);
    burst.setTimers(downtime.dividedBy(2).plusSeconds(killSeconds));
    recovery = new FutureTask<>(() -> runOutage(Duration.ofSeconds(killSeconds)));
    Thread.ofPlatform().name("outage").daemon().start(recovery);
  }

  @Override
  public void awaitRecovery() throws InterruptedException {
    try (burst) {
      recovery.get().probe().close();
    } catch (ExecutionException exception) {
      throw new IllegalStateException(
          "the outage has not ended: " + exception.getCause(), exception.getCause());
    }
  }

  @Override
  public List<RateResult> addFigures(List<RateResult> results) {
    List<Long> maxMsBySecond = results.getFirst().measurement().callFreeMaxMsBySecond();
    progress.println("The longest call-free latency of each second, in ms: " + maxMsBySecond);
    long inputMillis = 0;
    for (int second = 0; second < maxMsBySecond.size(); second++) {
      if (maxMsBySecond.get(second) > MAX_LAG_MILLIS) {
        inputMillis =
            Math.max(inputMillis, 1000L * (second + 1 - startSecond) + maxMsBySecond.get(second));
      }
    }
    Recovery result = recovery.resultNow();
    Duration catchUp = Duration.ofMillis(Math.max(inputMillis, result.timerMillis()));
    Duration probeEnd = catchUp.minusMillis(result.firstAcknowledgementMillis());
    Map<String, Number> figures = new LinkedHashMap<>();
    figures.put("outage_first_acknowledgement_ms", result.firstAcknowledgementMillis());
    figures.put("outage_timer_catch_up_ms", result.timerMillis());
    figures.put("outage_input_catch_up_ms", inputMillis);
    result
        .probe()
        .computeP99Millis(PROBE_WARM_UP, probeEnd)
        .ifPresent(millis -> figures.put("outage_probe_p99_ms", millis));
    return Restart.extendFirstResult(results, figures);
  }

  private Recovery runOutage(Duration delay) throws InterruptedException {
    try (DockslipClient client = DockslipClient.connect(configuration)) {
      Thread.sleep(delay);
      cluster.getNodes().parallelStream().forEach(LocalNode::kill);
      Thread.sleep(downtime);
      long startNanos = System.nanoTime();
      cluster.getNodes().forEach(LocalNode::start);
      LatencyProbe probe = new LatencyProbe(configuration);
      long firstAcknowledgementMillis = measureMillisSince(startNanos);
      var _ = burst.awaitDrain();
      while (hasLateTimer(client)) {
        Thread.sleep(POLL_INTERVAL);
      }
      return new Recovery(firstAcknowledgementMillis, measureMillisSince(startNanos), probe);
    }
  }

  private static boolean hasLateTimer(DockslipClient client) {
    return client.getPlacement().partitions().stream()
        .map(partition -> client.getAdmin().getPartitionStatus(partition.id()))
        .toList()
        .stream()
        .anyMatch(status -> status.join().timerLagMillis() > MAX_LAG_MILLIS);
  }

  private static long measureMillisSince(long startNanos) {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
  }
}
