package dev.dockslip.verification.chaos.checker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.client.Outcome;
import dev.dockslip.verification.chaos.application.Event;
import dev.dockslip.verification.chaos.application.Operation;
import dev.dockslip.verification.chaos.history.HistoryIndex;
import org.junit.jupiter.api.Test;

class ResponsiveLatenessTest {
  private final SampleHistory sample = new SampleHistory();
  private final Event timer = sample.setTimer(0, /* dueTimeMs= */ 2_000);

  @Test
  void countsLateTimerBesidePromptInputs() {
    assertThat(countAfterFiringAt(7_500)).isEqualTo(1);
  }

  @Test
  void acceptsTimerWithinItsDeadline() {
    assertThat(countAfterFiringAt(6_500)).isZero();
  }

  @Test
  void slowInputExcusesTheTimer() {
    Event slow = sample.submitEvent(Operation.COUNT, 0);
    runLoadUntil(3_000);
    sample.acknowledgeEvent(slow, Outcome.Status.ACCEPTED, null);

    assertThat(countAfterFiringAt(7_500)).isZero();
  }

  @Test
  void promptUnknownOutcomeExcusesNothing() {
    sample.acknowledgeEvent(sample.submitEvent(Operation.COUNT, 0), Outcome.Status.UNKNOWN, null);

    assertThat(countAfterFiringAt(7_500)).isEqualTo(1);
  }

  @Test
  void stalledLoadExcusesTheTimer() {
    runLoadUntil(3_000);
    sample.nowMs = 4_500;

    assertThat(countAfterFiringAt(7_500)).isZero();
  }

  @Test
  void endOfTheLoadExcusesTheTimer() {
    runLoadUntil(6_000);
    sample.fireTimer(timer, 7_500);

    assertThat(countLateTimers()).isZero();
  }

  private long countAfterFiringAt(long timeMs) {
    runLoadUntil(timeMs);
    sample.fireTimer(timer, sample.nowMs);
    runLoadUntil(10_000);
    return countLateTimers();
  }

  private long countLateTimers() {
    return ResponsiveLateness.countLateTimers(new HistoryIndex(sample.history));
  }

  private void runLoadUntil(long timeMs) {
    for (; sample.nowMs < timeMs; sample.nowMs += 100) {
      sample.processCountOfOtherKey();
    }
  }
}
