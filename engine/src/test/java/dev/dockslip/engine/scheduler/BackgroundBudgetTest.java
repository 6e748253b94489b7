package dev.dockslip.engine.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BackgroundBudgetTest {
  private int leaderCount = 4;
  private final BackgroundBudget budget =
      new BackgroundBudget(/* workerThreadCount= */ 8, () -> leaderCount, /* nowNanos= */ 0);
  private long nowNanos;

  @ParameterizedTest
  @CsvSource({"1, 0.125, 0.125", "4, 0.5, 0.125", "80, 1, 0.0125", "800, 1, 0.00125"})
  void delayedInputLowersTheBudgetToItsFloorUntilTheDelayEnds(
      int newLeaderCount, double expectedCoreCount, double expectedShare) {
    leaderCount = newLeaderCount;
    commitInput(/* durationMillis= */ 1000, /* latencyMillis= */ 2);
    assertThat(budget.getPartitionShare(/* backlogPeriod= */ 0)).isEqualTo(1);

    commitInput(/* durationMillis= */ 150, /* latencyMillis= */ 50);
    assertThat(budget.getCoreCount()).isEqualTo(expectedCoreCount);
    assertThat(budget.getPartitionShare(/* backlogPeriod= */ 0)).isEqualTo(expectedShare);

    commitInput(/* durationMillis= */ 6000, /* latencyMillis= */ 2);
    assertThat(budget.getCoreCount()).isInfinite();
  }

  @Test
  void leadersWithABacklogDivideTheFloorAmongThemselves() {
    leaderCount = 80;
    commitInput(/* durationMillis= */ 1000, /* latencyMillis= */ 2);
    commitInput(/* durationMillis= */ 150, /* latencyMillis= */ 50);

    long period = budget.reportBacklog(budget.reportBacklog(/* reportedPeriod= */ 0));
    assertThat(budget.getPartitionShare(period)).isEqualTo(1);
    var _ = budget.reportBacklog(/* reportedPeriod= */ 0);
    commitInput(/* durationMillis= */ 30, /* latencyMillis= */ 50);
    assertThat(budget.getPartitionShare(period)).isEqualTo(0.5);

    commitInput(/* durationMillis= */ 30, /* latencyMillis= */ 50);
    assertThat(budget.getPartitionShare(period)).isEqualTo(1.0 / 80);
  }

  @Test
  void slowPathIsNoDelay() {
    commitInput(/* durationMillis= */ 1000, /* latencyMillis= */ 80);

    assertThat(budget.getCoreCount()).isInfinite();
  }

  @Test
  void pathThatBecomesSlowLimitsTheBudgetOnlyForAWhile() {
    commitInput(/* durationMillis= */ 1000, /* latencyMillis= */ 2);
    commitInput(/* durationMillis= */ 30_000, /* latencyMillis= */ 80);
    assertThat(budget.getCoreCount()).isFinite();

    commitInput(/* durationMillis= */ 40_000, /* latencyMillis= */ 80);
    assertThat(budget.getCoreCount()).isInfinite();
  }

  private void commitInput(int durationMillis, int latencyMillis) {
    for (int millis = 0; millis < durationMillis; millis += 10) {
      budget.recordCommitLatency(TimeUnit.MILLISECONDS.toNanos(latencyMillis));
      nowNanos += TimeUnit.MILLISECONDS.toNanos(10);
      budget.tick(nowNanos);
    }
  }
}
