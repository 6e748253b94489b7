package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.Codec;
import dev.dockslip.api.TerminalException;
import dev.dockslip.client.Outcome;
import dev.dockslip.client.Producer;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.client.Submission;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A repeated input is answered with its current outcome. */
class RepeatedInputTest extends SimulatedScenario {
  private static final Submission EVENT = Submission.of(ITEMS, "key", "event");

  private boolean rejectsEvents;

  @BeforeEach
  void setHandler() {
    eventHandler =
        (context, event) -> {
          if (rejectsEvents) {
            throw new TerminalException("rejected");
          }
          countAndEmit(context, event);
          context.reply("done");
        };
  }

  @Test
  void redrivenEventIsAcceptedAndThenProcessed() {
    startCluster();
    failAndRedrive(this::submitSingleEvent);
    assertThat(submitSingleEvent().status()).isEqualTo(Outcome.Status.ACCEPTED);

    awaitResult(client.getAdmin().retryKey(ITEMS.name(), "key"));
    assertEmits("key", "event");

    assertThat(submitSingleEvent().decodeReply(Codec.json(String.class))).contains("done");
    assertThat(readCount("key")).isEqualTo(1);
  }

  @Test
  void redrivenEventThatIsPurgedFails() {
    startCluster();
    failAndRedrive(this::submitSingleEvent);

    awaitResult(client.getAdmin().purgeInbox(ITEMS.name(), "key"));

    assertThat(submitSingleEvent().error()).isEqualTo("purged by an operator");
  }

  @Test
  void redriveLeavesTheOutcomeOfAnotherEventWithItsExpiredIdempotencyKey() {
    startCluster();
    rejectsEvents = true;
    submitSingleEvent();
    long invocationId = findDeadLetter();
    setClockOffsets(Duration.ofDays(3));
    Submission other = Submission.of(ITEMS, "key", "other");
    awaitResult(client.submitEvent(other, "id", Duration.ofSeconds(1)));
    rejectsEvents = false;

    awaitResult(client.getAdmin().redriveDeadLetter(ITEMS.name(), "key", invocationId));
    assertEmits("key", "event");

    assertThat(awaitResult(client.submitEvent(other, "id", Duration.ZERO)).status())
        .isEqualTo(Outcome.Status.FAILED);
  }

  @Test
  void redriveLeavesTheOutcomeOfAnEqualEventWithItsExpiredIdempotencyKey() {
    startCluster();
    rejectsEvents = true;
    submitSingleEvent();
    long invocationId = findDeadLetter();
    setClockOffsets(Duration.ofDays(3));
    submitSingleEvent();

    rejectsEvents = false;
    awaitResult(client.getAdmin().redriveDeadLetter(ITEMS.name(), "key", invocationId));

    assertEmits("key", "event");
    assertThat(submitSingleEvent().status()).isEqualTo(Outcome.Status.FAILED);
  }

  @Test
  void redrivenEventIsRememberedWhileItWaitsAndAcrossFailover() {
    startCluster();
    failAndRedrive(this::submitSingleEvent);
    setClockOffsets(Duration.ofDays(3));
    failOver();
    var repeat = client.submitEvent(EVENT, "id", Duration.ofSeconds(30));
    runFor(Duration.ofSeconds(1));

    awaitResult(client.getAdmin().retryKey(ITEMS.name(), "key"));

    assertThat(awaitResult(repeat).decodeReply(Codec.json(String.class))).contains("done");
    assertEmits("key", "event");
  }

  @Test
  void redrivenPositionIsAcceptedAndThenProcessed() {
    startCluster();
    failAndRedrive(this::submitFirstPosition);
    Producer source =
        openProducer(
            ProducerSettings.named("source")
                .withAcknowledgement(ProducerSettings.Acknowledgement.ACCEPTED));
    assertThat(awaitResult(source.trySubmit(EVENT.withPosition(1)).orElseThrow()).status())
        .isEqualTo(Outcome.Status.ACCEPTED);

    awaitResult(client.getAdmin().retryKey(ITEMS.name(), "key"));

    assertThat(submitFirstPosition().status()).isEqualTo(Outcome.Status.PROCESSED);
    assertEmits("key", "event");
  }

  @Test
  void nextInstanceReadsTheFailuresOfSettledPositions() {
    startCluster();
    rejectsEvents = true;
    processEvent("key", "of another producer");
    Producer source = openProducer(ProducerSettings.named("source"));
    int eventCount = nodeSettings.limits().pageRowCount() + 10;
    for (int position = 1; position <= eventCount; position++) {
      var _ = source.trySubmit(EVENT.withPosition(position)).orElseThrow();
    }
    awaitResult(source.closeAsync());

    List<Long> positions = new ArrayList<>();
    awaitResult(
        openProducer(ProducerSettings.named("source"))
            .readEarlierFailures(/* firstPosition= */ 2, (_, position) -> positions.add(position)));

    assertThat(positions)
        .containsExactlyElementsOf(LongStream.rangeClosed(2, eventCount).boxed().toList());
  }

  @Test
  void expiryOfOldRepliesKeepsRecentOnes() {
    eventHandler = (context, event) -> context.reply(Codec.utf8(), event);
    startCluster();

    ProducerSettings settings = ProducerSettings.named("source").withRetainedReplies();
    Producer source = openProducer(settings);

    for (long minute = 1; minute <= 25; minute++) {
      awaitResult(source.trySubmit(EVENT.withPosition(minute)).orElseThrow());
      awaitResult(source.closeAsync());
      runFor(Duration.ofMinutes(1));

      source = openProducer(settings);
      List<Long> positions = new ArrayList<>();
      awaitResult(
          source.readEarlierReplies(minute, minute, (_, position) -> positions.add(position)));
      assertThat(positions).as("reply of the previous minute").containsExactly(minute);
    }
  }

  @Test
  void retainedRepliesOutlastAFailoverAndThenExpire() {
    eventHandler = (context, event) -> context.reply(Codec.utf8(), event);
    startCluster();
    ProducerSettings settings = ProducerSettings.named("source").withRetainedReplies();
    Producer source = openProducer(settings);
    int eventCount = nodeSettings.limits().pageRowCount() + 10;
    for (int position = 1; position <= eventCount; position++) {
      var _ = source.trySubmit(EVENT.withPosition(position)).orElseThrow();
    }
    awaitResult(source.closeAsync());
    failOver();
    runFor(Duration.ofMinutes(9));

    source = openProducer(settings);
    List<Long> positions = new ArrayList<>();
    awaitResult(
        source.readEarlierReplies(2, eventCount - 1, (_, position) -> positions.add(position)));
    assertThat(positions)
        .containsExactlyElementsOf(LongStream.range(2, eventCount).boxed().toList());

    runFor(Duration.ofMinutes(14));
    positions.clear();
    awaitResult(source.readEarlierReplies(1, eventCount, (_, position) -> positions.add(position)));
    assertThat(positions).as("positions after the retention").isEmpty();
  }

  @Test
  void repeatsAreAnsweredAtTheBacklogQuota() {
    startsConsumer = false;
    limitBacklog(100_000);
    startCluster();

    submitSingleEvent();
    submitFirstPosition();
    processEvent("large", createRandomText(200_000));
    assertThat(readPartitionStatus().inputRefusal()).contains("backlog");

    Producer source =
        openProducer(ProducerSettings.named("source").withDeliveryTimeout(Duration.ofSeconds(5)));
    var repeated = source.trySubmit(EVENT.withPosition(1)).orElseThrow();
    var refused = source.trySubmit(EVENT.withPosition(2)).orElseThrow();

    assertThat(awaitResult(repeated).status()).isEqualTo(Outcome.Status.PROCESSED);
    assertThat(awaitResult(refused).isDurable()).isFalse();
    assertThat(submitSingleEvent().status()).isEqualTo(Outcome.Status.PROCESSED);
    assertThat(readCount("key")).isEqualTo(2);
  }

  @Test
  void waitingRepeatsGetNoMoreRepliesThanResponseMemoryHolds() {
    String reply = "x".repeat(500_000);
    eventHandler = (context, _) -> context.reply(reply);
    startCluster();
    awaitResult(client.getAdmin().pauseKey(ITEMS.name(), "key"));
    var outcomes =
        Stream.generate(() -> client.submitEvent(EVENT, "id", Duration.ofSeconds(30)))
            .limit(200)
            .toList();
    runFor(Duration.ofSeconds(1));

    awaitResult(client.getAdmin().retryKey(ITEMS.name(), "key"));

    List<Outcome> results = outcomes.stream().map(this::awaitResult).toList();
    assertThat(results).allMatch(Outcome::isDurable);
    assertThat(results.stream().filter(outcome -> outcome.reply() != null).count() * reply.length())
        .as("bytes of replies")
        .isBetween(1L, 65L << 20);
  }

  private void failAndRedrive(Supplier<Outcome> submission) {
    rejectsEvents = true;
    assertThat(submission.get().status()).isEqualTo(Outcome.Status.FAILED);
    rejectsEvents = false;
    awaitResult(client.getAdmin().pauseKey(ITEMS.name(), "key"));
    awaitResult(client.getAdmin().redriveDeadLetter(ITEMS.name(), "key", findDeadLetter()));
  }

  private long findDeadLetter() {
    return awaitResult(client.getAdmin().listDeadLetters(1)).getFirst().invocationId();
  }

  private Outcome submitSingleEvent() {
    return awaitResult(client.submitEvent(EVENT, "id", Duration.ofSeconds(1)));
  }

  /** Leaves the new instance open, so that the resume position stays 0. */
  private Outcome submitFirstPosition() {
    return awaitResult(
        openProducer(ProducerSettings.named("source"))
            .trySubmit(EVENT.withPosition(1))
            .orElseThrow());
  }
}
