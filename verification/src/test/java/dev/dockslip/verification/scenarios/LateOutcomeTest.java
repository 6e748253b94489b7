package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.protocol.message.Input;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Outcomes that a partition does not send as notifications are found by queries. */
class LateOutcomeTest extends SimulatedScenario {
  private static final byte[] PAYLOAD = {'x'};

  @Test
  void producersWithWaitingInputsStayWithinTheirMemoryBudget() {
    nodeSettings = nodeSettings.withMaxBufferBytes(1 << 20);
    startCluster();
    awaitResult(client.getAdmin().pauseKey(ITEMS.name(), "key"));
    RawConnection connection = connectToLeader();
    List<String> names = createNames("anonymous-", 500);
    for (String name : names) {
      connection.exchangeRequest(
          new Request.OpenProducer(0, name, 1, 1), Response.ProducerOpened.class);
      connection.exchangeRequest(createBatch(name, 0), Response.Produced.class);
    }

    awaitResult(client.getAdmin().retryKey(ITEMS.name(), "key"));
    pollUntil("all inputs are processed", () -> readCount("key") == names.size());

    assertThat(
            connection.getNotifications().stream()
                .filter(Response.InputsCompleted.class::isInstance)
                .count())
        .as("producers that were kept in 3%% of 1 MiB")
        .isBetween(1L, 100L);
    for (String name : names) {
      assertThat(
              connection.exchangeRequest(createBatch(name, 1), Response.Produced.class).results())
          .isEmpty();
    }
  }

  @Test
  void repliesThatExceedOneAnswerAreQueriedWithoutDelay() {
    String reply = "x".repeat(900_000);
    eventHandler =
        (context, event) -> {
          countAndEmit(context, event);
          context.reply(reply);
        };
    startCluster();
    awaitResult(client.getAdmin().pauseKey(ITEMS.name(), "key"));
    var outcomes =
        createNames("event-", 60).stream().map(event -> submitEvent("key", event)).toList();
    runFor(Duration.ofSeconds(1));
    // A batch on another connection takes the notifications there.
    connectToLeader()
        .exchangeRequest(
            new Request.Produce(0, "main", 1, 0, 0, List.of()), Response.Produced.class);
    awaitResult(client.getAdmin().retryKey(ITEMS.name(), "key"));
    pollUntil("all inputs are processed", () -> readCount("key") == outcomes.size());

    runFor(Duration.ofSeconds(15));

    assertThat(outcomes.stream().filter(outcome -> !outcome.isDone()).count())
        .as("outcomes not done")
        .isZero();
    awaitProcessed(outcomes);
  }

  private static Request.Produce createBatch(String name, long previousPosition) {
    return new Request.Produce(
        0, name, 1, previousPosition, 0, List.of(new Input(1, ITEMS.name(), "key", PAYLOAD)));
  }
}
