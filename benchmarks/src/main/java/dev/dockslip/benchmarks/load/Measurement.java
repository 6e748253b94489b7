package dev.dockslip.benchmarks.load;

import dev.dockslip.examples.freight.SnakeCaseJson;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * The figures of one rate, after its warm-up. Latencies run from an event's scheduled send time.
 *
 * @param eventsPerSecond the acknowledgements that arrived, over the measured time
 * @param worstWindowCommitP99Ms the highest p99 among consecutive 10 s windows
 * @param sendDelayP99Ms the part of the latency that passed before the producer took the event
 * @param firedTimerCount the reminders of the measured events
 * @param timerLatenessP99Ms from a reminder's delay after its event's scheduled send time until the
 *     consumer had the reminder's emit
 * @param unsentCount events that were due but never sent, because too many were in flight
 * @param sustained whether a fixed rate held with p99 commit latency within 100 ms, and without a
 *     growing backlog of acknowledgements or emits
 * @param cpuUsPerEvent the CPU time of all server processes; null for a remote cluster
 * @param generatorCores the average number of cores that the busiest generator and its consumer
 *     used
 */
@SnakeCaseJson
public record Measurement(
    String rate,
    long eventsPerSecond,
    double commitP50Ms,
    double commitP99Ms,
    double commitP999Ms,
    double commitMaxMs,
    double worstWindowCommitP99Ms,
    double callFreeCommitP50Ms,
    double callFreeCommitP99Ms,
    double emitP50Ms,
    double emitP99Ms,
    double sendDelayP99Ms,
    long firedTimerCount,
    double timerLatenessP99Ms,
    double timerLatenessMaxMs,
    long unsentCount,
    boolean backlogGrowing,
    boolean sustained,
    @Nullable Double cpuUsPerEvent,
    double generatorCores) {
  private static final double MAX_SUSTAINED_P99_MS = 100;

  /** Combines the {@code observations} of all generators at the total {@code rate}. */
  public static Measurement mergeObservations(Rate rate, List<Observation> observations) {
    Observation first = observations.getFirst();
    Histogram commits =
        Latencies.mergeAll(observations.stream().flatMap(each -> each.commitsByWindow().stream()));
    Histogram callFreeCommits = mergeLatencies(observations, Observation::callFreeCommits);
    Histogram emits = mergeLatencies(observations, Observation::emits);
    Histogram timerLateness = mergeLatencies(observations, Observation::timerLateness);
    long unsentCount = observations.stream().mapToLong(Observation::unsentCount).sum();
    boolean isBacklogGrowing = observations.stream().anyMatch(Observation::backlogGrowing);
    return new Measurement(
        rate.toString(),
        Math.round(observations.stream().mapToDouble(Observation::eventsPerSecond).sum()),
        getMillis(commits, 50),
        getMillis(commits, 99),
        getMillis(commits, 99.9),
        getMillis(commits, 100),
        IntStream.range(0, first.commitsByWindow().size())
            .mapToObj(
                index -> mergeLatencies(observations, each -> each.commitsByWindow().get(index)))
            .mapToDouble(window -> getMillis(window, 99))
            .max()
            .orElseThrow(),
        getMillis(callFreeCommits, 50),
        getMillis(callFreeCommits, 99),
        getMillis(emits, 50),
        getMillis(emits, 99),
        getMillis(mergeLatencies(observations, Observation::sendDelays), 99),
        timerLateness.getTotalCount(),
        getMillis(timerLateness, 99),
        getMillis(timerLateness, 100),
        unsentCount,
        isBacklogGrowing,
        !rate.isMax()
            && unsentCount == 0
            && !isBacklogGrowing
            && getMillis(commits, 99) <= MAX_SUSTAINED_P99_MS,
        first.cpuUsPerEvent() == null ? null : roundToHundredths(first.cpuUsPerEvent()),
        roundToHundredths(
            observations.stream().mapToDouble(Observation::generatorCores).max().orElseThrow()));
  }

  private static Histogram mergeLatencies(
      List<Observation> observations, Function<Observation, Latencies> selector) {
    return Latencies.mergeAll(observations.stream().map(selector));
  }

  private static double getMillis(Histogram micros, double percentile) {
    return roundToHundredths(micros.getValueAtPercentile(percentile) / 1e3);
  }

  private static double roundToHundredths(double value) {
    return Math.round(value * 100) / 100.0;
  }
}
