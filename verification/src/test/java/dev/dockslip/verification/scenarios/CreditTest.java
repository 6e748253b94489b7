package dev.dockslip.verification.scenarios;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.Submission;
import dev.dockslip.protocol.message.ErrorCode;
import dev.dockslip.protocol.message.Input;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.testsupport.ExpectedFailure;
import dev.dockslip.verification.simulation.kernel.SimulatedClient;
import dev.dockslip.verification.simulation.kernel.SimulatedWorkerScheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A backlog stays in the clients, fairly among them, and a healthy load does not notice credit. */
class CreditTest extends LoadScenario {
  private static final long SLOW_RUN_NANOS = 1_000_000;
  private static final long FAST_RUN_NANOS = 10_000;
  private static final Duration SETTLING_TIME = Duration.ofSeconds(15);
  private static final Duration MEASURED_TIME = Duration.ofSeconds(5);

  private int loadCount;
  private int keyIndex;

  CreditTest() {
    eventHandler = (context, _) -> context.state(COUNT).set(1);
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "6, 0", "60, 0", "6, 50", "3, 300"})
  void backloggedProducersGetEqualPartsAndLeaveTheQueueShort(int producerCount, int delayMillis) {
    double capacity = startClusterAndMeasureCapacity(SLOW_RUN_NANOS);
    Load light = addLoad(/* delayMillis= */ 0, 0.01 * capacity);
    // They start in turn, with different rates, and only the first has the delay.
    List<Load> loads =
        IntStream.range(0, producerCount)
            .mapToObj(
                index ->
                    addLoad(
                        index == 0 ? delayMillis : 0, (2 + index % 3) * capacity / producerCount))
            .toList();
    runFor(SETTLING_TIME);

    light.maxLatency = Duration.ZERO;
    List<Double> rates = measureRates(loads);

    double fairRate = capacity / producerCount;
    assertThat(rates).allSatisfy(rate -> assertThat(rate / fairRate).isBetween(0.7, 1.3));
    assertThat(rates.stream().mapToDouble(rate -> rate).sum()).isGreaterThan(0.95 * capacity);
    assertThat(light.maxLatency).as("latency of a light load").isLessThan(Duration.ofMillis(500));
  }

  @ParameterizedTest
  @CsvSource({"6, 1, 1000000", "6, 10, 1000000", "1, 1, 100000"})
  void lightProducersOvertakeTheQueue(int producerCount, int lightCount, long runNanos) {
    double capacity = startClusterAndMeasureCapacity(runNanos);
    List<Load> lightLoads =
        IntStream.range(0, lightCount)
            .mapToObj(
                index -> new Load("light" + index, () -> Submission.of(ITEMS, "light" + index, "")))
            .toList();
    lightLoads.forEach(load -> load.eventsPerSecond = 0.005 * capacity);
    List<Load> loads =
        IntStream.range(0, producerCount)
            .mapToObj(_ -> addLoad(/* delayMillis= */ 0, 2 * capacity / producerCount))
            .toList();
    runFor(Duration.ofSeconds(3));

    lightLoads.forEach(load -> load.maxLatency = Duration.ZERO);
    List<Double> rates = measureRates(loads);

    assertThat(rates.stream().mapToDouble(rate -> rate).sum()).isGreaterThan(0.9 * capacity);
    assertThat(lightLoads)
        .allSatisfy(
            load ->
                assertThat(load.maxLatency).isBetween(Duration.ofNanos(1), Duration.ofMillis(40)));
  }

  @Test
  void lightProducerOvertakesNoInputOfItsKey() {
    List<String> events = new ArrayList<>();
    eventHandler = (_, event) -> events.add(event);
    double capacity = startClusterAndMeasureCapacity(SLOW_RUN_NANOS);
    IntStream.range(0, 6).forEach(_ -> addLoad(/* delayMillis= */ 0, capacity));
    Load light = new Load("light", () -> Submission.of(ITEMS, "shared", "light"));
    light.submitEvents(1);
    RawConnection connection = connectToLeader();
    connection.exchangeRequest(
        new Request.OpenProducer(0, "raw", 0, 1), Response.ProducerOpened.class);
    runFor(Duration.ofSeconds(3));
    List<Input> inputs =
        IntStream.rangeClosed(1, 100)
            .mapToObj(
                position -> new Input(position, ITEMS.name(), "shared", "earlier".getBytes(UTF_8)))
            .toList();

    connection.sendRequest(new Request.Produce(0, "raw", 1, 0, 0, inputs));
    runFor(Duration.ofMillis(10));
    light.submitEvents(1);
    waitUntil("the light event is processed", () -> light.getPendingCount() == 0);

    assertThat(events.subList(0, events.lastIndexOf("light")))
        .filteredOn("earlier"::equals)
        .hasSameSizeAs(inputs);
  }

  @Test
  void oneBackloggedProducerGetsWhatManyLightOnesLeave() {
    double capacity = startClusterAndMeasureCapacity(SLOW_RUN_NANOS);
    IntStream.range(0, 50).forEach(_ -> addLoad(/* delayMillis= */ 0, 0.01 * capacity));
    Load load = addLoad(/* delayMillis= */ 50, 2 * capacity);
    runFor(Duration.ofSeconds(3));

    assertThat(load.measureRate(MEASURED_TIME)).isGreaterThan(0.45 * capacity);
  }

  @Test
  void burstOfANewProducerDoesNotQueueAheadOfOtherClients() {
    double capacity = startClusterAndMeasureCapacity(SLOW_RUN_NANOS);
    Load light = addLoad(/* delayMillis= */ 0, 0.1 * capacity);
    Load burst = addLoad(/* delayMillis= */ 0, 0);

    burst.submitEvents(10_000);
    waitUntil("the burst is processed", () -> burst.getPendingCount() == 0);

    assertThat(light.maxLatency).isLessThan(Duration.ofMillis(500));
  }

  @Test
  @ExpectedFailure(bugs = "LIMIT-F6", message = "latency beside the expensive burst")
  void windowFromCheapEventsDoesNotQueueExpensiveOnesAheadOfOtherClients() {
    startCluster(new SimulatedWorkerScheduler.Costs(FAST_RUN_NANOS, 0));
    Load light = addLoad(/* delayMillis= */ 0, 0);
    Load burst = addLoad(/* delayMillis= */ 0, 0);
    burst.submitEvents(5000);
    waitUntil("the cheap burst is processed", () -> burst.getPendingCount() == 0);
    runFor(Duration.ofSeconds(3));
    var costs = new SimulatedWorkerScheduler.Costs(SLOW_RUN_NANOS, 0);
    cluster.getNodes().forEach(node -> node.setWorkerCosts(costs));
    light.eventsPerSecond = 10;

    burst.submitEvents(5000);
    waitUntil("the expensive burst is processed", () -> burst.getPendingCount() == 0);
    runFor(Duration.ofSeconds(1));

    assertThat(light.processedCount).isPositive();
    assertThat(light.maxLatency)
        .as("latency beside the expensive burst")
        .isLessThan(Duration.ofMillis(500));
  }

  /** The other client opens its producer during the burst, and may be too busy to be light. */
  @ParameterizedTest
  @CsvSource({"1, 10, 3000000", "1, 250, 1000000", "3, 100, 1000000"})
  void windowsFromCheapEventsDoNotDelayOtherKeys(
      int burstCount, int eventsPerSecond, long runNanos) {
    startCluster(new SimulatedWorkerScheduler.Costs(FAST_RUN_NANOS, 0));
    List<Load> bursts = IntStream.range(0, burstCount).mapToObj(this::addLoadWithOwnKeys).toList();
    for (Load burst : bursts) {
      burst.submitEvents(5000);
      waitUntil("the cheap burst is processed", () -> burst.getPendingCount() == 0);
    }
    var costs = new SimulatedWorkerScheduler.Costs(runNanos, 0);
    cluster.getNodes().forEach(node -> node.setWorkerCosts(costs));

    bursts.forEach(burst -> burst.submitEvents(5000));
    runFor(Duration.ofMillis(200));
    Load other = addLoadWithOwnKeys(burstCount);
    other.eventsPerSecond = eventsPerSecond;
    waitUntil(
        "the expensive bursts are processed",
        () -> bursts.stream().allMatch(burst -> burst.getPendingCount() == 0));
    runFor(Duration.ofSeconds(1));

    assertThat(other.maxLatency).isBetween(Duration.ofNanos(1), Duration.ofMillis(700));
  }

  private Load addLoadWithOwnKeys(int index) {
    return new Load(
        "load" + index, () -> Submission.of(ITEMS, index + "-" + keyIndex++ % 1000, "work"));
  }

  @Test
  void largeInputsStayBelowTheLimitOfTheQueue() {
    startCluster(new SimulatedWorkerScheduler.Costs(SLOW_RUN_NANOS, 0));
    String event = "x".repeat(100_000);
    List<Load> loads =
        IntStream.range(0, 4)
            .mapToObj(index -> new Load("large" + index, () -> createSubmission(event)))
            .toList();
    loads.forEach(load -> load.maxPendingCount = 100);
    loads.forEach(load -> load.eventsPerSecond = 1000);
    runFor(Duration.ofSeconds(1));
    long refusalCount = countRefusals();

    assertThat(measureRates(loads)).allMatch(rate -> rate > 150);
    assertThat(countRefusals()).isEqualTo(refusalCount);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 50, 150})
  void healthyLoadAndItsBurstsTakeOneRoundTrip(int delayMillis) {
    startCluster(new SimulatedWorkerScheduler.Costs(FAST_RUN_NANOS, 0));
    Load load = addLoad(delayMillis, /* eventsPerSecond= */ 100);
    runFor(Duration.ofSeconds(3));
    load.eventsPerSecond = 0;
    runFor(Duration.ofSeconds(3));
    load.maxLatency = Duration.ZERO;

    load.submitEvents(2000);
    runFor(Duration.ofSeconds(3));

    assertThat(load.getPendingCount()).isZero();
    assertThat(load.maxLatency).isLessThan(Duration.ofMillis(2L * delayMillis + 100));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 50, 150})
  void oneProducerUsesTheCapacityOnAnyRoundTrip(int delayMillis) {
    double capacity = startClusterAndMeasureCapacity(SLOW_RUN_NANOS);
    Load load = addLoad(delayMillis, 2 * capacity);
    runFor(Duration.ofSeconds(2));

    assertThat(load.measureRate(MEASURED_TIME)).isGreaterThan(0.95 * capacity);
  }

  @Test
  void singleEventsBeyondTheirPartAreRefusedAndLeaveAProducerItsPart() {
    double capacity = startClusterAndMeasureCapacity(SLOW_RUN_NANOS);
    SingleEventLoad singleEvents = new SingleEventLoad(2 * capacity);
    Load load = addLoad(/* delayMillis= */ 0, 2 * capacity);
    runFor(SETTLING_TIME);
    singleEvents.maxLatencyNanos = 0;

    double rate = load.measureRate(Duration.ofSeconds(10));

    assertThat(rate / capacity).isBetween(0.35, 0.65);
    assertThat(countRefusals()).isPositive();
    assertThat(Duration.ofNanos(singleEvents.maxLatencyNanos))
        .isBetween(Duration.ofNanos(1), Duration.ofSeconds(2));
  }

  @Test
  void singleEventsWithinTheirPartAreNotRefusedBesideABackloggedProducer() {
    double capacity = startClusterAndMeasureCapacity(SLOW_RUN_NANOS);
    addLoad(/* delayMillis= */ 0, 2 * capacity);
    SingleEventLoad singleEvents = new SingleEventLoad(0.3 * capacity);

    runFor(SETTLING_TIME);

    assertThat(countRefusals()).isZero();
    assertThat(Duration.ofNanos(singleEvents.maxLatencyNanos))
        .isBetween(Duration.ofNanos(1), Duration.ofMillis(500));
  }

  private double startClusterAndMeasureCapacity(long runNanos) {
    startCluster(new SimulatedWorkerScheduler.Costs(runNanos, 0));
    return addLoad(/* delayMillis= */ 0, 0).measureCapacity();
  }

  private Load addLoad(int delayMillis, double eventsPerSecond) {
    String host = "load" + loadCount++;
    cluster.getNetwork().setDelay(host, Duration.ofMillis(delayMillis));
    Load load = new Load(host, () -> createSubmission("work"));
    load.eventsPerSecond = eventsPerSecond;
    return load;
  }

  private Submission createSubmission(String event) {
    return Submission.of(ITEMS, "key-" + keyIndex++ % 1000, event);
  }

  private List<Double> measureRates(List<Load> loads) {
    List<Long> startCounts = loads.stream().map(load -> load.processedCount).toList();
    runFor(MEASURED_TIME);
    return IntStream.range(0, loads.size())
        .mapToObj(
            index ->
                (loads.get(index).processedCount - startCounts.get(index))
                    / convertToSeconds(MEASURED_TIME))
        .toList();
  }

  private long countRefusals() {
    return findLeader().getMetrics().getRefusalCount(ErrorCode.OVERLOADED);
  }

  /** Submits events with idempotency keys, as the HTTP gateway does, and repeats none. */
  private final class SingleEventLoad {
    private final DockslipClient gateway = connectClient(new SimulatedClient(cluster, "gateway"));
    private final long intervalNanos;
    private long maxLatencyNanos;

    SingleEventLoad(double eventsPerSecond) {
      intervalNanos = (long) (1e9 / eventsPerSecond);
      submitEvent();
    }

    private void submitEvent() {
      long startNanos = simulator.getNowNanos();
      var _ =
          gateway
              .submitEvent(
                  createSubmission("work"), "id-" + startNanos, null, Duration.ofSeconds(10))
              .thenRun(
                  () ->
                      maxLatencyNanos =
                          Math.max(maxLatencyNanos, simulator.getNowNanos() - startNanos));
      simulator.schedule(intervalNanos, this::submitEvent);
    }
  }
}
