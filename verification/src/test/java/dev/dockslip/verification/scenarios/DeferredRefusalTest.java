package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.ServicePolicy;
import dev.dockslip.engine.spi.AttemptResult;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** How long a refusal is retried while an earlier attempt may still run. */
class DeferredRefusalTest extends SimulatedScenario {
  private static final AttemptResult REFUSAL = new AttemptResult.Refused(422, new byte[0]);

  DeferredRefusalTest() {
    eventHandler = (context, event) -> context.emit(LOG, context.call("hold", PAYMENTS, event));
  }

  @Test
  void refusalIsNotJournaledWhileTheAttemptOfAnEarlierLeaderIsInFlight() {
    paymentPolicy =
        ServicePolicy.DEFAULT
            .withTimeout(Duration.ofSeconds(30))
            .withMaxProcessingTime(Duration.ofSeconds(2));
    services.responder = attempt -> attempt.index() == 0 ? null : REFUSAL;
    startCall();

    failOver();
    runFor(Duration.ofSeconds(15));
    services.responder = _ -> RecordingServices.answerWithIndex(services.getAttempts().getFirst());

    assertEmits("key", "answer 0");
  }

  @Test
  void refusalBecomesFinalAlthoughEveryTenthAttemptIsUnknown() {
    Duration maxProcessingTime = Duration.ofMinutes(1);
    paymentPolicy = ServicePolicy.DEFAULT.withMaxProcessingTime(maxProcessingTime);
    services.responder =
        attempt -> attempt.index() % 10 == 0 ? RecordingServices.UNAVAILABLE : REFUSAL;
    startCall();

    runFor(maxProcessingTime.multipliedBy(3));

    assertThat(readKey("key").openCalls()).as("open calls").isEmpty();
    List<RecordingServices.Attempt> attempts = services.getAttempts();
    RecordingServices.Attempt lastUnknown = attempts.get((attempts.size() - 1) / 10 * 10);
    assertThat(Duration.ofNanos(attempts.getLast().nanos() - lastUnknown.nanos()))
        .isGreaterThanOrEqualTo(maxProcessingTime);
  }

  @Test
  void successShortlyBeforeTheDeadlineIsSeen() {
    paymentPolicy =
        ServicePolicy.DEFAULT
            .withTimeout(Duration.ofSeconds(1))
            .withIdempotencyWindow(Duration.ofSeconds(100));
    services.responder = attempt -> attempt.index() == 0 ? RecordingServices.UNAVAILABLE : REFUSAL;
    startCall();

    runFor(Duration.ofSeconds(83));
    services.responder = _ -> RecordingServices.answerWithIndex(services.getAttempts().getFirst());

    assertEmits("key", "answer 0");
  }

  private void startCall() {
    startCluster();
    var _ = submitEvent("key", "hold");
    waitUntil("the call is sent", () -> !services.getAttempts().isEmpty());
  }
}
