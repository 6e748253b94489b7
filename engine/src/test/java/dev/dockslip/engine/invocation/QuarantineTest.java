package dev.dockslip.engine.invocation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.engine.crash.CrashSuspects;
import dev.dockslip.engine.processor.LeaderFixture;
import dev.dockslip.engine.processor.PartitionProcessor;
import dev.dockslip.engine.spi.HeapContentionError;
import dev.dockslip.engine.spi.Violation;
import dev.dockslip.protocol.message.Crash;
import dev.dockslip.testsupport.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class QuarantineTest {
  private final LeaderFixture fixture = new LeaderFixture();
  private PartitionProcessor leader;
  private int handlerRunCount;

  @BeforeEach
  void submitEvent() {
    replaceLeader();
    fixture.submitEvent(leader, "key", "first", new byte[0]);
  }

  @Test
  void thirdLostLeaderPausesTheKeyWithoutAnotherRun() {
    loseLeaderDuringRun();
    loseLeaderDuringRun();
    assertThat(startRunAfter(Duration.ofSeconds(1))).isNull();
    loseLeaderDuringRun();

    completeRun(startRunAfter(Duration.ZERO));

    assertThat(handlerRunCount).isEqualTo(3);
    assertKeyIsPaused();
  }

  @Test
  void inputThatEndsEachLeaderAtOnceIsQuarantined() {
    for (int count = 0; count < 3; count++) {
      Execution run = waitForRun();
      leader.detachRun(run);
      fixture.finishRound(leader);
      run.execute();
      reportExit(run);
      replaceLeader();
    }

    completeRun(waitForRun());

    assertThat(handlerRunCount).as("runs of the input").isEqualTo(3);
    assertKeyIsPaused();
  }

  @Test
  void leaderThatIsLostDuringATrialDoesNotCountAgainstOtherRuns() {
    loseLeaderDuringRun();
    loseLeaderDuringRun();
    detachLongRun(startRunAfter(Duration.ofMinutes(1)));
    fixture.crashSuspects.beginTrial(1, () -> false, fixture.nowNanos);
    assertThat(startRunAfter(Duration.ofSeconds(1))).isNull();
    fixture.finishRound(leader);
    replaceLeader();

    completeRun(startRunAfter(Duration.ofMinutes(1)));

    assertThat(handlerRunCount).isEqualTo(4);
  }

  @Test
  @ExpectedFailure(bugs = "K3", message = "runs of the input")
  void inputThatCrashesADeposedLeaderIsNotRunAgain() {
    Execution run = startRunAfter(Duration.ZERO);
    detachLongRun(run);
    replaceLeader();
    run.reportViolation(new Violation(new Error("crash"), /* isConclusive= */ true));

    completeRun(startRunAfter(Duration.ofMinutes(1)));

    assertThat(handlerRunCount).as("runs of the input").isOne();
  }

  @Test
  void plannedHandoverPassesOnAViolationThatIsNotRecordedYet() {
    Execution run = startRunAfter(Duration.ZERO);
    detachLongRun(run);
    run.reportViolation(new Violation(new Error("crash"), /* isConclusive= */ true));
    leader.discountDetachedRuns();
    fixture.finishRound(leader);
    replaceLeader();

    completeRun(startRunAfter(Duration.ZERO));

    assertThat(handlerRunCount).as("runs of the input").isOne();
    assertKeyIsPaused();
  }

  @Test
  void lostLeadersDoNotCountAgainstTheNextInvocation() {
    loseLeaderDuringRun();
    loseLeaderDuringRun();
    completeRun(startRunAfter(Duration.ofMinutes(1)));
    fixture.submitEvent(leader, "key", "second", new byte[0]);
    loseLeaderDuringRun();

    completeRun(startRunAfter(Duration.ZERO));

    assertThat(handlerRunCount).isEqualTo(5);
  }

  @Test
  void plannedHandoversDoNotCount() {
    for (int count = 0; count < 5; count++) {
      detachLongRun(startRunAfter(Duration.ZERO));
      leader.discountDetachedRuns();
      fixture.finishRound(leader);
      replaceLeader();
    }

    assertThat(handlerRunCount).isEqualTo(5);
  }

  @Test
  void conclusiveViolationPausesTheKeyBeforeTheRunEnds() {
    Execution run = startRunAfter(Duration.ZERO);
    detachLongRun(run);

    run.reportViolation(new Violation(new Error("crash"), /* isConclusive= */ true));

    assertThat(startRunAfter(Duration.ofSeconds(1))).isNull();
    assertThat(run.isAbandoned()).isTrue();
    assertKeyIsPaused();
  }

  /** The collections of a full heap can cause an election after every violation. */
  @Test
  void inconclusiveViolationsCountAcrossLeaders() {
    for (int count = 0; count < 3; count++) {
      Execution run = startRunAfter(Duration.ofMinutes(1));
      run.reportViolation(new Violation(new OutOfMemoryError(), /* isConclusive= */ false));
      completeRun(run);
      replaceLeader();
    }

    assertKeyIsPaused();
  }

  @Test
  void inconclusiveViolationPausesTheKeyOnlyAfterRerunsAsSuspect() {
    for (int count = 0; count < 3; count++) {
      Execution run = startRunAfter(Duration.ofMinutes(1));
      assertThat(run.isSuspect()).isEqualTo(count > 0);
      run.reportViolation(new Violation(new OutOfMemoryError(), /* isConclusive= */ false));
      completeRun(run);
    }

    assertKeyIsPaused();
  }

  @Test
  void onlyTheHandlersThreadCallsMethodsOfItsException() {
    AtomicInteger callCount = new AtomicInteger();
    leader =
        fixture.createLeader(
            (_, _) -> {
              throw new OutOfMemoryError() {
                private static final long serialVersionUID = 1;

                @Override
                public String getMessage() {
                  return "call " + callCount.incrementAndGet();
                }
              };
            });
    fixture.submitEvent(leader, "key", "first", new byte[0]);

    for (int count = 0; count < 3; count++) {
      Execution run = startRunAfter(Duration.ofMinutes(1));
      run.execute();
      int expectedCount = callCount.get();
      leader.completeRun(run);
      fixture.finishRound(leader);
      assertThat(callCount).as("calls of getMessage").hasValue(expectedCount);
    }

    assertKeyIsPaused();
  }

  @Test
  void stopsForHeapContentionAreNoEvidence() {
    for (int count = 0; count < 5; count++) {
      Execution run = startRunAfter(Duration.ofMinutes(1));
      assertThat(run.isSuspect()).isFalse();
      run.reportViolation(new Violation(new HeapContentionError(), /* isConclusive= */ false));
      completeRun(run);
    }

    completeRun(startRunAfter(Duration.ofMinutes(1)));

    assertThat(handlerRunCount).isOne();
  }

  @Test
  void waitForCoreDoesNotCountTowardsTheTimeout() {
    Execution run = startRunAfter(Duration.ZERO);
    detachLongRun(run);
    run.setTimeoutExtension(Duration.ofMinutes(1).toNanos());

    assertThat(startRunAfter(Duration.ofMinutes(1))).isNull();
    assertThat(run.isAbandoned()).isFalse();
    assertThat(startRunAfter(Duration.ofMinutes(1))).isNull();
    assertThat(run.isAbandoned()).isTrue();
  }

  /** Reports what a restarted node has found in its record of the running inputs. */
  private void reportExit(Execution run) {
    var recorded = new Crash.Run(run.getInputId(), run.getContentId(), run.isTrial());
    fixture.crashSuspects.mergeCrash(
        new Crash(1, fixture.nowNanos, /* isSelfInflicted= */ true, List.of(recorded)),
        fixture.nowNanos);
  }

  private Execution waitForRun() {
    Execution run = null;
    for (int step = 0; run == null && step < 1000; step++) {
      fixture.finishRound(leader);
      fixture.crashSuspects.tick(fixture.nowNanos);
      run = startRunAfter(CrashSuspects.RECHECK_DELAY);
    }
    return run;
  }

  private void assertKeyIsPaused() {
    fixture.submitEvent(leader, "key", "later", new byte[0]);
    assertThat(startRunAfter(Duration.ofHours(1))).isNull();
  }

  private void loseLeaderDuringRun() {
    detachLongRun(startRunAfter(Duration.ofMinutes(1)));
    replaceLeader();
  }

  private void detachLongRun(Execution run) {
    leader.detachRun(run);
    run.execute();
    for (int tick = 0; tick < 2; tick++) {
      assertThat(startRunAfter(Duration.ofSeconds(1))).isNull();
      fixture.finishRound(leader);
    }
  }

  private Execution startRunAfter(Duration delay) {
    fixture.nowNanos += delay.toNanos();
    leader.beginRound(fixture.nowNanos, /* hasPermit= */ true);
    return leader.startNextRun();
  }

  private void completeRun(Execution run) {
    run.execute();
    leader.completeRun(run);
    fixture.finishRound(leader);
  }

  private void replaceLeader() {
    leader = fixture.createLeader((_, _) -> handlerRunCount++);
  }
}
