package dev.dockslip.engine.scheduler;

import static dev.dockslip.engine.scheduler.WorkClass.ADMISSION;
import static dev.dockslip.engine.scheduler.WorkClass.BACKLOG;
import static dev.dockslip.engine.scheduler.WorkClass.MAINTENANCE;
import static dev.dockslip.engine.scheduler.WorkClass.OBLIGATION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WorkSchedulerTest {
  private static final long MILLISECOND = TimeUnit.MILLISECONDS.toNanos(1);
  private static final long SECOND = TimeUnit.SECONDS.toNanos(1);

  private final WorkScheduler scheduler =
      new WorkScheduler(/* nanosPerByte= */ 4, /* nowNanos= */ 0);
  private long nowNanos;
  private long logBytes;
  private long timerLatenessMillis;
  private double backgroundShare = 1;
  private boolean hasPermit = true;

  @ParameterizedTest
  @CsvSource({"5, 5", "5, 2000", "2000, 5"})
  void classesShareTheTimeWhateverTheirStepsCost(long timerMicros, long inputMicros) {
    Work timers = new Work(OBLIGATION, timerMicros, /* stepBytes= */ 0);
    Work input = new Work(ADMISSION, inputMicros, /* stepBytes= */ 0);
    Work inboxes = new Work(BACKLOG, inputMicros, /* stepBytes= */ 0);
    Work pages = new Work(MAINTENANCE, timerMicros, /* stepBytes= */ 0);

    runRounds(9 * SECOND);

    assertThat(timers.usedNanos).isCloseTo(4 * SECOND, withinPercentage(2));
    assertThat(input.usedNanos).isCloseTo(4 * SECOND, withinPercentage(2));
    assertThat(inboxes.usedNanos).isCloseTo(SECOND / 2, withinPercentage(2));
    assertThat(pages.usedNanos).isCloseTo(SECOND / 2, withinPercentage(2));
  }

  @ParameterizedTest
  @CsvSource({"499, 1", "500, 2", "1000, 4", "1500, 8", "60000, 8"})
  void weightOfObligationsFollowsTheLatenessOfTimers(long latenessMillis, int expectedRatio) {
    Work timers = new Work(OBLIGATION, /* stepMicros= */ 10, /* stepBytes= */ 0);
    Work input = new Work(ADMISSION, /* stepMicros= */ 10, /* stepBytes= */ 0);
    timerLatenessMillis = latenessMillis;

    runRounds(SECOND);

    assertThat(timers.usedNanos).isCloseTo(expectedRatio * input.usedNanos, withinPercentage(2));
  }

  @Test
  void largeRecordsOfABacklogLeaveTheLogToInput() {
    Work input = new Work(ADMISSION, /* stepMicros= */ 10, /* stepBytes= */ 100);
    Work inboxes = new Work(BACKLOG, /* stepMicros= */ 10, /* stepBytes= */ 100_000);

    runRounds(SECOND);

    assertThat(input.usedNanos / inboxes.usedNanos).isGreaterThan(300);
  }

  @Test
  void obligationThatArrivesPrecedesInputButHasSavedNoTime() {
    Work input = new Work(ADMISSION, /* stepMicros= */ 1000, /* stepBytes= */ 0);
    runRounds(SECOND);
    Work timers = new Work(OBLIGATION, /* stepMicros= */ 2000, /* stepBytes= */ 0);

    runRounds(MILLISECOND);
    assertThat(timers.usedNanos).isEqualTo(2 * MILLISECOND);
    assertThat(input.usedNanos).isEqualTo(SECOND);
    runRounds(MILLISECOND);
    assertThat(input.usedNanos).isGreaterThan(SECOND);
  }

  @Test
  void sourcesOfOneClassTakeTurnsEvenIfTheClockStands() {
    Work first = new Work(OBLIGATION, /* stepMicros= */ 0, /* stepBytes= */ 0);
    Work second = new Work(OBLIGATION, /* stepMicros= */ 0, /* stepBytes= */ 0);

    runRound();

    assertThat(first.stepCount).isCloseTo(second.stepCount, withinPercentage(15));
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.01, 0.125, 0.5, 1})
  void backgroundClassesUseTheirShareOfAnOtherwiseIdlePartition(double share) {
    Work inboxes = new Work(BACKLOG, /* stepMicros= */ 20, /* stepBytes= */ 0);
    Work pages = new Work(MAINTENANCE, /* stepMicros= */ 20, /* stepBytes= */ 0);
    backgroundShare = share;

    runRounds(10 * SECOND);

    assertThat(inboxes.usedNanos).isCloseTo((long) (5 * SECOND * share), withinPercentage(3));
    assertThat(pages.usedNanos).isCloseTo((long) (5 * SECOND * share), withinPercentage(3));
  }

  @Test
  void inputWithoutAPermitRunsOnlyBetweenObligations() {
    hasPermit = false;
    Work input = new Work(ADMISSION, /* stepMicros= */ 10, /* stepBytes= */ 0);
    runRound();
    assertThat(input.stepCount).isZero();

    Work timers = new Work(OBLIGATION, /* stepMicros= */ 10, /* stepBytes= */ 0);
    runRounds(SECOND);
    assertThat(input.usedNanos).isCloseTo(timers.usedNanos, withinPercentage(2));
  }

  /** An idle partition runs again at the node's next tick. */
  private void runRounds(long durationNanos) {
    for (long endNanos = nowNanos + durationNanos; nowNanos < endNanos; ) {
      runRound();
      nowNanos += scheduler.findReadyClass() == null ? 10 * MILLISECOND : 0;
    }
  }

  private void runRound() {
    long endNanos = nowNanos + 2 * MILLISECOND;
    scheduler.beginRound(timerLatenessMillis, backgroundShare, hasPermit);
    scheduler.recordUsage(nowNanos, logBytes);
    for (int count = 0; count < 4000 && nowNanos < endNanos && scheduler.selectStep(); count++) {
      scheduler.runStep();
      scheduler.recordUsage(nowNanos, logBytes);
    }
  }

  /** A source that always has work. */
  private final class Work {
    long usedNanos;
    int stepCount;

    Work(WorkClass workClass, long stepMicros, int stepBytes) {
      scheduler.addPagedSource(
          workClass,
          () -> true,
          () -> {
            stepCount++;
            usedNanos += TimeUnit.MICROSECONDS.toNanos(stepMicros);
            nowNanos += TimeUnit.MICROSECONDS.toNanos(stepMicros);
            logBytes += stepBytes;
          });
    }
  }
}
