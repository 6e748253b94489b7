package dev.dockslip.verification.scenarios;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.TerminalException;
import dev.dockslip.client.Outcome;
import dev.dockslip.client.Producer;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.protocol.message.ErrorCode;
import dev.dockslip.protocol.message.Input;
import dev.dockslip.protocol.message.InputResult;
import dev.dockslip.protocol.message.InputResult.Status;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Each input is applied once, whether a producer's position or an idempotency key identifies it.
 */
class DeduplicationTest extends SimulatedScenario {
  @Test
  void lostAcknowledgementWithRefusedRetryIsUnknownAndSafeToResend() {
    startCluster();
    ProducerSettings settings =
        ProducerSettings.named("source").withDeliveryTimeout(Duration.ofSeconds(5));
    Producer first = openProducer(settings);
    SimulatedNode leader = findLeader();
    cluster.getNetwork().blockLink(leader.getHost(), CLIENT_HOST);

    var outcome = first.submit(ITEMS, "key", "event", 7);
    waitUntil("the input has committed", () -> consumer.getEmitCount() == 1);
    cluster.getNodes().forEach(node -> node.setDiskSpaceLow(true));
    leader.losePower();

    assertThat(awaitResult(outcome).status()).isEqualTo(Outcome.Status.UNKNOWN);
    cluster.getNodes().forEach(node -> node.setDiskSpaceLow(false));
    awaitProcessed(List.of(openProducer(settings).submit(ITEMS, "key", "event", 7)));
    assertEmits("key", "event");
  }

  @Test
  void newEpochLearnsTheCommittedPositionAndFencesTheOldOne() {
    startCluster();
    openNamedProducer("source", 1);
    connectToLeader().exchangeRequest(createBatch("source", 1, 0, 7), Response.Produced.class);
    failOver();

    Response.ProducerState opened = openNamedProducer("source", 2);

    assertThat(List.of(opened.epoch(), opened.lastPosition(), opened.settledPosition()))
        .containsExactly(2L, 7L, 0L);
    connectToLeader()
        .assertRefused(createBatch("source", 1, 7, 8), ErrorCode.FENCED, "superseded by epoch 2");
    connectToLeader()
        .assertRefused(createBatch("source", 2, 8, 9), ErrorCode.POSITION_GAP, "accepted only 7");
    assertEmits("key", "event 7");
  }

  @Test
  void duplicateOfAnInputInTheInboxIsAcceptedNotProcessed() {
    startCluster();
    awaitResult(client.getAdmin().pauseKey("item", "key"));
    openNamedProducer("source", 1);
    Request batch = createBatch("source", 1, 0, 1);
    connectToLeader().exchangeRequest(batch, Response.Produced.class);
    failOver();

    assertThat(connectToLeader().exchangeRequest(batch, Response.Produced.class).results())
        .extracting(InputResult::status)
        .containsExactly(Status.ACCEPTED);

    awaitResult(client.getAdmin().retryKey("item", "key"));
    assertEmits("key", "event 1");
    assertThat(connectToLeader().exchangeRequest(batch, Response.Produced.class).results())
        .isEmpty();
  }

  @Test
  void deduplicationAndUniqueIdsSurviveTheDeletionOfTheKey() {
    eventHandler =
        (context, event) -> {
          context.call("hold", PAYMENTS, "same request");
          context.emit(LOG, event);
          context.deleteKey();
        };
    startCluster();
    openNamedProducer("source", 1);

    for (int count = 0; count < 2; count++) {
      connectToLeader().exchangeRequest(createBatch("source", 1, 0, 1), Response.Produced.class);
      submitOnce("id", "single event");
      failOver();
    }

    assertEmits("key", "event 1", "single event");
    assertThat(services.getCallIds()).hasSize(2);
  }

  @Test
  void idleEphemeralProducerExpiresAfterADayAndNamedOneNever() {
    startCluster();
    openAnonymousProducer("ephemeral");
    openNamedProducer("named", 1);
    for (String name : List.of("ephemeral", "named")) {
      connectToLeader().exchangeRequest(createBatch(name, 1, 0, 1), Response.Produced.class);
    }

    setClockOffsets(Duration.ofHours(23));
    runFor(Duration.ofSeconds(65));
    connectToLeader().exchangeRequest(createBatch("ephemeral", 1, 0, 1), Response.Produced.class);
    setClockOffsets(Duration.ofDays(2));
    runFor(Duration.ofSeconds(65));

    connectToLeader()
        .assertRefused(
            createBatch("ephemeral", 1, 0, 1), ErrorCode.UNKNOWN_PRODUCER, "has expired");
    connectToLeader().exchangeRequest(createBatch("named", 1, 0, 1), Response.Produced.class);
    assertThat(readCount("key")).isEqualTo(2);
  }

  @Test
  void inputOfAnExpiredProducerStillRunsFromTheInbox() {
    startCluster();
    awaitResult(client.getAdmin().pauseKey("item", "key"));
    openAnonymousProducer("ephemeral");
    connectToLeader().exchangeRequest(createBatch("ephemeral", 1, 0, 1), Response.Produced.class);
    setClockOffsets(Duration.ofHours(25));
    runFor(Duration.ofSeconds(65));

    awaitResult(client.getAdmin().retryKey("item", "key"));

    assertEmits("key", "event 1");
    connectToLeader()
        .assertRefused(
            createBatch("ephemeral", 1, 0, 1), ErrorCode.UNKNOWN_PRODUCER, "has expired");
  }

  @Test
  void idempotencyKeyReturnsTheFirstOutcomeAcrossFailover() {
    eventHandler =
        (context, event) -> {
          countAndEmit(context, event);
          if (event.equals("invalid")) {
            throw new TerminalException("rejected");
          }
          context.reply(context.state(COUNT).orElse(0));
        };
    startCluster();
    submitOnce("first", "event");
    submitOnce("second", "event");
    submitOnce("third", "invalid");
    failOver();

    assertThat(submitOnce("first", "event").detail()).asString(UTF_8).isEqualTo("1");
    assertThat(submitOnce("second", "event").detail()).asString(UTF_8).isEqualTo("2");
    assertThat(submitOnce("third", "invalid").status()).isEqualTo(Status.FAILED);
    connectToLeader()
        .assertRefused(
            createSubmission("first", "other event"),
            ErrorCode.CONFLICT,
            "already used for a different event");
    assertEmits("key", "event", "event");
    assertThat(awaitResult(client.getAdmin().listDeadLetters(10))).hasSize(1);
  }

  @Test
  void eventFollowsAnAcceptedPredecessorOfItsKeyAcrossFailover() {
    startCluster();
    Request second =
        new Request.SubmitEvent(
            0, "item", "key", "2", List.of("1"), "second".getBytes(UTF_8), 0, null, 0);
    connectToLeader()
        .exchangeRequest(
            new Request.SubmitEvent(0, "item", "other", "1", new byte[1], 0),
            Response.Submitted.class);
    connectToLeader().assertRefused(second, ErrorCode.PREDECESSOR_MISSING, "idempotency key '1'");

    awaitResult(client.getAdmin().pauseKey("item", "key"));
    assertThat(submitOnce("1", "first").status()).isEqualTo(Status.ACCEPTED);
    failOver();
    connectToLeader().exchangeRequest(second, Response.Submitted.class);
    awaitResult(client.getAdmin().retryKey("item", "key"));

    assertEmits("key", "first", "second");
  }

  @Test
  void eventNeedsEveryPredecessorThatItNames() {
    startCluster();
    submitOnce("2", "stored");
    Request last = createEventAfter(List.of("1", "2"));
    connectToLeader().assertRefused(last, ErrorCode.PREDECESSOR_MISSING, "idempotency key '1'");
    connectToLeader()
        .assertRefused(
            createEventAfter(Collections.nCopies(65, "2")),
            ErrorCode.INVALID_REQUEST,
            "the limit is 64");

    submitOnce("1", "first");
    connectToLeader().exchangeRequest(last, Response.Submitted.class);

    assertEmits("key", "stored", "first", "last");
  }

  private static Request createEventAfter(List<String> previousKeys) {
    return new Request.SubmitEvent(
        0, "item", "key", "3", previousKeys, "last".getBytes(UTF_8), 0, null, 0);
  }

  @Test
  void everySenderOfAWaitingEventGetsItsOutcome() {
    startCluster();
    awaitResult(client.getAdmin().pauseKey("item", "key"));
    assertThat(submitOnce("id", "event").status()).isEqualTo(Status.ACCEPTED);
    RawConnection connection = connectToLeader();
    List<Long> requestIds =
        IntStream.range(0, 2)
            .mapToObj(_ -> connection.sendRequest(createSubmission("id", "event")))
            .toList();
    runFor(Duration.ofMillis(100));

    awaitResult(client.getAdmin().retryKey("item", "key"));

    assertThat(requestIds)
        .map(id -> ((Response.Submitted) connection.awaitResponse(id)).status())
        .containsExactly(Status.PROCESSED, Status.PROCESSED);
    assertEmits("key", "event");
  }

  @Test
  void idempotencyKeyIsKeptForAtLeast24AndAtMost48Hours() {
    startCluster();
    submitOnce("id", "event");

    setClockOffsets(Duration.ofDays(1));
    failOver();
    submitOnce("id", "event");
    assertThat(readCount("key")).isEqualTo(1);

    setClockOffsets(Duration.ofDays(2));
    submitOnce("id", "event");
    assertThat(readCount("key")).isEqualTo(2);
  }

  @Test
  void idempotencyKeyOfAWaitingEventOutlivesTheWindow() {
    startCluster();
    awaitResult(client.getAdmin().pauseKey("item", "key"));
    submitOnce("id", "event");

    setClockOffsets(Duration.ofDays(3));
    assertThat(submitOnce("id", "event").status()).isEqualTo(Status.ACCEPTED);
    awaitResult(client.getAdmin().retryKey("item", "key"));

    assertEmits("key", "event");
    assertThat(submitOnce("id", "event").status()).isEqualTo(Status.PROCESSED);
    assertThat(readCount("key")).isEqualTo(1);
  }

  private void openAnonymousProducer(String name) {
    connectToLeader()
        .exchangeRequest(new Request.OpenProducer(0, name, 0, 1), Response.ProducerOpened.class);
  }

  /** Opens the instance with {@code epoch}, which follows the previous one. */
  private Response.ProducerState openNamedProducer(String name, long epoch) {
    return connectToLeader()
        .exchangeRequest(
            new Request.OpenNamedProducer(0, name, 0, epoch - 1, epoch, false, false),
            Response.ProducerState.class);
  }

  private Response.Submitted submitOnce(String idempotencyKey, String event) {
    return connectToLeader()
        .exchangeRequest(createSubmission(idempotencyKey, event), Response.Submitted.class);
  }

  private static Request createSubmission(String idempotencyKey, String event) {
    return new Request.SubmitEvent(0, "item", "key", idempotencyKey, event.getBytes(UTF_8), 1_000);
  }

  private static Request createBatch(
      String name, long epoch, long previousPosition, long position) {
    Input input = new Input(position, "item", "key", ("event " + position).getBytes(UTF_8));
    return new Request.Produce(0, name, epoch, previousPosition, 0, List.of(input));
  }
}
