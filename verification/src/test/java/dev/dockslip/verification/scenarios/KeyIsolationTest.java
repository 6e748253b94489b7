package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.api.TerminalException;
import dev.dockslip.client.Outcome;
import dev.dockslip.client.Producer;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.client.Submission;
import dev.dockslip.protocol.message.ErrorCode;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.verification.simulation.kernel.SimulatedClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The backlog of one key blocks neither its partition nor its producer. */
class KeyIsolationTest extends SimulatedScenario {
  private static final long QUOTA_BYTES = 256 << 10;
  private static final String PADDING = "x".repeat(1_000);
  private static final String FULL_INBOX_ERROR = "the inbox of key item/hub is full";

  @Test
  void eventsOfAPausedKeyDoNotFillTheBufferOfTheirProducer() {
    startCluster();
    producer = openProducer(ProducerSettings.anonymous().withMaxBufferedBytes(256 << 10));
    pauseHub();
    List<String> events = createNames("event", 3_000);

    for (int index = 0; index < events.size(); index += 100) {
      var _ = submitToHub(events.subList(index, index + 100));
      processEvents(List.of("other"), "event");
      runFor(Duration.ofSeconds(1));
    }
    retryHub();

    assertEmits("hub", events);
  }

  @Test
  void fullInboxRefusesOnlyItsOwnKeyAndNamesIt() {
    limitBacklog(QUOTA_BYTES);
    startCluster();
    pauseHub();
    Request acceptedEvent = new Request.SubmitEvent(0, "item", "hub", "first", new byte[] {'a'}, 0);
    connectToLeader().exchangeRequest(acceptedEvent);
    List<String> events = createNames(PADDING, 400);

    // The answers are lost, so the successor has to repeat each refusal.
    cluster.getNetwork().blockLink(findLeader().getHost(), CLIENT_HOST);
    List<CompletableFuture<Outcome>> outcomes = submitToHub(events);
    runFor(Duration.ofSeconds(1));
    findLeader().losePower();
    processEvents(List.of("other"), "event");

    int acceptedCount = (int) readKey("hub").inboxSize() - 1;
    assertThat(acceptedCount).isBetween(100, 131);
    for (CompletableFuture<Outcome> outcome : outcomes.subList(acceptedCount, events.size())) {
      assertThat(awaitResult(outcome).status()).isEqualTo(Outcome.Status.NOT_APPLIED);
      assertThat(awaitResult(outcome).error()).contains(FULL_INBOX_ERROR);
    }
    connectToLeader()
        .assertRefused(createSingleEvent("hub"), ErrorCode.OVERLOADED, FULL_INBOX_ERROR);
    assertThat(connectToLeader().exchangeRequest(acceptedEvent))
        .isInstanceOf(Response.Submitted.class);

    retryHub();
    assertThatThrownBy(() -> awaitResult(producer.flushAsync()))
        .hasMessageContainingAll(events.size() - acceptedCount + " inputs", FULL_INBOX_ERROR);
    processEvent("hub", "last");
    awaitResult(producer.closeAsync());
    List<String> expectedEmits = new ArrayList<>(events.subList(0, acceptedCount));
    expectedEmits.addFirst("a");
    expectedEmits.addLast("last");
    assertEmits("hub", expectedEmits);
  }

  @Test
  void noInputOvertakesARefusedOneBeforeItsProducerKnowsOfTheRefusal() {
    limitBacklog(QUOTA_BYTES);
    startCluster();
    processEvent("other", "brings the credit for 200 inputs");
    pauseHub();
    cluster.getNetwork().blockLink(findLeader().getHost(), CLIENT_HOST);
    var outcomes = submitToHub(createNames(PADDING, 200));
    runFor(Duration.ofMillis(200));
    client = connectClient(new SimulatedClient(cluster, "operator"));
    retryHub();
    pollUntil("the inbox is empty", () -> readKey("hub").inboxSize() == 0);

    var _ = submitEvent("hub", "later");
    runFor(Duration.ofSeconds(1));

    assertThat(outcomes.getLast()).isNotDone();
    assertThat(consumer.getEmits("hub")).hasSizeBetween(100, 199).doesNotContain("later");
  }

  @Test
  void producerWithSourcePositionsWaitsForAFullInboxAndSkipsNoEvent() {
    limitBacklog(QUOTA_BYTES);
    startCluster();
    pauseHub();
    Producer feed = openProducer(ProducerSettings.named("feed"));
    List<String> events = createNames(PADDING, 1_500);

    for (int index = 0; index < events.size(); index++) {
      Submission submission = Submission.of(ITEMS, "hub", events.get(index));
      var _ = feed.trySubmit(submission.withPosition(index + 1)).orElseThrow();
    }
    runFor(Duration.ofSeconds(5));

    processEvents(List.of("other"), "event");
    assertThat(readKey("hub").inboxSize()).isLessThan(events.size() / 2);
    retryHub();
    awaitResult(feed.closeAsync());
    assertEmits("hub", events);
  }

  @Test
  void messagesBeyondAFullInboxAreKeptAndDoNotCountTowardTheQuota() {
    limitBacklog(QUOTA_BYTES);
    eventHandler =
        (context, event) -> {
          if (context.key().equals("hub")) {
            context.emit(LOG, event);
          } else {
            context.send(ITEMS, "hub", event);
          }
        };
    startCluster();
    pauseHub();
    List<String> events = createNames(PADDING, 600);

    events.forEach(event -> processEvents(List.of("sender"), event));
    failOver();
    retryHub();

    assertEmits("hub", events);
    assertThat(readPartitionStatus().backlogBytes()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "2, 1", "3, 3"})
  void loopThatDoublesItsMessagesIsPausedWhileOtherMessagesFlow(int loopLength, int partitions) {
    partitionCount = partitions;
    limitBacklog(QUOTA_BYTES);
    List<String> loopKeys = createNames("loop", loopLength);
    eventHandler =
        (context, event) -> {
          if (loopKeys.contains(context.key())) {
            String nextKey = loopKeys.get((loopKeys.indexOf(context.key()) + 1) % loopLength);
            context.send(ITEMS, nextKey, event);
            context.send(ITEMS, nextKey, event);
          } else if (context.key().equals("sender")) {
            context.send(ITEMS, "receiver", event);
          } else {
            context.emit(LOG, event);
          }
        };
    startCluster();
    List<String> events = new ArrayList<>();

    processEvent("loop0", PADDING.repeat(4));
    pollUntil(
        "a key of the loop is paused",
        () -> {
          events.add("event" + events.size());
          var outcome = submitEvent("sender", events.getLast());
          runFor(Duration.ofMillis(500));
          assertThat(outcome).isDone();
          assertThat(consumer.getEmits("receiver")).isEqualTo(events);
          return loopKeys.stream().anyMatch(key -> readKey(key).paused());
        });

    assertThat(loopKeys)
        .map(this::readKey)
        .filteredOn(Response.KeyState::paused)
        .allMatch(state -> state.error().contains("message loop"));
    processEvents(createNames("other", 10), "event");
  }

  @Test
  void partitionAtItsQuotaNamesWhatFillsIt() {
    limitBacklog(QUOTA_BYTES);
    services.responder = _ -> RecordingServices.UNAVAILABLE;
    eventHandler =
        (context, event) -> {
          if (event.equals("invalid")) {
            throw new TerminalException("the event is invalid");
          }
          context.callAsync("text", TEXTS, event);
        };
    startCluster();
    processEvent("key", "invalid");
    processEvent("key", PADDING.repeat(300));

    var failure = (Response.Failure) connectToLeader().exchangeRequest(createSingleEvent("other"));

    assertThat(failure.message())
        .contains("largest part is open calls")
        .doesNotContain("subscription");
  }

  private List<CompletableFuture<Outcome>> submitToHub(List<String> events) {
    return events.stream().map(event -> submitEvent("hub", event)).toList();
  }

  private void pauseHub() {
    awaitResult(client.getAdmin().pauseKey("item", "hub"));
  }

  private void retryHub() {
    awaitResult(client.getAdmin().retryKey("item", "hub"));
  }

  private static Request createSingleEvent(String key) {
    return new Request.SubmitEvent(0, "item", key, "id", new byte[1], 0);
  }
}
