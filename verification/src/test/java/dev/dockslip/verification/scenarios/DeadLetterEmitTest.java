package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.Output;
import dev.dockslip.api.TerminalException;
import dev.dockslip.protocol.message.Response;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Without a subscription, the emits of dead letters are released with their letters. */
class DeadLetterEmitTest extends SimulatedScenario {
  private List<Response.FailedInvocation> letters;

  @BeforeEach
  void createLetters() {
    eventHandler =
        (_, _) -> {
          throw new TerminalException("rejected");
        };
    startCluster();
    createNames("key-", 3).forEach(key -> processEvent(key, "event"));
    letters = awaitResult(client.getAdmin().listDeadLetters(10));
    eventHandler = (_, _) -> {};
  }

  @Test
  void emitsAreKeptFromTheOldestRemainingLetter() {
    redriveLetter(0);
    discardLetter(2);
    assertThat(countKeptEmits()).isEqualTo(2);

    failOver();
    discardLetter(1);

    assertThat(countKeptEmits()).isZero();
    assertThat(readPartitionStatus().backlogBytes()).isZero();
  }

  @Test
  void subscriptionKeepsTheEmitsOfRemovedLetters() {
    awaitResult(client.getManualConsumer(Output.DEAD_LETTERS, "audit").claimPartition(0));

    redriveLetter(0);
    discardLetter(1);
    discardLetter(2);

    assertThat(countKeptEmits()).isEqualTo(3);
    assertThat(readPartitionStatus().backlogBytes()).isPositive();
  }

  private void redriveLetter(int index) {
    Response.FailedInvocation letter = letters.get(index);
    awaitResult(
        client.getAdmin().redriveDeadLetter(ITEMS.name(), letter.key(), letter.invocationId()));
  }

  private void discardLetter(int index) {
    Response.FailedInvocation letter = letters.get(index);
    awaitResult(
        client.getAdmin().discardDeadLetter(ITEMS.name(), letter.key(), letter.invocationId()));
  }

  private long countKeptEmits() {
    runFor(Duration.ofSeconds(1));
    return readPartitionStatus().subscriptions().stream()
        .filter(lag -> lag.output().equals(Output.DEAD_LETTERS.name()))
        .mapToLong(Response.SubscriptionLag::emitCount)
        .sum();
  }
}
