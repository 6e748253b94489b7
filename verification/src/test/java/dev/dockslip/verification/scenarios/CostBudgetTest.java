package dev.dockslip.verification.scenarios;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.Codec;
import dev.dockslip.api.Context;
import dev.dockslip.api.Output;
import dev.dockslip.client.ConsumerSettings;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.Outcome;
import dev.dockslip.client.Producer;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.client.Submission;
import dev.dockslip.protocol.Placement;
import dev.dockslip.storage.log.WriteAheadLog;
import dev.dockslip.verification.simulation.kernel.ClusterConfiguration;
import dev.dockslip.verification.simulation.kernel.NodeStorage;
import dev.dockslip.verification.simulation.kernel.SimulatedClient;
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

  /** The counts that a node with little load and many clients pays for. */
  private static final List<Figure> SPREAD_FIGURES =
      List.of(
          new Figure("client frames", 10),
          new Figure("peer frames", 10),
          new Figure("wake-ups", 5),
          new Figure("rounds", 5),
          new Figure("fsyncs", 5),
          new Figure("latency us", 0));

  /** These depend on how the phases of the nodes' rounds happen to fall. */
  private static final double SPREAD_TOLERANCE = 0.15;

  private static final int SPREAD_CLIENT_COUNT = 20;
  private static final int SPREAD_CONSUMER_COUNT = 10;
  private static final int SPREAD_KEY_COUNT = 20_000;

  private final List<RecordingConsumer> spreadConsumers = new ArrayList<>();
  private WriteAheadLog.Settings logSettings =
      new WriteAheadLog.Settings(256 << 10, 1 << 20, 4 << 20);
  private long totalLatencyNanos;

  @Override
  ClusterConfiguration createConfiguration() {
    return super.createConfiguration().withLogSettings(logSettings);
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
          fired-timer | 20000 | 33916 147 327274 22972 9538 4366 70227
          message | 2000 | 29150 162 163464 23719 11271 4082 110807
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
    assertBudget(workload + " | " + keyCount, FIGURES, figures, budgetRow, TOLERANCE);
  }

  /**
   * One copyset of a large cluster, with the timers and calls of the benchmark's fleet workload.
   * The figures are per node and second, and the last is the mean latency of an event.
   */
  @ParameterizedTest(name = "{0} events per node and second")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # events | seconds | client frames, peer frames, wake-ups, rounds, fsyncs, latency us
          0 | 30 | 549 60 48 57 2 0
          250 | 6 | 2760 870 484 920 1200 9200
          2500 | 3 | 10822 320 188 685 388 21300
          """)
  void costOfManyClientsStaysWithinBudget(int eventsPerSecond, int seconds, String budgetRow) {
    Duration duration = Duration.ofSeconds(seconds);
    List<Producer> producers = startSpreadCluster();
    List<CompletableFuture<Outcome>> outcomes = new ArrayList<>();
    submitSpreadEvents(producers, eventsPerSecond, duration, outcomes);

    long[] startTotals = readSpreadTotals();
    int startCount = outcomes.size();
    submitSpreadEvents(producers, eventsPerSecond, duration, outcomes);
    long[] totals = readSpreadTotals();
    long[] figures = new long[totals.length];
    int latencyIndex = totals.length - 1;
    Arrays.setAll(
        figures,
        index ->
            (totals[index] - startTotals[index])
                / (index == latencyIndex
                    ? Math.max(1, outcomes.size() - startCount)
                    : foundingNodeCount * duration.toSeconds()));

    awaitProcessed(outcomes);
    waitUntil(
        "all emits have arrived",
        () ->
            spreadConsumers.stream().mapToInt(RecordingConsumer::getEmitCount).sum()
                == outcomes.size());
    assertBudget(
        eventsPerSecond + " | " + seconds, SPREAD_FIGURES, figures, budgetRow, SPREAD_TOLERANCE);
  }

  private static void assertBudget(
      String rowName, List<Figure> columns, long[] figures, String budgetRow, double tolerance) {
    long[] budgets = Arrays.stream(budgetRow.split(" +")).mapToLong(Long::parseLong).toArray();
    assertThat(listDeviations(columns, figures, budgets, tolerance))
        .as(
            "figures that differ from the budget; if that is intended, its new row is%n%s | %s%n",
            rowName, Arrays.stream(figures).mapToObj(Long::toString).collect(joining(" ")))
        .isEmpty();
  }

  /** Returns one producer of each sending client. */
  private List<Producer> startSpreadCluster() {
    partitionCount = 4 * foundingNodeCount;
    startsConsumer = false;
    // So large that the measurement has no checkpoint.
    logSettings = new WriteAheadLog.Settings(16 << 20, 64 << 20, 256 << 20);
    List<Output<String>> outputs =
        createNames("updates-", SPREAD_CONSUMER_COUNT).stream()
            .map(name -> new Output<>(name, Codec.utf8()))
            .toList();
    outputs.forEach(output -> application.addOutput(output, SUBSCRIPTION));
    timerHandler = (context, _) -> context.state(COUNT).set(0);
    eventHandler =
        (context, event) -> {
          context.state(COUNT).set(context.state(COUNT).orElse(0) + 1);
          if (Math.floorMod(event.hashCode(), 100) == 0) {
            context.call("hold", PAYMENTS, event);
          }
          if (Math.floorMod(event.hashCode(), 30) == 1) {
            context.timers().set("milestone", Duration.ofSeconds(1));
          }
          context.emit(outputs.get(Math.floorMod(context.key().hashCode(), outputs.size())), event);
        };
    startCluster();
    for (Output<String> output : outputs) {
      SimulatedClient process = new SimulatedClient(cluster, output.name());
      spreadConsumers.add(new RecordingConsumer());
      spreadConsumers
          .getLast()
          .subscribe(
              connectClient(process),
              output,
              ConsumerSettings.named(SUBSCRIPTION).withExecutor(process.getProcess()));
    }
    List<Producer> producers = new ArrayList<>();
    for (String name : createNames("sender-", SPREAD_CLIENT_COUNT)) {
      DockslipClient sender = connectClient(new SimulatedClient(cluster, name));
      producers.add(awaitResult(sender.openProducerAsync(ProducerSettings.named(name))));
    }
    runFor(Duration.ofSeconds(5));
    return producers;
  }

  private void submitSpreadEvents(
      List<Producer> producers,
      int eventsPerSecond,
      Duration duration,
      List<CompletableFuture<Outcome>> outcomes) {
    long eventCount = duration.toSeconds() * eventsPerSecond * foundingNodeCount;
    if (eventCount == 0) {
      runFor(duration);
    }
    for (int index = 0; index < eventCount; index++) {
      int keyIndex = simulator.getRandom().nextInt(SPREAD_KEY_COUNT);
      outcomes.add(submitTimedEvent(producers.get(keyIndex % producers.size()), keyIndex));
      runFor(duration.dividedBy(eventCount));
    }
  }

  private CompletableFuture<Outcome> submitTimedEvent(Producer sender, int keyIndex) {
    long submitNanos = simulator.getNowNanos();
    return sender
        .trySubmit(Submission.of(ITEMS, "key-" + keyIndex, createRandomText(PAYLOAD_LENGTH)))
        .orElseThrow()
        .whenComplete((_, _) -> totalLatencyNanos += simulator.getNowNanos() - submitNanos);
  }

  /** Returns the cumulative values of {@link #SPREAD_FIGURES}. */
  private long[] readSpreadTotals() {
    return new long[] {
      sumTraffic(Placement.Member::clientAddress, cluster.getNetwork()::getSentFrameCount),
      sumTraffic(Placement.Member::peerAddress, cluster.getNetwork()::getSentFrameCount),
      simulator.getCounters().getOrDefault("worker.wake_ups", 0L),
      simulator.getCounters().getOrDefault("worker.rounds", 0L),
      sumStorage(storage -> storage.logDisk().getSyncCount()),
      totalLatencyNanos / 1_000
    };
  }

  /** A lower figure deviates too, so that a later regression cannot use up an earlier gain. */
  private static List<String> listDeviations(
      List<Figure> columns, long[] figures, long[] budgets, double tolerance) {
    return IntStream.range(0, figures.length)
        .filter(
            index ->
                Math.abs(figures[index] - budgets[index])
                    > Math.max(columns.get(index).minDeviation(), tolerance * budgets[index]))
        .mapToObj(
            index ->
                "%s: %d instead of %d"
                    .formatted(columns.get(index).name(), figures[index], budgets[index]))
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
      outcomes.add(submitTimedEvent(producer, index % keyCount));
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
      sumTraffic(Placement.Member::peerAddress, cluster.getNetwork()::getSentBytes) >> 10,
      sumTraffic(Placement.Member::clientAddress, cluster.getNetwork()::getSentBytes) >> 10,
      totalLatencyNanos / 1_000_000
    };
  }

  private long sumStorage(ToLongFunction<NodeStorage> counter) {
    return cluster.getNodes().stream()
        .mapToLong(node -> counter.applyAsLong(node.getStorage()))
        .sum();
  }

  private long sumTraffic(
      Function<Placement.Member, String> address, ToLongFunction<String> counter) {
    return cluster.getPlacement().members().stream().map(address).mapToLong(counter).sum();
  }
}
