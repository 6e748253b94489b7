package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.client.ClusterStatus;
import dev.dockslip.client.ConsumerSettings;
import dev.dockslip.client.Cursor;
import dev.dockslip.client.EmitBatch;
import dev.dockslip.client.Emitted;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.engine.control.ClusterSettings;
import dev.dockslip.protocol.Placement.MemberState;
import dev.dockslip.protocol.message.JournalRecord;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.verification.simulation.kernel.NodeStorage;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** Nodes join, leave and die, and the partitions' state follows. */
class ClusterMembershipTest extends SimulatedScenario {
  private static final List<String> KEYS = createNames("key", 40);

  @Test
  void timersIntentsDeduplicationAndEmitsSurviveTheReplacementOfAllNodes() {
    joiningNodeCount = 3;
    startsConsumer = false;
    services.responder = _ -> RecordingServices.UNAVAILABLE;
    eventHandler =
        (context, event) -> {
          switch (event) {
            case "arm" -> context.timers().set("late", Duration.ofSeconds(60));
            case "call" ->
                context.emit(LOG, context.call("hold", PAYMENTS, "request").substring(0, 6));
            default -> countAndEmit(context, event);
          }
        };
    startCluster();
    processEvent("timer", "arm");
    var call = submitEvent("caller", "call");
    var waiting = submitEvent("caller", "behind");
    for (int round = 0; round < 20; round++) {
      awaitProcessed(KEYS.stream().map(key -> submitEvent(key, createRandomText(3_000))).toList());
    }
    assertThat(findLeader().getStatus().getFirst().checkpointIndex()).isPositive();

    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      drainNode(nodeId);
      setMemberState(nodeId, MemberState.REMOVED);
      assertThat(getNode(nodeId).getStorage().stateStore().openPartition(0).getCheckpoint().index())
          .isZero();
      getNode(nodeId).losePower();
    }
    services.responder = RecordingServices::answerWithIndex;
    awaitProcessed(List.of(call, waiting));
    consumer.subscribe(
        client, LOG, ConsumerSettings.named(SUBSCRIPTION).withExecutor(Runnable::run));

    assertEmits("caller", "answer", "behind");
    assertEmits("timer", "timer late");
    assertThat(services.getCallIds()).hasSize(1);
    assertThat(KEYS).allSatisfy(key -> assertThat(consumer.getEmits(key)).hasSize(20));
    assertThat(simulator.getCounters()).containsKey("storage.snapshots_installed");
  }

  @Test
  void retainedJournalOfATruncatedLogSurvivesRepeatedMovesAndRestarts() {
    joiningNodeCount = 3;
    startCluster();
    processEvent("expired", "first");
    for (int round = 0; round < 20; round++) {
      awaitProcessed(KEYS.stream().map(key -> submitEvent(key, createRandomText(3_000))).toList());
      processEvent("recent", "event " + round);
    }
    assertThat(readJournal("expired").records()).isEmpty();
    List<Long> retainedIds = readInvocationIds("recent");
    assertThat(retainedIds).hasSizeBetween(3, 19);

    for (int firstId : new int[] {1, 4}) {
      for (int nodeId = firstId; nodeId < firstId + 3; nodeId++) {
        drainNode(nodeId);
      }
      restartAllNodes(Duration.ofSeconds(1));
      assertThat(readInvocationIds("recent")).isEqualTo(retainedIds);
      for (int nodeId = firstId; nodeId < firstId + 3; nodeId++) {
        setMemberState(nodeId, MemberState.ACTIVE);
      }
    }

    for (int round = 0; round < 20; round++) {
      awaitProcessed(KEYS.stream().map(key -> submitEvent(key, createRandomText(3_000))).toList());
    }
    assertThat(readJournal("recent").records()).as("moved entries expire").isEmpty();
  }

  @Test
  void replicasOfANodeThatDiesDuringADrainAreRebuilt() {
    joiningNodeCount = 1;
    partitionCount = 12;
    startCluster();
    processEvents(KEYS, "before");
    awaitConvergence(_ -> client.getPlacement().members().size() == 4);
    setMemberState(1, MemberState.DRAINING);
    getNode(2).losePower();

    runFor(ClusterSettings.DEFAULT.deadNodeTimeout().plusMinutes(1));

    assertThat(cluster.findNewestPlacement().listGroups())
        .allSatisfy(group -> assertThat(group.replicas()).containsExactlyInAnyOrder(1, 3, 4));
    getNode(2).start();
    awaitDrained(1);
    processEvents(KEYS, "after");
    assertEmitsOfEach(KEYS, "before", "after");
  }

  @Test
  void nodeThatHasMissedTheRemovalOfItsControllerReportsToTheNext() {
    joiningNodeCount = 2;
    startCluster();
    awaitConvergence(_ -> client.getPlacement().members().size() == 5);
    setMemberState(5, MemberState.DRAINING);
    runFor(Duration.ofSeconds(5));

    getNode(5).pause();
    drainNode(1);
    setMemberState(1, MemberState.REMOVED);
    runFor(Duration.ofSeconds(3));
    getNode(5).resume();
    runFor(ClusterSettings.DEFAULT.deadNodeTimeout().plusMinutes(1));

    assertThat(cluster.findNewestPlacement().findMember(5).dead()).as("node 5 is dead").isFalse();
  }

  @Test
  void nodeGetsTheSamePartitionsAgainAfterADrain() {
    joiningNodeCount = 1;
    partitionCount = 8;
    startCluster();
    for (int round = 0; round < 3; round++) {
      drainNode(1);
      processEvents(KEYS, "away");
      setMemberState(1, MemberState.ACTIVE);
      awaitConvergence(status -> status.nodes().getFirst().replicaCount() == 6);
      processEvents(KEYS, "back");
    }

    assertEmitsOfEach(KEYS, "away", "back", "away", "back", "away", "back");
  }

  @Test
  void deadNodeIsReplacedInPartitionsAndInTheControlGroup() {
    joiningNodeCount = 1;
    partitionCount = 4;
    startCluster();
    processEvents(KEYS, "first");

    getNode(1).losePower();
    runFor(ClusterSettings.DEFAULT.deadNodeTimeout());
    awaitDrained(1);
    getNode(2).losePower();
    processEvents(KEYS, "second");

    assertEmitsOfEach(KEYS, "first", "second");
    setMemberState(1, MemberState.DRAINING);
    setMemberState(1, MemberState.REMOVED);
  }

  @Test
  void removedNodeIsNotReady() {
    foundingNodeCount = 4;
    startCluster();
    drainNode(4);
    runFor(Duration.ofSeconds(5));
    assertThat(getNode(4).isReady()).isTrue();

    setMemberState(4, MemberState.REMOVED);
    runFor(Duration.ofSeconds(5));

    assertThat(getNode(4).isReady()).isFalse();
  }

  @Test
  void partitionsFailOverAndNodesRestartWithoutTheControlGroup() {
    foundingNodeCount = 6;
    partitionCount = 6;
    startCluster();
    String key =
        KEYS.stream()
            .filter(name -> client.getPlacement().findPartition(name).id() == 3)
            .findFirst()
            .orElseThrow();
    client.getPlacement().controlGroup().replicas().forEach(nodeId -> getNode(nodeId).losePower());

    getNode(4).losePower();
    processEvent(key, "after failover");
    getNode(4).replaceStorage(NodeStorage.createEmpty(simulator));
    getNode(4).start();
    waitUntil("node 4 has recovered", getNode(4)::isReady);
    getNode(5).losePower();
    getNode(6).losePower();
    getNode(6).start();
    processEvent(key, "after restart");

    assertThat(readCount(key)).isEqualTo(2);
  }

  @Test
  void idleNodesConnectToTheirCopysetAndTheControllerOnly() {
    foundingNodeCount = 12;
    partitionCount = 12;
    startsConsumer = false;
    startCluster();

    runFor(Duration.ofMinutes(3));

    int clientConnectionCount = 12;
    int replicationConnectionCount = 12 * 2;
    int reportConnectionCount = 9;
    assertThat(cluster.getNetwork().getOpenConnections())
        .hasSizeLessThanOrEqualTo(
            2 * (clientConnectionCount + replicationConnectionCount + reportConnectionCount));
  }

  @Test
  void nodeWithAHotKeyTransfersItsOtherPartitionsAndStatusNamesTheKey() {
    partitionCount = 6;
    startCluster();
    int hotPartition = client.getPlacement().findPartition("hub").id();

    for (int batch = 0; batch < 800; batch++) {
      createNames("event", 60)
          .forEach(
              event -> {
                var _ = submitEvent("hub", event);
              });
      runFor(Duration.ofMillis(100));
    }

    ClusterStatus status = awaitResult(client.getClusterAdmin().getStatus());
    assertThat(status.hotKeys())
        .singleElement()
        .satisfies(
            hotKey -> {
              assertThat(hotKey.key()).isEqualTo("hub");
              assertThat(hotKey.runsPerSecond()).isBetween(400L, 800L);
            });
    assertThat(status.nodes().get(status.groups().get(hotPartition).leaderId() - 1).leaderCount())
        .isEqualTo(1);
  }

  @Test
  void forcedRecoveryReusesNoIdsAndMakesNoCallsUntilEnabled() {
    partitionCount = 2;
    startsConsumer = false;
    List<Long> invocationIds = new ArrayList<>();
    eventHandler =
        (context, event) -> {
          if (event.equals("message")) {
            countAndEmit(context, event);
          } else {
            invocationIds.add(context.invocationId());
            context.callAsync("text", TEXTS, event);
            KEYS.forEach(key -> context.send(ITEMS, key, "message"));
          }
        };
    startCluster();
    processEvent("sender", "kept");
    runFor(Duration.ofSeconds(1));
    getNode(3).losePower();
    processEvent("sender", "lost");
    long lostConsumerEpoch = claimSubscription();
    runFor(Duration.ofSeconds(1));
    replaceDisks(1, 2);

    getNode(3).start();
    assertThat(recoverCluster().partitions())
        .map(Response.PartitionRecovery::partition)
        .containsExactly(0, 1);
    awaitConvergence(_ -> true);
    failOver();
    producer = openProducer(ProducerSettings.named("main"));
    processEvent("sender", "new");
    runFor(Duration.ofSeconds(10));

    assertThat(invocationIds).hasSize(3).doesNotHaveDuplicates().isSorted();
    assertThat(claimSubscription()).isGreaterThan(lostConsumerEpoch);
    assertThat(KEYS).allSatisfy(key -> assertThat(readCount(key)).isEqualTo(1));
    assertThat(services.getRequests()).containsExactly("kept", "lost");
    enableCalls();
    waitUntil("the call is made", () -> services.getRequests().contains("new"));
    runFor(Duration.ofSeconds(10));
    assertThat(KEYS).allSatisfy(key -> assertThat(readCount(key)).isEqualTo(2));
    assertThat(services.getCallIds()).hasSize(3);
  }

  @Test
  void forcedRecoveryRefusesOnlyTheCursorsAtLostEmits() {
    startsConsumer = false;
    startCluster();
    processEvent("key", "kept");
    runFor(Duration.ofSeconds(1));
    getNode(3).losePower();
    processEvent("key", "lost");
    long historyId = claimAndFetchEmits(0, 0).historyId();
    replaceDisks(1, 2);
    getNode(3).start();
    recoverCluster();
    awaitConvergence(_ -> true);
    producer = openProducer(ProducerSettings.named("main"));
    processEvent("key", "new");
    processEvent("key", "newer");
    failOver();

    assertThat(claimAndFetchEmits(1, historyId).emits())
        .map(Emitted::value)
        .containsExactly("new", "newer");
    assertThatThrownBy(() -> claimAndFetchEmits(2, historyId))
        .hasMessageContainingAll("ends at sequence 1", "forced recovery");
  }

  private EmitBatch<String> claimAndFetchEmits(long sequence, long historyId) {
    Cursor cursor = new Cursor(claimSubscription(), sequence, historyId);
    return awaitResult(
        client.getManualConsumer(LOG, SUBSCRIPTION).fetchEmits(0, cursor, 1 << 20, Duration.ZERO));
  }

  private void replaceDisks(int... nodeIds) {
    for (int nodeId : nodeIds) {
      getNode(nodeId).replaceStorage(NodeStorage.createEmpty(simulator));
      getNode(nodeId).start();
    }
  }

  private long claimSubscription() {
    return ((Response.Claimed) callLeader(new Request.Claim(0, LOG.name(), SUBSCRIPTION))).epoch();
  }

  private Response callLeader(Request request) {
    RawConnection connection = connectToLeader();
    connection.sendRequest(request);
    runFor(Duration.ofSeconds(1));
    return connection.getUnreadResponses().iterator().next();
  }

  private SimulatedNode getNode(int nodeId) {
    return cluster.getNodes().get(nodeId - 1);
  }

  private void setMemberState(int nodeId, MemberState state) {
    awaitResult(client.getClusterAdmin().setMemberState(nodeId, state));
  }

  private Response.JournalPage readJournal(String key) {
    return awaitResult(client.getJournalReader().readJournal(ITEMS.name(), key, 1000));
  }

  private List<Long> readInvocationIds(String key) {
    return readJournal(key).records().stream().map(JournalRecord::invocationId).toList();
  }

  private void drainNode(int nodeId) {
    awaitConvergence(status -> client.getPlacement().members().size() == cluster.getNodes().size());
    setMemberState(nodeId, MemberState.DRAINING);
    awaitDrained(nodeId);
  }

  private void awaitDrained(int nodeId) {
    awaitConvergence(_ -> client.getPlacement().listGroups(nodeId).isEmpty());
    runFor(Duration.ofSeconds(1));
  }

  private void awaitConvergence(Predicate<ClusterStatus> condition) {
    pollUntil(
        "the cluster converges",
        () -> {
          ClusterStatus status = awaitResult(client.getClusterAdmin().getStatus());
          return status.hasConverged() && condition.test(status);
        });
  }
}
