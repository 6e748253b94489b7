package dev.dockslip.verification.scenarios;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.api.Application;
import dev.dockslip.api.Codec;
import dev.dockslip.api.Context;
import dev.dockslip.api.KeyType;
import dev.dockslip.api.MapState;
import dev.dockslip.api.Output;
import dev.dockslip.api.TerminalException;
import dev.dockslip.api.ValueState;
import dev.dockslip.client.Admin;
import dev.dockslip.client.Outcome;
import dev.dockslip.client.Submission;
import dev.dockslip.engine.spi.AttemptResult;
import dev.dockslip.protocol.message.InputResult;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.testsupport.ExpectedFailure;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bulk deletions free what they name, page by page, and nothing that has arrived since. */
class PurgeTest extends SimulatedScenario {
  private static final Output<String> LEGACY = new Output<>("legacy", Codec.utf8());
  private static final KeyType<String> PARCELS = new KeyType<>("parcel", Codec.utf8());
  private static final ValueState<String> LABEL = new ValueState<>("label", Codec.utf8());
  private static final MapState<String> SCANS = new MapState<>("scans", Codec.utf8());

  @Test
  void purgedInputsFailAcrossAFailoverAndTheKeyContinues() {
    startCluster();
    processEvent("key", "before");
    var outcomes = fillInbox(createNames("event", 5_000));

    var purge = client.getAdmin().purgeInbox("item", "key");
    awaitResult(outcomes.getFirst());
    assertThat(outcomes.getLast()).isNotDone();
    var _ = submitEvent("key", "during");
    failOver();
    awaitResult(purge);

    for (var outcome : outcomes) {
      assertThat(awaitResult(outcome).status()).isEqualTo(Outcome.Status.FAILED);
      assertThat(outcome.join().error()).isEqualTo("purged by an operator");
    }
    assertThat(readKey("key").paused()).isTrue();
    retryKey();
    assertEmits("key", "before", "during");
    assertThat(readPartitionStatus().backlogBytes()).isZero();
  }

  @Test
  void inboxOfAnActiveKeyIsNotPurged() {
    startCluster();

    assertThatThrownBy(this::purgeInbox).hasMessageContaining("pause key item/key");
  }

  @Test
  void purgeKeepsTheResultsOfCalls() {
    eventHandler = (context, event) -> context.callAsync("text", TEXTS, event);
    services.responder = _ -> RecordingServices.UNAVAILABLE;
    startCluster();
    processEvent("key", "text");
    fillInbox(List.of("first"));
    services.responder = _ -> new AttemptResult.Definite(0, "sent".getBytes(UTF_8));
    pollUntil("the result is in the inbox", () -> readKey("key").inboxSize() == 2);

    assertThat(purgeInbox()).isEqualTo(1);

    retryKey();
    assertEmits("key", "result sent");
  }

  @Test
  void purgedSingleEventIsNotAppliedWhenItIsResent() {
    startCluster();
    fillInbox(List.of());
    var event = new Request.SubmitEvent(0, "item", "key", "id", "single".getBytes(UTF_8), 0);
    submitSingleEvent(event);

    assertThat(purgeInbox()).isEqualTo(1);
    retryKey();

    assertThat(submitSingleEvent(event)).isEqualTo(InputResult.Status.FAILED);
    assertEmits("key");
  }

  @Test
  void delayedPagesPurgeNoLaterInput() {
    startCluster();
    fillInbox(List.of("purged"));
    List<Request> pages = runPurge(token -> new Request.PurgeInbox(0, "item", "key", 7, token));
    var _ = submitEvent("key", "later");
    pollUntil("the event is accepted", () -> readKey("key").inboxSize() == 1);

    pages.forEach(connectToLeader()::exchangeRequest);

    retryKey();
    assertEmits("key", "later");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deadLettersAreDiscardedByKeyTypeAndError(boolean discardsEmitsFirst) {
    partitionCount = 2;
    startClusterThatRejectsEvents();
    rejectEvents(3_000, "obsolete");
    rejectEvents(10, "valuable");
    Admin admin = client.getAdmin();
    if (discardsEmitsFirst) {
      assertThat(awaitResult(admin.discardEmits("dead-letters"))).isEqualTo(3_010);
    }

    assertThat(awaitResult(admin.discardDeadLetters("other", ""))).isZero();
    assertThat(awaitResult(admin.discardDeadLetters("item", "obsolete"))).isEqualTo(3_000);
    assertThat(awaitResult(admin.listDeadLetters(100)))
        .hasSize(10)
        .allMatch(letter -> letter.error().contains("valuable"));
    assertThat(awaitResult(admin.discardDeadLetters("", ""))).isEqualTo(10);
    runFor(Duration.ofSeconds(1));

    assertBacklogIsEmpty();
  }

  @Test
  @ExpectedFailure(bugs = "N12", message = "emits of dead letters.*expected: 1L.*but was: 101L")
  void oldDeadLetterKeepsNoEmitsOfDiscardedOnes() {
    startClusterThatRejectsEvents();
    rejectEvents(1, "valuable");
    rejectEvents(100, "obsolete");
    Admin admin = client.getAdmin();

    awaitResult(admin.discardDeadLetters("item", "obsolete"));
    runFor(Duration.ofSeconds(1));

    assertThat(awaitResult(admin.discardEmits("dead-letters")))
        .as("emits of dead letters")
        .isEqualTo(1);
  }

  @Test
  void delayedPagesDiscardNoLaterLetterOrEmit() {
    startClusterThatRejectsEvents();
    rejectEvents(1, "discarded");
    List<Request> pages = runPurge(token -> new Request.DiscardDeadLetters(0, "", "", token));
    pages.addAll(runPurge(token -> new Request.DiscardEmits(0, "dead-letters", token)));
    rejectEvents(1, "later");

    pages.forEach(connectToLeader()::exchangeRequest);

    assertThat(awaitResult(client.getAdmin().listDeadLetters(10)))
        .singleElement()
        .matches(letter -> letter.error().contains("later"));
    assertThat(readPartitionStatus().subscriptions())
        .contains(new Response.SubscriptionLag("dead-letters", "", 1));
  }

  @Test
  void malformedPageTokenIsRefused() {
    startCluster();

    Response response =
        connectToLeader().exchangeRequest(new Request.DiscardDeadLetters(0, "", "", new byte[3]));

    assertThat(((Response.Failure) response).message()).contains("pageToken is malformed");
  }

  @Test
  void removedOutputThatOnlyOnePartitionHasUsedIsCleanedUp() {
    partitionCount = 3;
    application.addOutput(LEGACY, "reports");
    eventHandler = (context, event) -> context.emit(LEGACY, event);
    startCluster();
    createNames("event", 300).forEach(event -> processEvent("key", event));
    deployWithoutLegacyParts();
    Admin admin = client.getAdmin();

    assertThatThrownBy(() -> awaitResult(admin.discardEmits("legacy")))
        .hasMessageContaining("has subscription 'reports'");
    awaitResult(admin.deleteSubscription("legacy", "reports"));
    assertThat(awaitResult(admin.discardEmits("legacy"))).isEqualTo(300);

    assertBacklogIsEmpty();
    assertThat(readStatuses())
        .flatMap(Response.PartitionStatus::subscriptions)
        .noneMatch(lag -> lag.output().equals("legacy"));
    assertThatThrownBy(() -> awaitResult(admin.discardEmits("typo")))
        .hasMessageContaining("no output 'typo'");
  }

  @Test
  void removedKeyTypeIsPurgedWithEverythingThatItsKeysHold() {
    partitionCount = 2;
    application.addKeyType(PARCELS, PurgeTest::handleParcelEvent);
    services.responder = _ -> null;
    startCluster();

    processEvents(createNames("key", 100), "kept");
    List<String> parcels = createNames("key", 1_500);
    awaitProcessed(parcels.stream().map(key -> submitParcelEvent(key, "store")).toList());
    awaitResult(submitParcelEvent("key0", "reject"));
    awaitResult(submitParcelEvent("key1", "notify"));
    var waitingEvents =
        IntStream.range(0, 1_200).mapToObj(_ -> submitParcelEvent("key2", "hold")).toList();
    runFor(Duration.ofSeconds(1));
    int partition = client.getPlacement().findPartition("key2").id();
    var singleEvent =
        new Request.SubmitEvent(partition, "parcel", "key2", "id", "hold".getBytes(UTF_8), 0);
    assertThat(submitSingleEvent(singleEvent)).isEqualTo(InputResult.Status.ACCEPTED);
    Admin admin = client.getAdmin();
    assertThatThrownBy(() -> awaitResult(admin.purgeKeyType("parcel")))
        .hasMessageContaining("has key type 'parcel'");

    deployWithoutLegacyParts();
    runFor(Duration.ofSeconds(20));
    assertThat(readPartitionStatus().timerLagMillis()).isPositive();
    // The producer ends when it resends inputs of the removed type.
    assertThat(waitingEvents)
        .allMatch(event -> event.resultNow().status() == Outcome.Status.ACCEPTED);
    Instant startTime = getTrueTime();
    var purge = admin.purgeKeyType("parcel");
    runFor(Duration.ofMillis(100));
    int attemptCount = services.getAttempts().size();
    failOver();

    assertThat(awaitResult(purge)).isEqualTo(parcels.size());
    assertThat(Duration.between(startTime, getTrueTime()))
        .as("all calls share one attempt timeout")
        .isLessThan(textPolicy.timeout().multipliedBy(2));

    assertThat(awaitResult(admin.listPausedKeys(1))).isEmpty();
    assertThat(awaitResult(admin.listBlockedTimers(1))).isEmpty();
    runFor(nodeSettings.timerGracePeriod());
    assertThat(readStatuses()).allMatch(status -> status.timerLagMillis() == 0);
    awaitResult(admin.discardEmits("dead-letters"));
    assertBacklogIsEmpty();

    deployApplication(application.build());
    assertThat(submitSingleEvent(singleEvent)).isEqualTo(InputResult.Status.FAILED);
    assertEmitsOfEach(createNames("key", 100), "kept");
    assertThat(createNames("key", 100)).allMatch(key -> readCount(key) == 1);
    assertThat(services.getAttempts()).hasSize(attemptCount);
    for (String key : parcels) {
      Response.KeyState state = awaitResult(client.getStateReader().readKey("parcel", key));
      assertThat(state.values()).isEmpty();
      assertThat(state.timers()).isEmpty();
    }
    assertThat(
            awaitResult(client.getStateReader().readMapPage(PARCELS, "key0", SCANS, "", 1))
                .entries())
        .isEmpty();
  }

  private static void handleParcelEvent(Context context, String event) {
    switch (event) {
      case "store" -> {
        context.state(LABEL).set("x".repeat(3_000));
        context.state(SCANS).put("depot", event);
        context
            .timers()
            .set(
                "expiry",
                context.key().endsWith("0") ? Duration.ofSeconds(15) : Duration.ofDays(1));
      }
      case "notify" ->
          createNames("text", 700).forEach(text -> context.callAsync("text", TEXTS, text));
      case "hold" -> context.call("hold", PAYMENTS, event);
      default -> throw new TerminalException(event);
    }
  }

  private CompletableFuture<Outcome> submitParcelEvent(String key, String event) {
    return producer.trySubmit(Submission.of(PARCELS, key, event)).orElseThrow();
  }

  private void deployWithoutLegacyParts() {
    Application version =
        Application.builder()
            .addKeyType(ITEMS, SimulatedScenario::countAndEmit)
            .addOutput(LOG, SUBSCRIPTION)
            .addService(PAYMENTS, URI.create("http://127.0.0.1/simulated"))
            .build();
    deployApplication(version);
  }

  private void deployApplication(Application version) {
    cluster.getNodes().forEach(node -> node.setApplication(version));
    restartAllNodes(Duration.ofSeconds(1));
  }

  private List<CompletableFuture<Outcome>> fillInbox(List<String> events) {
    awaitResult(client.getAdmin().pauseKey("item", "key"));
    var outcomes = events.stream().map(event -> submitEvent("key", event)).toList();
    pollUntil("the events are accepted", () -> readKey("key").inboxSize() == events.size());
    return outcomes;
  }

  private InputResult.Status submitSingleEvent(Request.SubmitEvent event) {
    return new RawConnection(cluster, cluster.findLeader(event.partition()).orElseThrow())
        .exchangeRequest(event, Response.Submitted.class)
        .status();
  }

  private long purgeInbox() {
    return awaitResult(client.getAdmin().purgeInbox("item", "key"));
  }

  private void retryKey() {
    awaitResult(client.getAdmin().retryKey("item", "key"));
  }

  /** Runs a purge without the client library, and returns its requests. */
  private List<Request> runPurge(Function<byte[], Request> requestFactory) {
    RawConnection connection = connectToLeader();
    List<Request> requests = new ArrayList<>();
    byte[] pageToken = {};
    do {
      requests.add(requestFactory.apply(pageToken));
      pageToken =
          ((Response.Purged) connection.exchangeRequest(requests.getLast())).nextPageToken();
    } while (pageToken.length > 0);
    return requests;
  }

  private void startClusterThatRejectsEvents() {
    eventHandler =
        (_, event) -> {
          throw new TerminalException(event);
        };
    startCluster();
  }

  private void rejectEvents(int keyCount, String error) {
    createNames("key", keyCount).stream()
        .map(key -> submitEvent(key, error))
        .toList()
        .forEach(this::awaitResult);
  }

  private List<Response.PartitionStatus> readStatuses() {
    return IntStream.range(0, partitionCount)
        .mapToObj(partition -> awaitResult(client.getAdmin().getPartitionStatus(partition)))
        .toList();
  }

  private void assertBacklogIsEmpty() {
    assertThat(readStatuses()).extracting(Response.PartitionStatus::backlogBytes).containsOnly(0L);
  }
}
