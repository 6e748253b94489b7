package dev.dockslip.verification.scenarios;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.client.Outcome;
import dev.dockslip.client.Producer;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.client.Submission;
import dev.dockslip.testsupport.ExpectedFailure;
import dev.dockslip.verification.simulation.kernel.SimulatedClient;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An input under a used position counts as durable only if it is the event of that position. */
class ReusedPositionTest extends SimulatedScenario {
  private static final ProducerSettings SETTINGS = ProducerSettings.named("source");
  private static final int KEY_COUNT = 16;

  @ParameterizedTest
  @CsvSource({
    "key-1, other, true",
    "key-1, other, false",
    "key-2, event-1, true",
    "key-3, event-1, true",
    "key-4, event-1, true",
    "key-5, event-1, true"
  })
  void anotherEventIsAConflict(String key, String event, boolean isSettled) {
    partitionCount = 4;
    startCluster();
    Producer first = openProducer(SETTINGS);
    awaitResult(submitPosition(first, 1));
    if (isSettled) {
      awaitResult(first.closeAsync());
    }

    Producer second = openProducer(SETTINGS);
    var outcome = second.trySubmit(Submission.of(ITEMS, key, event).withPosition(1)).orElseThrow();
    var flush = second.flushAsync();

    assertThatThrownBy(() -> awaitResult(flush))
        .hasMessageContaining("position 1 was used for another event");
    assertThat(outcome.resultNow().status()).isEqualTo(Outcome.Status.CONFLICT);
    assertThat(outcome.resultNow().isDurable()).isFalse();
    var next = second.trySubmit(Submission.of(ITEMS, key, "next").withPosition(2)).orElseThrow();
    assertThat(awaitResult(next).status()).isEqualTo(Outcome.Status.PROCESSED);
    assertThat(readCount(key)).isEqualTo(key.equals("key-1") ? 2 : 1);
  }

  @Test
  @ExpectedFailure(bugs = "CONN2-F7", message = "expected: CONFLICT.*but was: PROCESSED")
  void anotherEventInAnotherPartitionIsAConflictAfterACrash() {
    partitionCount = 4;
    startCluster();
    int usedPartition = cluster.getPlacement().findPartition("key-1").id();
    String otherKey =
        createNames("key-", KEY_COUNT).stream()
            .filter(key -> cluster.getPlacement().findPartition(key).id() != usedPartition)
            .findFirst()
            .orElseThrow();
    SimulatedClient process = new SimulatedClient(cluster, "crashing");
    awaitResult(submitPosition(awaitResult(connectClient(process).openProducerAsync(SETTINGS)), 1));
    process.kill();
    Producer successor = openProducer(SETTINGS);
    assertThat(successor.getResumePosition()).isZero();

    var outcome =
        successor.trySubmit(Submission.of(ITEMS, otherKey, "other").withPosition(1)).orElseThrow();

    assertThat(awaitResult(outcome).status()).isEqualTo(Outcome.Status.CONFLICT);
  }

  @Test
  void skippedPositionIsAConflict() {
    startCluster();
    Producer first = openProducer(SETTINGS);
    awaitResult(submitPosition(first, 1));
    awaitResult(submitPosition(first, 3));

    assertThat(awaitResult(submitPosition(openProducer(SETTINGS), 2)).status())
        .isEqualTo(Outcome.Status.CONFLICT);
  }

  @Test
  void resendWithOtherBatchBoundariesReportsOnlyTheChangedEvent() {
    partitionCount = 4;
    startCluster();
    Producer first = openProducer(SETTINGS);
    for (long position = 1; position <= 6000; position += 1500) {
      submitRange(first, position, position + 1499);
    }
    awaitResult(first.closeAsync());
    restartAllNodes(Duration.ofSeconds(1));

    Producer second = openProducer(SETTINGS);
    assertThat(submitRange(second, 700, 3999)).containsOnly(Outcome.Status.ACCEPTED);
    var changed = second.trySubmit(createEvent(4000 + KEY_COUNT).withPosition(4000)).orElseThrow();
    List<Outcome.Status> rest = submitRange(second, 4001, 6400);

    assertThat(changed.resultNow().status()).isEqualTo(Outcome.Status.CONFLICT);
    assertThat(rest.subList(0, 2000)).containsOnly(Outcome.Status.ACCEPTED);
    assertThat(rest.subList(2000, 2400)).containsOnly(Outcome.Status.PROCESSED);
    assertThat(readCount("key-0")).isEqualTo(6400 / KEY_COUNT);
  }

  @Test
  void checksumsAreKeptForTheFirstAndTheLatestPositions() {
    eventHandler = (_, _) -> {};
    startCluster();
    Producer first = openProducer(SETTINGS);
    long lastPosition = 450_000;
    for (long position = 1; position <= lastPosition; position += 10_000) {
      submitRange(first, position, position + 9_999);
    }
    awaitResult(first.closeAsync());

    Producer second = openProducer(SETTINGS);
    assertThat(submitRange(second, 1, 50_000)).containsOnly(Outcome.Status.ACCEPTED);
    Outcome dropped = awaitResult(submitPosition(second, 150_000));
    assertThat(dropped.status()).isEqualTo(Outcome.Status.POSITION_USED);
    assertThat(dropped.isDurable()).isFalse();
    assertThat(submitRange(second, lastPosition - 50_000, lastPosition))
        .containsOnly(Outcome.Status.ACCEPTED);
    awaitResult(second.closeAsync());
  }

  @Test
  void fencedInstanceDoesNotReportAnUncomparedInputAsAccepted() {
    startCluster();
    awaitResult(submitPosition(openProducer(SETTINGS), 1));
    Producer fenced = openProducer(SETTINGS);
    openProducer(SETTINGS);

    var outcome = fenced.trySubmit(createEvent(2).withPosition(1)).orElseThrow();

    assertThat(awaitResult(outcome).status()).isEqualTo(Outcome.Status.POSITION_USED);
  }

  @Test
  void nextInstanceReadsTheLatestToken() {
    partitionCount = 4;
    startCluster();
    Producer first = openProducer(SETTINGS);
    assertThat(first.findToken()).isEmpty();
    awaitResult(first.advancePosition(0, "first".getBytes(UTF_8)));
    awaitResult(first.advancePosition(0, "second".getBytes(UTF_8)));
    awaitResult(first.advancePosition(5));
    restartAllNodes(Duration.ofSeconds(1));

    Producer second = openProducer(SETTINGS);
    assertThat(second.findToken().orElseThrow()).asString(UTF_8).isEqualTo("second");
    awaitResult(second.advancePosition(5, "third".getBytes(UTF_8)));
    assertThatThrownBy(() -> awaitResult(first.advancePosition(9, "fenced".getBytes(UTF_8))))
        .hasMessageContaining("superseded");

    assertThat(openProducer(SETTINGS).findToken().orElseThrow()).asString(UTF_8).isEqualTo("third");
  }

  private List<Outcome.Status> submitRange(Producer source, long firstPosition, long lastPosition) {
    List<CompletableFuture<Outcome>> outcomes =
        LongStream.rangeClosed(firstPosition, lastPosition)
            .mapToObj(position -> submitPosition(source, position))
            .toList();
    return outcomes.stream().map(outcome -> awaitResult(outcome).status()).toList();
  }

  private static CompletableFuture<Outcome> submitPosition(Producer source, long position) {
    return source.trySubmit(createEvent(position).withPosition(position)).orElseThrow();
  }

  private static Submission createEvent(long number) {
    return Submission.of(ITEMS, "key-" + number % KEY_COUNT, "event-" + number);
  }
}
