package dev.dockslip.engine.timer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.dockslip.api.Context;
import dev.dockslip.api.FiredTimer;
import dev.dockslip.api.KeyedHandler;
import dev.dockslip.engine.processor.LeaderFixture;
import dev.dockslip.engine.processor.PartitionProcessor;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A new leader finds overdue timers that need 4 s of its time. */
class OverdueTimersTest {
  private static final int TIMER_COUNT = 40_000;
  private static final long RUN_NANOS = TimeUnit.MICROSECONDS.toNanos(100);
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final int RUNS_PER_SECOND = 10_000;
  private static final Duration OUTAGE = Duration.ofMinutes(1);
  private static final byte[] ARMING_EVENT = {1};
  private static final byte[] OTHER_EVENT = {0};

  private final LeaderFixture fixture = new LeaderFixture();
  private PartitionProcessor leader = fixture.createLeader(new Handler());
  private int firingCount;
  private int eventCount;

  @BeforeEach
  void electLeaderAfterOutage() {
    for (int index = 0; index < TIMER_COUNT; index++) {
      fixture.submitEvent(leader, "key" + index, "id", ARMING_EVENT);
      if (index % 100 == 99) {
        fixture.runUntilIdle(leader);
      }
    }
    fixture.leaderlessNanos = OUTAGE.toNanos();
    fixture.nowNanos += OUTAGE.toNanos();
    leader = fixture.createLeader(new Handler());
  }

  @Test
  void overdueTimersGetAllSpareTimeAtOnce() {
    runFor(Duration.ofMillis(4100), /* areCommitsDelayed= */ false);

    assertThat(firingCount).isEqualTo(TIMER_COUNT);
  }

  @Test
  void overdueTimersKeepAFloorWhileTheNodesInputIsDelayed() {
    runFor(Duration.ofSeconds(1), /* areCommitsDelayed= */ true);
    firingCount = 0;
    runFor(Duration.ofSeconds(4), /* areCommitsDelayed= */ true);
    assertThat(firingCount).isCloseTo(4 * RUNS_PER_SECOND / 8, withinPercentage(10));

    runFor(Duration.ofSeconds(5), /* areCommitsDelayed= */ false);
    assertThat(fixture.metrics.getLeaderSamples().getFirst().status().timerLagMillis()).isZero();
  }

  @Test
  void resentInputGetsMostOfTheTimeAndStarvesNoOverdueTimer() {
    for (int index = 0; index < 9_000; index++) {
      fixture.submitEvent(leader, "other" + index, "id", OTHER_EVENT);
    }

    runFor(Duration.ofMillis(900), /* areCommitsDelayed= */ false);

    assertThat(eventCount).isCloseTo(8_000, withinPercentage(5));
    assertThat(firingCount).isCloseTo(1_000, withinPercentage(25));
  }

  private void runFor(Duration duration, boolean areCommitsDelayed) {
    for (long endNanos = fixture.nowNanos + duration.toNanos(); fixture.nowNanos < endNanos; ) {
      fixture.runRound(leader);
      fixture.nowNanos += leader.findReadyClass() == null ? TICK_NANOS : 0;
      if (areCommitsDelayed) {
        fixture.backgroundBudget.recordCommitLatency(/* nanos= */ 0);
        fixture.backgroundBudget.recordCommitLatency(TimeUnit.SECONDS.toNanos(1));
      }
      fixture.backgroundBudget.tick(fixture.nowNanos);
    }
  }

  private final class Handler implements KeyedHandler<byte[]> {
    @Override
    public void onEvent(Context context, byte[] event) {
      if (event[0] == ARMING_EVENT[0]) {
        context.timers().set("check-in", OUTAGE);
      } else {
        eventCount++;
        fixture.nowNanos += RUN_NANOS;
      }
    }

    @Override
    public void onTimer(Context context, FiredTimer timer) {
      firingCount++;
      fixture.nowNanos += RUN_NANOS;
    }
  }
}
