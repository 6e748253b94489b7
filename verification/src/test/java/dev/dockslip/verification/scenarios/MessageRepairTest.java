package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.Context;
import dev.dockslip.api.ValueState;
import dev.dockslip.client.LossReport;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.client.Submission;
import dev.dockslip.protocol.Placement;
import dev.dockslip.testsupport.ExpectedFailure;
import dev.dockslip.verification.simulation.kernel.NodeStorage;
import dev.dockslip.verification.simulation.kernel.SimulatedArchive;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import dev.dockslip.verification.simulation.kernel.SimulatedObjectStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * After a recovery of one of two copysets, lost messages are sent again, and repeated ones are
 * dropped. An event is a name and the keys through which it passes, and each key stores the names.
 */
class MessageRepairTest extends RecoveryScenario {
  private static final ValueState<String> NAMES = ValueState.of("names", String.class);
  private static final int[] FIRST_NODES = {1, 2, 3};
  private static final int[] SECOND_NODES = {4, 5, 6};

  /** On {@link #FIRST_NODES}. */
  private String sender;

  /** On {@link #SECOND_NODES}. */
  private String receiver;

  MessageRepairTest() {
    foundingNodeCount = 6;
    partitionCount = 6;
    startsConsumer = false;
    eventHandler = MessageRepairTest::forwardEvent;
  }

  @Test
  void longRunOfLostMessagesArrivesInOrderAcrossFailovers() {
    startCopysets();
    List<NodeStorage> copies = copyStorages(NodeStorage::copyFiles);
    List<String> names = createNames("lost", 40);
    for (String name : names) {
      sendEvent(name + "#" + "x".repeat(20_000), sender, receiver);
    }
    startCopies(copies, SECOND_NODES);
    List<String> resentEvents = new ArrayList<>();
    eventHandler = eventHandler.andThen((_, event) -> resentEvents.add(event));

    assertThat(createOperator().recover().applied()).isTrue();
    waitUntil("a message is resent", () -> !resentEvents.isEmpty());
    for (int count = 0; count < 3; count++) {
      restartLeader(count % 2 == 0 ? sender : receiver);
    }
    sendEvent("new", sender, receiver);

    assertThat(readNames(receiver)).startsWith("first").endsWith("new").containsSequence(names);
    assertThat(readNames(receiver)).hasSize(names.size() + 2);
    assertThat(countLostMessages()).isZero();
  }

  @Test
  void messagesThatTheLogLacksAreCountedAndTheRestArrive() {
    startCopysets();
    List<NodeStorage> copies = copyStorages(NodeStorage::copyFiles);
    sendEvent("expired", sender, receiver);
    overwriteLog(sender);
    sendEvent("retained", sender, receiver);

    restoreNodes(copies, SECOND_NODES);

    assertThat(readNames(receiver)).containsExactly("first", "retained");
    assertThat(countLostMessages()).isEqualTo(1);
  }

  @Test
  @ExpectedFailure(bugs = "K15", message = "messages after the recovery.*expired")
  void messageThatTheLogLacksIsSentAgain() {
    startCopysets();
    List<NodeStorage> copies = copyStorages(NodeStorage::copyFiles);
    sendEvent("expired", sender, receiver);
    overwriteLog(sender);

    restoreNodes(copies, SECOND_NODES);

    assertThat(readNames(receiver)).as("messages after the recovery").contains("expired");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void archiveHasTheMessagesOnceItsStoreIsUp(boolean staysDown) {
    archive = SimulatedArchive.createEmpty(simulator);
    SimulatedObjectStore store = archive.store();
    startCopysets();
    List<NodeStorage> copies = copyStorages(NodeStorage::copyFiles);
    sendEvent("archived", sender, receiver);
    overwriteLog(sender);
    startCopies(copies, SECOND_NODES);
    store.setAvailable(false);
    applyRecovery(createOperator().ignoreArchive());
    sendEvent("new", sender, receiver);
    runFor(Duration.ofMinutes(1));
    assertThat(readNames(receiver)).containsExactly("first");

    enableCalls();
    store.setAvailable(!staysDown);

    pollUntil("the new message arrives", () -> readNames(receiver).contains("new"));
    assertThat(readNames(receiver))
        .isEqualTo(staysDown ? List.of("first", "new") : List.of("first", "archived", "new"));
  }

  @Test
  void resentMessageRepeatsNoMessageOfItsReceiver() {
    startCopysets();
    String thirdKey = findKeys(1).get(1);
    List<NodeStorage> copies = copyStorages(NodeStorage::copyFiles);
    sendEvent("lost", sender, receiver, thirdKey);

    restoreNodes(copies, SECOND_NODES);
    enableCalls();
    sendEvent("new", sender, receiver, thirdKey);

    assertThat(readNames(receiver)).containsExactly("first", "lost", "new");
    assertThat(readNames(thirdKey)).containsExactly("lost", "new");
  }

  @Test
  void messagesOfAnEarlierOutboxAreResentFirst() {
    startCopysets();
    List<NodeStorage> copies = copyStorages(NodeStorage::copyFiles);
    List<String> names = createNames("earlier", 20);
    names.forEach(name -> sendEvent(name + "#" + "x".repeat(20_000), sender, receiver));
    restoreNodes(copyStorages(NodeStorage::copyFiles), FIRST_NODES);
    enableCalls();
    sendEvent("later", sender, receiver);

    restoreNodes(copies, SECOND_NODES);

    assertThat(readNames(receiver)).hasSize(names.size() + 2).endsWith("later");
  }

  @Test
  void resentEventRepeatsNoMessageAfterEachOfTwoRecoveries() {
    startCopysets();
    List<NodeStorage> copies = copyStorages(NodeStorage::copyFiles);
    sendEvent("repeated", sender, receiver);

    for (int count = 0; count < 2; count++) {
      restoreNodes(copies, FIRST_NODES);
      enableCalls();
      restartLeader(receiver);
      sendEvent("repeated", sender, receiver);

      assertThat(readNames(sender)).containsExactly("first", "repeated");
      assertThat(readNames(receiver)).containsExactly("first", "repeated");
    }
  }

  @Test
  void equalMessageOfAnotherInputIsApplied() {
    startCopysets();
    List<NodeStorage> copies = copyStorages(NodeStorage::copyFiles);
    sendEvent("equal", sender, receiver);
    restoreNodes(copies, FIRST_NODES);
    enableCalls();

    submitOnce(sender, "equal " + receiver, "another idempotency key");

    assertThat(readNames(receiver)).containsExactly("first", "equal", "equal");
  }

  /** The receiver of a chain has the event only through the message of another recovered key. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void eventThatReusesAnExpiredIdempotencyKeyDeliversItsMessage(boolean isChain) {
    startCopysets();
    String[] route =
        isChain ? new String[] {findKeys(1).get(1), receiver} : new String[] {receiver};
    List<NodeStorage> copies = copyStorages(NodeStorage::copyFiles);
    sendEvent("periodic", sender, route);
    restoreNodes(copies, FIRST_NODES);
    enableCalls();
    setClockOffsets(Duration.ofHours(49));

    sendEvent("periodic", sender, route);

    assertThat(readNames(receiver)).containsExactly("first", "periodic", "periodic");
  }

  @Test
  @ExpectedFailure(bugs = "OPS5-L1", message = "events of the receiver")
  void eventThatReusesAnExpiredIdempotencyKeyRightAfterARecoveryDeliversItsMessage() {
    startCopysets();
    List<NodeStorage> copies = copyStorages(NodeStorage::copyFiles);
    sendEvent("periodic", sender, receiver);
    restoreNodes(copies, FIRST_NODES);
    setClockOffsets(Duration.ofHours(49));
    enableCalls();

    sendEvent("periodic", sender, receiver);

    assertThat(readNames(receiver))
        .as("events of the receiver")
        .containsExactly("first", "periodic", "periodic");
  }

  @Test
  void resentEventRepeatsNoMessageUntilADayAfterALateAcceptance() {
    startCopysets();
    List<NodeStorage> copies = copyStorages(NodeStorage::copyFiles);
    sendEvent("before", sender, receiver);
    sendEvent("after", sender, receiver);
    restoreNodes(copies, FIRST_NODES);
    setClockOffsets(Duration.ofDays(3));

    sendEvent("before", sender, receiver);
    enableCalls();
    setClockOffsets(Duration.ofDays(3).plusHours(23));
    restartLeader(sender);
    sendEvent("after", sender, receiver);

    assertThat(readNames(sender)).containsExactly("first", "before", "after");
    assertThat(readNames(receiver)).containsExactly("first", "before", "after");
  }

  @Test
  void resentEventThatWaitsForDaysInAPausedKeyRepeatsNoMessage() {
    startCopysets();
    List<NodeStorage> copies = copyStorages(NodeStorage::copyFiles);
    sendEvent("repeated", sender, receiver);
    restoreNodes(copies, FIRST_NODES);
    awaitResult(client.getAdmin().pauseKey(ITEMS.name(), sender));
    enableCalls();
    awaitResult(
        client.submitEvent(
            Submission.of(ITEMS, sender, "repeated " + receiver), "repeated", Duration.ZERO));
    setClockOffsets(Duration.ofDays(3));

    awaitResult(client.getAdmin().retryKey(ITEMS.name(), sender));
    runFor(Duration.ofSeconds(3));

    assertThat(readNames(sender)).containsExactly("first", "repeated");
    assertThat(readNames(receiver)).containsExactly("first", "repeated");
  }

  @Test
  void positionOfANamedProducerRepeatsNoMessageAfterAnyTime() {
    startCopysets();
    List<NodeStorage> copies = copyStorages(NodeStorage::copyFiles);
    sendFirstPosition();
    restoreNodes(copies, FIRST_NODES);
    enableCalls();
    setClockOffsets(Duration.ofDays(3));

    sendFirstPosition();

    assertThat(readNames(sender)).containsExactly("first", "repeated");
    assertThat(readNames(receiver)).containsExactly("first", "repeated");
  }

  @Test
  @ExpectedFailure(bugs = "N5", message = "messages of the event.*Expected size: 2 but was: 3")
  void resentEventRepeatsNoMessageThatHasItsTime() {
    startCopysets();
    eventHandler =
        (context, event) ->
            forwardEvent(context, context.key().equals(sender) ? context.now() + event : event);
    List<NodeStorage> copies = copyStorages(NodeStorage::copyFiles);
    sendEvent("repeated", sender, receiver);
    restoreNodes(copies, FIRST_NODES);
    enableCalls();

    sendEvent("repeated", sender, receiver);

    assertThat(readNames(receiver)).as("messages of the event").hasSize(2);
  }

  @Test
  void invocationThatSendsMoreEqualMessagesThanBeforeDeliversTheRest() {
    startCopysets();
    List<NodeStorage> copies = copyStorages(NodeStorage::copyFiles);
    sendEqualMessages(2);
    restoreNodes(copies, FIRST_NODES);
    enableCalls();

    sendEqualMessages(3);

    assertThat(readNames(receiver)).containsExactly("first", "equal", "equal", "equal");
  }

  @Test
  void childOfTheReceiverDropsWhatItsParentHasApplied() {
    startCopysets();
    List<NodeStorage> copies = copyStorages(NodeStorage::copyFiles);
    sendEvent("before", sender, receiver);
    splitAt(receiver);
    sendEvent("after", sender, receiver);
    restoreNodes(copies, FIRST_NODES);
    enableCalls();

    sendEvent("before", sender, receiver);
    sendEvent("after", sender, receiver);

    assertThat(readNames(receiver)).containsExactly("first", "before", "after");
  }

  /** All keys exchange messages while the copies are taken, and the source is sent again. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void everyKeyHasEveryMessageOnceAfterTheSourceIsResent(long seed) {
    Random random = new Random(seed);
    startCopysets();
    boolean losesFirstNodes = random.nextBoolean();
    List<List<String>> keysByCopyset = List.of(findKeys(1), findKeys(4));
    List<List<String>> routes = new ArrayList<>();
    List<NodeStorage> copies = List.of();
    for (int number = 0; number < 200; number++) {
      List<String> route = new ArrayList<>();
      while (route.size() < 4) {
        route.add(keysByCopyset.get(random.nextInt(2)).get(random.nextInt(8)));
      }
      routes.add(route);
      var _ = submitRoute(number, route);
      runFor(Duration.ofMillis(random.nextInt(10)));
      copies = number == 50 ? copyStorages(NodeStorage::copyFiles) : copies;
    }
    runFor(Duration.ofSeconds(5));

    restoreNodes(copies, losesFirstNodes ? FIRST_NODES : SECOND_NODES);
    enableCalls();
    for (int number = 0; number < routes.size(); number++) {
      var result = submitRoute(number, routes.get(number));
      if (random.nextInt(60) == 0) {
        restartLeader(routes.get(number).getLast());
      }
      awaitResult(result);
    }
    runFor(Duration.ofSeconds(10));

    for (String key : routes.stream().flatMap(List::stream).distinct().toList()) {
      assertThat(readNames(key).stream().filter(name -> !name.equals("first")))
          .as(key)
          .containsExactlyInAnyOrderElementsOf(
              IntStream.range(0, routes.size())
                  .boxed()
                  .flatMap(
                      number ->
                          routes.get(number).stream().filter(key::equals).map(_ -> "e" + number))
                  .toList());
    }
  }

  private static void forwardEvent(Context context, String event) {
    List<String> words = List.of(event.split(" "));
    String name = words.getFirst();
    if (!name.startsWith("#")) {
      context.state(NAMES).set(context.state(NAMES).orElse("") + name.split("#", 2)[0] + "\n");
    }
    if (words.size() > 1) {
      context.send(
          ITEMS,
          words.get(1),
          (name + " " + String.join(" ", words.subList(2, words.size()))).strip());
    }
  }

  private void startCopysets() {
    startCluster();
    sender = findKeys(1).getFirst();
    receiver = findKeys(4).getFirst();
    runFor(Duration.ofSeconds(3));
    sendEvent("first", sender, receiver);
  }

  private CompletableFuture<?> submitRoute(int number, List<String> route) {
    String event = "e" + number + " " + String.join(" ", route.subList(1, route.size()));
    return client.submitEvent(
        Submission.of(ITEMS, route.getFirst(), event), "e" + number, Duration.ofSeconds(10));
  }

  /** A repetition with the same {@code name} is the same input. */
  private void sendEvent(String name, String firstKey, String... nextKeys) {
    submitOnce(firstKey, name + " " + String.join(" ", nextKeys), name.split("#", 2)[0]);
  }

  private void submitOnce(String key, String event, String idempotencyKey) {
    awaitResult(
        client.submitEvent(
            Submission.of(ITEMS, key, event), idempotencyKey, Duration.ofSeconds(10)));
    runFor(Duration.ofSeconds(3));
  }

  private void sendFirstPosition() {
    producer = openProducer(ProducerSettings.named("source"));
    awaitResult(
        producer.submit(Submission.of(ITEMS, sender, "repeated " + receiver).withPosition(1)));
    runFor(Duration.ofSeconds(3));
  }

  private void sendEqualMessages(int count) {
    eventHandler =
        (context, event) -> {
          if (context.key().equals(receiver)) {
            forwardEvent(context, event);
          } else {
            IntStream.range(0, count).forEach(_ -> context.send(ITEMS, receiver, "equal"));
          }
        };
    sendEvent("several", sender);
  }

  /** Makes the log of {@code key}'s partition exceed its retention. */
  private void overwriteLog(String key) {
    producer = openProducer(ProducerSettings.anonymous());
    for (int count = 0; count < 300; count++) {
      processEvent(key, "#" + createRandomText(10_000).replace(' ', '#'));
    }
    runFor(Duration.ofSeconds(5));
  }

  private void splitAt(String key) {
    long hash = Placement.hashKey(key);
    awaitResult(client.getClusterAdmin().startSplit(hash));
    awaitResult(client.getClusterAdmin().waitForSplit(hash, Duration.ofMinutes(1)));
  }

  private long countLeaders(String key) {
    return cluster.findLeader(cluster.findNewestPlacement().findPartition(key).id()).stream()
        .count();
  }

  private void restartLeader(String key) {
    waitUntil("the partition has a leader", () -> countLeaders(key) == 1);
    SimulatedNode leader =
        cluster.findLeader(cluster.findNewestPlacement().findPartition(key).id()).orElseThrow();
    leader.losePower();
    leader.start();
    waitUntilReady();
  }

  private long countLostMessages() {
    return awaitResult(client.getAdmin().getLossReport()).partitions().stream()
        .mapToLong(LossReport.PartitionLoss::lostMessageCount)
        .sum();
  }

  private List<String> readNames(String key) {
    return awaitResult(client.getStateReader().readValue(ITEMS, key, NAMES))
        .orElse("")
        .lines()
        .toList();
  }

  private List<String> findKeys(int nodeId) {
    return createNames("key", 100).stream()
        .filter(key -> cluster.getPlacement().findPartition(key).replicas().contains(nodeId))
        .toList();
  }
}
