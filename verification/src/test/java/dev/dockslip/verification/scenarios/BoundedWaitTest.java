package dev.dockslip.verification.scenarios;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.CallTimeoutException;
import dev.dockslip.api.Context;
import dev.dockslip.engine.spi.AttemptResult;
import dev.dockslip.protocol.message.Response;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A handler that bounds its wait frees its key, and still gets the call's result exactly once. */
class BoundedWaitTest extends SimulatedScenario {
  private Duration maxWait = Duration.ofSeconds(20);

  BoundedWaitTest() {
    services.responder = _ -> RecordingServices.UNAVAILABLE;
    eventHandler = this::placeHold;
  }

  @Test
  void resultWithinTheBoundIsReturnedAndLeavesNoTimeout() {
    services.responder = RecordingServices::answerWithIndex;
    startCluster();

    processEvent("key", "hold");
    runFor(maxWait.multipliedBy(2));

    assertEmits("key", "answer 0");
  }

  @Test
  void timerRunsAfterTheTimeoutAndTheLateResultArrivesOnce() {
    eventHandler = (context, _) -> context.timers().set("deadline", Duration.ofSeconds(5));
    startCluster();
    processEvent("key", "arm");
    eventHandler = this::placeHold;
    Instant startTime = getTrueTime();

    var outcome = submitEvent("key", "hold");
    runFor(Duration.ofSeconds(5));
    failOver();
    awaitProcessed(List.of(outcome));

    assertThat(Duration.between(startTime, getTrueTime()))
        .isBetween(maxWait, maxWait.plusSeconds(1));
    assertEmits("key", describeTimeout(), "timer deadline");
    assertThat(readKey("key").openCalls())
        .extracting(Response.OpenCall::awaited)
        .containsExactly(false);

    failOver();
    services.responder = _ -> new AttemptResult.Definite(0, "late".getBytes(UTF_8));

    assertEmits("key", describeTimeout(), "timer deadline", "result late");
    assertThat(services.getCallIds()).hasSize(1);
    assertThat(readPartitionStatus().backlogBytes()).isZero();
  }

  @Test
  void replaySeesTheTimeoutAlthoughTheResultHasArrived() {
    eventHandler =
        (context, event) -> {
          placeHold(context, event);
          context.call("notify", TEXTS, event);
        };
    startCluster();
    var _ = submitEvent("key", "hold");
    waitUntil("the second call is sent", () -> services.getCallIds().size() == 2);
    AttemptResult late = new AttemptResult.Definite(0, "late".getBytes(UTF_8));

    services.responder =
        attempt -> attempt.service().equals("payments") ? late : RecordingServices.UNAVAILABLE;
    pollUntil("the late result is in the inbox", () -> readKey("key").inboxSize() == 1);
    failOver();
    services.responder = _ -> late;

    assertEmits("key", describeTimeout(), "result late");
  }

  @Test
  void replayWithoutTheBoundPausesTheKey() {
    startCluster();
    var _ = submitEvent("key", "hold");
    waitUntil("the call is sent", () -> !services.getAttempts().isEmpty());

    eventHandler = (context, event) -> context.call("hold", PAYMENTS, event);

    assertThat(waitUntilPaused("key").error()).contains("no longer passes maxWait");
  }

  @Test
  void waitEndsForCallsBeyondTheWindow() {
    maxWait = Duration.ofNanos(1);
    startCluster();
    List<String> keys = createNames("key", 3_000);

    processEvents(keys, "hold");
    services.responder = RecordingServices::answerWithIndex;

    waitUntil(
        "each key has its timeout and its result",
        () -> consumer.getEmitCount() == 2 * keys.size());
    assertThat(services.getCallIds()).hasSameSizeAs(keys);
  }

  @Test
  void wrongClockDoesNotProlongTheWait() {
    startCluster();
    findFollowers().getFirst().losePower();
    findLeader().setClockOffset(Duration.ofHours(1).toNanos());
    runFor(Duration.ofSeconds(20));

    processEvent("key", "hold");

    assertEmits("key", describeTimeout());
  }

  @Test
  void endlessBoundDoesNotOverflow() {
    maxWait = ChronoUnit.FOREVER.getDuration();
    startCluster();

    var outcome = submitEvent("key", "hold");
    runFor(Duration.ofSeconds(10));

    assertThat(outcome).isNotDone();
    assertThat(readKey("key").openCallIds()).hasSize(1);
  }

  @Test
  void boundThatIsNotPositiveFailsBeforeTheCall() {
    maxWait = Duration.ZERO;
    startCluster();

    var _ = submitEvent("key", "hold");

    assertThat(waitUntilPaused("key").error()).contains("maxWait PT0S", "must be positive");
    assertThat(services.getAttempts()).isEmpty();
  }

  private String describeTimeout() {
    return "timeout " + services.getCallIds().getFirst();
  }

  private void placeHold(Context context, String event) {
    try {
      context.emit(LOG, context.call("hold", PAYMENTS, event, maxWait));
    } catch (CallTimeoutException timeout) {
      context.emit(LOG, "timeout " + timeout.getCallId());
    }
  }
}
