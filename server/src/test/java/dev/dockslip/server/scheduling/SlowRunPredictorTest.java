package dev.dockslip.server.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.engine.spi.HandlerRun;
import org.junit.jupiter.api.Test;

class SlowRunPredictorTest {
  private final SlowRunPredictor predictor = new SlowRunPredictor();

  @Test
  void oneSlowKeyDoesNotIsolateItsType() {
    for (int index = 0; index < 100; index++) {
      predictor.recordSlowRun(createRun("type", "slow"), SlowRunCause.BLOCKING);
    }

    assertThat(predictor.predictCause(createRun("type", "slow"))).isEqualTo(SlowRunCause.BLOCKING);
    assertThat(predictor.predictCause(createRun("type", "other"))).isNull();
    assertThat(predictor.predictCause(createRun("other-type", "slow"))).isNull();
  }

  @Test
  void isolationOfKeyTypeEndsAfterBoundedNumberOfFastRuns() {
    for (int index = 0; index < 50_000; index++) {
      predictor.recordSlowRun(createRun("type", "key-" + index), SlowRunCause.CPU_BOUND);
    }
    HandlerRun fastRun = createRun("type", "fast");

    for (int index = 0; index < 512; index++) {
      assertThat(predictor.predictCause(fastRun)).isEqualTo(SlowRunCause.CPU_BOUND);
      predictor.recordFastIsolatedRun(fastRun);
    }

    assertThat(predictor.predictCause(fastRun)).isNull();
  }

  @Test
  void forgetsOldestKeysAtItsBound() {
    HandlerRun oldRun = createRun("type", "old");
    predictor.recordSlowRun(oldRun, SlowRunCause.BLOCKING);
    predictor.recordSlowRun(oldRun, SlowRunCause.BLOCKING);

    for (int index = 0; index < 10_000; index++) {
      predictor.recordSlowRun(createRun("other-type", "key-" + index), SlowRunCause.BLOCKING);
    }

    assertThat(predictor.predictCause(oldRun)).isNull();
  }

  private static HandlerRun createRun(String keyType, String key) {
    return new FakeRun(keyType, key, () -> {});
  }
}
