package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.Application;
import dev.dockslip.api.Context;
import dev.dockslip.api.FailurePolicy;
import dev.dockslip.api.KeyedHandler;
import dev.dockslip.api.TerminalException;
import dev.dockslip.api.ValueState;
import dev.dockslip.engine.spi.AttemptResult;
import dev.dockslip.protocol.message.Response;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What follows a run that ends before it has reached all journaled calls of its invocation. */
class UnreplayedCallTest extends SimulatedScenario {
  private static final AttemptResult REFUSAL = new AttemptResult.Definite(402, new byte[0]);

  UnreplayedCallTest() {
    failurePolicy = new FailurePolicy(2, Duration.ofMillis(10), FailurePolicy.Action.DEAD_LETTER);
    eventHandler = UnreplayedCallTest::placeHold;
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void failureBeforeASuccessfulCallPausesTheKey(boolean isTerminal) {
    startCall();

    eventHandler =
        (_, _) -> {
          throw isTerminal
              ? new TerminalException("invalid")
              : new IllegalStateException("invalid");
        };

    assertThat(waitUntilPaused("key").error())
        .contains("invalid", services.getCallIds().getFirst());
    assertThat(listDeadLetters()).isEmpty();
    eventHandler = UnreplayedCallTest::placeHold;
    awaitResult(client.getAdmin().retryKey(ITEMS.name(), "key"));
    assertEmits("key", "answer 0");
  }

  @Test
  void failureBeforeARefusedCallIsADeadLetter() {
    services.responder = _ -> REFUSAL;
    startCall();

    eventHandler = (_, _) -> throwTerminalException();

    waitForDeadLetter();
    assertThat(readKey("key").paused()).isFalse();
  }

  @Test
  void redriveMayOmitARefusedCall() {
    services.responder = _ -> REFUSAL;
    startCall();
    waitForDeadLetter();

    eventHandler = (context, _) -> context.emit(LOG, "already held");
    redriveDeadLetter();

    assertEmits("key", "already held");
    assertThat(listDeadLetters()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"returns", "calls"})
  void divergentRedriveReturnsToTheDeadLetters(String behavior) {
    createDeadLetterAfterSuccessfulCall();

    eventHandler =
        (context, _) -> {
          if (behavior.equals("calls")) {
            placeHold(context, "other amount");
          }
        };
    redriveDeadLetter();

    assertThat(waitForDeadLetter().error()).contains(services.getCallIds().getFirst());
    assertThat(readKey("key").paused()).isFalse();
    eventHandler = UnreplayedCallTest::placeHold;
    redriveDeadLetter();
    assertEmits("key", "answer 0");
    assertThat(services.getAttempts()).hasSize(1);
  }

  @Test
  void redriveThatFailsBeforeItsCallReturnsToTheDeadLetters() {
    createDeadLetterAfterSuccessfulCall();

    eventHandler = (_, _) -> throwTerminalException();
    redriveDeadLetter();

    waitForDeadLetter();
    assertThat(readKey("key").paused()).isFalse();
  }

  @Test
  void redriveThatOmitsItsOwnSuccessfulCallPausesTheKey() {
    createDeadLetterAfterSuccessfulCall();
    eventHandler =
        (context, event) -> {
          placeHold(context, event);
          context.call("text", TEXTS, event);
        };
    redriveDeadLetter();
    waitUntil("the second call is sent", () -> services.getAttempts().size() == 2);

    eventHandler = (_, _) -> {};

    waitUntilPaused("key");
    assertThat(listDeadLetters()).isEmpty();
  }

  @Test
  void redriveOfAnInvocationThatWasSkippedDuringItsRetriesRunsTheCurrentVersion() {
    Application failingVersion =
        createVersion(
            "v1",
            new KeyedHandler<>() {
              @Override
              public void onEvent(Context context, String event) {
                throw new IllegalStateException(context.call("hold", PAYMENTS, event));
              }

              @Override
              public FailurePolicy getFailurePolicy() {
                return new FailurePolicy(
                    100, Duration.ofMinutes(1), FailurePolicy.Action.PAUSE_KEY);
              }
            });
    startCluster();
    deployToAll(failingVersion);
    var _ = submitEvent("key", "hold");
    pollUntil("a run has failed", () -> !readKey("key").error().isEmpty());
    awaitResult(
        client
            .getAdmin()
            .skipInvocationAndAbandonCalls(ITEMS.name(), "key", readKey("key").openInvocationId()));

    deployToAll(
        createVersion("v2", UnreplayedCallTest::placeHold).withOtherVersion(failingVersion));
    redriveDeadLetter();

    assertEmits("key", "answer 0");
  }

  @Test
  void migrationThatThrowsAnErrorPausesTheKey() {
    eventHandler = SimulatedScenario::countAndEmit;
    startCluster();
    processEvent("key", "first");
    ValueState<String> migrated =
        COUNT.migrateTo(
            String.class,
            _ -> {
              throw new ExceptionInInitializerError("no rate table");
            });

    eventHandler = (context, _) -> context.emit(LOG, context.state(migrated).orElse(""));
    var _ = submitEvent("key", "second");

    assertThat(waitUntilPaused("key").error()).contains("state 'count'", "no rate table");
    assertThat(listDeadLetters()).isEmpty();
  }

  private static void placeHold(Context context, String event) {
    context.emit(LOG, context.call("hold", PAYMENTS, event));
  }

  private static void throwTerminalException() {
    throw new TerminalException("invalid");
  }

  private static Application createVersion(String version, KeyedHandler<String> handler) {
    return Application.builder()
        .addKeyType(ITEMS, handler)
        .addOutput(LOG, SUBSCRIPTION)
        .addService(PAYMENTS, URI.create("http://127.0.0.1/simulated"))
        .build()
        .withVersion(version);
  }

  private void deployToAll(Application version) {
    cluster.getNodes().forEach(node -> node.setApplication(version));
    restartAllNodes(Duration.ofSeconds(1));
  }

  private void startCall() {
    startCluster();
    var _ = submitEvent("key", "hold");
    waitUntil("the call is sent", () -> !services.getAttempts().isEmpty());
  }

  private void createDeadLetterAfterSuccessfulCall() {
    eventHandler =
        (context, event) -> {
          placeHold(context, event);
          context.abandonCall("hold");
          throwTerminalException();
        };
    startCall();
    waitForDeadLetter();
  }

  private List<Response.FailedInvocation> listDeadLetters() {
    return awaitResult(client.getAdmin().listDeadLetters(10));
  }

  private Response.FailedInvocation waitForDeadLetter() {
    pollUntil("the key has a dead letter", () -> !listDeadLetters().isEmpty());
    return listDeadLetters().getFirst();
  }

  private void redriveDeadLetter() {
    long invocationId = waitForDeadLetter().invocationId();
    awaitResult(client.getAdmin().redriveDeadLetter(ITEMS.name(), "key", invocationId));
  }
}
