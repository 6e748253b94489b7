package dev.dockslip.verification.scenarios;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import dev.dockslip.api.DeadLetter;
import dev.dockslip.api.FailurePolicy;
import dev.dockslip.api.Output;
import dev.dockslip.api.ServicePolicy;
import dev.dockslip.api.StoredValue;
import dev.dockslip.api.ValueState;
import dev.dockslip.client.Admin;
import dev.dockslip.client.ConsumerSettings;
import dev.dockslip.client.Outcome;
import dev.dockslip.protocol.message.Response;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Pause, retry, skip, resolve-call and redrive commit like any write, and so survive failover. */
class OperatorCommandTest extends SimulatedScenario {
  record OldShipment(String city) {}

  record NewShipment(@JsonAlias("city") String location, int stopCount) {}

  @JsonIgnoreProperties("stopCount")
  record RolledBackShipment(@JsonAlias("location") String city) {}

  @SuppressWarnings("OverrideThrowableToString")
  private static final class CustomTextException extends RuntimeException {
    private static final long serialVersionUID = 1;

    @Override
    public String toString() {
      return "paused by an operator of the carrier";
    }
  }

  private boolean isFixed;
  private int failureCount;

  OperatorCommandTest() {
    eventHandler =
        (context, event) -> {
          countAndEmit(context, event);
          failUnlessFixed(event);
        };
  }

  /** Report 9: cancelling an invocation in backoff succeeds, yet its retries continue. */
  @Test
  void pauseStopsRetriesAndRetryKeepsTheOrderOfWaitingInputs() {
    failurePolicy =
        new FailurePolicy(1_000, Duration.ofMillis(100), FailurePolicy.Action.PAUSE_KEY);
    startCluster();
    var _ = submitAroundPoison();

    awaitResult(client.getAdmin().pauseKey("item", "key"));
    int failureCountAtPause = failureCount;
    failOver();
    runFor(Duration.ofSeconds(10));
    processEvent("other", "event");

    assertThat(failureCount).isEqualTo(failureCountAtPause);
    assertThat(readKey("key").inboxSize()).isEqualTo(2);
    assertThat(awaitResult(client.getAdmin().listPausedKeys(10)))
        .extracting(Response.FailedInvocation::key)
        .containsExactly("key");

    isFixed = true;
    awaitResult(client.getAdmin().retryKey("item", "key"));
    failOver();

    assertEmits("key", "before", "poison", "after 1", "after 2");
    assertThat(awaitResult(client.getAdmin().listPausedKeys(10))).isEmpty();
  }

  @Test
  void retryEndsABackoffAtOnce() {
    failurePolicy = new FailurePolicy(1_000, Duration.ofMinutes(1), FailurePolicy.Action.PAUSE_KEY);
    startCluster();
    var _ = submitAroundPoison();

    isFixed = true;
    awaitResult(client.getAdmin().retryKey("item", "key"));
    runFor(Duration.ofMillis(100));

    assertThat(readCount("key")).isEqualTo(4);
  }

  @Test
  void skipDuringBackoffEndsRetriesAndRedriveRunsTheInputOnce() {
    failurePolicy =
        new FailurePolicy(1_000, Duration.ofMillis(100), FailurePolicy.Action.PAUSE_KEY);
    startCluster();
    var outcome = submitAroundPoison();
    long invocationId = readKey("key").openInvocationId();

    awaitResult(client.getAdmin().skipInvocation("item", "key", invocationId));
    int failureCountAtSkip = failureCount;
    failOver();

    assertEmits("key", "before", "after 1", "after 2");
    assertThat(failureCount).isEqualTo(failureCountAtSkip);
    assertThat(awaitResult(outcome).error()).contains("skipped by an operator", "poison");

    isFixed = true;
    awaitResult(client.getAdmin().redriveDeadLetter("item", "key", invocationId));
    failOver();

    assertConflict(
        client.getAdmin().redriveDeadLetter("item", "key", invocationId), "no dead letter");
    assertEmits("key", "before", "after 1", "after 2", "poison");
  }

  @Test
  void skippedTimerDoesNotFireAgain() {
    eventHandler =
        (context, _) -> {
          context.timers().set("poison", Duration.ofSeconds(1));
          context.timers().set("later", Duration.ofSeconds(2));
        };
    timerHandler =
        (context, timer) -> {
          context.emit(LOG, timer.name());
          failUnlessFixed(timer.name());
        };
    startCluster();
    processEvent("key", "arm");

    awaitResult(
        client.getAdmin().skipInvocation("item", "key", waitUntilPaused("key").openInvocationId()));
    isFixed = true;
    failOver();

    assertEmits("key", "later");
    assertThat(readKey("key").timers()).isEmpty();
  }

  @Test
  void retryAndRedriveReuseTheResultOfACallThatPrecededTheFailure() {
    eventHandler =
        (context, event) -> {
          context.emit(LOG, context.call("hold", PAYMENTS, event));
          failUnlessFixed(event);
        };
    startCluster();
    List<DeadLetter> letters = new ArrayList<>();
    client.subscribe(
        Output.DEAD_LETTERS,
        ConsumerSettings.named("operator").withExecutor(task -> simulator.schedule(0, task)),
        batch -> batch.emits().forEach(emit -> letters.add(emit.value())));
    var _ = submitEvent("key", "poison");
    waitUntilPaused("key");
    failOver();
    awaitResult(client.getAdmin().retryKey("item", "key"));
    long invocationId = waitUntilPaused("key").openInvocationId();
    awaitResult(client.getAdmin().skipInvocationAndAbandonCalls("item", "key", invocationId));
    failOver();

    isFixed = true;
    awaitResult(client.getAdmin().redriveDeadLetter("item", "key", invocationId));

    assertEmits("key", "answer 0");
    assertThat(failureCount).isEqualTo(2 * FailurePolicy.DEFAULT.maxAttempts());
    assertThat(services.getAttempts()).hasSize(1);
    waitUntil("the dead letter is delivered", () -> !letters.isEmpty());
    assertThat(letters.getFirst().callIds()).isEqualTo(services.getCallIds());
  }

  @Test
  void callCanBeResolvedOnlyAfterItsDeadlineAndIsNotSentAfterwards() {
    paymentPolicy =
        ServicePolicy.DEFAULT
            .withTimeout(Duration.ofSeconds(1))
            .withIdempotencyWindow(Duration.ofSeconds(20));
    services.responder = _ -> RecordingServices.UNAVAILABLE;
    eventHandler = (context, event) -> context.emit(LOG, context.call("hold", PAYMENTS, event));
    startCluster();
    Admin admin = client.getAdmin();
    byte[] resolution = "resolved".getBytes(UTF_8);
    var outcome = submitEvent("key", "hold");
    waitUntil("the call is sent", () -> !services.getAttempts().isEmpty());
    String callId = services.getCallIds().getFirst();

    assertConflict(admin.resolveCall("item", "key", callId, resolution), "past its deadline");
    assertConflict(
        admin.skipInvocation("item", "key", readKey("key").openInvocationId()),
        "may have taken effect");
    failOver();
    assertThat(waitUntilPaused("key").error()).contains(callId, "HTTP status 503");
    assertConflict(admin.retryKey("item", "key"), "resolve the call first");
    failOver();
    assertThat(readKey("key").openCallIds()).containsExactly(callId);
    awaitResult(admin.resolveCall("item", "key", callId, resolution));
    failOver();

    awaitProcessed(List.of(outcome));
    assertEmits("key", "resolved");
    assertThat(
            Duration.ofNanos(
                services.getAttempts().getLast().nanos()
                    - services.getAttempts().getFirst().nanos()))
        .isBetween(Duration.ofSeconds(10), Duration.ofSeconds(17));
  }

  @Test
  void expiredAsynchronousCallPausesItsKeyAndARefusalResolvesIt() {
    startUnansweredAsynchronousCall();
    String callId = waitUntilPaused("key").openCallIds().getFirst();
    failOver();

    awaitResult(
        client.getAdmin().resolveCallAsRefused("item", "key", callId, 410, "gone".getBytes(UTF_8)));

    pollUntil("the result has run", () -> readKey("key").inboxSize() == 0);
    assertThat(readKey("key").paused()).isFalse();
    assertThat(awaitResult(client.getAdmin().listDeadLetters(10)))
        .singleElement()
        .asString()
        .contains("status 410: gone");
  }

  @Test
  void operatorPauseStaysRecognizableWhenACallExpires() {
    startUnansweredAsynchronousCall();

    awaitResult(client.getAdmin().pauseKey("item", "key"));
    runFor(Duration.ofSeconds(10));

    assertThat(readKey("key").error())
        .startsWith("paused by an operator")
        .contains("reached its deadline");
    assertThat(awaitResult(client.getAdmin().listFailedKeys(10))).isEmpty();
  }

  @Test
  void errorTextIsNotMistakenForAnOperatorPause() {
    eventHandler =
        (_, _) -> {
          throw new CustomTextException();
        };
    startCluster();
    Admin admin = client.getAdmin();
    var _ = submitEvent("key", "event");
    assertThat(waitUntilPaused("key").error()).startsWith("paused by an operator");
    assertThat(awaitResult(admin.listFailedKeys(10))).hasSize(1);

    awaitResult(admin.pauseKey("item", "key"));
    failOver();
    assertThat(awaitResult(admin.listFailedKeys(10))).isEmpty();
    assertThat(awaitResult(admin.listPausedKeys(10))).hasSize(1);

    awaitResult(admin.retryKey("item", "key"));
    waitUntilPaused("key");
    assertThat(awaitResult(admin.listFailedKeys(10))).hasSize(1);
  }

  /** Report 12: a change of the state's fields makes it unreadable, and it is reset. */
  @Test
  void stateOfAnotherShapeMigratesOrPausesItsKeyAndNeverResets() {
    startCluster();
    deployStateChange(OldShipment.class, _ -> new OldShipment("Oslo"));
    processEvent("key", "event");
    deployStateChange(
        NewShipment.class, state -> new NewShipment(state.orElseThrow().location(), 3));
    processEvent("key", "event");

    deployStateChange(OldShipment.class, state -> state.orElse(new OldShipment("reset")));
    var _ = submitEvent("key", "event");
    assertThat(waitUntilPaused("key").error())
        .contains("state 'shipment' cannot be decoded", "location");
    failOver();
    deployStateChange(RolledBackShipment.class, Optional::orElseThrow);
    awaitResult(client.getAdmin().retryKey("item", "key"));

    assertEmits(
        "key",
        "OldShipment[city=Oslo]",
        "NewShipment[location=Oslo, stopCount=3]",
        "RolledBackShipment[city=Oslo]");
  }

  private <T> void deployStateChange(Class<T> type, Function<Optional<T>, T> change) {
    eventHandler =
        (context, _) -> {
          StoredValue<T> state = context.state(ValueState.of("shipment", type));
          T value = change.apply(state.get());
          state.set(value);
          context.emit(LOG, value.toString());
        };
  }

  /** Returns the poison event's outcome, once it has failed and two inputs wait behind it. */
  private CompletableFuture<Outcome> submitAroundPoison() {
    var outcomes =
        Stream.of("before", "poison", "after 1", "after 2")
            .map(event -> submitEvent("key", event))
            .toList();
    pollUntil("two inputs wait", () -> readKey("key").inboxSize() == 2);
    return outcomes.get(1);
  }

  private void failUnlessFixed(String event) {
    if (event.equals("poison") && !isFixed) {
      failureCount++;
      throw new IllegalStateException("poison");
    }
  }

  private void assertConflict(CompletableFuture<Void> command, String expectedText) {
    assertThatThrownBy(() -> awaitResult(command))
        .hasMessageContainingAll("CONFLICT", expectedText);
  }

  private void startUnansweredAsynchronousCall() {
    textPolicy =
        ServicePolicy.DEFAULT
            .withTimeout(Duration.ofSeconds(1))
            .withIdempotencyWindow(Duration.ofSeconds(10));
    services.responder = _ -> null;
    eventHandler = (context, event) -> context.callAsync("text", TEXTS, event);
    startCluster();
    processEvent("key", "text");
  }
}
