package dev.dockslip.engine.partition;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.dockslip.engine.spi.HandlerRun;
import java.lang.reflect.Proxy;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class LoadSamplerTest {
  /** The sampler reads only the key and its type. */
  private static final HandlerRun RUN = createRun("name");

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

  @ParameterizedTest
  @ValueSource(ints = {50, 500, 50_000})
  void hotKeyHasItsShareAtAnyRate(int runsPerSecond) {
    for (int window = 0; window < 5; window++) {
      for (int index = 0; index < runsPerSecond; index++) {
        sampler.countRun(RUN);
        sampler.countRun(createRun("other-" + index));
      }

      assertThat(endWindow().hotKeys())
          .singleElement()
          .satisfies(
              key ->
                  assertThat(key.runsPerSecond())
                      .isCloseTo(runsPerSecond / 2, withinPercentage(30)));
    }
  }

  private static HandlerRun createRun(String key) {
    return (HandlerRun)
        Proxy.newProxyInstance(
            HandlerRun.class.getClassLoader(), new Class<?>[] {HandlerRun.class}, (_, _, _) -> key);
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
