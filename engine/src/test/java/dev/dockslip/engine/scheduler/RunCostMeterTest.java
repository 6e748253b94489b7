package dev.dockslip.engine.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RunCostMeterTest {
  private final RunCostMeter meter = new RunCostMeter();

  @Test
  void handlersOfTwoMillisecondsAreSlowBesideColdRecordingCode() {
    addRuns(1000, /* handlerMicros= */ 2000, /* recordingMicros= */ 150);

    assertThat(meter.areHandlersSlow()).isTrue();
  }

  @Test
  void pauseInOneHandlerDoesNotMakeFastHandlersSlow() {
    addRuns(100_000, /* handlerMicros= */ 6, /* recordingMicros= */ 3);
    addRuns(1, /* handlerMicros= */ 200_000, /* recordingMicros= */ 3);

    assertThat(meter.areHandlersSlow()).isFalse();
  }

  private void addRuns(int runCount, long handlerMicros, long recordingMicros) {
    for (int index = 0; index < runCount; index++) {
      meter.addRun(1000 * handlerMicros, 1000 * recordingMicros);
    }
  }
}
