package dev.dockslip.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SendPacerTest {
  private record Run(long timeNanos, long delayNanos) {}

  private final ManualEventLoop loop = new ManualEventLoop();
  private final SendPacer pacer = new SendPacer(loop);
  private final List<Run> runs = new ArrayList<>();

  @Test
  void infrequentWakeUpsAreNotDelayed() {
    wakeSenders(SendPacer.MIN_PACED_WAKE_UP_COUNT / 2, /* intervalCount= */ 10);

    assertThat(runs).isNotEmpty().allMatch(run -> run.delayNanos() == 0);
  }

  @Test
  void frequentWakeUpsRunOncePerInterval() {
    wakeSenders(50, /* intervalCount= */ 2);
    runs.clear();

    wakeSenders(50, /* intervalCount= */ 10);

    assertThat(runs).hasSize(500).allMatch(run -> run.delayNanos() <= SendPacer.INTERVAL_NANOS);
    assertThat(runs.stream().map(Run::timeNanos).distinct()).hasSize(10);
  }

  @Test
  void pacingEndsWithTheLoad() {
    wakeSenders(50, /* intervalCount= */ 10);
    wakeSenders(2, /* intervalCount= */ 2);
    runs.clear();

    wakeSenders(2, /* intervalCount= */ 10);

    assertThat(runs).hasSize(20).allMatch(run -> run.delayNanos() == 0);
  }

  private void wakeSenders(int countPerInterval, int intervalCount) {
    for (int index = 0; index < countPerInterval * intervalCount; index++) {
      long wakeNanos = loop.getNanoTime();
      pacer.wakeSender(() -> runs.add(new Run(loop.getNanoTime(), loop.getNanoTime() - wakeNanos)));
      loop.advanceTime(Duration.ofNanos(SendPacer.INTERVAL_NANOS / countPerInterval));
    }
  }
}
