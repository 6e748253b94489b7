package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.FailurePolicy;
import dev.dockslip.api.ServicePolicy;
import dev.dockslip.engine.spi.AttemptResult;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A change of leader neither forgets nor restarts the wait before a retry. */
class RetryDelayTest extends SimulatedScenario {
  private static final Duration DELAY = Duration.ofMinutes(1);
  private static final Duration TOLERANCE = Duration.ofSeconds(8);
  private static final AttemptResult REFUSAL = new AttemptResult.Refused(422, new byte[0]);

  RetryDelayTest() {
    eventHandler = (context, event) -> context.emit(LOG, context.call("hold", PAYMENTS, event));
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void retryAfterOutlastsChangesOfLeader(boolean isPlanned, boolean isAtMostOnce) {
    paymentPolicy = isAtMostOnce ? paymentPolicy.withAtMostOnceDelivery() : paymentPolicy;
    startCall(new AttemptResult.NotProcessed("429", DELAY.toMillis()));

    changeLeaderTwice(isPlanned);

    assertEmits("key", "answer 1");
    assertThat(getAttemptSpan()).as("delay of the retry").isBetween(DELAY, DELAY.plus(TOLERANCE));
  }

  @Test
  void passedRetryTimeIsNoticedOnceASlowClockIsOutvoted() {
    startCall(new AttemptResult.NotProcessed("429", TOLERANCE.toMillis()));
    runFor(Duration.ofSeconds(1));
    List<SimulatedNode> nodes = cluster.getNodes();
    nodes.forEach(SimulatedNode::kill);
    runFor(TOLERANCE);
    nodes.getFirst().setClockOffset(Duration.ofHours(-1).toNanos());
    nodes.subList(0, 2).forEach(SimulatedNode::start);
    runFor(TOLERANCE);
    assertThat(services.getAttempts()).hasSize(1);

    nodes.getLast().start();
    runFor(TOLERANCE);

    assertThat(services.getAttempts()).hasSize(2);
  }

  @Test
  void largestRetryAfterEndsTenMinutesLaterAfterAFailover() {
    startCall(new AttemptResult.Ambiguous("HTTP status 503", Long.MAX_VALUE));
    runFor(Duration.ofSeconds(1));

    failOver();
    runFor(Duration.ofMinutes(9));

    assertEmits("key", "answer 1");
    Duration maxDelay = Duration.ofMinutes(10);
    assertThat(getAttemptSpan()).isBetween(maxDelay, maxDelay.plus(TOLERANCE));
  }

  @Test
  void refusalIsFinalAfterHandoversIfNoAttemptWasUnknown() {
    AttemptResult throttling = new AttemptResult.NotProcessed("429", 0);
    startCall(throttling);
    services.responder = _ -> throttling;

    changeLeaderTwice(/* isPlanned= */ true);
    services.responder = _ -> REFUSAL;
    runFor(TOLERANCE);

    assertThat(readKey("key").openCalls()).as("open calls").isEmpty();
  }

  @Test
  void handoversContinueTheWaitForARefusal() {
    paymentPolicy = ServicePolicy.DEFAULT.withMaxProcessingTime(DELAY);
    startCall(RecordingServices.UNAVAILABLE);
    services.responder = _ -> REFUSAL;

    changeLeaderTwice(/* isPlanned= */ true);
    pollUntil("the refusal is final", () -> readKey("key").openCalls().isEmpty());

    assertThat(getAttemptSpan()).as("wait for the refusal").isBetween(DELAY, DELAY.plus(TOLERANCE));
  }

  @Test
  void handoverKeepsTheWaitThatAFailoverHasStarted() {
    paymentPolicy = ServicePolicy.DEFAULT.withMaxProcessingTime(DELAY);
    startCall(new AttemptResult.NotProcessed("429", 1_000));
    services.responder = _ -> REFUSAL;
    failOver();

    changeLeaderTwice(/* isPlanned= */ true);
    pollUntil("the refusal is final", () -> readKey("key").openCalls().isEmpty());

    assertThat(getAttemptSpan()).isGreaterThan(DELAY.plus(paymentPolicy.timeout()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void backoffOfAFailedRunOutlastsChangesOfLeader(boolean isPlanned) {
    List<Instant> runTimes = new ArrayList<>();
    failurePolicy = new FailurePolicy(2, DELAY, FailurePolicy.Action.PAUSE_KEY);
    eventHandler =
        (_, _) -> {
          runTimes.add(getTrueTime());
          throw new IllegalStateException("the database is down");
        };
    startCluster();
    var _ = submitEvent("key", "event");
    waitUntil("the handler has failed", () -> !runTimes.isEmpty());

    changeLeaderTwice(isPlanned);
    waitUntilPaused("key");

    assertThat(Duration.between(runTimes.getFirst(), runTimes.getLast()))
        .as("backoff")
        .isBetween(DELAY.minusSeconds(1), DELAY.plus(TOLERANCE));
  }

  private void startCall(AttemptResult firstResult) {
    services.responder =
        attempt -> attempt.index() == 0 ? firstResult : RecordingServices.answerWithIndex(attempt);
    startCluster();
    var _ = submitEvent("key", "hold");
    waitUntil("the call is sent", () -> !services.getAttempts().isEmpty());
  }

  private void changeLeaderTwice(boolean isPlanned) {
    for (Duration pause : List.of(Duration.ofMillis(100), Duration.ofSeconds(20))) {
      runFor(pause);
      if (isPlanned) {
        SimulatedNode target = findFollowers().getFirst();
        findLeader().transferLeadership(0, target);
        waitUntil(
            "the target leads", () -> cluster.findLeader(0).filter(target::equals).isPresent());
      } else {
        failOver();
      }
    }
  }

  private Duration getAttemptSpan() {
    return Duration.ofNanos(
        services.getAttempts().getLast().nanos() - services.getAttempts().getFirst().nanos());
  }
}
