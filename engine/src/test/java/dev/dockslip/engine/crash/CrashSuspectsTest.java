package dev.dockslip.engine.crash;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.engine.crash.CrashSuspects.Verdict;
import dev.dockslip.protocol.message.Crash;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CrashSuspectsTest {
  private static final long FAULTY = 1;
  private static final long INNOCENT = 3;
  private static final long CONTENT = 101;

  private final CrashSuspects suspects = new CrashSuspects();
  private long nowNanos;
  private int crashCount;

  @Test
  void twoKillsDelayNoInput() {
    addKill(createRun(INNOCENT));
    addKill(createRun(INNOCENT));

    assertThat(suspects.judgeInput(INNOCENT, 0, nowNanos)).isEqualTo(Verdict.RUN);
  }

  @Test
  void killsOutsideTrialsAndOneKillInATrialQuarantineNothing() {
    for (int count = 0; count < 7; count++) {
      addKill(createRun(INNOCENT));
    }
    addKill(createTrial(INNOCENT));

    assertThat(waitForVerdict(INNOCENT)).isEqualTo(Verdict.TRIAL);
  }

  @Test
  void killsInTwoTrialsQuarantineTheInput() {
    addKill(createTrial(FAULTY));
    addKill(createTrial(FAULTY));

    assertThat(waitForVerdict(FAULTY)).isEqualTo(Verdict.QUARANTINE);
  }

  @Test
  void oneExitHoldsItsInputsOnlyUntilOtherNodesCanHaveReported() {
    addExit(createRun(INNOCENT));

    assertThat(suspects.judgeInput(INNOCENT, 0, nowNanos)).isEqualTo(Verdict.HOLD);
    assertThat(suspects.judgeInput(FAULTY, 0, nowNanos)).isEqualTo(Verdict.RUN);
    assertThat(waitForVerdict(INNOCENT)).isEqualTo(Verdict.RUN);
  }

  @Test
  void latestStartedSuspectHasTheFirstTrialAndItsCrashClearsTheOthers() {
    addExit(createRun(FAULTY), createRun(INNOCENT));
    addExit(createRun(FAULTY), createRun(INNOCENT));

    assertThat(startTrials(List.of(INNOCENT, FAULTY))).containsExactly(FAULTY);
    addExit(createTrial(FAULTY));

    assertThat(waitForVerdict(FAULTY)).isEqualTo(Verdict.QUARANTINE);
    assertThat(suspects.judgeInput(INNOCENT, 0, nowNanos)).isEqualTo(Verdict.RUN);
  }

  @Test
  void passedTrialsClearTheirInputsAndAllowMoreAtOnce() {
    List<Long> inputIds = new ArrayList<>(LongStream.rangeClosed(1, 100).boxed().toList());
    Crash.Run[] runs = inputIds.stream().map(id -> createRun(id)).toArray(Crash.Run[]::new);
    addExit(runs);
    addExit(runs);

    int roundCount = 0;
    for (; !inputIds.isEmpty(); roundCount++) {
      for (Long inputId : startTrials(inputIds)) {
        suspects.endRun(inputId, 0, /* isTrial= */ true, /* wasHarmless= */ true);
        inputIds.remove(inputId);
      }
    }
    advanceTime();

    assertThat(roundCount).isBetween(5, 25);
    assertThat(suspects.listCrashes(1)).flatMap(Crash::inputs).isEmpty();
  }

  @Test
  void trialThatAnotherFaultyInputEndsQuarantinesNothing() {
    addExit(createRun(FAULTY), createTrial(INNOCENT));
    addExit(createRun(FAULTY));

    assertThat(startTrials(List.of(INNOCENT, FAULTY))).containsExactly(FAULTY);
  }

  @Test
  void eventThatIsSubmittedAgainUnderNewIdsBecomesASuspect() {
    addExit(new Crash.Run(5, CONTENT, /* isTrial= */ false));
    assertThat(suspects.judgeInput(FAULTY, CONTENT, nowNanos)).isEqualTo(Verdict.RUN);
    addExit(new Crash.Run(7, CONTENT, /* isTrial= */ false));

    assertThat(suspects.judgeInput(FAULTY, CONTENT, nowNanos)).isEqualTo(Verdict.HOLD);
  }

  @Test
  void trialOnAPeerHoldsTheInputUntilThatPeerReportsAgain() {
    addExit(createRun(FAULTY));
    addExit(createRun(FAULTY));
    suspects.setPeerTrials(2, List.of(FAULTY), nowNanos);

    assertThat(waitForVerdict(FAULTY)).isEqualTo(Verdict.HOLD);
    suspects.setPeerTrials(2, List.of(), nowNanos);
    assertThat(waitForVerdict(FAULTY)).isEqualTo(Verdict.TRIAL);
  }

  @Test
  void retryLiftsTheQuarantineDespiteAnOlderCopyOfTheCrash() {
    addExit(createRun(FAULTY));
    Crash crash = addExit(createTrial(FAULTY));
    assertThat(waitForVerdict(FAULTY)).isEqualTo(Verdict.QUARANTINE);

    suspects.allowRetry(FAULTY);

    assertThat(suspects.mergeCrash(crash, nowNanos).inputs()).containsExactly(createRun(FAULTY));
    assertThat(waitForVerdict(FAULTY)).isEqualTo(Verdict.TRIAL);
  }

  @Test
  void evidenceExpires() {
    addExit(createTrial(FAULTY));
    nowNanos += CrashSuspects.CRASH_LIFETIME.toNanos();
    advanceTime();

    assertThat(suspects.judgeInput(FAULTY, 0, nowNanos)).isEqualTo(Verdict.RUN);
  }

  /** Returns the first verdict other than {@code HOLD} within a minute. */
  private Verdict waitForVerdict(long inputId) {
    long endNanos = nowNanos + Duration.ofMinutes(1).toNanos();
    Verdict verdict = Verdict.HOLD;
    while (verdict == Verdict.HOLD && nowNanos < endNanos) {
      advanceTime();
      verdict = suspects.judgeInput(inputId, 0, nowNanos);
    }
    return verdict;
  }

  /** Asks for all of {@code inputIds} for 20 s, and returns those whose trials have begun. */
  private List<Long> startTrials(List<Long> inputIds) {
    List<Long> startedIds = new ArrayList<>();
    for (int step = 0; step < 200; step++) {
      advanceTime();
      for (long inputId : inputIds) {
        Verdict verdict = suspects.judgeInput(inputId, 0, nowNanos);
        assertThat(verdict).isIn(Verdict.HOLD, Verdict.TRIAL);
        if (verdict == Verdict.TRIAL) {
          suspects.beginTrial(inputId, () -> false, nowNanos);
          startedIds.add(inputId);
        }
      }
    }
    assertThat(startedIds).isNotEmpty();
    return startedIds;
  }

  private void advanceTime() {
    nowNanos += CrashSuspects.RECHECK_DELAY.toNanos();
    suspects.tick(nowNanos);
  }

  private Crash addExit(Crash.Run... runs) {
    return suspects.mergeCrash(
        new Crash(1, ++crashCount, /* isSelfInflicted= */ true, List.of(runs)), nowNanos);
  }

  private void addKill(Crash.Run run) {
    suspects.mergeCrash(
        new Crash(1, ++crashCount, /* isSelfInflicted= */ false, List.of(run)), nowNanos);
  }

  private static Crash.Run createRun(long inputId) {
    return new Crash.Run(inputId, 0, /* isTrial= */ false);
  }

  private static Crash.Run createTrial(long inputId) {
    return new Crash.Run(inputId, 0, /* isTrial= */ true);
  }
}
