package dev.dockslip.verification.scenarios;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.client.Outcome;
import dev.dockslip.client.Producer;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.client.Submission;
import dev.dockslip.protocol.FormatVersions;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.testsupport.ExpectedFailure;
import dev.dockslip.verification.simulation.kernel.SimulatedClient;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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
  void anotherEventInAnotherPartitionIsAConflictAfterACrash() {
    startPartitionsAtCurrentFormat();
    expectConflictInAnotherPartitionAfterACrash();
  }

  @Test
  @ExpectedFailure(bugs = "CONN2-F7", message = "expected: CONFLICT.*but was: PROCESSED")
  void anotherEventInAnotherPartitionIsAConflictAtFormat4() {
    partitionCount = 3;
    startClusterAtFormat(4);
    expectConflictInAnotherPartitionAfterACrash();
  }

  private void expectConflictInAnotherPartitionAfterACrash() {
    String otherKey = findKeyOutsidePartitionOf("key-1");
    SimulatedClient process = new SimulatedClient(cluster, "crashing");
    awaitResult(submitPosition(awaitResult(connectClient(process).openProducerAsync(SETTINGS)), 1));
    process.kill();
    Producer successor = openProducer(SETTINGS);
    assertThat(successor.getResumePosition()).isZero();

    var outcome = submitToKey(successor, otherKey, 1);
    var flush = successor.flushAsync();
    var next = submitToKey(successor, otherKey, 2);

    assertThat(awaitResult(outcome).status()).isEqualTo(Outcome.Status.CONFLICT);
    assertThatThrownBy(() -> awaitResult(flush))
        .hasMessageContaining("position 1 was used for another event");
    assertThat(awaitResult(next).status()).isEqualTo(Outcome.Status.PROCESSED);
    awaitResult(successor.closeAsync());
    assertThat(readCount(otherKey)).isEqualTo(1);
  }

  /** The first instance leaves out the even positions, and a paused key keeps it from settling. */
  @ParameterizedTest
  @ValueSource(ints = {20, 40_000})
  void onlyThePositionsThatAnotherPartitionHoldsAreConflicts(int positionCount) {
    eventHandler =
        (context, event) -> {
          if (context.key().equals("key-1")) {
            throw new IllegalStateException("key-1 stays busy");
          }
          context.state(COUNT).set(context.state(COUNT).orElse(0) + 1);
        };
    startPartitionsAtCurrentFormat();
    String otherKey = findKeyOutsidePartitionOf("key-1");
    Producer first = openProducer(SETTINGS);
    for (long position = 1; position < positionCount; position += 2) {
      var _ = submitToKey(first, "key-1", position);
    }
    runFor(Duration.ofSeconds(5));
    Producer successor = openProducer(SETTINGS);
    assertThat(successor.getResumePosition()).isZero();
    assertThat(successor.getHighestPosition()).isEqualTo(positionCount - 1);

    var outcomes =
        LongStream.rangeClosed(1, positionCount)
            .mapToObj(position -> submitToKey(successor, otherKey, position))
            .toList();

    for (int index = 0; index < positionCount; index++) {
      assertThat(awaitResult(outcomes.get(index)).status())
          .as("position %d", index + 1)
          .isEqualTo(index % 2 == 0 ? Outcome.Status.CONFLICT : Outcome.Status.PROCESSED);
    }
    assertThat(readCount(otherKey)).isEqualTo(positionCount / 2);
  }

  /** Such an input is one that a recovery has lost from the other side of a split. */
  @Test
  void partitionDoesNotReportTheSameEventAsAConflict() {
    startCluster();
    Producer first = openProducer(SETTINGS);
    submitRange(first, 1, 2);
    openProducer(SETTINGS);

    var inputs =
        LongStream.of(1, 2)
            .mapToObj(
                position ->
                    new Request.ComparedInput(
                        position, ITEMS.name(), "key-1", "event-1".getBytes(UTF_8)))
            .toList();
    Response.Positions conflicts =
        connectToLeader()
            .exchangeRequest(
                new Request.CompareInputs(0, "source", inputs), Response.Positions.class);

    assertThat(conflicts.positions()).containsExactly(2L);
  }

  @Test
  void inputThatAwaitsItsCheckIsNotAppliedIfTheProducerFails() {
    startPartitionsAtCurrentFormat();
    awaitResult(submitPosition(openProducer(SETTINGS), 1));
    Producer successor = openProducer(SETTINGS.withDeliveryTimeout(Duration.ofSeconds(1)));
    cluster.getNodes().forEach(SimulatedNode::losePower);

    Outcome outcome = awaitResult(submitToKey(successor, findKeyOutsidePartitionOf("key-1"), 1));

    assertThat(outcome.status()).isEqualTo(Outcome.Status.NOT_APPLIED);
    assertThat(outcome.error()).contains("has not reported the positions of earlier instances");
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

  private void startPartitionsAtCurrentFormat() {
    partitionCount = 4;
    startCluster();
    waitUntil(
        "the client knows the current format",
        () -> client.getPlacement().formatVersion() == FormatVersions.MAX);
  }

  private String findKeyOutsidePartitionOf(String usedKey) {
    var placement = client.getPlacement();
    return createNames("key-", KEY_COUNT).stream()
        .filter(key -> placement.findPartition(key).id() != placement.findPartition(usedKey).id())
        .findFirst()
        .orElseThrow();
  }

  private static CompletableFuture<Outcome> submitToKey(
      Producer source, String key, long position) {
    return source
        .trySubmit(Submission.of(ITEMS, key, "other").withPosition(position))
        .orElseThrow();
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
