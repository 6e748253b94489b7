package dev.dockslip.benchmarks.overload;

import static dev.dockslip.benchmarks.overload.OverloadApplication.ITEMS;
import static dev.dockslip.benchmarks.overload.OverloadApplication.LATENESS;
import static dev.dockslip.benchmarks.overload.OverloadApplication.SUBSCRIPTION;
import static dev.dockslip.benchmarks.overload.OverloadApplication.SUM;

import dev.dockslip.benchmarks.verify.Violations;
import dev.dockslip.client.ConsumerSettings;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.server.cluster.LocalCluster;
import dev.dockslip.server.cluster.LocalNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The phases of one run: the capacity, the overload, the drain, and the verification. */
final class OverloadRun implements AutoCloseable {
  private static final double OVERLOAD_FACTOR = 2.5;
  private static final double FINAL_FACTOR = 0.5;

  /** The capacity is the best rate with this many seconds of work pending. */
  private static final List<Double> CAPACITY_WINDOW_SECONDS = List.of(1.0, 0.3, 0.1);

  private static final int MIN_WINDOW_COUNT = 64;
  private static final double UNLIMITED_RATE = 1e9;
  private static final int READ_PAGE_SIZE = 2000;
  private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration COMPLETION_TIMEOUT = Duration.ofMinutes(4);

  private final OverloadCommand options;
  private final Probes probes;
  private final Violations violations;
  private final PrintWriter progress;
  private final NodeCounters.Reader counters;
  private final DockslipClient client;
  private final List<Generator> generators = new ArrayList<>();
  private double maxRate;
  private long maxBacklogBytes;

  OverloadRun(
      OverloadCommand options,
      LocalCluster cluster,
      Probes probes,
      Violations violations,
      PrintWriter progress) {
    this.options = options;
    this.probes = probes;
    this.violations = violations;
    this.progress = progress;
    counters = new NodeCounters.Reader(cluster);
    client = DockslipClient.connect(cluster.getClientAddresses());
    SplittableRandom random = new SplittableRandom(options.seed);
    for (int index = 0; index < options.clientCount; index++) {
      Channel channel =
          switch (options.clientInterface) {
            case JAVA -> new Channel.Java(DockslipClient.connect(cluster.getClientAddresses()));
            case HTTP ->
                new Channel.Http(
                    cluster.getNodes().stream().map(LocalNode::getHttpUrl).toList(),
                    "client" + index,
                    options.callerCount);
          };
      generators.add(
          new Generator(channel, options.keyCount, options.skew, random.split(), violations));
    }
  }

  OverloadReport measureAndVerify() throws IOException, InterruptedException {
    client.subscribe(
        LATENESS,
        ConsumerSettings.named(SUBSCRIPTION),
        batch -> batch.emits().forEach(probes::recordFiring));
    generators.forEach(Generator::start);
    counters.readCounters();
    measureClosedLoopRate("warm-up", options.warmUpSeconds, CAPACITY_WINDOW_SECONDS.getFirst());
    double capacity = measureCapacity();

    probes.start(
        client.openProducer(ProducerSettings.anonymous()),
        generators.stream().map(generator -> generator.channel).toList());
    setLoad(OVERLOAD_FACTOR * capacity, options.maxBacklogSeconds * capacity);
    List<Long> startCounts = generators.stream().map(Generator::getAnsweredCount).toList();
    double goodput = measureRate("overload", options.durationSeconds, () -> {});
    LongSummaryStatistics clientCounts =
        IntStream.range(0, generators.size())
            .mapToLong(index -> generators.get(index).getAnsweredCount() - startCounts.get(index))
            .summaryStatistics();
    setLoad(FINAL_FACTOR * capacity, options.maxBacklogSeconds * capacity);
    Double drainRate = measureDrainRate(capacity);

    probes.stop();
    double finalCapacity = measureCapacity();

    for (Generator generator : generators) {
      generator.stop();
    }
    waitUntil("every event has an outcome", () -> countPendingEvents() == 0);
    waitUntil("every key has the sum of its events", this::areSumsCorrect);
    waitUntil("every timer has fired, and every call has one id", probes::isComplete);
    return new OverloadReport(
        violations.getCount() == 0,
        Math.round(capacity),
        computePercent(finalCapacity, capacity),
        computePercent(goodput, capacity),
        probes.countFailedPings(),
        probes.countTimelyPings(),
        probes.getMaxIdleLatenessMillis(),
        probes.getMaxCallWaitMillis(),
        drainRate == null ? null : computePercent(drainRate, capacity),
        probes.getMaxLatencyMillis(),
        computePercent((double) clientCounts.getMin(), clientCounts.getAverage()),
        maxBacklogBytes,
        options.seed,
        violations.getDescriptions());
  }

  @Override
  public void close() {
    generators.forEach(generator -> generator.channel.close());
    client.close();
    counters.close();
  }

  private double measureCapacity() throws IOException, InterruptedException {
    double capacity = 0;
    for (double windowSeconds : CAPACITY_WINDOW_SECONDS) {
      int durationSeconds = Math.ceilDiv(options.durationSeconds, 12);
      capacity =
          Math.max(capacity, measureClosedLoopRate("capacity", durationSeconds, windowSeconds));
    }
    return capacity;
  }

  private double measureClosedLoopRate(String phase, int durationSeconds, double windowSeconds)
      throws IOException, InterruptedException {
    return measureRate(
        phase,
        durationSeconds,
        () ->
            setLoad(
                UNLIMITED_RATE,
                Math.max(MIN_WINDOW_COUNT * generators.size(), maxRate * windowSeconds)));
  }

  /** Measures until a tenth of the backlog is left, from when some partitions are idle. */
  private @Nullable Double measureDrainRate(double capacity)
      throws IOException, InterruptedException {
    double minPendingCount = Math.max(countPendingEvents() / 10.0, capacity / 2);
    double rateSum = 0;
    int sampleCount = 0;
    while (sampleCount < DRAIN_TIMEOUT.toSeconds()) {
      double rate = sampleRate("drain");
      if (countPendingEvents() < minPendingCount) {
        break;
      }
      rateSum += rate;
      sampleCount++;
    }
    return sampleCount == 0 ? null : rateSum / sampleCount;
  }

  private double measureRate(String phase, int durationSeconds, Runnable beforeEachSample)
      throws IOException, InterruptedException {
    double eventCount = 0;
    long startNanos = System.nanoTime();
    long lastNanos = startNanos;
    while (lastNanos - startNanos < Duration.ofSeconds(durationSeconds).toNanos()) {
      beforeEachSample.run();
      double rate = sampleRate(phase);
      long nowNanos = System.nanoTime();
      eventCount += rate * (nowNanos - lastNanos);
      lastNanos = nowNanos;
    }
    return eventCount / Math.max(1, lastNanos - startNanos);
  }

  private double sampleRate(String phase) throws IOException, InterruptedException {
    Thread.sleep(Duration.ofSeconds(1));
    NodeCounters sample = counters.readCounters();
    double rate = sample.eventsPerSecond();
    maxRate = Math.max(maxRate, rate);
    maxBacklogBytes = Math.max(maxBacklogBytes, sample.backlogBytes());
    progress.printf(
        "%s: %.0f events/s, %d pending, %d bytes of backlog in the partitions, probes up to %d ms%n",
        phase, rate, countPendingEvents(), sample.backlogBytes(), probes.takeRecentLatencyMillis());
    return rate;
  }

  private void setLoad(double eventsPerSecond, double maxPendingCount) {
    for (Generator generator : generators) {
      generator.setLoad(
          eventsPerSecond / generators.size(), (long) maxPendingCount / generators.size() + 1);
    }
  }

  private long countPendingEvents() {
    return generators.stream().mapToLong(Generator::getPendingCount).sum();
  }

  private boolean areSumsCorrect() {
    for (int start = 0; start < options.keyCount; start += READ_PAGE_SIZE) {
      var matches =
          IntStream.range(start, Math.min(options.keyCount, start + READ_PAGE_SIZE))
              .mapToObj(
                  index ->
                      client
                          .getStateReader()
                          .readValue(ITEMS, Generator.formatKey(index), SUM)
                          .thenApply(sum -> sum.orElse(0L) == computeExpectedSum(index)))
              .toList();
      if (!matches.stream().allMatch(match -> match.join())) {
        return false;
      }
    }
    return true;
  }

  private long computeExpectedSum(int keyIndex) {
    return generators.stream().mapToLong(generator -> generator.expectedSums[keyIndex]).sum();
  }

  private void waitUntil(String description, BooleanSupplier condition)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    while (violations.getCount() == 0 && !condition.getAsBoolean()) {
      if (System.nanoTime() - startNanos > COMPLETION_TIMEOUT.toNanos()) {
        violations.add("timeout after " + COMPLETION_TIMEOUT + " until " + description);
      }
      Thread.sleep(Duration.ofMillis(200));
    }
  }

  private static double computePercent(double part, double whole) {
    return Math.round(1000 * part / whole) / 10.0;
  }
}
