package dev.dockslip.storage.state;

import static dev.dockslip.storage.state.TestRows.toBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class CheckpointPacerTest {
  private static final long STEP_NANOS = 100_000;
  private static final int STEP_COUNT = 10_000;

  private long nowNanos;
  private long cpuNanos;
  private long pausedNanos;
  private boolean isUrgent;

  @Test
  void workTakesAThirdOfTheElapsedTime() {
    runSteps(createPacer(Long.MAX_VALUE), /* waitNanos= */ 0);

    assertThat(nowNanos).isCloseTo(3 * cpuNanos, withinPercentage(1));
  }

  @Test
  void workThatWaitsForACoreIsNotPausedToo() {
    runSteps(createPacer(Long.MAX_VALUE), /* waitNanos= */ 2 * STEP_NANOS);

    assertThat(pausedNanos).isZero();
  }

  @Test
  void pausesEndWithTheBudget() {
    runSteps(createPacer(12_345_678), /* waitNanos= */ 0);

    assertThat(pausedNanos).isEqualTo(12_345_678);
  }

  @Test
  void urgentWorkIsNotPaused() {
    isUrgent = true;

    runSteps(createPacer(Long.MAX_VALUE), /* waitNanos= */ 0);

    assertThat(pausedNanos).isZero();
  }

  @Test
  void aStorePausesBetweenTheRowsOfACheckpoint(@TempDir Path directory) {
    try (var stores = RocksDbStateStore.open(directory, StateStoreSettings.DEFAULT, 1);
        PartitionStore store = stores.openPartition(0)) {
      RowCache cache = new RowCache(store);
      for (int index = 0; index < 3200; index++) {
        cache.put(toBytes(TestRows.POINT + index), toBytes("value"));
      }
      RowChanges changes = cache.freezeChanges();
      changes.setPacer(
          new CheckpointPacer(
              Long.MAX_VALUE,
              () -> false,
              () -> nowNanos += 1_000_000,
              () -> nowNanos,
              nanos -> pausedNanos += nanos));

      store.writeCheckpoint(new Checkpoint(1, 1), changes);

      assertThat(pausedNanos).isGreaterThanOrEqualTo(100 * 1_000_000);
    }
  }

  private CheckpointPacer createPacer(long budgetNanos) {
    return new CheckpointPacer(
        budgetNanos,
        () -> isUrgent,
        () -> nowNanos,
        () -> cpuNanos,
        nanos -> {
          nowNanos += nanos;
          pausedNanos += nanos;
        });
  }

  private void runSteps(CheckpointPacer pacer, long waitNanos) {
    for (int step = 0; step < STEP_COUNT; step++) {
      pacer.pauseIfDue();
      cpuNanos += STEP_NANOS;
      nowNanos += STEP_NANOS + waitNanos;
    }
  }
}
