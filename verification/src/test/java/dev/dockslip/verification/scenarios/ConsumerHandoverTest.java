package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.client.ConsumerSettings;
import dev.dockslip.client.OutputConsumer;
import dev.dockslip.protocol.Placement;
import dev.dockslip.verification.simulation.kernel.SimulatedClient;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Consumers without a cursor store hand their partitions over without repeating an emit. */
class ConsumerHandoverTest extends SimulatedScenario {
  private static final List<String> KEYS = createNames("key-", 24);

  private final List<String> handledEmits = new ArrayList<>();
  private int roundCount;
  private int instanceCount;

  @BeforeEach
  void configureCluster() {
    partitionCount = 12;
    startsConsumer = false;
  }

  @ParameterizedTest
  @CsvSource({"1, false", "100, false", "1000, false", "7000, false", "100, true", "1000, true"})
  void gracefulJoinsAndLeavesRepeatNothing(int handlerMillis, boolean changesLeaders) {
    startCluster();
    Duration handlerDuration = Duration.ofMillis(handlerMillis);
    ArrayDeque<OutputConsumer> instances = new ArrayDeque<>();
    for (int step = 0; step < 12; step++) {
      if (changesLeaders) {
        cluster.getNodes().get(step % 3).kill();
        cluster.getNodes().get(step % 3).start();
      }
      if (step % 3 == 2) {
        var _ = instances.remove().closeAsync();
      } else {
        instances.add(
            subscribe(
                new SimulatedClient(cluster, CLIENT_HOST + instanceCount++), handlerDuration));
      }
      submitRounds(changesLeaders ? 20 : 1 + step % 7);
    }

    runFor(handlerDuration.multipliedBy(4L * partitionCount));
    waitUntil("all emits are handled", () -> handledEmits.size() >= roundCount * KEYS.size());
    runFor(Duration.ofSeconds(10));
    assertThat(handledEmits).doesNotHaveDuplicates().hasSize(roundCount * KEYS.size());
  }

  @ParameterizedTest
  @CsvSource({"1000, 4", "1000, 20", "3000, 20", "3000, 60"})
  void rebalanceThatAnOutageInterruptsRepeatsNothing(int handlerMillis, int outageSeconds) {
    startCluster();
    Duration handlerDuration = Duration.ofMillis(handlerMillis);
    subscribe(new SimulatedClient(cluster, CLIENT_HOST + "first"), handlerDuration);
    runFor(handlerDuration.multipliedBy(partitionCount + 2L));
    submitRounds(2);
    subscribe(new SimulatedClient(cluster, CLIENT_HOST + "second"), handlerDuration);
    submitRounds(3);

    cluster.getNodes().forEach(node -> node.kill());
    runFor(Duration.ofSeconds(outageSeconds));
    cluster.getNodes().forEach(node -> node.start());

    runFor(handlerDuration.multipliedBy(4L * partitionCount));
    waitUntil("all emits are handled", () -> handledEmits.size() >= roundCount * KEYS.size());
    assertThat(handledEmits).doesNotHaveDuplicates().hasSize(roundCount * KEYS.size());
  }

  @Test
  void closeEndsARebalanceThatAnOutageHasInterrupted() {
    startCluster();
    Duration handlerDuration = Duration.ofSeconds(1);
    OutputConsumer first =
        subscribe(new SimulatedClient(cluster, CLIENT_HOST + "first"), handlerDuration);
    runFor(handlerDuration.multipliedBy(partitionCount + 2L));
    submitRounds(2);
    subscribe(new SimulatedClient(cluster, CLIENT_HOST + "second"), handlerDuration);
    submitRounds(3);
    cluster.getNodes().forEach(node -> node.kill());
    runFor(Duration.ofSeconds(30));

    var closing = first.closeAsync();
    runFor(Duration.ofMinutes(5).minusSeconds(1));
    assertThat(closing).isNotDone();
    runFor(Duration.ofSeconds(7));

    assertThat(closing).isCompleted();
  }

  @ParameterizedTest
  @ValueSource(ints = {8, 60})
  void closeDuringAnOutageRepeatsNothing(int outageSeconds) {
    startCluster();
    Duration handlerDuration = Duration.ofSeconds(1);
    SimulatedClient process = new SimulatedClient(cluster, CLIENT_HOST + "first");
    OutputConsumer first = subscribe(process, handlerDuration);
    runFor(handlerDuration.multipliedBy(partitionCount + 2L));
    submitRounds(2);

    cluster.getNodes().forEach(node -> node.kill());
    var closing = first.closeAsync().thenRun(() -> simulator.schedule(0, process::kill));
    runFor(handlerDuration.multipliedBy(partitionCount).plusSeconds(outageSeconds));
    cluster.getNodes().forEach(node -> node.start());
    subscribe(new SimulatedClient(cluster, CLIENT_HOST + "second"), handlerDuration);

    waitUntil("the first instance has closed", closing::isDone);
    runFor(handlerDuration.multipliedBy(4L * partitionCount));
    assertThat(handledEmits).doesNotHaveDuplicates().hasSize(roundCount * KEYS.size());
  }

  @Test
  void closeThatWaitsForSomePartitionsReleasesTheOthers() {
    startCluster();
    SimulatedClient process = new SimulatedClient(cluster, CLIENT_HOST + "first");
    OutputConsumer first = subscribe(process, Duration.ofMillis(1));
    subscribe(new SimulatedClient(cluster, CLIENT_HOST + "second"), Duration.ofMillis(1));
    submitRounds(10);
    Placement placement = cluster.findNewestPlacement();
    SimulatedNode reachableNode =
        cluster.findLeader(placement.findFoundingPartition(SUBSCRIPTION).id()).orElseThrow();
    List<String> reachableKeys =
        KEYS.stream()
            .filter(key -> reachableNode.getLeadingTerm(placement.findPartition(key).id()) > 0)
            .toList();
    processEvents(KEYS, "unacknowledged");
    waitUntil("the emits are handled", () -> handledEmits.size() == 11 * KEYS.size());
    cluster.getNodes().stream()
        .filter(node -> !node.equals(reachableNode))
        .forEach(node -> cluster.getNetwork().blockLink(CLIENT_HOST + "first", node.getHost()));

    var closing = first.closeAsync();
    processEvents(reachableKeys, "later");
    runFor(Duration.ofSeconds(8));

    assertThat(closing).isNotDone();
    assertThat(handledEmits)
        .doesNotHaveDuplicates()
        .containsAll(reachableKeys.stream().map(key -> key + " later").toList());
  }

  @Test
  void partitionsOfACrashedInstanceAreTakenOver() {
    startCluster();
    SimulatedClient crashed = new SimulatedClient(cluster, CLIENT_HOST + "crashed");
    subscribe(crashed, Duration.ofMillis(1));
    subscribe(new SimulatedClient(cluster, CLIENT_HOST + "other"), Duration.ofMillis(1));
    submitRounds(10);

    crashed.kill();
    submitRounds(10);

    waitUntil(
        "all emits are handled",
        () -> handledEmits.stream().distinct().count() == (long) roundCount * KEYS.size());
  }

  private void submitRounds(int count) {
    for (int round = 0; round < count; round++) {
      processEvents(KEYS, "round-" + roundCount++);
      runFor(Duration.ofMillis(300));
    }
  }

  private OutputConsumer subscribe(SimulatedClient process, Duration handlerDuration) {
    long[] idleTimeNanos = {0};
    // One thread, whose tasks take effect at their end.
    Executor executor =
        task -> {
          long nowNanos = simulator.getNowNanos();
          idleTimeNanos[0] = Math.max(idleTimeNanos[0], nowNanos) + handlerDuration.toNanos();
          process.getProcess().schedule(idleTimeNanos[0] - nowNanos, task);
        };
    return connectClient(process)
        .subscribe(
            LOG,
            ConsumerSettings.named(SUBSCRIPTION).withExecutor(executor),
            batch ->
                batch.emits().forEach(emit -> handledEmits.add(emit.key() + " " + emit.value())));
  }
}
