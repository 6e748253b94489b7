package dev.dockslip.verification.scenarios;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.api.Codec;
import dev.dockslip.api.Context;
import dev.dockslip.api.KeyType;
import dev.dockslip.api.KeyedHandler;
import dev.dockslip.client.LossReport;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.verification.simulation.kernel.NodeStorage;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Messages from a restored partition to one that is on other nodes and has lost nothing. */
class RecoveredMessageTest extends RecoveryScenario {
  private static final KeyType<String> SESSIONS = new KeyType<>("session", Codec.utf8());
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(20);

  private static final class SessionHandler implements KeyedHandler<String> {
    @Override
    public void onEvent(Context context, String event) {
      context.state(COUNT).set(context.state(COUNT).orElse(0) + 1);
    }

    @Override
    public Optional<Duration> getIdleTimeout() {
      return Optional.of(IDLE_TIMEOUT);
    }
  }

  private final List<String> receivedMessages = new ArrayList<>();
  private String senderKey;

  @BeforeEach
  void startTwoCopysets() {
    foundingNodeCount = 6;
    partitionCount = 6;
    startsConsumer = false;
    application.addKeyType(SESSIONS, new SessionHandler());
    startCluster();
    senderKey = findKeyOnNode(1);
    String receiverKey = findKeyOnNode(4);
    eventHandler =
        (context, event) -> {
          if (context.key().equals(senderKey)) {
            context.send(ITEMS, receiverKey, event);
          } else {
            receivedMessages.add(event);
            context.callAsync("text", TEXTS, event);
          }
        };
    sendMessage("first");
  }

  @Test
  void repeatedMessageCausesNoCallWhileTheSendersCallsAreSuspended() {
    List<NodeStorage> copies = copyStorages(NodeStorage::copyFiles);
    sendMessage("repeated");
    restoreNodes(copies, 1, 2, 3);

    sendMessage("repeated");

    assertThat(services.getCallIds()).hasSize(2);
  }

  @Test
  void keyOfAnIntactPartitionDoesNotExpireWhileMessagesAreSuspended() {
    String sessionKey = findKeyOnNode(4);
    restoreNodes(copyStorages(NodeStorage::copyFiles), 1, 2, 3);
    eventHandler = (context, event) -> context.send(SESSIONS, sessionKey, event);
    sendMessage("suspended");
    awaitResult(producer.submit(SESSIONS, sessionKey, "event"));

    runFor(IDLE_TIMEOUT.multipliedBy(6));
    enableCalls();
    runFor(IDLE_TIMEOUT.dividedBy(2));

    assertThat(readSessionCount(sessionKey)).isEqualTo(2);
    pollUntil("the key has expired", () -> readSessionCount(sessionKey) == 0);
  }

  @Test
  void undeliveredMessagesArriveBeforeThoseAfterTheRestore() {
    List.of(4, 5, 6).forEach(nodeId -> getNode(nodeId).losePower());
    // Several batches, so that the new outbox could overtake the old one.
    List<String> backlog = createNames("x".repeat(50_000), 40);
    awaitProcessed(backlog.stream().map(message -> submitEvent(senderKey, message)).toList());
    restoreNodes(copyStorages(NodeStorage::copyFiles), 1, 2, 3);
    sendMessage("new");
    startNodes(4, 5, 6);

    enableCalls();

    waitUntil("all messages arrive", () -> receivedMessages.size() >= backlog.size() + 2);
    assertThat(receivedMessages.indexOf("new")).isEqualTo(backlog.size() + 1);
  }

  @Test
  void messageThatTheReceiverLostIsSentAgain() {
    List<NodeStorage> copies = copyStorages(NodeStorage::copyFiles);
    sendMessage("lost");
    receivedMessages.remove("lost");
    restoreNodes(copies, 4, 5, 6);
    enableCalls();

    sendMessage("new");

    assertThat(receivedMessages).as("messages after the restore").hasSize(3);
  }

  @Test
  void timerThatFiresAgainReachesAnIntactReceiverOnce() {
    String receiverKey = findKeyOnNode(4);
    eventHandler = (context, _) -> context.timers().set("reminder", Duration.ofSeconds(10));
    timerHandler = (context, _) -> context.send(ITEMS, receiverKey, "reminder");
    sendMessage("set timer");
    eventHandler = SimulatedScenario::countAndEmit;
    List<NodeStorage> copies = copyStorages(NodeStorage::copyFiles);
    pollUntil("the message arrives", () -> readCount(receiverKey) == 1);

    restoreNodes(copies, 1, 2, 3);
    enableCalls();
    runFor(Duration.ofSeconds(10));

    assertThat(readKey(senderKey).timers()).isEmpty();
    assertThat(readCount(receiverKey)).as("messages of the timer").isEqualTo(1);
  }

  @Test
  void receiverLogsTheMessagesThatItLost() {
    List<NodeStorage> copies = copyStorages(NodeStorage::copyFiles);
    sendMessage("lost");
    overwriteSendersLog();
    PrintStream standardError = System.err;
    ByteArrayOutputStream log = new ByteArrayOutputStream();
    System.setErr(new PrintStream(log, true, UTF_8));
    try {
      restoreNodes(copies, 4, 5, 6);
    } finally {
      System.setErr(standardError);
    }

    int senderPartition = cluster.getPlacement().findPartition(senderKey).id();
    assertThat(log.toString(UTF_8))
        .contains("has lost 1 messages from partition " + senderPartition);
    sendMessage("new");
    assertThat(receivedMessages).containsExactly("first", "lost", "new");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportCountsTheMessagesThatTheReceiverLost(boolean restarts) {
    Instant copyTime = getTrueTime();
    List<NodeStorage> copies = copyStorages(NodeStorage::copyFiles);
    sendMessage("lost");
    sendMessage("also lost");
    overwriteSendersLog();
    Instant lossTime = getTrueTime();
    restoreNodes(copies, 4, 5, 6);
    if (restarts) {
      restartAllNodes(Duration.ofSeconds(1));
      runFor(Duration.ofSeconds(5));
    }

    LossReport report = awaitResult(client.getAdmin().getLossReport());

    assertThat(report.partitions())
        .map(LossReport.PartitionLoss::partition)
        .containsExactly(3, 4, 5);
    assertThat(report.partitions())
        .map(LossReport.PartitionLoss::lostMessageCount)
        .containsExactlyInAnyOrder(2L, 0L, 0L);
    assertThat(report.partitions())
        .allMatch(loss -> loss.repeatableMessageCount() == 0)
        .allMatch(
            loss -> !loss.lostAfter().isAfter(copyTime) && loss.recoveredAt().isAfter(lossTime));
  }

  @Test
  void reportCountsTheMessagesWhoseSendingIsLostOnce() {
    List<NodeStorage> copies = copyStorages(NodeStorage::copyFiles);
    sendMessage("repeated");
    restoreNodes(copies, 1, 2, 3);

    assertThat(awaitResult(client.getAdmin().getLossReport()).partitions())
        .map(LossReport.PartitionLoss::repeatableMessageCount)
        .containsExactlyInAnyOrder(1L, 0L, 0L);
    enableCalls();
    assertThat(awaitResult(client.getAdmin().getLossReport()).partitions()).isEmpty();
    restoreNodes(copyStorages(NodeStorage::copyFiles), 1, 2, 3);
    assertThat(awaitResult(client.getAdmin().getLossReport()).partitions())
        .map(LossReport.PartitionLoss::repeatableMessageCount)
        .containsExactly(0L, 0L, 0L);
  }

  @Test
  void reportOfAnEarlierRecoveryEnablesNoCalls() {
    List<NodeStorage> copies = copyStorages(NodeStorage::copyFiles);
    restoreNodes(copies, 1, 2, 3);
    LossReport report = awaitResult(client.getAdmin().getLossReport());
    restoreNodes(copies, 1, 2, 3);

    assertThatThrownBy(() -> awaitResult(client.getAdmin().enableCalls(report)))
        .hasMessageContaining("read its loss again");
    assertThat(areCallsSuspended()).isTrue();
  }

  @Test
  void unavailablePartitionsKeepNoOtherSuspended() {
    List.of(4, 5, 6).forEach(nodeId -> getNode(nodeId).losePower());
    restoreNodes(copyStorages(NodeStorage::copyFiles), 1, 2, 3);

    LossReport report = awaitResult(client.getAdmin().getLossReport());
    awaitResult(client.getAdmin().enableCalls(report));

    assertThat(report.unavailablePartitions()).containsExactly(3, 4, 5);
    assertThat(areCallsSuspended()).isFalse();
  }

  /** Leaves no log from which a lost message could be sent again. */
  private void overwriteSendersLog() {
    for (int count = 0; count < 300; count++) {
      awaitResult(producer.submit(SESSIONS, senderKey, createRandomText(10_000)));
    }
    runFor(Duration.ofSeconds(5));
  }

  private int readSessionCount(String key) {
    return awaitResult(client.getStateReader().readValue(SESSIONS, key, COUNT)).orElse(0);
  }

  private void sendMessage(String message) {
    producer = openProducer(ProducerSettings.anonymous());
    processEvent(senderKey, message);
    runFor(Duration.ofSeconds(5));
  }

  private String findKeyOnNode(int nodeId) {
    return createNames("key", 100).stream()
        .filter(key -> cluster.getPlacement().findPartition(key).replicas().contains(nodeId))
        .findFirst()
        .orElseThrow();
  }
}
