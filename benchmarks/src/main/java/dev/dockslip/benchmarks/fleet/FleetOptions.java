package dev.dockslip.benchmarks.fleet;

import static java.util.Objects.requireNonNullElse;

import dev.dockslip.benchmarks.fleet.application.FleetApplication;
import dev.dockslip.benchmarks.load.OptionRanges;
import dev.dockslip.benchmarks.load.Rate;
import dev.dockslip.benchmarks.workload.Workload;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that only the fleet workload has. */
public final class FleetOptions {
  private static final int DEFAULT_SATURATION_RATE = 300_000;

  @Option(
      names = "--nominal-rate",
      paramLabel = "N",
      description =
          "The events per second that the firings and the text limit are in proportion to (default: the --rate, or "
              + DEFAULT_SATURATION_RATE
              + " for max).")
  @Nullable Integer nominalRate;

  @Option(
      names = "--producers",
      paramLabel = "N",
      description = "Named producers, spread over the senders (default: ${DEFAULT-VALUE}).")
  int producerCount = 200;

  @Option(
      names = "--consumers",
      paramLabel = "N",
      description =
          "Consumers, each with its own client, output and pair of services (default: ${DEFAULT-VALUE}).")
  int consumerCount = 1;

  @Option(names = "--no-calls", description = "Calls neither service.")
  boolean omitsCalls;

  @Option(
      names = "--hub-call-interval",
      paramLabel = "N",
      description = "One in N events of the first hub calls the payment service (default: none).")
  int hubCallInterval;

  @Option(
      names = "--untouched-values",
      paramLabel = "N",
      description = "Further values of 1 KB per key, which only the booking writes.")
  int untouchedValueCount;

  @Option(
      names = "--large-value",
      paramLabel = "BYTES",
      description = "A further value of this size per key, in which each event changes one field.")
  int largeValueBytes;

  @Option(
      names = "--growing-list",
      paramLabel = "N",
      description = "Each ping appends its position to a list, which restarts after N elements.")
  int maxListLength;

  @Option(
      names = "--lanes",
      paramLabel = "N",
      description = "Each booking sets the search attribute lane to one of N integers from 0.")
  int laneCount;

  @Option(
      names = "--turnover-interval",
      paramLabel = "N",
      description =
          "One event in N deletes a key, and one books a new key (default: ${DEFAULT-VALUE}).")
  int turnoverInterval = 500;

  @Option(
      names = "--turnover-keys",
      paramLabel = "N",
      description =
          "Confines the turnover to N live keys, which makes them short-lived (default: all).")
  int turnoverKeyCount = Workload.MAX_KEY_COUNT;

  @Option(
      names = "--read-back-interval",
      paramLabel = "N",
      description =
          "Verifies the stored data of every Nth key only. Emits, firings and calls are always verified in full (default: ${DEFAULT-VALUE}).")
  int readBackInterval = 1;

  @Option(
      names = "--print-rules",
      description = "Only prints the nodes' application.property.rules for these options.")
  public boolean printsRules;

  @Option(
      names = "--initial-keys",
      paramLabel = "N",
      description = "The keys that are preloaded before the wait for --grown-nodes.")
  int initialKeyCount;

  @Option(
      names = "--grown-nodes",
      paramLabel = "N",
      description =
          "Preloads the keys after --initial-keys only once N nodes lead partitions, and none has moved or split for --warm-up.")
  int grownNodeCount;

  @Option(
      names = "--clock-tolerance",
      paramLabel = "MILLISECONDS",
      description =
          "How far this machine's clock may be behind the nodes' before a firing counts as early (default: 0).")
  int clockToleranceMs;

  /** Throws {@link IllegalArgumentException}, naming the option, if the values are invalid. */
  public void validate(List<Rate> rates, int senderCount, int keyCount) {
    if (nominalRate == null && rates.stream().distinct().count() > 1) {
      throw new IllegalArgumentException(
          "--rate " + rates + " needs --nominal-rate, because the preload fixes the firing rate");
    }
    OptionRanges.checkRange("--nominal-rate", getNominalRate(rates), 1, 99_999_999);
    OptionRanges.checkRange("--producers", producerCount, senderCount, 100_000);
    OptionRanges.checkRange("--consumers", consumerCount, 1, 64);
    OptionRanges.checkRange(
        "--untouched-values", untouchedValueCount, 0, FleetApplication.MAX_DOCUMENT_COUNT);
    OptionRanges.checkRange("--hub-call-interval", hubCallInterval, 0, 1_000_000);
    OptionRanges.checkRange("--lanes", laneCount, 0, Workload.MAX_KEY_COUNT);
    OptionRanges.checkRange("--large-value", largeValueBytes, 0, 500_000);
    OptionRanges.checkRange("--growing-list", maxListLength, 0, 20_000);
    OptionRanges.checkRange("--turnover-interval", turnoverInterval, 2, Integer.MAX_VALUE);
    OptionRanges.checkRange("--turnover-keys", turnoverKeyCount, 1, Workload.MAX_KEY_COUNT);
    OptionRanges.checkRange("--read-back-interval", readBackInterval, 1, 1_000_000);
    OptionRanges.checkRange("--clock-tolerance", clockToleranceMs, 0, 1_000);
    if (grownNodeCount != 0 || initialKeyCount != 0) {
      OptionRanges.checkRange("--initial-keys", initialKeyCount, 1, keyCount - 1);
      OptionRanges.checkRange("--grown-nodes", grownNodeCount, 1, 9_999);
    }
  }

  public int getInitialKeyCount() {
    return initialKeyCount;
  }

  /** Returns the number of nodes that the preload waits for, or 0 if it has one stage. */
  public int getGrownNodeCount() {
    return grownNodeCount;
  }

  /** Returns the events per second that a run at {@code rates} is prepared for. */
  public int getNominalRate(List<Rate> rates) {
    Rate rate = rates.getFirst();
    return requireNonNullElse(
        nominalRate, rate.isMax() ? DEFAULT_SATURATION_RATE : rate.eventsPerSecond());
  }

  /** Returns the producers of one of the {@code senderCount} senders of all generators. */
  public int getProducerCount(int senderIndex, int senderCount) {
    return Math.ceilDiv(producerCount - senderIndex, senderCount);
  }
}
