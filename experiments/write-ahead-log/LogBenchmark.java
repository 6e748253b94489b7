import dev.dockslip.raft.Entry;
import dev.dockslip.storage.disk.FileDisk;
import dev.dockslip.storage.log.LogStore;
import dev.dockslip.storage.log.PartitionLog;
import dev.dockslip.storage.log.WriteAheadLog;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.LongStream;

/**
 * Opens a log, then writes one batch after another to 16 partitions, and reports the time to open,
 * the throughput, the batch latency and the CPU time of the event loop and the sync thread.
 *
 * <p>Arguments: directory, entry bytes, entries per batch, seconds.
 */
public final class LogBenchmark implements LogStore.Listener {
  private static final int PARTITION_COUNT = 16;

  private final BlockingQueue<Runnable> eventLoopTasks = new LinkedBlockingQueue<>();
  private WriteAheadLog store;

  public static void main(String[] arguments) throws Exception {
    try (ExecutorService sync = Executors.newSingleThreadExecutor();
        ExecutorService background = Executors.newSingleThreadExecutor()) {
      new LogBenchmark().runBenchmark(arguments, sync, background);
    }
  }

  private void runBenchmark(String[] arguments, ExecutorService sync, ExecutorService background)
      throws Exception {
    byte[] payload = new byte[Integer.parseInt(arguments[1])];
    new SplittableRandom().nextBytes(payload);
    int entriesPerBatch = Integer.parseInt(arguments[2]);
    long durationNanos = Long.parseLong(arguments[3]) * 1_000_000_000;

    long openNanos = System.nanoTime();
    FileDisk disk = FileDisk.open(Path.of(arguments[0]));
    store =
        WriteAheadLog.open(
            disk, WriteAheadLog.Settings.DEFAULT, eventLoopTasks::add, sync, background);
    System.out.printf(
        "opened %d MiB in %d ms; ",
        store.getUsedBytes() >> 20, (System.nanoTime() - openNanos) / 1_000_000);
    store.setListener(this);

    LongStream.Builder latencies = LongStream.builder();
    long loopCpuNanos = getCpuNanos();
    long startNanos = System.nanoTime();
    for (int entryCount = 0; System.nanoTime() - startNanos < durationNanos; ) {
      long batchNanos = System.nanoTime();
      for (int i = 0; i < entriesPerBatch; i++) {
        PartitionLog log = store.getLog(entryCount++ % PARTITION_COUNT);
        log.append(new Entry(log.getLastIndex() + 1, 1, Entry.Type.COMMAND, payload));
      }
      store.flush();
      while (store.getDurablePosition() < store.getWrittenPosition()) {
        eventLoopTasks.take().run();
      }
      latencies.add(System.nanoTime() - batchNanos);
    }
    loopCpuNanos = getCpuNanos() - loopCpuNanos;
    long syncCpuNanos = sync.submit(LogBenchmark::getCpuNanos).get();
    long[] sorted = latencies.build().toArray();
    Arrays.sort(sorted);
    int batchCount = sorted.length;
    System.out.printf(
        "%d batches/s, %d MB/s, p50 %d us, p99 %d us, CPU per batch: loop %d us, sync %d us%n",
        batchCount * 1_000_000_000L / durationNanos,
        (long) batchCount * entriesPerBatch * payload.length * 1000 / durationNanos,
        sorted[batchCount / 2] / 1000,
        sorted[batchCount * 99 / 100] / 1000,
        loopCpuNanos / batchCount / 1000,
        syncCpuNanos / batchCount / 1000);
    store.close();
  }

  private static long getCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  @Override
  public void onDurable(long position) {}

  @Override
  public void onCheckpointNeeded(int partition, long index) {
    store.getLog(partition).release(store.getLog(partition).getLastIndex());
  }

  @Override
  public void onFailure(Throwable cause) {
    throw new IllegalStateException(cause);
  }
}
