package dev.dockslip.engine.partition;

import static dev.dockslip.engine.partition.CheckpointTimer.INTERVAL_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.raft.Entry;
import java.util.List;
import org.junit.jupiter.api.Test;

final class CheckpointTimerTest {
  private static final long MAX_DIRTY_BYTES = 32_000;
  private static final long DUE_NANOS = 3 * INTERVAL_NANOS / 2;

  private final CheckpointTimer timer = new CheckpointTimer(/* nowNanos= */ 0, /* phase= */ 0.5);

  @Test
  void requestsOneCheckpointAfterTheIntervalAndThePhase() {
    commitEntry(7, 1000);

    assertThat(pollDueIndex(DUE_NANOS - 1, 0)).isZero();
    assertThat(pollDueIndex(DUE_NANOS, 0)).isEqualTo(7);
    assertThat(pollDueIndex(DUE_NANOS + 1, 0)).isZero();
  }

  @Test
  void shortLogNeedsNoCheckpoint() {
    commitEntry(7, 500);
    assertThat(pollDueIndex(DUE_NANOS, 0)).isZero();

    commitEntry(8, 500);
    assertThat(pollDueIndex(DUE_NANOS, 0)).isEqualTo(8);
  }

  @Test
  void saturationPostponesTheCheckpoint() {
    commitEntry(7, 1000);

    assertThat(timer.pollDueIndex(DUE_NANOS, 0, MAX_DIRTY_BYTES, /* isSaturated= */ true)).isZero();
    assertThat(pollDueIndex(DUE_NANOS + 1, 0)).isEqualTo(7);
  }

  @Test
  void checkpointWithAnotherCauseRestartsTheInterval() {
    commitEntry(7, 1000);
    assertThat(pollDueIndex(DUE_NANOS, 7)).isZero();
    commitEntry(8, 1000);

    assertThat(pollDueIndex(DUE_NANOS + INTERVAL_NANOS - 1, 7)).isZero();
    assertThat(pollDueIndex(DUE_NANOS + INTERVAL_NANOS, 7)).isEqualTo(8);
  }

  private void commitEntry(long index, int byteCount) {
    timer.onCommitted(List.of(new Entry(index, 1, Entry.Type.COMMAND, new byte[byteCount])));
  }

  private long pollDueIndex(long nowNanos, long storedIndex) {
    return timer.pollDueIndex(nowNanos, storedIndex, MAX_DIRTY_BYTES, /* isSaturated= */ false);
  }
}
