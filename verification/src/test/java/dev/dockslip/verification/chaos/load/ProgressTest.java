package dev.dockslip.verification.chaos.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class ProgressTest {
  private static final long SECOND_US = 1_000_000;

  private final Progress progress = new Progress(Duration.ofSeconds(10));

  @Test
  void waitsForSlowWorkWithoutTotalDeadline() {
    for (int step = 0; step < 100; step++) {
      assertThat(progress.hasTimedOut(100 - step, step * 9L * SECOND_US)).isFalse();
    }
  }

  @Test
  void timesOutWhileWorkIsRepeated() {
    for (int second = 0; second <= 10; second++) {
      assertThat(progress.hasTimedOut(5 + second % 2, second * SECOND_US)).isFalse();
    }
    assertThat(progress.hasTimedOut(5, 11 * SECOND_US)).isTrue();
  }
}
