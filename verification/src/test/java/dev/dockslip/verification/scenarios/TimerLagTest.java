package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.FailurePolicy;
import java.time.Duration;
import java.time.Instant;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A due timer counts in its partition's lag until its invocation commits, whatever delays it. */
class TimerLagTest extends SimulatedScenario {
  private static final Duration TIMER_DELAY = Duration.ofSeconds(5);

  TimerLagTest() {
    services.responder = _ -> RecordingServices.UNAVAILABLE;
    eventHandler =
        (context, event) -> {
          switch (event) {
            case "arm" -> context.timers().set("deadline", TIMER_DELAY);
            case "cancel" -> context.timers().cancel("deadline");
            case "call" -> context.call("hold", PAYMENTS, event);
            default -> throw new IllegalStateException(event);
          }
        };
  }

  @Test
  void timerBehindAnOpenCallCountsUntilItFires() {
    Instant dueTime = startClusterAndSetTimer();
    var _ = submitEvent("key", "call");

    assertLagAcrossLeaders(dueTime);
    services.responder = RecordingServices::answerWithIndex;

    assertEmits("key", "timer deadline");
    assertThat(readPartitionStatus().timerLagMillis()).isZero();
  }

  @Test
  void timerOfAPausedKeyCountsUntilItFires() {
    Instant dueTime = startClusterAndSetTimer();
    awaitResult(client.getAdmin().pauseKey("item", "key"));

    assertLagAcrossLeaders(dueTime);
    awaitResult(client.getAdmin().retryKey("item", "key"));

    assertEmits("key", "timer deadline");
    assertThat(readPartitionStatus().timerLagMillis()).isZero();
  }

  @Test
  void timerBehindAnInvocationInBackoffCounts() {
    failurePolicy = new FailurePolicy(100, Duration.ofMinutes(1), FailurePolicy.Action.PAUSE_KEY);
    Instant dueTime = startClusterAndSetTimer();
    var _ = submitEvent("key", "throw");

    assertLagAcrossLeaders(dueTime);
  }

  @Test
  void timerWhoseOwnInvocationIsOpenCounts() {
    timerHandler = (context, timer) -> context.call("text", TEXTS, timer.name());

    assertLagAcrossLeaders(startClusterAndSetTimer());
  }

  @Test
  void timerThatABusyKeySetsCountsUntilAnEarlierInputCancelsIt() {
    startCluster();
    awaitResult(client.getAdmin().pauseKey("item", "key"));
    var outcomes =
        Stream.of("arm", "call", "cancel").map(event -> submitEvent("key", event)).toList();
    pollUntil("the inbox holds the events", () -> readKey("key").inboxSize() == 3);
    awaitResult(client.getAdmin().retryKey("item", "key"));
    waitUntil("the call is sent", () -> !services.getAttempts().isEmpty());
    assertThat(readPartitionStatus().timerLagMillis()).isZero();

    assertLagAcrossLeaders(readDueTime());
    services.responder = RecordingServices::answerWithIndex;
    awaitProcessed(outcomes);

    assertEmits("key");
    assertThat(readPartitionStatus().timerLagMillis()).isZero();
  }

  private Instant startClusterAndSetTimer() {
    startCluster();
    processEvent("key", "arm");
    return readDueTime();
  }

  private Instant readDueTime() {
    return Instant.ofEpochMilli(readKey("key").timers().getFirst().dueTimeMillis());
  }

  private void assertLagAcrossLeaders(Instant dueTime) {
    runFor(TIMER_DELAY.multipliedBy(3));
    assertLag(dueTime);
    failOver();
    assertLag(dueTime);
    restartAllNodes(Duration.ofSeconds(1));
    assertLag(dueTime);
  }

  private void assertLag(Instant dueTime) {
    assertThat(Duration.ofMillis(readPartitionStatus().timerLagMillis()))
        .isCloseTo(Duration.between(dueTime, getTrueTime()), Duration.ofSeconds(1));
  }
}
