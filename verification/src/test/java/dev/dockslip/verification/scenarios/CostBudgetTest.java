package dev.dockslip.verification.scenarios;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.Context;
import dev.dockslip.client.Outcome;
import dev.dockslip.protocol.Placement;
import dev.dockslip.storage.log.WriteAheadLog;
import dev.dockslip.verification.simulation.kernel.ClusterConfiguration;
import dev.dockslip.verification.simulation.kernel.NodeStorage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The work of three nodes for {@link #EVENT_COUNT} events, which is the same on every machine. To
 * accept a change of cost, replace the workload's row by the one that the failure prints.
 */
class CostBudgetTest extends SimulatedScenario {
  private static final int EVENT_COUNT = 20_000;
  private static final int EVENTS_PER_MILLISECOND = 5;
  private static final int PAYLOAD_LENGTH = 60;

  /** Any change of the code changes the simulator's random latencies, and thereby the batches. */
  private static final double TOLERANCE = 0.05;

  /**
   * One column of a budget.
   *
   * @param minDeviation the absolute tolerance, since small counts vary by more than {@link
   *     #TOLERANCE}
   */
  private record Figure(String name, int minDeviation) {}

  private static final List<Figure> FIGURES =
      List.of(
          new Figure("fsyncs", 0),
          new Figure("checkpoints", 3),
          new Figure("row writes", 600),
          new Figure("log KiB", 0),
          new Figure("peer KiB", 0),
          new Figure("client KiB", 0),
          new Figure("latency ms", 0));

  private long totalLatencyNanos;

  @Override
  ClusterConfiguration createConfiguration() {
    return super.createConfiguration()
        .withLogSettings(new WriteAheadLog.Settings(256 << 10, 1 << 20, 4 << 20));
  }

  /** The figures are sums over all events, and over all nodes. */
  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # workload | keys | fsyncs, checkpoints, row writes, log KiB, peer KiB, client KiB, latency ms
          state | 2000 | 32291 108 91967 18776 7091 3612 66739
          hot-key | 1 | 13743 29 9076 12387 4734 3128 62545
          postponed-timer | 2000 | 32255 107 96892 19044 7285 3611 67014
          fired-timer | 20000 | 33688 138 322805 22838 9500 4361 69850
          message | 2000 | 28815 138 151145 21846 9855 4077 110596
          call | 2000 | 34478 295 133299 38739 19929 3707 230915
          """)
  void costStaysWithinBudget(String workload, int keyCount, String budgetRow) {
    partitionCount = 3;
    eventHandler = (context, event) -> handleEvent(workload, context, event);
    startCluster();
    runFor(Duration.ofSeconds(5));

    long[] startTotals = readTotals();
    submitEvents(keyCount);
    runFor(Duration.ofSeconds(2));
    long[] figures = readTotals();
    Arrays.setAll(figures, index -> figures[index] - startTotals[index]);

    boolean hasSecondEmit = workload.equals("fired-timer") || workload.equals("message");
    assertThat(consumer.getEmitCount()).isEqualTo((hasSecondEmit ? 2 : 1) * EVENT_COUNT);
    long[] budgets = Arrays.stream(budgetRow.split(" +")).mapToLong(Long::parseLong).toArray();
    assertThat(listDeviations(figures, budgets))
        .as(
            "figures that differ from the budget; if that is intended, its new row is%n%s | %d | %s%n",
            workload,
            keyCount,
            Arrays.stream(figures).mapToObj(Long::toString).collect(joining(" ")))
        .isEmpty();
  }

  /** A lower figure deviates too, so that a later regression cannot use up an earlier gain. */
  private static List<String> listDeviations(long[] figures, long[] budgets) {
    return IntStream.range(0, figures.length)
        .filter(
            index ->
                Math.abs(figures[index] - budgets[index])
                    > Math.max(FIGURES.get(index).minDeviation(), TOLERANCE * budgets[index]))
        .mapToObj(
            index ->
                "%s: %d instead of %d"
                    .formatted(FIGURES.get(index).name(), figures[index], budgets[index]))
        .toList();
  }

  private static void handleEvent(String workload, Context context, String event) {
    countAndEmit(context, event);
    switch (workload) {
      case "postponed-timer" -> context.timers().set("check-in", Duration.ofHours(2));
      case "fired-timer" -> context.timers().set("check-in", Duration.ofSeconds(1));
      case "message" -> {
        if (event.length() == PAYLOAD_LENGTH) {
          context.send(ITEMS, "receiver-" + context.key(), "message");
        }
      }
      case "call" -> context.call("hold", PAYMENTS, event);
      default -> {}
    }
  }

  private void submitEvents(int keyCount) {
    List<CompletableFuture<Outcome>> outcomes = new ArrayList<>();
    for (int index = 0; index < EVENT_COUNT; index++) {
      long submitNanos = simulator.getNowNanos();
      outcomes.add(
          submitEvent("key-" + index % keyCount, createRandomText(PAYLOAD_LENGTH))
              .whenComplete((_, _) -> totalLatencyNanos += simulator.getNowNanos() - submitNanos));
      runFor(Duration.ofMillis(1).dividedBy(EVENTS_PER_MILLISECOND));
    }
    awaitProcessed(outcomes);
  }

  /** Returns the cumulative values of {@link #FIGURES}. */
  private long[] readTotals() {
    return new long[] {
      sumStorage(storage -> storage.logDisk().getSyncCount()),
      simulator.getCounters().getOrDefault("storage.checkpoints_written", 0L),
      sumStorage(storage -> storage.stateStore().getWrittenRowCount()),
      sumStorage(storage -> storage.logDisk().getWrittenBytes()) >> 10,
      sumSentBytes(Placement.Member::peerAddress) >> 10,
      sumSentBytes(Placement.Member::clientAddress) >> 10,
      totalLatencyNanos / 1_000_000
    };
  }

  private long sumStorage(ToLongFunction<NodeStorage> counter) {
    return cluster.getNodes().stream()
        .mapToLong(node -> counter.applyAsLong(node.getStorage()))
        .sum();
  }

  private long sumSentBytes(Function<Placement.Member, String> address) {
    return cluster.getPlacement().members().stream()
        .map(address)
        .mapToLong(cluster.getNetwork()::getSentBytes)
        .sum();
  }
}
