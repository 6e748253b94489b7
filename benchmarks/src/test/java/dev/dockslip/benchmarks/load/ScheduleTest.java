package dev.dockslip.benchmarks.load;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ScheduleTest {
  private static final long SECOND = 1_000_000_000;

  @Test
  void openLoopReleasesEventsWhenDueWithoutAcknowledgements() {
    Schedule schedule = new Schedule.OpenLoop(1_000, 2 * SECOND, Integer.MAX_VALUE);
    assertThat(schedule.releaseEvents(schedule.getDueNanos(499) - 1, 0)).isEqualTo(499);
    assertThat(schedule.releaseEvents(schedule.getDueNanos(499), 0)).isEqualTo(500);
    assertThat(schedule.isFinalCount(500)).isFalse();
    assertThat(schedule.releaseEvents(3 * SECOND, 0)).isEqualTo(2_000);
    assertThat(schedule.isFinalCount(2_000)).isTrue();
  }

  @Test
  void openLoopBoundsEventsInFlightAndStaysClosed() {
    Schedule schedule = new Schedule.OpenLoop(10_000_000, SECOND, Integer.MAX_VALUE);
    assertThat(schedule.releaseEvents(SECOND, 7)).isEqualTo(Schedule.MAX_IN_FLIGHT_COUNT + 7);
    assertThat(schedule.releaseEvents(2 * SECOND, 100)).isEqualTo(Schedule.MAX_IN_FLIGHT_COUNT + 7);
  }

  @Test
  void closedLoopFollowsAcknowledgementsUpToItsCount() {
    Schedule schedule = new Schedule.ClosedLoop(1_024, SECOND, 2_000);
    assertThat(schedule.releaseEvents(10, 0)).isEqualTo(1_024);
    assertThat(schedule.releaseEvents(20, 0)).isEqualTo(1_024);
    assertThat(schedule.releaseEvents(30, 1_024)).isEqualTo(2_000);
    assertThat(schedule.getDueNanos(1_023)).isEqualTo(10);
    assertThat(schedule.getDueNanos(1_024)).isEqualTo(30);
    assertThat(schedule.isFinalCount(2_000)).isTrue();
  }
}
