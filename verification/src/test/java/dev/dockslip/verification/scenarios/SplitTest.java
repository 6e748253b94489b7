package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.api.MapState;
import dev.dockslip.api.ServicePolicy;
import dev.dockslip.client.Cursor;
import dev.dockslip.client.EmitBatch;
import dev.dockslip.client.ManualConsumer;
import dev.dockslip.client.Outcome;
import dev.dockslip.client.Producer;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.client.Submission;
import dev.dockslip.engine.limit.EngineLimits;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each kind of state and each order survives a split. */
final class SplitTest extends SplitScenario {
  private static final MapState<String> ENTRIES = MapState.of("entries", String.class);

  @Test
  void continuousLoadWaitsLessThanASecond() {
    startCluster();
    List<String> keys = createNames("key", 2_000);
    processEvents(keys, "first");
    startSplit(MIDDLE_HASH);
    List<String> events = new ArrayList<>(List.of("first"));
    List<String> activeKeys = keys.subList(0, 20);
    for (int remainingCount = 20;
        remainingCount > 0;
        remainingCount -= isCutOver(MIDDLE_HASH) ? 1 : 0) {
      Instant start = getTrueTime();
      events.add("event" + events.size());
      processEvents(activeKeys, events.getLast());
      assertThat(Duration.between(start, getTrueTime())).isLessThan(Duration.ofMillis(200));
    }

    assertEmitsOfEach(activeKeys, events.toArray(String[]::new));
    assertThat(readStatus(0).invocationCount() + readStatus(CHILD).invocationCount())
        .isEqualTo(consumer.getEmitCount());
    assertThat(readStatus(CHILD).invocationCount()).isPositive();
    keys.subList(20, 200).forEach(key -> assertThat(readCount(key)).as(key).isEqualTo(1));
  }

  @Test
  void subscriptionGetsTheParentsEmitsFirstThroughTwoSplits() {
    startsConsumer = false;
    startCluster();
    String key = findKey("key", MIDDLE_HASH + MIDDLE_HASH / 2, Long.MAX_VALUE);
    processEvent(key, "in the parent");
    splitAt(MIDDLE_HASH);
    processEvent(key, "in the child");
    splitAt(MIDDLE_HASH + MIDDLE_HASH / 2);
    processEvent(key, "in the grandchild");

    ManualConsumer<String> manual =
        client.getManualConsumer(LOG, SUBSCRIPTION).withAssignedPartitions(id -> id < 3);
    List<Cursor> cursors =
        IntStream.range(0, 3)
            .mapToObj(partition -> awaitResult(manual.claimPartition(partition)))
            .toList();
    List<String> emits = new ArrayList<>();
    for (int round = 0; round < 3; round++) {
      for (int partition = 2; partition >= round; partition--) {
        EmitBatch<String> batch =
            awaitResult(
                manual.fetchEmits(
                    partition, cursors.get(partition), 1 << 20, Duration.ofSeconds(2)));
        batch.emits().forEach(emit -> emits.add(emit.value()));
        awaitResult(manual.acknowledgeEmits(partition, batch.getNextCursor()));
      }
    }
    assertThat(emits).containsExactly("in the parent", "in the child", "in the grandchild");
  }

  @Test
  void manualConsumerWithAFixedListIsToldOfTheChild() {
    startsConsumer = false;
    startCluster();
    ManualConsumer<String> manual = client.getManualConsumer(LOG, SUBSCRIPTION);
    Cursor cursor = awaitResult(manual.claimPartition(0));
    var waitingFetch = manual.fetchEmits(0, cursor, 1 << 20, Duration.ofMinutes(1));
    splitAt(MIDDLE_HASH);
    processEvent(KEPT_KEY, "in the parent");

    assertThatThrownBy(() -> awaitResult(waitingFetch))
        .hasMessageContaining("partition 1 was split from partition 0");
    assertThat(fetchValues(manual.withAssignedPartitions(id -> id == CHILD), 0, cursor))
        .containsExactly("in the parent");
  }

  @Test
  void subscriptionThatIsCreatedAgainIsHeldAgain() {
    startsConsumer = false;
    startCluster();
    processEvent(MOVED_KEY, "before");
    splitAt(MIDDLE_HASH);
    processEvent(MOVED_KEY, "after");
    ManualConsumer<String> manual =
        client.getManualConsumer(LOG, "again").withAssignedPartitions(id -> id == CHILD);
    Cursor parentCursor = awaitResult(manual.claimPartition(0));
    EmitBatch<String> batch = awaitResult(manual.fetchEmits(0, parentCursor, 1, Duration.ZERO));
    awaitResult(manual.acknowledgeEmits(0, batch.getNextCursor()));
    assertThat(fetchValues(manual, CHILD, awaitResult(manual.claimPartition(CHILD))))
        .containsExactly("after");

    awaitResult(client.getAdmin().deleteSubscription(LOG.name(), "again"));
    awaitResult(manual.claimPartition(0));

    assertThat(fetchValues(manual, CHILD, awaitResult(manual.claimPartition(CHILD)))).isEmpty();
  }

  @Test
  void subscriptionThatIsCreatedAgainIsHeldInAGrandchildBeforeItClaimsTheChild() {
    startsConsumer = false;
    startCluster();
    String key = findKey("key", MIDDLE_HASH + MIDDLE_HASH / 2, Long.MAX_VALUE);
    processEvent(key, "before");
    splitAt(MIDDLE_HASH);
    splitAt(MIDDLE_HASH + MIDDLE_HASH / 2);
    processEvent(key, "after");
    ManualConsumer<String> manual =
        client.getManualConsumer(LOG, "again").withAssignedPartitions(id -> id < 3);
    assertThat(consumePartitions(manual, 0, 1, 2)).containsExactly("before", "after");

    awaitResult(client.getAdmin().deleteSubscription(LOG.name(), "again"));

    assertThat(consumePartitions(manual, 2, 0, 1, 2)).containsExactly("before", "after");
  }

  @Test
  void laggingSubscriptionHoldsNoOtherOne() {
    startCluster();
    awaitResult(client.getManualConsumer(LOG, "lagging").claimPartition(0));
    processEvent(MOVED_KEY, "before");
    splitAt(MIDDLE_HASH);
    processEvent(MOVED_KEY, "after");

    assertEmits(MOVED_KEY, "before", "after");
    assertThat(readStatus(CHILD).subscriptions())
        .contains(new Response.SubscriptionLag(LOG.name(), "lagging", 1));
  }

  @Test
  void messagesFromAndToMovedKeysKeepTheirOrder() {
    eventHandler =
        (context, event) -> {
          if (event.startsWith("send ")) {
            context.send(
                ITEMS, context.key().equals(MOVED_KEY) ? KEPT_KEY : MOVED_KEY, event.substring(5));
          } else {
            context.emit(LOG, event);
          }
        };
    // One small message per round trip leaves a backlog in the outbox at the cutover.
    limitBatchBytes(EngineLimits.DEFAULT.fullEntryBytes(), /* maxBlockBytes= */ 1);
    startCluster();
    startSplit(MIDDLE_HASH);
    List<String> messages = new ArrayList<>();
    for (int remainingCount = 10;
        remainingCount > 0;
        remainingCount -= isCutOver(MIDDLE_HASH) ? 1 : 0) {
      for (int count = 0; count < 5; count++) {
        messages.add("message" + messages.size());
        var _ = submitEvent(KEPT_KEY, "send " + messages.getLast());
        var _ = submitEvent(MOVED_KEY, "send " + messages.getLast());
      }
      runFor(Duration.ofMillis(5));
    }

    assertEmits(KEPT_KEY, messages);
    assertEmits(MOVED_KEY, messages);
    pollUntil(
        "the outboxes are empty",
        () -> readStatus(0).backlogBytes() + readStatus(CHILD).backlogBytes() == 0);
  }

  @Test
  void mapsThatChangeTheirLayoutDuringTheCopyArriveWhole() {
    eventHandler =
        (context, event) -> {
          if (event.equals("clear")) {
            context.state(ENTRIES).clear();
          } else {
            context.state(ENTRIES).put(event, event.repeat(40));
          }
        };
    limitBatchBytes(/* fullEntryBytes= */ 1 << 10, EngineLimits.DEFAULT.maxBlockBytes());
    startCluster();
    List<String> keys = createNames("key", 60);
    Map<String, Set<String>> expected = new HashMap<>();
    for (int index = 0; index < 1_500 || !isCutOver(MIDDLE_HASH); index++) {
      assertThat(index).as("events until the cutover").isLessThan(20_000);
      if (index == 300) {
        startSplit(MIDDLE_HASH);
      }
      String key = simulator.drawElement(keys);
      Set<String> entryKeys = expected.computeIfAbsent(key, _ -> new TreeSet<>());
      boolean clears = simulator.drawChance(0.1);
      entryKeys.add("entry" + index);
      entryKeys.removeIf(_ -> clears);
      var _ = submitEvent(key, clears ? "clear" : "entry" + index);
      runFor(Duration.ofMillis(2));
    }
    awaitResult(producer.flushAsync());

    expected.forEach(
        (key, entryKeys) ->
            assertThat(
                    awaitResult(client.getStateReader().readMapPage(ITEMS, key, ENTRIES, "", 1_000))
                        .entries()
                        .keySet())
                .as(key)
                .containsExactlyElementsOf(entryKeys));
  }

  @Test
  void pausedKeyMovesWithItsInboxAndItsWaitingProducer() {
    startCluster();
    awaitResult(client.getAdmin().pauseKey(ITEMS.name(), MOVED_KEY));
    List<CompletableFuture<Outcome>> outcomes =
        List.of(submitEvent(MOVED_KEY, "first"), submitEvent(MOVED_KEY, "second"));
    runFor(Duration.ofSeconds(1));
    long backlogBytes = readStatus(0).backlogBytes();
    splitAt(MIDDLE_HASH);

    assertThat(awaitResult(client.getAdmin().listPausedKeys(10)))
        .extracting(Response.FailedInvocation::key)
        .containsExactly(MOVED_KEY);
    assertThat(readStatus(CHILD).backlogBytes()).isEqualTo(backlogBytes).isPositive();
    assertThat(readStatus(CHILD).pausedKeyCount()).isEqualTo(1);
    pollUntil("the parent has deleted the key", () -> readStatus(0).backlogBytes() == 0);
    assertThat(readStatus(0).pausedKeyCount()).isZero();
    awaitResult(client.getAdmin().retryKey(ITEMS.name(), MOVED_KEY));
    awaitProcessed(outcomes);
    assertEmits(MOVED_KEY, "first", "second");
  }

  @Test
  void timerFiresOnceInTheChild() {
    eventHandler = (context, _) -> context.timers().set("due", Duration.ofSeconds(5));
    startCluster();
    // So many keys share the timer's name that their rows refer to the dictionary for it.
    List<String> keys = createNames("key", 50);
    processEvents(keys, "arm");
    splitAt(MIDDLE_HASH);

    assertEmitsOfEach(keys, "timer due");
  }

  @Test
  void handlersRunWhileTheCopyIsSlowerThanTheirChanges() {
    limitBatchBytes(/* fullEntryBytes= */ 256, EngineLimits.DEFAULT.maxBlockBytes());
    startCluster();
    List<String> keys = createNames("key".repeat(50), 1_000);
    processEvents(keys, "first");
    startSplit(MIDDLE_HASH);
    runFor(Duration.ofSeconds(1));
    // The changes pile up while one of the child's voters is missing.
    SimulatedNode follower =
        cluster.getNodes().stream()
            .filter(node -> node.getLeadingTerm(0) == 0 && node.getLeadingTerm(CHILD) == 0)
            .findFirst()
            .orElseThrow();
    follower.pause();
    processEvents(keys, "second");
    follower.resume();

    for (int count = 0; !isCutOver(MIDDLE_HASH); count++) {
      assertThat(count).as("events until the cutover").isLessThan(2_000);
      Instant start = getTrueTime();
      processEvent(MOVED_KEY, "live");
      assertThat(Duration.between(start, getTrueTime())).isLessThan(Duration.ofSeconds(1));
      runFor(Duration.ofMillis(100));
    }
    assertEmitsOfEach(keys, "first", "second");
  }

  @Test
  void atMostOnceCallInFlightEndsBeforeTheCutover() {
    paymentPolicy = ServicePolicy.DEFAULT.withAtMostOnceDelivery();
    services.latency = Duration.ofSeconds(4);
    eventHandler = (context, event) -> context.emit(LOG, context.call("pay", PAYMENTS, event));
    startCluster();
    CompletableFuture<Outcome> outcome = submitEvent(MOVED_KEY, "order");
    waitUntil("the call is in flight", () -> services.getAttempts().size() == 1);
    splitAt(MIDDLE_HASH);

    awaitProcessed(List.of(outcome));
    assertEmits(MOVED_KEY, "answer 0");
    assertThat(services.getAttempts()).hasSize(1);
  }

  @Test
  void failingCallContinuesInTheChildUnderItsId() {
    services.responder = _ -> RecordingServices.UNAVAILABLE;
    eventHandler = (context, event) -> context.emit(LOG, context.call("pay", PAYMENTS, event));
    startCluster();
    CompletableFuture<Outcome> outcome = submitEvent(MOVED_KEY, "order");
    waitUntil("the call has failed", () -> services.getAttempts().size() > 1);
    splitAt(MIDDLE_HASH);
    assertThat(awaitResult(client.getAdmin().listOpenCalls(Duration.ZERO, 10))).hasSize(1);
    services.responder = RecordingServices::answerWithIndex;

    awaitProcessed(List.of(outcome));
    assertEmits(MOVED_KEY, "answer " + (services.getAttempts().size() - 1));
    assertThat(services.getCallIds()).hasSize(1);
  }

  @Test
  void idempotencyKeysAndUsedPositionsAreRemembered() {
    startCluster();
    Submission submission = Submission.of(ITEMS, MOVED_KEY, "single");
    awaitResult(client.submitEvent(submission, "token", Duration.ofSeconds(1)));
    processEvent(MOVED_KEY, "positioned");
    splitAt(MIDDLE_HASH);

    assertThat(awaitResult(client.submitEvent(submission, "token", Duration.ofSeconds(1))).status())
        .isEqualTo(Outcome.Status.PROCESSED);
    Producer successor = openProducer(ProducerSettings.named("main"));
    assertThat(awaitResult(successor.submit(ITEMS, MOVED_KEY, "other", 1)).status())
        .isEqualTo(Outcome.Status.CONFLICT);
    assertThat(awaitResult(submitEvent(MOVED_KEY, "fenced")).status())
        .isEqualTo(Outcome.Status.NOT_APPLIED);
    assertEmits(MOVED_KEY, "single", "positioned");
  }

  @Test
  void journalContinuesInTheLogsOfAncestorsWithOneNodeDown() {
    startCluster();
    String key = findKey("key", MIDDLE_HASH + MIDDLE_HASH / 2, Long.MAX_VALUE);
    processEvent(key, "in the parent");
    splitAt(MIDDLE_HASH);
    processEvent(key, "in the child");
    splitAt(MIDDLE_HASH + MIDDLE_HASH / 2);
    processEvent(key, "in the grandchild");
    findLeader().kill();

    List<Long> invocationIds = new ArrayList<>();
    byte[] pageToken = {};
    do {
      Response.JournalPage page =
          awaitResult(
              client.getJournalReader().readJournal(ITEMS.name(), key, pageToken, /* limit= */ 1));
      assertThat(page.truncated()).isFalse();
      page.records().forEach(record -> invocationIds.add(record.invocationId()));
      pageToken = page.nextPageToken();
    } while (pageToken.length > 0);
    assertThat(invocationIds).containsExactly(3L, 2L, 1L);
  }

  @Test
  void nodesStayReadyWhileTheChildHasNoLeader() {
    startCluster();
    runFor(Duration.ofSeconds(3));
    var _ = client.getClusterAdmin().startSplit(MIDDLE_HASH);

    waitUntil(
        "the child has a leader",
        () -> {
          assertThat(cluster.getNodes()).allMatch(SimulatedNode::isReady);
          return cluster.findLeader(CHILD).isPresent();
        });
  }

  @Test
  void repeatedCommandStartsOneSplit() {
    startCluster();
    startSplit(MIDDLE_HASH);
    splitAt(MIDDLE_HASH);
    startSplit(MIDDLE_HASH);
    runFor(Duration.ofSeconds(5));

    assertThat(client.getPlacement().partitions()).hasSize(2);
    assertThat(readStatus().hasConverged()).isTrue();
  }

  @Test
  void splitIsRefusedWhileAReplicaIsDown() {
    startCluster();
    findFollowers().getFirst().kill();
    runFor(Duration.ofSeconds(10));

    assertThatThrownBy(
            () -> awaitResult(client.getClusterAdmin().splitPartition(0, Duration.ofMinutes(1))))
        .hasMessageContaining("cannot split partition 0: of its replicas");
  }

  private List<String> fetchValues(ManualConsumer<String> manual, int partition, Cursor cursor) {
    return awaitResult(manual.fetchEmits(partition, cursor, 1 << 20, Duration.ofSeconds(2)))
        .emits()
        .stream()
        .map(emit -> emit.value())
        .toList();
  }

  private List<String> consumePartitions(ManualConsumer<String> manual, int... partitions) {
    List<String> values = new ArrayList<>();
    for (int partition : partitions) {
      Cursor cursor = awaitResult(manual.claimPartition(partition));
      EmitBatch<String> batch =
          awaitResult(manual.fetchEmits(partition, cursor, 1 << 20, Duration.ofSeconds(2)));
      batch.emits().forEach(emit -> values.add(emit.value()));
      awaitResult(manual.acknowledgeEmits(partition, batch.getNextCursor()));
    }
    return values;
  }

  private void limitBatchBytes(int fullEntryBytes, int maxBlockBytes) {
    EngineLimits limits = EngineLimits.DEFAULT;
    nodeSettings =
        nodeSettings.withLimits(
            new EngineLimits(
                fullEntryBytes,
                limits.maxEntryBytes(),
                limits.maxUncommittedEntryCount(),
                limits.maxRoundStepCount(),
                limits.maxDetachedRunCount(),
                limits.pageRowCount(),
                maxBlockBytes,
                limits.maxDetailBytes(),
                limits.maxCallWindowCount(),
                limits.maxUndeliveredBytesPerKey()));
  }
}
