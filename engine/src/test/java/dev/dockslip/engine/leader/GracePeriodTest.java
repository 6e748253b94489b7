package dev.dockslip.engine.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.engine.journal.PartitionHeader;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class GracePeriodTest {
  private static final long OUTAGE_START_TIME = 1_000_000;
  private static final long NORMAL_RATE = 4_000;

  private final PartitionHeader header = new PartitionHeader();
  private long handoverIntervalMillis = Long.MAX_VALUE;

  @Test
  void lastsAsLongAsAShortOutage() {
    assertThat(measureDurationMillis(700, 5 * NORMAL_RATE, 60_000)).isEqualTo(700);
  }

  @Test
  void endsBeforeTheTimerDeadlineWithoutABacklog() {
    assertThat(measureDurationMillis(60_000, NORMAL_RATE, 60_000)).isEqualTo(4_000);
  }

  @Test
  void endsSoonAfterTheBacklog() {
    assertThat(measureDurationMillis(60_000, 5 * NORMAL_RATE, 6_000)).isEqualTo(8_000);
  }

  @Test
  void endsAtItsLimitWhileTheBacklogContinues() {
    assertThat(measureDurationMillis(60_000, 5 * NORMAL_RATE, 60_000)).isEqualTo(10_000);
  }

  @Test
  void continuesUnderNewLeadersUpToTheSameLimit() {
    handoverIntervalMillis = 2_300;

    assertThat(measureDurationMillis(60_000, 5 * NORMAL_RATE, 60_000)).isEqualTo(10_000);
  }

  private long measureDurationMillis(long outageMillis, long resendRate, long resendMillis) {
    header.time = OUTAGE_START_TIME - 1000;
    GracePeriod earlier = new GracePeriod(header, header.time, 0, Duration.ofSeconds(10));
    while (header.time < OUTAGE_START_TIME) {
      advance(earlier, NORMAL_RATE);
    }
    long recoveryTime = OUTAGE_START_TIME + outageMillis;
    header.time = recoveryTime;
    GracePeriod period =
        new GracePeriod(header, OUTAGE_START_TIME, outageMillis, Duration.ofSeconds(10));
    while (period.includes(header.time)) {
      advance(period, header.time - recoveryTime < resendMillis ? resendRate : NORMAL_RATE);
      if ((header.time - recoveryTime) % handoverIntervalMillis == 0) {
        period = new GracePeriod(header, header.time - 50, 50, Duration.ofSeconds(10));
      }
    }
    return header.time - recoveryTime;
  }

  private void advance(GracePeriod period, long rate) {
    header.time += 100;
    header.lastInvocationId += rate / 10;
    period.update();
  }
}
