package dev.dockslip.verification.scenarios;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.api.Application;
import dev.dockslip.api.ServicePolicy;
import dev.dockslip.engine.spi.AttemptResult;
import dev.dockslip.protocol.Limits;
import dev.dockslip.protocol.message.Response;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** An operator can find a call that gets no result, stop its attempts and resolve it. */
class OpenCallTest extends SimulatedScenario {
  private static final Duration ATTEMPT_TIMEOUT = ServicePolicy.DEFAULT.timeout();

  OpenCallTest() {
    services.responder = _ -> RecordingServices.UNAVAILABLE;
    eventHandler = (context, event) -> context.emit(LOG, context.call("hold", PAYMENTS, event));
  }

  @Test
  void listingAndKeyStateDescribeAFailingCall() {
    String callId = startClusterAndCall();
    Instant startTime = getTrueTime();
    runFor(Duration.ofSeconds(30));

    assertThat(listOpenCalls(Duration.ofMinutes(1))).isEmpty();
    List<Response.OpenCall> calls = listOpenCalls(Duration.ofSeconds(20));
    assertThat(calls)
        .singleElement()
        .usingRecursiveComparison()
        .ignoringFields("startTimeMillis")
        .isEqualTo(
            new Response.OpenCall(
                "item",
                "key",
                callId,
                "hold",
                "payments",
                "request".getBytes(UTF_8),
                Response.CallState.SENDING,
                true,
                0,
                services.getAttempts().size(),
                "HTTP status 503",
                Application.DEFAULT_VERSION));
    assertThat(Instant.ofEpochMilli(calls.getFirst().startTimeMillis()))
        .isBetween(startTime.minusSeconds(1), startTime);
    assertThat(readKey("key").openCalls()).usingRecursiveComparison().isEqualTo(calls);
    assertThat(readKey("key").error()).contains("'payments'", "HTTP status 503");
    assertThat(readPartitionStatus().callAgeMillis()).isBetween(29_000L, 32_000L);
  }

  @Test
  void oversizedResponseIsTheLastErrorAndCanBeReplaced() {
    services.responder = _ -> new AttemptResult.Definite(0, new byte[Limits.MAX_PAYLOAD_BYTES + 1]);
    String callId = startClusterAndCall();
    runFor(Duration.ofSeconds(1));

    assertThat(readKey("key").error()).contains("1048577 bytes");
    assertThat(listOpenCalls(Duration.ZERO).getFirst().lastError()).contains("1048577 bytes");
    awaitResult(stopCall(callId));
    resolveCall(callId);

    assertEmits("key", "resolved");
  }

  @Test
  void attemptsAndLastErrorSurviveAFailover() {
    startClusterAndCall();
    runFor(Duration.ofMinutes(1));
    services.responder = _ -> null;

    failOver();

    Response.OpenCall call = listOpenCalls(Duration.ofMinutes(1)).getFirst();
    long attemptCount = services.getAttempts().size();
    assertThat(call.attemptCount()).isBetween(attemptCount * 4 / 5, attemptCount);
    assertThat(call.lastError()).isEqualTo("HTTP status 503");
  }

  @Test
  void stoppedCallIsNeverSentAgainAndItsResolutionReleasesTheTimer() {
    eventHandler = (context, _) -> context.timers().set("deadline", Duration.ofSeconds(5));
    startCluster();
    processEvent("key", "arm");
    eventHandler = (context, event) -> context.emit(LOG, context.call("hold", PAYMENTS, event));
    String callId = startCall();
    runFor(Duration.ofSeconds(10));
    assertThatThrownBy(() -> resolveCall(callId)).hasMessageContaining("stop an open call first");
    assertThat(awaitResult(client.getAdmin().listBlockedTimers(10)))
        .singleElement()
        .satisfies(entry -> assertThat(entry.error()).contains("'deadline'", "open call"));

    awaitResult(stopCall(callId));
    int attemptCount = services.getAttempts().size();
    failOver();
    runFor(Duration.ofMinutes(1));
    awaitResult(stopCall(callId));

    assertThat(readKey("key").paused()).isTrue();
    assertThat(readKey("key").error()).contains("stopped by an operator", "HTTP status 503");
    assertThat(listOpenCalls(Duration.ofDays(1)))
        .extracting(Response.OpenCall::state)
        .containsExactly(Response.CallState.UNRESOLVED);
    resolveCall(callId);
    assertEmits("key", "resolved", "timer deadline");
    assertThat(services.getAttempts()).hasSize(attemptCount);
    assertThat(listOpenCalls(Duration.ZERO)).isEmpty();
    assertThat(awaitResult(client.getAdmin().listBlockedTimers(10))).isEmpty();
    assertThat(readPartitionStatus().backlogBytes()).isZero();
  }

  @Test
  void stopWaitsForTheAttemptInFlight() {
    services.responder = _ -> null;
    String callId = startClusterAndCall();
    var stop = stopCall(callId);

    runFor(ATTEMPT_TIMEOUT.minusSeconds(1));

    assertStopIsPending(stop, callId);
    assertThat(services.getAttempts()).hasSize(1);
  }

  @Test
  void successorSendsNoStoppedCallAndWaitsForTheAttemptOfItsPredecessor() {
    services.responder = _ -> null;
    String callId = startClusterAndCall();
    Instant attemptEndTime = getTrueTime().plus(ATTEMPT_TIMEOUT);
    var stop = stopCall(callId);
    runFor(Duration.ofMillis(100));

    findLeader().pause();
    runFor(Duration.between(getTrueTime(), attemptEndTime).minusSeconds(1));

    assertStopIsPending(stop, callId);
    assertThat(services.getAttempts()).hasSize(1);
  }

  @Test
  void stopAfterAFailoverWaitsForTheAttemptOfThePredecessor() {
    services.responder = attempt -> attempt.index() == 0 ? null : RecordingServices.UNAVAILABLE;
    String callId = startClusterAndCall();
    Instant attemptEndTime = getTrueTime().plus(ATTEMPT_TIMEOUT);
    findLeader().pause();
    waitUntil("the successor repeats the call", () -> services.getAttempts().size() > 1);

    var stop = stopCall(callId);
    runFor(Duration.between(getTrueTime(), attemptEndTime).minusSeconds(1));

    assertStopIsPending(stop, callId);
  }

  @Test
  void wrongClockDoesNotProlongTheStopOfAnInheritedCall() {
    String callId = startClusterAndCall();
    findFollowers().getFirst().setClockOffset(Duration.ofHours(1).toNanos());
    findLeader().losePower();
    runFor(Duration.ofSeconds(5));

    awaitResult(stopCall(callId));

    assertThat(readKey("key").paused()).isTrue();
  }

  @Test
  void resultOfTheAttemptInFlightOverridesTheStop() {
    services.responder = RecordingServices::answerWithIndex;
    String callId = startClusterAndCall();

    assertThatThrownBy(() -> awaitResult(stopCall(callId))).hasMessageContaining("no open call");

    assertEmits("key", "answer 0");
    assertThat(readKey("key").paused()).isFalse();
  }

  @Test
  void callsBeyondTheWindowAreListedAndCanBeStopped() {
    List<String> requests = createNames("text", 3_000);
    eventHandler =
        (context, _) -> requests.forEach(request -> context.callAsync("text", TEXTS, request));
    startClusterAndCall();
    List<Response.OpenCall> calls = listOpenCalls(Duration.ZERO);
    assertThat(calls).map(call -> new String(call.request(), UTF_8)).isEqualTo(requests);

    awaitResult(stopCall(calls.getLast().callId()));
    resolveCall(calls.getLast().callId());
    services.responder = RecordingServices::answerWithIndex;

    waitUntil("all results are emitted", () -> consumer.getEmitCount() == requests.size());
    assertThat(consumer.getEmits("key")).containsOnlyOnce("result resolved");
    assertThat(services.getRequests()).doesNotContain(requests.getLast());
  }

  private void assertStopIsPending(CompletableFuture<Void> stop, String callId) {
    assertThat(stop).isNotDone();
    assertThat(readKey("key").openCalls().getFirst().state())
        .isEqualTo(Response.CallState.STOPPING);
    assertThatThrownBy(() -> resolveCall(callId)).hasMessageContaining("no unresolved call");

    awaitResult(stop);
    resolveCall(callId);
    assertEmits("key", "resolved");
  }

  private String startClusterAndCall() {
    startCluster();
    return startCall();
  }

  private String startCall() {
    var _ = submitEvent("key", "request");
    waitUntil("the call is sent", () -> !services.getAttempts().isEmpty());
    return services.getCallIds().getFirst();
  }

  private List<Response.OpenCall> listOpenCalls(Duration minAge) {
    return awaitResult(client.getAdmin().listOpenCalls(minAge, Integer.MAX_VALUE));
  }

  private CompletableFuture<Void> stopCall(String callId) {
    return client.getAdmin().stopCall("item", "key", callId);
  }

  private void resolveCall(String callId) {
    awaitResult(client.getAdmin().resolveCall("item", "key", callId, "resolved".getBytes(UTF_8)));
  }
}
