package dev.dockslip.storage.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class PollScheduleTest {
  private final AtomicLong nowNanos = new AtomicLong();
  private final PollSchedule schedule = new PollSchedule(nowNanos::get);

  @Test
  void intervalIsShortOnlyAfterTheOpeningOrAnActivity() {
    assertThat(schedule.getInterval()).isEqualTo(PollSchedule.ACTIVE_INTERVAL);

    nowNanos.addAndGet(PollSchedule.ACTIVE_DURATION.toNanos());
    assertThat(schedule.getInterval()).isEqualTo(PollSchedule.IDLE_INTERVAL);

    schedule.recordActivity();
    nowNanos.addAndGet(PollSchedule.ACTIVE_DURATION.toNanos() - 1);
    assertThat(schedule.getInterval()).isEqualTo(PollSchedule.ACTIVE_INTERVAL);
  }
}
