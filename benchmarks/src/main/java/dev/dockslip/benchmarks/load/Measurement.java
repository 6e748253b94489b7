package dev.dockslip.benchmarks.load;

import com.fasterxml.jackson.annotation.JsonIgnore;
import dev.dockslip.examples.freight.SnakeCaseJson;
import java.util.Collections;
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
 * @param callFreeMaxMsBySecond the longest call-free latency of the events due in each second
 * @param hubCommitP99Ms that of each generator's first key, which is the busiest unless all are
 *     equal
 * @param sendDelayP99Ms the part of the latency that passed before the producer took the event
 * @param firedTimerCount the reminders of the measured events, or the timers that were due during
 *     the measurement
 * @param timerLatenessP99Ms from a timer's due time until the consumer had its emit. A reminder's
 *     delay counts from its event's scheduled send time
 * @param unsentCount events that were due but never sent, because too many were in flight
 * @param sustained whether a fixed rate held within its {@link LatencyGoal}, and without a growing
 *     backlog of acknowledgements or emits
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
    List<Double> commitP50MsByWindow,
    List<Double> commitP99MsByWindow,
    double callFreeCommitP50Ms,
    double callFreeCommitP99Ms,
    @JsonIgnore List<Long> callFreeMaxMsBySecond,
    double hubCommitP99Ms,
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
  /** Combines the {@code observations} of all generators at the total {@code rate}. */
  public static Measurement mergeObservations(
      Rate rate, LatencyGoal goal, List<Observation> observations) {
    Observation first = observations.getFirst();
    Histogram commits =
        Latencies.mergeAll(observations.stream().flatMap(each -> each.commitsByWindow().stream()));
    Histogram callFreeCommits = mergeLatencies(observations, Observation::callFreeCommits);
    Histogram emits = mergeLatencies(observations, Observation::emits);
    Histogram timerLateness = mergeLatencies(observations, Observation::timerLateness);
    long unsentCount = observations.stream().mapToLong(Observation::unsentCount).sum();
    boolean isBacklogGrowing = observations.stream().anyMatch(Observation::backlogGrowing);
    List<Histogram> windows =
        IntStream.range(0, first.commitsByWindow().size())
            .mapToObj(
                index -> mergeLatencies(observations, each -> each.commitsByWindow().get(index)))
            .toList();
    List<Double> windowP99s = windows.stream().map(window -> getMillis(window, 99)).toList();
    return new Measurement(
        rate.toString(),
        Math.round(observations.stream().mapToDouble(Observation::eventsPerSecond).sum()),
        getMillis(commits, 50),
        getMillis(commits, 99),
        getMillis(commits, 99.9),
        getMillis(commits, 100),
        Collections.max(windowP99s),
        windows.stream().map(window -> getMillis(window, 50)).toList(),
        windowP99s,
        getMillis(callFreeCommits, 50),
        getMillis(callFreeCommits, 99),
        IntStream.range(0, first.callFreeMaxMicrosBySecond().size())
            .mapToObj(second -> findCallFreeMaxMillis(observations, second))
            .toList(),
        getMillis(mergeLatencies(observations, Observation::hubCommits), 99),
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
            && goal.isMet(
                getMillis(commits, 99), Collections.max(windowP99s), getMillis(timerLateness, 100)),
        first.cpuUsPerEvent() == null ? null : roundToHundredths(first.cpuUsPerEvent()),
        roundToHundredths(
            observations.stream().mapToDouble(Observation::generatorCores).max().orElseThrow()));
  }

  private static long findCallFreeMaxMillis(List<Observation> observations, int second) {
    return observations.stream()
        .mapToLong(each -> Math.ceilDiv(each.callFreeMaxMicrosBySecond().get(second), 1_000))
        .max()
        .orElseThrow();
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
