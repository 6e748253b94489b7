package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.TerminalException;
import dev.dockslip.engine.replay.KeyReplay;
import dev.dockslip.engine.replay.ReplayResult;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.verification.simulation.kernel.NodeStorage;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An asynchronous call precedes a synchronous one, and its request changes between the runs. */
class AsyncCallIdTest extends RecoveryScenario {
  private boolean passesCallId = true;
  private int minSuccessfulCount = 3;
  private long invocationId;

  AsyncCallIdTest() {
    startsConsumer = false;
    eventHandler =
        (context, event) -> {
          countAndEmit(context, event);
          if (event.equals("book")) {
            invocationId = context.invocationId();
            int count = context.state(COUNT).orElse(0);
            String callId = context.callAsync("text", TEXTS, "count " + count);
            context.call("pay", PAYMENTS, passesCallId ? callId : "payment");
            if (count < minSuccessfulCount) {
              context.abandonCall("pay");
              throw new TerminalException("handler failure");
            }
          }
        };
  }

  @Test
  void redriveKeepsTheIdThatAJournaledRequestContains() {
    createDeadLetter();
    changeStateAndRedrive();
    failOver();

    changeStateAndRedrive();

    assertThat(readCount("key")).as("processed events").isEqualTo(3);
    assertThat(services.getRequests()).containsExactly(services.getCallIds().getLast(), "count 3");
    assertThat(replayNewestRecords(6)).isEqualTo(new ReplayResult(6, 0, 0, 0, null));
    // The second failure cannot be replayed without the first.
    assertThat(replayNewestRecords(5)).isEqualTo(new ReplayResult(3, 2, 0, 0, null));
  }

  @Test
  void requestThatReadsTheClockKeepsTheIdThatAJournaledRequestContains() {
    eventHandler =
        (context, event) -> {
          context.call("pay", PAYMENTS, context.callAsync("text", TEXTS, "at " + getTrueTime()));
          countAndEmit(context, event);
        };
    startCluster();

    var _ = submitEvent("key", "book");
    runFor(Duration.ofSeconds(1));

    assertThat(readCount("key")).as("processed events").isOne();
    assertThat(services.getRequests()).hasSize(2).startsWith(services.getCallIds().getLast());
  }

  @Test
  void idThatNoRequestContainsIsNotReusedAfterARestore() {
    passesCallId = false;

    redriveBeforeAndAfterRestore();

    assertThat(services.getCallIds()).hasSize(3);
  }

  @Test
  void idThatARequestContainsIsNotReusedAfterARestore() {
    createDeadLetter();

    pauseAtRedriveAfterRestore(/* changesState= */ true);

    assertThat(services.getRequests()).hasSize(2).endsWith("count 2");
    assertThat(services.getAttempts()).hasSize(2);
    assertThat(readCount("key")).as("processed events").isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void redriveKeepsOnlyTheIdsThatJournaledRequestsNeed(boolean reformatsCallId) {
    eventHandler =
        (context, event) -> {
          countAndEmit(context, event);
          if (event.equals("book")) {
            invocationId = context.invocationId();
            int count = context.state(COUNT).orElse(0);
            // The text and the note differ from the first run's, and are equal in both redrives.
            String textId = context.callAsync("text", TEXTS, "text " + (count > 1));
            context.callAsync("fee", TEXTS, "fee " + count);
            String noteId = context.callAsync("note", TEXTS, "note " + (count > 1));
            context.callAsync("charge", TEXTS, "charge " + count);
            context.call("pay", PAYMENTS, textId);
            context.call("link", PAYMENTS, reformatsCallId ? noteId.replace("-", "") : noteId);
            if (count == 1) {
              context.abandonCall("link");
              context.abandonCall("pay");
              throw new TerminalException("handler failure");
            }
          }
        };

    createDeadLetter();
    processEvent("key", "other");

    runRedrivesAroundRestore(/* changesState= */ true);

    assertThat(readCount("key")).as("processed events").isEqualTo(2);
    assertThat(services.getRequests())
        .hasSize(8)
        .contains("fee 3", "charge 3", "fee 2", "charge 2");
    assertThat(services.getCallIds()).as("distinct call ids").hasSize(8);
    assertThat(replayNewestRecords(7)).isEqualTo(new ReplayResult(7, 0, 0, 0, null));
  }

  @Test
  void equalRequestKeepsItsIdAfterARestore() {
    passesCallId = false;
    createDeadLetter();

    runRedrivesAroundRestore(/* changesState= */ false);

    assertThat(readCount("key")).as("processed events").isOne();
    assertThat(services.getRequests()).containsExactly("payment", "count 1");
    assertThat(services.getCallIds()).hasSize(2);
  }

  @Test
  void idThatOnlyALostRedriveHasJournaledIsNotReused() {
    AtomicInteger phase = new AtomicInteger();
    eventHandler =
        (context, _) -> {
          invocationId = context.invocationId();
          String callId = context.callAsync("text", TEXTS, phase.get() == 2 ? "changed" : "text");
          if (phase.get() == 1 || phase.get() == 2) {
            context.call("pay", PAYMENTS, callId);
            context.abandonCall("pay");
          }
          if (phase.get() < 2) {
            throw new TerminalException("handler failure");
          }
        };
    createDeadLetter();
    List<NodeStorage> copies = copyStorages(NodeStorage::copyFiles);
    while (phase.incrementAndGet() < 3) {
      redriveDeadLetter();
    }
    restoreNodes(copies, 1, 2, 3);
    enableCalls();

    redriveDeadLetter();

    assertThat(readKey("key").error()).contains("key retry --force");
    assertThat(services.getCallIds()).as("distinct call ids").hasSameSizeAs(services.getAttempts());
  }

  private void redriveBeforeAndAfterRestore() {
    createDeadLetter();
    runRedrivesAroundRestore(/* changesState= */ true);
    assertThat(services.getRequests()).hasSize(3).endsWith("count 2", "count 1");
  }

  private void runRedrivesAroundRestore(boolean changesState) {
    pauseAtRedriveAfterRestore(changesState);
    awaitResult(client.getAdmin().forceRetryKey(ITEMS.name(), "key"));
    runFor(Duration.ofSeconds(2));
  }

  /** {@code changesState} applies only to the redrive that the restore loses. */
  private void pauseAtRedriveAfterRestore(boolean changesState) {
    List<NodeStorage> copies = copyStorages(NodeStorage::copyFiles);
    minSuccessfulCount = 0;
    if (changesState) {
      processEvent("key", "other");
    }
    redriveDeadLetter();

    restoreNodes(copies, 1, 2, 3);
    enableCalls();
    redriveDeadLetter();
    awaitResult(client.getAdmin().retryKey(ITEMS.name(), "key"));
    assertThat(waitUntilPaused("key").error()).contains("precedes a recovery", "--force");
  }

  private void createDeadLetter() {
    startCluster();
    processEvent("key", "book");
    runFor(Duration.ofSeconds(1));
  }

  private void changeStateAndRedrive() {
    processEvent("key", "other");
    redriveDeadLetter();
  }

  private void redriveDeadLetter() {
    awaitResult(client.getAdmin().redriveDeadLetter(ITEMS.name(), "key", invocationId));
    runFor(Duration.ofSeconds(2));
  }

  private ReplayResult replayNewestRecords(int recordCount) {
    Response.ReplayPage page =
        awaitResult(
            client
                .getJournalReader()
                .readReplayPage(ITEMS.name(), "key", new byte[0], recordCount));
    return KeyReplay.replayRecords(
        client.getPlacement().clusterId(),
        page.firstInvocationTime(),
        application.build(),
        new Response.KeyName(ITEMS.name(), "key"),
        page.records());
  }
}
