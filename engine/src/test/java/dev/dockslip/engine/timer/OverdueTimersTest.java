package dev.dockslip.engine.timer;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.dockslip.api.Context;
import dev.dockslip.api.FiredTimer;
import dev.dockslip.api.KeyedHandler;
import dev.dockslip.engine.invocation.Execution;
import dev.dockslip.engine.processor.LeaderFixture;
import dev.dockslip.engine.processor.PartitionProcessor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Most of the node's commits are slow, so a storm drains at its minimum rate. */
class OverdueTimersTest {
  private static final int STORM_SIZE = 40_000;
  private static final int ROUNDS_PER_SECOND = 100;
  private static final int EVENTS_PER_SECOND = 2000;
  private static final int SLOW_COMMITS_PER_ROUND = 100;
  private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final Duration OUTAGE = Duration.ofMinutes(1);
  private static final byte[] ARMING_EVENT = {1};
  private static final byte[] RESENT_EVENT = {0};

  private final LeaderFixture fixture = new LeaderFixture();
  private final List<Long> firingNanos = new ArrayList<>();
  private PartitionProcessor leader = fixture.createLeader(new Handler());
  private int eventCount;

  /** Each rate is 170,000 / (18 - startSeconds), over the rounds in which timers fire. */
  @ParameterizedTest
  @CsvSource({"0, 2, 10625", "3, 8, 17000", "20, 8, 17000"})
  void minDrainRateIsFixedByTheStartTime(int resendSeconds, double startSeconds, double drainRate) {
    long electionNanos = electLeaderAfterOutage();

    runRounds(resendSeconds, EVENTS_PER_SECOND, RESENT_EVENT);
    runRounds(20 - resendSeconds, /* eventRate= */ 0, RESENT_EVENT);

    assertThat(firingNanos).hasSize(STORM_SIZE);
    assertThat((firingNanos.getFirst() - electionNanos) / 1e9)
        .isCloseTo(startSeconds, within(0.05));
    assertThat(computeMedianFiringsPerRound())
        .isCloseTo(drainRate / ROUNDS_PER_SECOND, within(1.0));
    assertThat((firingNanos.getLast() - firingNanos.getFirst()) / 1e9)
        .as("seconds from the first firing to the last")
        .isLessThanOrEqualTo(STORM_SIZE / drainRate);
  }

  @Test
  void lateResendInterruptsTheDrainAndRaisesItsRate() {
    long electionNanos = electLeaderAfterOutage();
    runRounds(/* seconds= */ 5, /* eventRate= */ 0, RESENT_EVENT);
    runRounds(/* seconds= */ 1, EVENTS_PER_SECOND, RESENT_EVENT);
    int earlyFiringCount = firingNanos.size();
    firingNanos.clear();

    runRounds(/* seconds= */ 14, /* eventRate= */ 0, RESENT_EVENT);

    assertThat(earlyFiringCount).isPositive();
    assertThat(firingNanos).hasSize(STORM_SIZE - earlyFiringCount);
    assertThat((firingNanos.getFirst() - electionNanos) / 1e9).isCloseTo(8, within(0.05));
    assertThat(computeMedianFiringsPerRound()).isCloseTo(17_000.0 / ROUNDS_PER_SECOND, within(1.0));
  }

  /** Arms a storm that becomes overdue in an outage. Returns the nano time of the election. */
  private long electLeaderAfterOutage() {
    runRounds(STORM_SIZE / EVENTS_PER_SECOND, EVENTS_PER_SECOND, ARMING_EVENT);
    runRounds(/* seconds= */ 2, /* eventRate= */ 0, ARMING_EVENT);
    fixture.leaderlessNanos = OUTAGE.toNanos();
    fixture.nowNanos += OUTAGE.toNanos();
    long electionNanos = fixture.nowNanos;
    leader = fixture.createLeader(new Handler());
    return electionNanos;
  }

  private double computeMedianFiringsPerRound() {
    List<Long> counts =
        firingNanos.stream().collect(groupingBy(nanos -> nanos, counting())).values().stream()
            .sorted()
            .toList();
    return counts.get(counts.size() / 2).doubleValue();
  }

  private void runRounds(int seconds, int eventRate, byte[] event) {
    for (int round = 0; round < seconds * ROUNDS_PER_SECOND; round++) {
      fixture.nowNanos += SECOND_NANOS / ROUNDS_PER_SECOND;
      for (int count = 0; count < SLOW_COMMITS_PER_ROUND; count++) {
        fixture.metrics.recordCommitLatency(SECOND_NANOS);
      }
      for (int count = 0; count < eventRate / ROUNDS_PER_SECOND; count++) {
        fixture.submitEvent(leader, "key" + eventCount++, "id", event);
      }
      leader.beginRound(fixture.nowNanos);
      for (Execution run = leader.startNextRun(); run != null; run = leader.startNextRun()) {
        run.execute();
        leader.completeRun(run);
      }
      fixture.finishRound(leader);
    }
  }

  private final class Handler implements KeyedHandler<byte[]> {
    @Override
    public void onEvent(Context context, byte[] event) {
      if (event[0] == ARMING_EVENT[0]) {
        context.timers().set("check-in", OUTAGE);
      }
    }

    @Override
    public void onTimer(Context context, FiredTimer timer) {
      firingNanos.add(fixture.nowNanos);
    }
  }
}
