package dev.dockslip.engine.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.engine.journal.PartitionHeader;
import org.junit.jupiter.api.Test;

class ResendDetectorTest {
  private static final long OUTAGE_START_TIME = 1_000_000;
  private static final long NORMAL_RATE = 4_000;

  private final PartitionHeader header = new PartitionHeader();
  private long handoverIntervalMillis = Long.MAX_VALUE;

  @Test
  void resendLastsAtMostAsLongAsTheOutage() {
    assertThat(measureResendMillis(700, 5 * NORMAL_RATE, 60_000)).isEqualTo(700);
  }

  @Test
  void normalRateEndsTheAssumedResend() {
    assertThat(measureResendMillis(60_000, NORMAL_RATE, 60_000)).isEqualTo(2_000);
  }

  @Test
  void resendThatWasSeenLastsUntilItsDeadline() {
    assertThat(measureResendMillis(60_000, 5 * NORMAL_RATE, 1_000)).isEqualTo(8_000);
  }

  @Test
  void resendEndsAtItsDeadlineWhileTheRateIsHigh() {
    assertThat(measureResendMillis(60_000, 5 * NORMAL_RATE, 60_000)).isEqualTo(8_000);
  }

  @Test
  void newLeadersKeepTheDeadline() {
    handoverIntervalMillis = 2_300;

    assertThat(measureResendMillis(60_000, 5 * NORMAL_RATE, 1_000)).isEqualTo(8_000);
  }

  private long measureResendMillis(long outageMillis, long resendRate, long resendMillis) {
    header.time = OUTAGE_START_TIME - 1000;
    ResendDetector detector = new ResendDetector(header, 0);
    while (header.time < OUTAGE_START_TIME) {
      advanceTime(detector, NORMAL_RATE);
    }
    long recoveryTime = OUTAGE_START_TIME + outageMillis;
    header.time = recoveryTime;
    detector = new ResendDetector(header, outageMillis);
    while (detector.isResendLikely()) {
      advanceTime(detector, header.time - recoveryTime < resendMillis ? resendRate : NORMAL_RATE);
      if ((header.time - recoveryTime) % handoverIntervalMillis == 0) {
        detector = new ResendDetector(header, 50);
      }
    }
    return header.time - recoveryTime;
  }

  private void advanceTime(ResendDetector detector, long rate) {
    header.time += 100;
    header.lastInvocationId += rate / 10;
    detector.update();
  }
}
