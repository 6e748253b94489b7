package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.FiredTimer;
import dev.dockslip.client.ClientSettings;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.client.Submission;
import dev.dockslip.verification.simulation.kernel.ClusterConfiguration;
import dev.dockslip.verification.simulation.kernel.SimulatedClient;
import dev.dockslip.verification.simulation.kernel.SimulatedWorkerScheduler;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Timers while clients arrive, idle, close and crash. */
class ClientPopulationTest extends SimulatedScenario {
  private static final Duration ONE_WAY_DELAY = Duration.ofMillis(50);

  private final List<FiredTimer> firings = new ArrayList<>();
  private Duration maxLateness = Duration.ZERO;
  private double detachProbability;
  private int processCount;

  ClientPopulationTest() {
    eventHandler =
        (context, event) -> {
          if (!event.equals("work")) {
            context.timers().set(event, Instant.parse(event));
          }
        };
    timerHandler =
        (_, timer) -> {
          Duration lateness = Duration.between(timer.dueTime(), getTrueTime());
          maxLateness = lateness.compareTo(maxLateness) > 0 ? lateness : maxLateness;
          firings.add(timer);
        };
  }

  @Override
  ClusterConfiguration createConfiguration() {
    ClusterConfiguration defaults = super.createConfiguration();
    return new ClusterConfiguration(
        defaults.nodeCount(),
        defaults.joiningNodeCount(),
        defaults.clusterSettings(),
        Math.min(defaults.replicaCount(), foundingNodeCount),
        defaults.partitionIds(),
        defaults.nodeSettings(),
        defaults.logSettings(),
        defaults.networkSettings(),
        new SimulatedWorkerScheduler.Settings(0.1, detachProbability, 5),
        defaults.maxDiskLatencyMillis(),
        defaults.snapshotChunkBytes());
  }

  @Test
  void clientsThatKeepCrashingDelayEachTimerOnce() {
    startCluster();
    setTimers(createNames("key", 200), Duration.ofMillis(100));

    for (int count = 0; count < 13; count++) {
      startClient(
          (process, script) ->
              process.awaitResult(
                  script
                      .getStateReader()
                      .readKey(ITEMS.name(), "script")
                      .thenCompose(_ -> script.openProducerAsync(ProducerSettings.anonymous())),
                  _ -> process.getProcess().schedule(1_000_000, process::kill),
                  _ -> {}));
      runFor(Duration.ofSeconds(2));
    }

    assertThat(firings).hasSize(200);
    assertThat(maxLateness).isLessThan(Duration.ofMillis(3500));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1000})
  void timersAreTimelyAndCompleteWhileClientsComeAndGo(int idleClientCount) {
    foundingNodeCount = 1;
    partitionCount = 2;
    startCluster();
    startIdleClients(idleClientCount);
    setTimers(createNames("key", 50), Duration.ofMillis(100));

    for (String key : createNames("script", 280)) {
      startClient(
          (process, script) ->
              process.awaitResult(
                  script.submitEvent(Submission.of(ITEMS, key, "work"), "id", Duration.ZERO),
                  _ -> script.close(),
                  _ -> {}));
      runFor(Duration.ofMillis(25));
    }

    assertThat(firings).hasSize(50).allMatch(FiredTimer::hasCompleteInputs);
    assertThat(maxLateness).isLessThan(Duration.ofSeconds(1));
  }

  @Test
  void idleClientAnswersOnceForAllPartitionsOfANode() {
    foundingNodeCount = 1;
    partitionCount = 16;
    startsConsumer = false;
    startCluster();
    startIdleClients(20);
    String address = findLeader().getClientAddress();
    long startBytes = cluster.getNetwork().getSentBytes(address);

    runFor(Duration.ofSeconds(10));

    long bytesPerClientAndSecond = (cluster.getNetwork().getSentBytes(address) - startBytes) / 210;
    // A query with its answers takes about 90 bytes, twice per second. Pings take the rest.
    assertThat(bytesPerClientAndSecond).isLessThan(500);
  }

  @Test
  void clientThatWasIdleHoldsTheTimersOfAllPartitionsOnceItHasInput() {
    foundingNodeCount = 1;
    partitionCount = 8;
    startCluster();
    List<String> keys = createNames("key", 40);
    DockslipClient gateway = openIdleClient(createProcess());
    runFor(Duration.ofSeconds(2));
    setTimers(keys, Duration.ZERO);

    var staged =
        gateway.stageInputs(
            keys.stream().map(key -> Submission.of(ITEMS, key, "work")).toList(), () -> 0);
    runFor(Duration.ofSeconds(10));
    assertThat(firings).isEmpty();

    staged.close();
    runFor(Duration.ofSeconds(2));
    assertThat(firings).hasSize(keys.size()).noneMatch(FiredTimer::hasCompleteInputs);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void timersOfOneKeyShareTheClientsAnswers(boolean hasLaggingClient) {
    detachProbability = 1;
    startCluster();
    startIdleClients(60);
    if (hasLaggingClient) {
      var _ =
          openIdleClient(createProcess())
              .stageInputs(List.of(Submission.of(ITEMS, "other", "work")), () -> 0);
    }

    setTimers(createNames("", 250).stream().map(_ -> "hub").toList(), Duration.ofMillis(20));
    runFor(Duration.ofSeconds(8));

    assertThat(firings).hasSize(250).allMatch(FiredTimer::hasCompleteInputs);
    assertThat(maxLateness).isLessThan(Duration.ofSeconds(1));
  }

  @Test
  void firingAheadOfALongInboxIsComplete() {
    startCluster();
    startIdleClients(60);
    setTimers(List.of("hub", "hub", "hub"), Duration.ofMillis(200));
    runFor(Duration.ofMillis(900));

    for (int count = 0; count < 1000; count++) {
      for (int index = 0; index < 20; index++) {
        var _ = submitEvent("hub", "work");
      }
      runFor(Duration.ofMillis(1));
    }
    awaitResult(producer.flushAsync());

    assertThat(firings).hasSize(3).allMatch(FiredTimer::hasCompleteInputs);
  }

  @Test
  void acceptedEventThatWaitsForItsOutcomeLowersNoWatermark() {
    startCluster();
    awaitResult(client.getAdmin().pauseKey("item", "paused"));
    var outcome =
        client.submitEvent(Submission.of(ITEMS, "paused", "work"), "id", Duration.ofSeconds(30));
    setTimers(List.of("hub", "hub", "hub"), Duration.ofSeconds(1));

    for (int count = 0; count < 4000; count++) {
      var _ = submitEvent("hub", "work");
      runFor(Duration.ofMillis(1));
    }

    assertThat(outcome).isNotDone();
    assertThat(firings).hasSize(3).allMatch(FiredTimer::hasCompleteInputs);
  }

  @ParameterizedTest
  @ValueSource(strings = {"failover", "handover", "split"})
  void clientsThatCloseDuringAChangeOfLeaderHoldNothing(String change) {
    startCluster();
    List<DockslipClient> clients = new ArrayList<>();
    for (int count = 0; count < 100; count++) {
      clients.add(openIdleClient(createProcess()));
    }

    switch (change) {
      case "failover" -> findLeader().losePower();
      case "handover" -> findLeader().startHandover();
      default -> {
        var _ = client.getClusterAdmin().splitPartition(0, Duration.ofMinutes(1));
      }
    }
    for (DockslipClient closing : clients) {
      closing.close();
      runFor(Duration.ofMillis(20));
    }
    runFor(Duration.ofSeconds(15));

    assertThat(client.getPlacement().partitions()).hasSize(change.equals("split") ? 2 : 1);
    assertCompleteFirings();
  }

  @Test
  void changesOfLeaderDoNotRestartTheExpiryOfASilentClient() {
    startCluster();
    SimulatedClient process = createProcess();
    var _ = openIdleClient(process);
    process.kill();

    for (int count = 0; count < 2; count++) {
      runFor(Duration.ofSeconds(25));
      findLeader().transferLeadership(0, findFollowers().getFirst());
    }
    runFor(Duration.ofSeconds(5));
    setTimers(List.of("early"), Duration.ZERO);
    runFor(Duration.ofSeconds(15));

    assertThat(firings.removeFirst().hasCompleteInputs()).as("firing after 56 s").isFalse();
    assertCompleteFirings();
  }

  private void assertCompleteFirings() {
    setTimers(createNames("key", 20), Duration.ZERO);
    runFor(Duration.ofSeconds(2));
    assertThat(firings).hasSize(20).allMatch(FiredTimer::hasCompleteInputs);
  }

  /** Sets one timer per element of {@code keys}. The first is due in 1 s. */
  private void setTimers(List<String> keys, Duration interval) {
    Instant dueTime = getTrueTime().plusSeconds(1);
    for (String key : keys) {
      var _ = submitEvent(key, dueTime.toString());
      dueTime = dueTime.plus(interval);
    }
    awaitResult(producer.flushAsync());
  }

  private void startIdleClients(int count) {
    for (int index = 0; index < count; index++) {
      startClient(
          (_, idleClient) -> {
            var _ = idleClient.openProducerAsync(ProducerSettings.anonymous());
          });
    }
    runFor(Duration.ofSeconds(3));
  }

  private DockslipClient openIdleClient(SimulatedClient process) {
    DockslipClient idleClient = connectClient(process);
    awaitResult(idleClient.openProducerAsync(ProducerSettings.named("idle" + processCount)));
    return idleClient;
  }

  private void startClient(BiConsumer<SimulatedClient, DockslipClient> script) {
    SimulatedClient process = createProcess();
    process.connect(ClientSettings.DEFAULTS, connected -> script.accept(process, connected));
  }

  private SimulatedClient createProcess() {
    String host = "process" + ++processCount;
    cluster.getNetwork().setDelay(host, ONE_WAY_DELAY);
    return new SimulatedClient(cluster, host);
  }
}
