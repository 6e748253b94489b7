package dev.dockslip.verification.chaos.run;

import dev.dockslip.client.Outcome;
import dev.dockslip.protocol.Placement;
import dev.dockslip.verification.chaos.application.Invocation.Trigger;
import dev.dockslip.verification.chaos.checker.ResponsiveLateness;
import dev.dockslip.verification.chaos.history.History;
import dev.dockslip.verification.chaos.history.History.Acknowledgement;
import dev.dockslip.verification.chaos.history.History.Delivery;
import dev.dockslip.verification.chaos.history.History.Input;
import dev.dockslip.verification.chaos.history.HistoryIndex;
import dev.dockslip.verification.chaos.history.Interval;
import dev.dockslip.verification.chaos.load.InterfaceClients;
import dev.dockslip.verification.chaos.load.Workload;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Computes figures from a complete history. Latency counts from an input's scheduled time. */
public final class Statistics {
  /** A time in which a partition acknowledged nothing although an input of the live load waited. */
  record Stall(int partition, Interval interval) {}

  private final HistoryIndex index;
  private final History history;
  private final int[] partitionsByKey;

  Statistics(HistoryIndex index, Placement placement) {
    this.index = index;
    history = index.getHistory();
    int maxKey =
        history.inputs().parallelStream().mapToInt(input -> input.event().key()).max().orElse(0);
    partitionsByKey =
        IntStream.rangeClosed(0, maxKey)
            .parallel()
            .map(key -> placement.findPartition(Integer.toString(key)).id())
            .toArray();
  }

  public History getHistory() {
    return history;
  }

  /**
   * Returns the longest time within {@code interval} for which a partition acknowledged nothing
   * although an input of the live load was waiting.
   */
  public long computeMaxUnavailableMs(Interval interval) {
    return listStalls(/* minDurationUs= */ 1000).stream()
            .map(Stall::interval)
            .filter(interval::overlaps)
            .mapToLong(stall -> stall.endUs() - Math.max(stall.startUs(), interval.startUs()))
            .max()
            .orElse(0)
        / 1000;
  }

  /** Returns the stalls that lasted {@code minDurationUs} or longer, in the order of their ends. */
  List<Stall> listStalls(long minDurationUs) {
    Map<Integer, Long> lastTimesUs = new HashMap<>();
    List<Stall> stalls = new ArrayList<>();
    for (Acknowledgement acknowledgement : history.acknowledgements()) {
      Input input = history.inputs().get(acknowledgement.inputId());
      if (acknowledgement.isDurable() && input.source().name().equals(Workload.LIVE_LOAD)) {
        Long previousUs = lastTimesUs.put(findPartition(input), acknowledgement.timeUs());
        long startUs = Math.max(input.submitUs(), previousUs == null ? 0 : previousUs);
        if (acknowledgement.timeUs() - startUs >= minDurationUs) {
          stalls.add(
              new Stall(findPartition(input), new Interval(startUs, acknowledgement.timeUs())));
        }
      }
    }
    return stalls;
  }

  /** Returns the p99 latency of the inputs of {@code load} that were due in {@code interval}. */
  public long computeP99Ms(String load, Interval interval) {
    return computeP99Ms(load, interval, _ -> true);
  }

  /** Like {@link #computeP99Ms(String, Interval)}, for the keys of some {@code partitions}. */
  public long computeP99Ms(String load, Interval interval, IntPredicate partitions) {
    return findP99Ms(
        history.inputs().parallelStream()
            .filter(
                input -> input.source().name().equals(load) && interval.contains(input.submitUs()))
            .filter(input -> partitions.test(findPartition(input)))
            .mapToLong(input -> findAcknowledgementTimeUs(input) - input.submitUs()));
  }

  /**
   * Returns the longest latency of the inputs of {@code load} that were due in {@code interval}.
   */
  public long computeMaxLatencyMs(String load, Interval interval) {
    return history.inputs().parallelStream()
        .filter(input -> input.source().name().equals(load) && interval.contains(input.submitUs()))
        .mapToLong(input -> Math.ceilDiv(findAcknowledgementTimeUs(input) - input.submitUs(), 1000))
        .max()
        .orElse(Long.MAX_VALUE);
  }

  /** Returns the p99 time from due time to delivery, for the timers due in {@code interval}. */
  public long computeTimerLatenessP99Ms(Interval interval) {
    return findP99Ms(
        streamFirings()
            .filter(firing -> interval.contains(firing.getInvocation().dueTimeMs() * 1000))
            .mapToLong(firing -> firing.timeUs() - firing.getInvocation().dueTimeMs() * 1000));
  }

  /** Returns the time from the first to the last firing of the timers that {@code load} set. */
  public Interval findFiringInterval(String load) {
    var timesUs =
        streamFirings()
            .filter(
                firing ->
                    history
                        .inputs()
                        .get(firing.getInvocation().inputId())
                        .source()
                        .name()
                        .equals(load))
            .mapToLong(Delivery::timeUs)
            .summaryStatistics();
    return new Interval(timesUs.getMin(), timesUs.getMax());
  }

  /** Counts the inputs of {@code load} that were acknowledged before {@code timeUs}. */
  public long countAcknowledgedBefore(String load, long timeUs) {
    return history.inputs().parallelStream()
        .filter(
            input ->
                input.source().name().equals(load) && findAcknowledgementTimeUs(input) < timeUs)
        .count();
  }

  /** Counts the inputs of all loads that were first acknowledged in {@code interval}. */
  public long countAcknowledged(Interval interval) {
    return history.inputs().parallelStream()
        .filter(input -> index.findDurableAcknowledgement(input.event().inputId()) != null)
        .filter(input -> interval.contains(findAcknowledgementTimeUs(input)))
        .count();
  }

  /** Counts the inputs of all loads that were submitted in {@code interval}. */
  public long countSubmitted(Interval interval) {
    return history.inputs().parallelStream()
        .filter(input -> interval.contains(input.submitUs()))
        .count();
  }

  /** Counts the inputs that were both submitted and acknowledged in {@code interval}. */
  public long countRoundTrips(Interval interval) {
    return history.inputs().parallelStream()
        .filter(
            input ->
                interval.contains(input.submitUs())
                    && interval.contains(findAcknowledgementTimeUs(input)))
        .count();
  }

  /** Counts the inputs with a receipt, of the loads whose name starts with {@code loadPrefix}. */
  public long countProcessed(String loadPrefix) {
    return history.inputs().stream()
        .filter(
            input ->
                input.source().name().startsWith(loadPrefix)
                    && index.findDelivery(Trigger.EVENT, input.event().inputId()) != null)
        .count();
  }

  /** Returns the time of the first acknowledgement after {@code timeUs}. */
  public long findFirstAcknowledgementUs(long timeUs) {
    return history.acknowledgements().parallelStream()
        .filter(outcome -> outcome.isDurable() && outcome.timeUs() > timeUs)
        .mapToLong(Acknowledgement::timeUs)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /**
   * Returns the time from which {@code load} has no backlog from before {@code timeUs}. Inputs of a
   * partition are sent in order, so its backlog ends with the first one that takes at most {@code
   * maxLatencyMs}. A partition without such an input counts with its last one.
   */
  public long findBacklogEndUs(String load, long timeUs, long maxLatencyMs) {
    Map<Integer, Long> endTimesUs = new HashMap<>();
    Set<Integer> currentPartitions = new HashSet<>();
    for (Input input : history.inputs()) {
      if (input.submitUs() > timeUs
          && input.source().name().equals(load)
          && !currentPartitions.contains(findPartition(input))) {
        endTimesUs.put(findPartition(input), input.submitUs());
        if (findAcknowledgementTimeUs(input) - input.submitUs() <= 1000 * maxLatencyMs) {
          currentPartitions.add(findPartition(input));
        }
      }
    }
    return endTimesUs.values().stream().reduce(timeUs, Math::max);
  }

  /** Counts the timers that fired. */
  public long countFirings() {
    return streamFirings().count();
  }

  /** See {@link ResponsiveLateness}. */
  public long countLateTimers() {
    return ResponsiveLateness.countLateTimers(index);
  }

  private Stream<Delivery> streamFirings() {
    return history.deliveries().parallelStream()
        .filter(delivery -> delivery.getInvocation().trigger() == Trigger.TIMER);
  }

  private long findAcknowledgementTimeUs(Input input) {
    Acknowledgement acknowledgement = index.findDurableAcknowledgement(input.event().inputId());
    return acknowledgement == null ? Long.MAX_VALUE : acknowledgement.timeUs();
  }

  private int findPartition(Input input) {
    return partitionsByKey[input.event().key()];
  }

  /** Rounds up to whole milliseconds. Without samples, the result exceeds every limit. */
  private static long findP99Ms(LongStream durationsUs) {
    long[] sortedUs = durationsUs.sorted().toArray();
    return sortedUs.length == 0
        ? Long.MAX_VALUE
        : Math.ceilDiv(sortedUs[(int) (sortedUs.length * 0.99)], 1000);
  }

  /**
   * Counts the inputs that ended as unknown or not applied in {@code interval}. HTTP senders do not
   * count, because they address stopped nodes on purpose.
   */
  public long countErrors(Interval interval) {
    return history.acknowledgements().parallelStream()
        .filter(outcome -> !outcome.isDurable() && interval.contains(outcome.timeUs()))
        .filter(
            outcome ->
                !history
                    .inputs()
                    .get(outcome.inputId())
                    .source()
                    .name()
                    .startsWith(InterfaceClients.HTTP_LOAD_PREFIX))
        .count();
  }

  public long countOutcomes(Outcome.Status status) {
    return getHistory().acknowledgements().parallelStream()
        .filter(outcome -> outcome.status() == status)
        .count();
  }
}
