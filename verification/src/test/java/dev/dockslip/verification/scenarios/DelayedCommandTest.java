package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.api.TerminalException;
import dev.dockslip.client.Admin;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.verification.simulation.kernel.SimulatedClient;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An attempt that the network delays, or that the client repeats, undoes no later command. */
class DelayedCommandTest extends SimulatedScenario {
  private static final String OPERATOR_HOST = "operator";
  private static final Duration DELAY = Duration.ofSeconds(60);

  /** The commands of a second client, whose connections the tests stall. */
  private Admin operator;

  @BeforeEach
  void connectOperator() {
    startCluster();
    operator = connectClient(new SimulatedClient(cluster, OPERATOR_HOST)).getAdmin();
    awaitResult(operator.getPartitionStatus(0));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void delayedAttemptOfASuccessfulPauseDoesNotUndoARetry(int requestIndex) {
    var pause = operator.pauseKey("item", "key");
    delayRequest(requestIndex);
    awaitResult(pause);

    awaitResult(client.getAdmin().retryKey("item", "key"));
    runFor(DELAY);

    assertThat(readKey("key").paused()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void retryThatTimedOutDoesNotUndoALaterPause(int requestIndex) {
    awaitResult(client.getAdmin().pauseKey("item", "key"));
    var retry = operator.retryKey("item", "key");
    delayRequest(requestIndex);
    String leaderHost = findLeader().getHost();
    cluster.getNetwork().blockLink(OPERATOR_HOST, leaderHost);
    assertThatThrownBy(() -> awaitResult(retry)).hasMessageContaining("did not succeed within");

    awaitResult(client.getAdmin().pauseKey("item", "key"));
    cluster.getNetwork().unblockLink(OPERATOR_HOST, leaderHost);
    runFor(DELAY);

    assertThat(readKey("key").paused()).isTrue();
  }

  @Test
  void repeatedPauseDoesNotUndoARetryAcrossAFailover() {
    var pause = operator.pauseKey("item", "key");
    delayResponseOfSecondRequest();
    waitUntilPaused("key");

    awaitResult(client.getAdmin().retryKey("item", "key"));
    failOver();

    assertThatThrownBy(() -> awaitResult(pause))
        .hasMessageContainingAll("superseded", "may have taken effect");
    assertThat(readKey("key").paused()).isFalse();
  }

  @Test
  void discardThatTimedOutKeepsALetterThatFailedAgain() {
    eventHandler =
        (_, _) -> {
          throw new TerminalException("rejected");
        };
    processEvent("key", "event");
    long invocationId = awaitResult(operator.listDeadLetters(1)).getFirst().invocationId();
    var discard = operator.discardDeadLetter("item", "key", invocationId);
    delayRequest(0);
    String leaderHost = findLeader().getHost();
    cluster.getNetwork().blockLink(OPERATOR_HOST, leaderHost);
    assertThatThrownBy(() -> awaitResult(discard)).hasMessageContaining("did not succeed within");
    awaitResult(client.getAdmin().redriveDeadLetter("item", "key", invocationId));

    cluster.getNetwork().unblockLink(OPERATOR_HOST, leaderHost);
    runFor(DELAY);

    assertThat(awaitResult(client.getAdmin().listDeadLetters(1)))
        .as("dead letters after the delayed discard")
        .hasSize(1);
  }

  @Test
  void repeatedRedriveRunsALetterOnceAcrossAFailover() {
    AtomicInteger runCount = new AtomicInteger();
    eventHandler =
        (_, _) -> {
          runCount.incrementAndGet();
          throw new TerminalException("rejected");
        };
    processEvent("key", "event");
    long invocationId = awaitResult(operator.listDeadLetters(1)).getFirst().invocationId();
    var redrive = operator.redriveDeadLetter("item", "key", invocationId);
    delayResponseOfSecondRequest();
    runFor(Duration.ofSeconds(1));
    assertThat(redrive).as("redrive, with %d runs of the handler", runCount.get()).isNotDone();

    failOver();
    awaitResult(redrive);
    runFor(Duration.ofSeconds(10));

    assertThat(runCount).as("runs of the handler").hasValue(2);
  }

  @Test
  void repeatedSkipSucceedsAcrossAFailover() {
    eventHandler =
        (_, _) -> {
          throw new IllegalStateException("poison");
        };
    var _ = submitEvent("key", "event");
    long invocationId = waitUntilPaused("key").openInvocationId();
    CompletableFuture<Void> skip = operator.skipInvocation("item", "key", invocationId);
    delayResponseOfSecondRequest();
    pollUntil("the invocation is skipped", () -> !readKey("key").paused());
    assertThat(skip).isNotDone();

    failOver();

    awaitResult(skip);
    assertThat(awaitResult(operator.listDeadLetters(10))).hasSize(1);
  }

  @Test
  void concurrentCommandsOnOneKeyAllSucceed() {
    Stream.of(operator, operator, client.getAdmin())
        .map(admin -> admin.pauseKey("item", "key"))
        .toList()
        .forEach(this::awaitResult);

    assertThat(readKey("key").paused()).isTrue();
  }

  @Test
  void commandIdIsKeptForADayAndThenDeleted() {
    var pause = new Request.ControlKey(0, "item", "key", Request.KeyAction.PAUSE, 0, 7, 0);
    var retry =
        new Request.ControlKey(
            0, "item", "key", Request.KeyAction.RETRY, 0, 8, Request.UNKNOWN_VERSION);
    assertThat(connectToLeader().exchangeRequest(pause)).isEqualTo(Response.CommandResult.APPLIED);

    setClockOffsets(Duration.ofHours(24).minusMinutes(1));
    assertThat(connectToLeader().exchangeRequest(retry))
        .isEqualTo(new Response.CommandResult(false, 7));

    setClockOffsets(Duration.ofDays(2));
    assertThat(connectToLeader().exchangeRequest(retry))
        .isEqualTo(new Response.CommandResult(false, 0));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void delayedDeletionKeepsASubscriptionThatWasCreatedAgain(int requestIndex) {
    var claim = new Request.Claim(0, LOG.name(), "reports");
    connectToLeader().exchangeRequest(claim, Response.Claimed.class);
    var deletion = operator.deleteSubscription(LOG.name(), "reports");
    delayRequest(requestIndex);
    awaitResult(deletion);

    connectToLeader().exchangeRequest(claim, Response.Claimed.class);
    runFor(DELAY);

    assertThat(readPartitionStatus().subscriptions())
        .extracting(Response.SubscriptionLag::subscription)
        .contains("reports");
  }

  /** Delays the request that reads the version (index 0), or the conditional one (index 1). */
  private void delayRequest(int requestIndex) {
    if (requestIndex == 1) {
      deliverOnlyFirstRequest();
    }
    stallRequests(DELAY);
  }

  private void delayResponseOfSecondRequest() {
    deliverOnlyFirstRequest();
    stallRequests(Duration.ofMillis(200));
    runFor(Duration.ofMillis(100));
    stallResponses(DELAY);
  }

  /** Returns 50 ms before the response arrives. */
  private void deliverOnlyFirstRequest() {
    stallResponses(Duration.ofMillis(100));
    runFor(Duration.ofMillis(50));
  }

  private void stallRequests(Duration duration) {
    stallConnections(OPERATOR_HOST + ">", duration);
  }

  private void stallResponses(Duration duration) {
    stallConnections(">" + OPERATOR_HOST, duration);
  }

  private void stallConnections(String namePart, Duration duration) {
    cluster.getNetwork().getOpenConnections().stream()
        .filter(connection -> connection.toString().contains(namePart))
        .forEach(connection -> connection.stall(duration.toNanos()));
  }
}
