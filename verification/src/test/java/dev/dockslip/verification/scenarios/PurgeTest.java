package dev.dockslip.verification.scenarios;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.api.Application;
import dev.dockslip.api.Codec;
import dev.dockslip.api.Output;
import dev.dockslip.api.TerminalException;
import dev.dockslip.client.Admin;
import dev.dockslip.client.Outcome;
import dev.dockslip.engine.spi.AttemptResult;
import dev.dockslip.protocol.message.InputResult;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Bulk deletions free what they name, page by page, and nothing that has arrived since. */
class PurgeTest extends SimulatedScenario {
  private static final Output<String> LEGACY = new Output<>("legacy", Codec.utf8());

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
    RawConnection connection = connectToLeader();
    var event = new Request.SubmitEvent(0, "item", "key", "id", "single".getBytes(UTF_8), 0);
    connection.exchangeRequest(event);

    assertThat(purgeInbox()).isEqualTo(1);
    retryKey();

    assertThat(((Response.Submitted) connection.exchangeRequest(event)).status())
        .isEqualTo(InputResult.Status.FAILED);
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

  @Test
  void deadLettersAreDiscardedByKeyTypeAndError() {
    partitionCount = 2;
    startClusterThatRejectsEvents();
    rejectEvents(3_000, "obsolete");
    rejectEvents(10, "valuable");
    Admin admin = client.getAdmin();

    assertThat(awaitResult(admin.discardDeadLetters("other", ""))).isZero();
    assertThat(awaitResult(admin.discardDeadLetters("item", "obsolete"))).isEqualTo(3_000);
    assertThat(awaitResult(admin.listDeadLetters(100)))
        .hasSize(10)
        .allMatch(letter -> letter.error().contains("valuable"));
    assertThat(awaitResult(admin.discardDeadLetters("", ""))).isEqualTo(10);
    assertThat(awaitResult(admin.discardEmits("dead-letters"))).isEqualTo(3_010);

    assertBacklogIsEmpty();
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
