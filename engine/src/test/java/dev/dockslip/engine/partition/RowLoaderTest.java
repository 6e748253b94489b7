package dev.dockslip.engine.partition;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.storage.state.InMemoryStateStore;
import dev.dockslip.storage.state.RowCache;
import dev.dockslip.storage.state.RowLoad;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RowLoaderTest {
  private static final int MIN_ASYNC_ROW_COUNT = 10;
  private static final long CACHED_READ_NANOS = 3_000;
  private static final long DISK_READ_NANOS = 100_000;

  private final Queue<Runnable> scanTasks = new ArrayDeque<>();
  private long readNanos = CACHED_READ_NANOS;
  private long nowNanos;
  private int completionCount;
  private final RowLoader loader =
      new RowLoader(() -> nowNanos += readNanos, scanTasks::add, MIN_ASYNC_ROW_COUNT);

  @Test
  void onlyASmallLoadRunsOnTheCallingThread() {
    assertThat(runLoad(MIN_ASYNC_ROW_COUNT - 1)).isZero();
    assertThat(completionCount).isZero();

    assertThat(runLoad(MIN_ASYNC_ROW_COUNT)).isOne();
    assertThat(completionCount).isOne();
  }

  @Test
  void loadsUseScanThreadsFromADiskReadUntilALoadHasNone() {
    readNanos = DISK_READ_NANOS;
    // The calling thread reads the first row only of the first load.
    assertThat(runLoad(5)).isEqualTo(4);
    assertThat(runLoad(5)).isEqualTo(5);
    assertThat(runLoad(1)).isOne();

    readNanos = CACHED_READ_NANOS;
    assertThat(runLoad(5)).isOne();
    assertThat(runLoad(5)).isZero();
    assertThat(completionCount).isEqualTo(4);
  }

  /** Returns the number of scan threads that the load has used. */
  private int runLoad(int rowCount) {
    RowLoad load =
        new RowCache(new InMemoryStateStore().openPartition(0))
            .createLoad(
                IntStream.range(0, rowCount)
                    .mapToObj(index -> new KeyId("item", "key-" + index).getRowKey())
                    .toList());
    assertThat(loader.runLoad(load, () -> completionCount++)).isEqualTo(scanTasks.isEmpty());
    int threadCount = 0;
    for (; !scanTasks.isEmpty(); threadCount++) {
      scanTasks.remove().run();
    }
    assertThat(load.hasUnclaimedRows()).isFalse();
    return threadCount;
  }
}
