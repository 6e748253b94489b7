package dev.dockslip.engine.processor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.engine.journal.PartitionHeader;
import dev.dockslip.engine.replication.ClockBounds;
import java.lang.reflect.Proxy;
import org.junit.jupiter.api.Test;

class LeaderClockTest {
  private static final long MILLIS = 1_000_000;

  private ClockBounds bounds = new ClockBounds(1_000 * MILLIS, 1_010 * MILLIS);

  @Test
  void timeIsNotBehindATimerTimeFromTighterBounds() {
    LeaderHost host =
        (LeaderHost)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {LeaderHost.class},
                (_, method, _) -> method.getName().equals("getClockBounds") ? bounds : (Object) 0L);
    LeaderClock clock = new LeaderClock(host, new PartitionHeader());

    bounds = new ClockBounds(1_004 * MILLIS, 1_010 * MILLIS);
    assertThat(clock.getTimeAt(0)).isEqualTo(1_004);
    assertThat(clock.getTime()).isEqualTo(1_004);

    bounds = new ClockBounds(1_001 * MILLIS, 1_010 * MILLIS);
    clock.update();
    assertThat(clock.getTime()).isEqualTo(1_004);
  }
}
