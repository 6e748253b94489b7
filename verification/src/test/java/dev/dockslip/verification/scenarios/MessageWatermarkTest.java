package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.Shortage;
import dev.dockslip.testsupport.ExpectedFailure;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import dev.dockslip.verification.simulation.kernel.SimulatedWorkerScheduler.Costs;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A timer whose cancellation is a message from a key of another partition. */
class MessageWatermarkTest extends SplitScenario {
  private static final Duration TIMER_DELAY = Duration.ofMillis(1500);
  private static final Duration REPORT_PERIOD = Duration.ofMillis(337);

  private final List<Duration> firingDelays = new ArrayList<>();
  private String receiver;
  private String sender;

  @BeforeEach
  void setHandlers() {
    partitionCount = 3;
    eventHandler =
        (context, event) -> {
          switch (event) {
            case "arm" -> context.timers().set("check-in", TIMER_DELAY);
            case "cancel" -> {
              context.timers().cancel("check-in");
              context.emit(LOG, event);
            }
            case "report" -> context.timers().set("report", REPORT_PERIOD);
            case "scan" -> {}
            case "flood" -> {
              createNames("other", 1000).forEach(key -> context.send(ITEMS, key, "scan"));
              context.send(ITEMS, receiver, "cancel");
            }
            case "forward" -> context.send(ITEMS, receiver, "scan");
            default -> context.send(ITEMS, event, "cancel");
          }
        };
    timerHandler =
        (context, timer) -> {
          firingDelays.add(Duration.between(timer.dueTime(), context.now()));
          context.emit(LOG, timer.hasCompleteInputs() ? "complete" : "incomplete");
          if (timer.name().equals("report")) {
            context.timers().set("report", REPORT_PERIOD);
          }
        };
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void messageInAnOutboxCancelsItsTimerOrLeavesTheFiringIncomplete(boolean isFirstMessage) {
    startAndSelectKeys();
    if (!isFirstMessage) {
      sendOtherMessage();
    }
    processEvent(receiver, "arm");

    blockMessages();
    processEvent(sender, receiver);
    runFor(Duration.ofMillis(2500));
    unblockMessages();

    assertEmits(receiver, "incomplete", "cancel");
    assertThat(firingDelays).singleElement().matches(delay -> delay.toMillis() < 1000);
  }

  @Test
  @ExpectedFailure(bugs = "J7", message = "firings ahead of the message.*not to contain")
  void firstMessageLeavesTheFiringIncompleteAlthoughNoReplicaOfItsReceiverKnowsOfIt() {
    foundingNodeCount = 6;
    partitionCount = 6;
    startAndSelectKeys();
    processEvent(receiver, "arm");

    for (SimulatedNode source : listReplicas(sender)) {
      listReplicas(receiver)
          .forEach(target -> cluster.getNetwork().blockLink(source.getHost(), target.getHost()));
    }
    processEvent(sender, receiver);
    assertThat(firingDelays).as("firings before the message's commit").isEmpty();
    waitUntil("the timer has fired", () -> !consumer.getEmits(receiver).isEmpty());

    assertThat(consumer.getEmits(receiver))
        .as("firings ahead of the message")
        .doesNotContain("complete");
  }

  @Test
  void timerWaitsForAMessageThatIsBrieflyDelayed() {
    startAndSelectKeys();
    sendOtherMessage();
    armTimerAndRunUntil(Duration.ofMillis(-100));

    blockMessages();
    processEvent(sender, receiver);
    runFor(Duration.ofMillis(400));
    unblockMessages();

    assertEmits(receiver, "cancel");
  }

  @Test
  void timerWaitsForAMessageThatAHandoverHasBrieflyDelayed() {
    sendMessageAcrossHandover(Duration.ofMillis(-100));

    assertThat(consumer.getEmits(receiver)).containsExactly("cancel");
  }

  @Test
  void messageThatCommitsAfterTheDueTimeRunsAfterTheTimerAcrossAHandover() {
    sendMessageAcrossHandover(Duration.ofMillis(10));

    assertThat(consumer.getEmits(receiver)).hasSize(2).endsWith("cancel");
  }

  @Test
  void messagesThatAreConfirmedBeforeTheDueTimeCancelTheirTimersAcrossASplit() {
    startAndSelectKeys();
    sendOtherMessage();
    cluster
        .getNodes()
        .forEach(node -> cluster.getNetwork().setDelay(node.getHost(), Duration.ofMillis(10)));
    Duration interval = Duration.ofMillis(10);
    int cancelDelayCount = (int) TIMER_DELAY.minusMillis(80).dividedBy(interval);
    long firstHash = Placement.hashKey(sender) + 1;
    List<String> keys = createNames("receiver", 1000);
    List<Instant> minDueTimes = new ArrayList<>();
    List<String> cancelledKeys = new ArrayList<>();
    for (String key : keys) {
      int cancelIndex = minDueTimes.size() - cancelDelayCount;
      minDueTimes.add(getTrueTime().plus(TIMER_DELAY));
      var _ = submitEvent(key, "arm");
      if (cancelIndex >= 0) {
        var _ =
            submitEvent(sender, keys.get(cancelIndex))
                .thenRun(
                    () -> {
                      if (getTrueTime().isBefore(minDueTimes.get(cancelIndex))) {
                        cancelledKeys.add(keys.get(cancelIndex));
                      }
                    });
      }
      if (cancelIndex == cancelDelayCount) {
        var _ = client.getClusterAdmin().startSplit(firstHash);
      }
      runFor(interval);
    }
    assertThat(isCutOver(firstHash)).isTrue();
    runFor(Duration.ofSeconds(5));

    assertThat(cancelledKeys)
        .hasSizeGreaterThan(keys.size() / 2)
        .allSatisfy(key -> assertThat(consumer.getEmits(key)).containsExactly("cancel"));
  }

  @Test
  void timerWaitsForAMessageThatAFailoverBeforeTheDueTimeHasBrieflyDelayed() {
    startAndSelectKeys();
    sendOtherMessage();
    Instant dueTime = armTimerAndRunUntil(Duration.ofMillis(-500));

    findLeader(receiver).setShortage(Shortage.DISK_RESERVE, true);
    processEvent(sender, receiver);
    findLeader(sender).kill();
    runFor(Duration.between(getTrueTime(), dueTime.plusMillis(50)));
    cluster.getNodes().stream()
        .filter(SimulatedNode::isRunning)
        .forEach(node -> node.setShortage(Shortage.DISK_RESERVE, false));
    runFor(Duration.ofSeconds(5));

    assertThat(consumer.getEmits(receiver)).containsExactly("cancel");
  }

  @Test
  void messageAtTheEndOfASlowBatchHoldsItsTimerForLessThanASecond() {
    startAndSelectKeys();
    sendOtherMessage();
    findLeader(receiver).setWorkerCosts(new Costs(Duration.ofMillis(20).toNanos(), 0));
    processEvent(receiver, "arm");

    processEvent(sender, "flood");

    assertEmits(receiver, "incomplete", "cancel");
    assertThat(firingDelays).singleElement().matches(delay -> delay.toMillis() < 1000);
  }

  @Test
  void messageThatCommitsAfterTheDueTimeRunsAfterTheTimer() {
    startAndSelectKeys();
    sendOtherMessage();
    processEvent(receiver, "arm");
    runFor(TIMER_DELAY.plusMillis(10));

    processEvent(sender, receiver);

    assertEmits(receiver, "complete", "cancel");
  }

  /** The receiver's next leader has only the log to know that a partition may have messages. */
  @Test
  void firingsAreIncompleteWhileTheSendersPartitionIsDown() {
    foundingNodeCount = 6;
    partitionCount = 6;
    startAndSelectKeys();
    sendOtherMessage();
    List<SimulatedNode> receiverNodes = listReplicas(receiver);

    cluster.getNodes().forEach(SimulatedNode::losePower);
    receiverNodes.forEach(SimulatedNode::start);
    processEvent(receiver, "scan");
    runFor(Duration.ofSeconds(70));
    processEvent(receiver, "arm");
    assertEmits(receiver, "incomplete");

    listReplicas(sender).forEach(SimulatedNode::start);
    waitUntilReady();
    processEvent(receiver, "arm");
    assertEmits(receiver, "incomplete", "complete");
  }

  @Test
  void applicationWithoutMessagesIgnoresOtherPartitions() {
    foundingNodeCount = 6;
    partitionCount = 6;
    startAndSelectKeys();

    listReplicas(sender).forEach(SimulatedNode::losePower);
    processEvent(receiver, "arm");

    assertEmits(receiver, "complete");
    assertThat(firingDelays).singleElement().matches(delay -> delay.toMillis() < 50);
  }

  @Test
  void messageThatALeaderHasInheritedKeepsFiringsIncomplete() {
    startAndSelectKeys();
    sendOtherMessage();
    SimulatedNode successor = findThirdNode();
    processEvent(receiver, "arm");

    findLeader(receiver).setShortage(Shortage.DISK_RESERVE, true);
    runFor(Duration.ofMillis(100));
    processEvent(sender, receiver);
    findLeader(sender).transferLeadership(findPartition(sender).id(), successor);
    runFor(Duration.ofSeconds(3));
    cluster.getNodes().forEach(node -> node.setShortage(Shortage.DISK_RESERVE, false));

    waitUntil("the message has run", () -> consumer.getEmits(receiver).contains("cancel"));
    assertThat(consumer.getEmits(receiver)).doesNotContain("complete");
  }

  @Test
  void firingsOfAKeyWithMessagesFromAllPartitionsAreComplete() {
    startAndSelectKeys();
    sendOtherMessage();
    processEvent(receiver, "report");
    List<String> senders = createNames("sender", 50);
    for (int count = 0; count < 5_000; count++) {
      var _ = submitEvent(senders.get(count % senders.size()), "forward");
      runFor(Duration.ofMillis(2));
    }

    assertThat(consumer.getEmits(receiver)).hasSizeGreaterThan(20).containsOnly("complete");
    assertThat(firingDelays).allMatch(delay -> delay.toMillis() < 250);
  }

  @Test
  void childOfASplitReportsItsOwnMessages() {
    startAndSelectKeys();
    sendOtherMessage();
    Placement.Partition parent = findPartition(sender);
    long firstHash = Placement.hashKey(sender);
    splitAt(firstHash);
    assertThat(findPartition(sender).id()).isNotEqualTo(parent.id());
    runFor(Duration.ofSeconds(10));
    processEvent(receiver, "arm");
    assertEmits(receiver, "complete");
    assertThat(findLeader(sender)).isNotEqualTo(findLeader(receiver));

    processEvent(receiver, "arm");
    blockMessages();
    processEvent(sender, receiver);
    runFor(Duration.ofMillis(2500));
    unblockMessages();

    assertEmits(receiver, "complete", "incomplete", "cancel");
  }

  /** A node of format 4 closes the connection at a frame that it does not know. */
  @Test
  void clusterOfFormat4WaitsForNoReport() {
    startClusterAtFormat(4);
    selectKeys();
    sendOtherMessage();

    processEvent(receiver, "arm");

    assertEmits(receiver, "complete");
    assertThat(cluster.getNodes()).noneMatch(SimulatedNode::isReportingOutboxes);
  }

  private void startAndSelectKeys() {
    startCluster();
    selectKeys();
  }

  /** Selects keys with different leaders, and with different replicas if the cluster has them. */
  private void selectKeys() {
    runFor(Duration.ofSeconds(10));
    List<String> keys = createNames("key", 100);
    receiver = keys.getFirst();
    sender =
        keys.stream()
            .filter(key -> !findLeader(key).equals(findLeader(receiver)))
            .filter(
                key -> foundingNodeCount == 3 || !listReplicas(key).contains(findLeader(receiver)))
            .findFirst()
            .orElseThrow();
  }

  /** Sends the cancellation at {@code dueTimeOffset}, and lets only a successor deliver it. */
  private void sendMessageAcrossHandover(Duration dueTimeOffset) {
    startAndSelectKeys();
    sendOtherMessage();
    SimulatedNode successor = findThirdNode();
    armTimerAndRunUntil(Duration.ofMillis(-100));

    blockMessages();
    cluster.getNetwork().blockLink(successor.getHost(), findLeader(receiver).getHost());
    runFor(dueTimeOffset.plusMillis(100));
    processEvent(sender, receiver);
    findLeader(sender).transferLeadership(findPartition(sender).id(), successor);
    runFor(Duration.ofMillis(200));
    assertThat(findLeader(sender)).isEqualTo(successor);
    cluster.getNetwork().unblockLink(successor.getHost(), findLeader(receiver).getHost());
    runFor(Duration.ofSeconds(5));
  }

  /** Returns the due time of the receiver's new timer, at {@code dueTimeOffset} from it. */
  private Instant armTimerAndRunUntil(Duration dueTimeOffset) {
    Instant dueTime = getTrueTime().plus(TIMER_DELAY);
    processEvent(receiver, "arm");
    runFor(Duration.between(getTrueTime(), dueTime.plus(dueTimeOffset)));
    return dueTime;
  }

  /** Returns the node that leads neither key's partition. */
  private SimulatedNode findThirdNode() {
    return cluster.getNodes().stream()
        .filter(node -> !node.equals(findLeader(sender)) && !node.equals(findLeader(receiver)))
        .findFirst()
        .orElseThrow();
  }

  private void sendOtherMessage() {
    processEvent(sender, "other");
    assertEmits("other", "cancel");
  }

  private void blockMessages() {
    cluster.getNetwork().blockLink(findLeader(sender).getHost(), findLeader(receiver).getHost());
  }

  private void unblockMessages() {
    cluster.getNetwork().unblockLink(findLeader(sender).getHost(), findLeader(receiver).getHost());
  }

  private Placement.Partition findPartition(String key) {
    return client.getPlacement().findPartition(key);
  }

  private SimulatedNode findLeader(String key) {
    return cluster.findLeader(findPartition(key).id()).orElseThrow();
  }

  private List<SimulatedNode> listReplicas(String key) {
    return cluster.getNodes().stream()
        .filter(node -> findPartition(key).replicas().contains(node.getId()))
        .toList();
  }
}
