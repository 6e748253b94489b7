package dev.dockslip.engine.partition;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.engine.spi.HandlerRun;
import java.lang.reflect.Proxy;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class LoadSamplerTest {
  /** The sampler reads only the key and its type. */
  private static final HandlerRun RUN =
      (HandlerRun)
          Proxy.newProxyInstance(
              HandlerRun.class.getClassLoader(),
              new Class<?>[] {HandlerRun.class},
              (_, _, _) -> "name");

  private final LoadSampler sampler = new LoadSampler(0);
  private long nowNanos;

  @Test
  void reportsTheMeanLatencyOfEachWindowEvenForFewLargeBatches() {
    commitBatch(2_500, 900);
    commitBatch(2_500, 1_100);
    assertThat(endWindow().commitLatencyMicros()).isEqualTo(1_000_000);

    commitBatch(2_500, 8);
    assertThat(endWindow().commitLatencyMicros()).isEqualTo(8_000);
  }

  @Test
  void reportsNoLatencyForANearlyIdlePartition() {
    commitBatch(3, 50);

    assertThat(endWindow().commitLatencyMicros()).isZero();
  }

  @Test
  void countsEveryRunOfANearlyIdlePartition() {
    commitBatch(3, 50);
    assertThat(endWindow().runsPerSecond()).isEqualTo(1.5);

    assertThat(endWindow().runsPerSecond()).isZero();
  }

  private void commitBatch(int runCount, long latencyMillis) {
    for (int index = 0; index < runCount; index++) {
      sampler.countRun(RUN);
    }
    sampler.addCommitLatency(TimeUnit.MILLISECONDS.toNanos(latencyMillis));
  }

  private LoadSampler.Load endWindow() {
    nowNanos += TimeUnit.SECONDS.toNanos(2);
    sampler.tick(nowNanos, /* isBusy= */ false);
    return sampler.getLoad();
  }
}
