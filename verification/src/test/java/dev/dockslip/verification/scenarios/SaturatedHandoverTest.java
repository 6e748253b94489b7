package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.ValueState;
import dev.dockslip.client.Submission;
import dev.dockslip.engine.NodeSettings;
import dev.dockslip.protocol.Placement.MemberState;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import java.time.Duration;
import java.time.Instant;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Handovers and moves while checkpoints limit the followers as much as their leader. */
class SaturatedHandoverTest extends LoadScenario {
  private static final ValueState<String> TEXT = ValueState.of("text", String.class);
  private static final Duration CHECKPOINT_DELAY = Duration.ofMillis(200);
  private static final Duration MAX_HANDOVER_TIME = Duration.ofSeconds(20);
  private static final String STATE_TEXT = "x".repeat(1000);

  private int keyIndex;

  SaturatedHandoverTest() {
    startsConsumer = false;
    nodeSettings =
        new NodeSettings(
            /* maxDirtyBytes= */ 128 << 10,
            nodeSettings.maxQueuedInputBytes(),
            nodeSettings.maxBufferBytes(),
            nodeSettings.maxBacklogBytes(),
            nodeSettings.timerGracePeriod(),
            nodeSettings.handlerTimeout(),
            nodeSettings.limits());
    eventHandler = (context, event) -> context.state(TEXT).set(event + STATE_TEXT);
  }

  @ParameterizedTest
  @CsvSource({"200, 3", "200, 30", "400, 3"})
  void preferredLeaderReturnsToASaturatedPartition(int checkpointMillis, int absenceSeconds) {
    Load load = startSaturatedCluster();
    double capacity = load.measureRate(Duration.ofSeconds(10));
    SimulatedNode preferred = findLeader();
    setCheckpointDelay(preferred, Duration.ofMillis(checkpointMillis));

    interruptLeader(preferred, Duration.ofSeconds(absenceSeconds));

    waitUntilWithinLimit("the preferred leader returns", () -> preferred.getLeadingTerm(0) != 0);
    setCheckpointDelay(preferred, CHECKPOINT_DELAY);
    runFor(Duration.ofSeconds(2));
    assertThat(load.measureRate(Duration.ofSeconds(10))).isGreaterThan(0.9 * capacity);
    assertEveryInputIsProcessed(load);
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 300})
  void learnerOfASaturatedPartitionIsPromoted(int checkpointMillis) {
    assertMoveEnds(Duration.ofMillis(checkpointMillis));
  }

  @Test
  void moveOfASaturatedPartitionToATargetWithSlowCheckpointsEnds() {
    assertMoveEnds(CHECKPOINT_DELAY.multipliedBy(3));
  }

  @Test
  void splitOfASaturatedPartitionStartsAlthoughAReplicaLags() {
    Load load = startSaturatedCluster();
    setCheckpointDelay(findFollowers().getFirst(), CHECKPOINT_DELAY.multipliedBy(16));
    runFor(Duration.ofSeconds(10));

    pollUntil(
        "the split has started",
        () ->
            awaitResult(
                client
                    .getClusterAdmin()
                    .startSplit(SplitScenario.MIDDLE_HASH)
                    .handle((_, failure) -> failure == null)));
    waitUntil(
        "the split has finished",
        () ->
            cluster.findNewestPlacement().partitions().stream()
                    .filter(partition -> !partition.isPending())
                    .count()
                == 2);
    assertEveryInputIsProcessed(load);
  }

  @ParameterizedTest
  @ValueSource(ints = {3200, 1_000_000})
  void clientsAreNotSlowedForAPreferredLeaderWithSlowCheckpoints(int checkpointMillis) {
    Load load = startSaturatedCluster();
    double capacity = load.measureRate(Duration.ofSeconds(20));
    SimulatedNode preferred = findLeader();
    setCheckpointDelay(preferred, Duration.ofMillis(checkpointMillis));
    interruptLeader(preferred, Duration.ofSeconds(3));

    double rate = load.measureRate(Duration.ofSeconds(30));

    assertThat(findLeader()).isNotEqualTo(preferred);
    assertThat(rate / capacity).isGreaterThan(0.97);
  }

  /** A node with a low disk reports a lag, which no pacing ends. */
  @Test
  void targetThatStaysBehindLeavesNineTenthsOfTheGoodput() {
    Load load = startSaturatedCluster();
    double capacity = load.measureRate(Duration.ofSeconds(20));
    SimulatedNode preferred = findLeader();
    interruptLeader(preferred, Duration.ofSeconds(3));
    preferred.setDiskSpaceLow(true);

    double firstMinuteRate = load.measureRate(Duration.ofMinutes(1));
    double laterRate = load.measureRate(Duration.ofMinutes(2));

    assertThat(findLeader()).isNotEqualTo(preferred);
    assertThat(firstMinuteRate / capacity).as("goodput of the first minute").isBetween(0.9, 0.97);
    assertThat(laterRate / capacity).as("later goodput").isGreaterThan(0.95);
  }

  @Test
  void partitionWithSpareCapacityIsNotSlowedForANodeThatCannotLead() {
    startCluster();
    Load load = addLoad(/* eventsPerSecond= */ 100);
    SimulatedNode preferred = findLeader();
    preferred.setDiskSpaceLow(true);
    runFor(Duration.ofSeconds(2));
    load.maxLatency = Duration.ZERO;

    runFor(Duration.ofSeconds(15));

    assertThat(findLeader()).isNotEqualTo(preferred);
    assertThat(load.maxLatency).isBetween(Duration.ofNanos(1), Duration.ofMillis(100));
  }

  private void assertMoveEnds(Duration targetCheckpointDelay) {
    joiningNodeCount = 1;
    Load load = startSaturatedCluster();
    setCheckpointDelay(cluster.getNodes().getLast(), targetCheckpointDelay);
    int leavingId = cluster.findNewestPlacement().partitions().getFirst().replicas().getLast();

    awaitResult(client.getClusterAdmin().setMemberState(leavingId, MemberState.DRAINING));

    waitUntilWithinLimit(
        "node " + leavingId + " has no replica",
        () -> cluster.findNewestPlacement().listGroups(leavingId).isEmpty());
    assertEveryInputIsProcessed(load);
  }

  private Load startSaturatedCluster() {
    startCluster();
    cluster.getNodes().forEach(node -> setCheckpointDelay(node, CHECKPOINT_DELAY));
    Load load = addLoad(/* eventsPerSecond= */ 10_000);
    load.maxPendingCount = 1000;
    runFor(Duration.ofSeconds(10));
    return load;
  }

  private static void setCheckpointDelay(SimulatedNode node, Duration delay) {
    node.setStateStoreDelay(delay.toNanos());
  }

  private Load addLoad(double eventsPerSecond) {
    Load load =
        new Load("load", () -> Submission.of(ITEMS, "key-" + keyIndex % 1000, "" + keyIndex++));
    load.eventsPerSecond = eventsPerSecond;
    return load;
  }

  /** Leaves {@code leader} a follower with a backlog. */
  private void interruptLeader(SimulatedNode leader, Duration absence) {
    leader.pause();
    runFor(absence);
    leader.resume();
    waitUntil("the former leader has stepped down", () -> leader.getLeadingTerm(0) == 0);
  }

  private void waitUntilWithinLimit(String description, BooleanSupplier condition) {
    Instant startTime = getTrueTime();
    waitUntil(description, condition);
    assertThat(Duration.between(startTime, getTrueTime()))
        .as("time until %s", description)
        .isLessThan(MAX_HANDOVER_TIME);
  }

  private void assertEveryInputIsProcessed(Load load) {
    load.eventsPerSecond = 0;
    waitUntil("every input is processed", () -> load.getPendingCount() == 0);
  }
}
