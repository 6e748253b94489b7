package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.MapState;
import dev.dockslip.api.ValueState;
import dev.dockslip.engine.spi.AttemptResult;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A page is bounded by the size at which its reader receives it. */
class ListingSizeTest extends SimulatedScenario {
  private static final int MAX_PAGE_BYTES = 6 << 20;

  /** Its packed form is far smaller than its JSON. */
  record Manifest(int revision, List<LineItem> items) {
    static Manifest create(int revision) {
      return new Manifest(
          revision, IntStream.range(0, 2_000).mapToObj(_ -> new LineItem(false, false)).toList());
    }
  }

  record LineItem(
      boolean requiresTemperatureControlDuringTransport,
      boolean requiresHazardousMaterialDeclaration) {}

  @Test
  void journalPageIsBoundedByItsUnpackedValues() {
    ValueState<Manifest> state = ValueState.of("manifest", Manifest.class);
    eventHandler =
        (context, event) -> context.state(state).set(Manifest.create(Integer.parseInt(event)));
    startCluster();
    createNames("", 60).forEach(event -> processEvent("key", event));

    int recordCount = 0;
    byte[] pageToken = new byte[0];
    do {
      Response.JournalPage page =
          awaitResult(client.getJournalReader().readJournal("item", "key", pageToken, 100));
      assertThat(
              page.records().stream()
                  .mapToInt(record -> record.stateChanges().getFirst().value().length)
                  .sum())
          .as("bytes of the page")
          .isLessThan(MAX_PAGE_BYTES);
      recordCount += page.records().size();
      pageToken = page.nextPageToken();
    } while (pageToken.length > 0);

    assertThat(recordCount).isEqualTo(60);
  }

  @Test
  void mapPageIsBoundedByItsUnpackedValues() {
    MapState<Manifest> state = MapState.of("manifests", Manifest.class);
    eventHandler = (context, event) -> context.state(state).put(event, Manifest.create(0));
    startCluster();
    createNames("entry", 60).forEach(event -> processEvent("key", event));

    Response.MapEntries page =
        connectToLeader()
            .exchangeRequest(
                new Request.ReadMapEntries(0, "item", "key", "manifests", "", 100),
                Response.MapEntries.class);

    assertThat(page.entries().size()).as("entries of 190 KB").isBetween(1, 30);
    assertThat(page.hasMore()).isTrue();
  }

  @Test
  void pageOfPausedKeysIsBoundedByItsErrors() {
    eventHandler = (context, event) -> context.call("charge", PAYMENTS, event);
    paymentPolicy = paymentPolicy.withIdempotencyWindow(Duration.ofSeconds(100));
    var failure = new AttemptResult.Ambiguous("x".repeat(100_000), 0);
    services.responder = _ -> failure;
    startCluster();
    List<String> keys = createNames("key", 80);
    keys.forEach(
        key -> {
          var _ = submitEvent(key, "event");
        });
    keys.forEach(this::waitUntilPaused);

    Response.Failures page =
        connectToLeader()
            .exchangeRequest(
                new Request.ListFailures(0, Request.FailureKind.PAUSED_KEY, new byte[0]),
                Response.Failures.class);

    assertThat(page.failures().stream().mapToInt(entry -> entry.error().length()).sum())
        .as("characters of the page's errors")
        .isLessThan(2 << 20);
    assertThat(awaitResult(client.getAdmin().listPausedKeys(100)))
        .extracting(Response.FailedInvocation::key)
        .containsExactlyInAnyOrderElementsOf(keys);
  }
}
