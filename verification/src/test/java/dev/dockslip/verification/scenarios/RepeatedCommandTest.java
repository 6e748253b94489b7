package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.api.TerminalException;
import dev.dockslip.client.Admin;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.verification.simulation.kernel.NodeStorage;
import dev.dockslip.verification.simulation.kernel.SimulatedClient;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A command is repeated with its condition after a split or a recovery. */
final class RepeatedCommandTest extends SplitScenario {
  @BeforeEach
  void startFailingCluster() {
    startsConsumer = false;
    eventHandler =
        (_, _) -> {
          throw new TerminalException("rejected");
        };
    startCluster();
  }

  @Test
  void redriveOfAMovedKeySucceedsAndRunsOnce() {
    processEvent(MOVED_KEY, "event");
    long invocationId = listLetters().getFirst().invocationId();
    eventHandler = SimulatedScenario::countAndEmit;
    Function<Admin, CompletableFuture<?>> redrive =
        admin -> admin.redriveDeadLetter(ITEMS.name(), MOVED_KEY, invocationId);
    byte[] condition = readCondition(redrive);
    runCommand(redrive, condition);
    splitAt(MIDDLE_HASH);

    runCommand(redrive, condition);

    assertThat(readCount(MOVED_KEY)).isOne();
  }

  @Test
  void pauseOfAMovedKeyDoesNotUndoALaterRetry() {
    Function<Admin, CompletableFuture<?>> pause = admin -> admin.pauseKey(ITEMS.name(), MOVED_KEY);
    byte[] condition = readCondition(pause);
    runCommand(pause, condition);
    splitAt(MIDDLE_HASH);
    runCommand(pause, condition);
    awaitResult(client.getAdmin().retryKey(ITEMS.name(), MOVED_KEY));

    assertThatThrownBy(() -> runCommand(pause, condition)).hasMessageContaining("has changed");
    assertThat(readKey(MOVED_KEY).paused()).isFalse();
  }

  @Test
  void bulkDiscardDeletesOnlyTheEarlierLettersOfAChild() {
    processEvent(KEPT_KEY, "earlier");
    processEvent(MOVED_KEY, "earlier");
    byte[] condition = readCondition(RepeatedCommandTest::discardAll);
    splitAt(MIDDLE_HASH);
    List<Response.FailedInvocation> earlierLetters = listLetters();
    processEvent(MOVED_KEY, "later");

    runCommand(RepeatedCommandTest::discardAll, condition);

    assertThat(listLetters())
        .singleElement()
        .matches(
            letter ->
                earlierLetters.stream()
                    .noneMatch(earlier -> earlier.invocationId() == letter.invocationId()));
  }

  @Test
  void bulkDiscardDeletesNoLetterFromAfterARecovery() {
    List<NodeStorage> copies = copyStorages(NodeStorage::copyFiles);
    processEvent(KEPT_KEY, "lost");
    byte[] condition = readCondition(RepeatedCommandTest::discardAll);
    runCommand(RepeatedCommandTest::discardAll, condition);
    stopAllNodes();
    restoreNodes(copies, 1, 2, 3);
    client = connectClient(new SimulatedClient(cluster, "later-client"));
    producer = openProducer(ProducerSettings.anonymous());
    processEvent(KEPT_KEY, "later");

    assertThatThrownBy(() -> runCommand(RepeatedCommandTest::discardAll, condition))
        .hasMessageContaining("restored or recovered");
    assertThat(listLetters()).hasSize(1);

    awaitResult(discardAll(client.getAdmin()));
    assertThat(listLetters()).isEmpty();
  }

  private static CompletableFuture<Long> discardAll(Admin admin) {
    return admin.discardDeadLetters("", "");
  }

  private byte[] readCondition(Function<Admin, CompletableFuture<?>> command) {
    return awaitResult(client.getAdmin().readCondition(command));
  }

  private void runCommand(Function<Admin, CompletableFuture<?>> command, byte[] condition) {
    awaitResult(command.apply(client.getAdmin().withCondition(condition)));
  }

  private List<Response.FailedInvocation> listLetters() {
    return awaitResult(client.getAdmin().listDeadLetters(10));
  }
}
