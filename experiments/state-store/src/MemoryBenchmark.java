package dev.dockslip.storage.state;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.Arrays;

/** Measures the hardware limit of a put, the longest put, and what the cache allocates. */
final class MemoryBenchmark {
  private static final int OPERATION_COUNT = 3_000_000;
  private static final ThreadMXBean THREADS = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

  public static void main(String[] arguments) {
    Workload workload = new Workload(333_000, 256);
    measureHardware(workload);

    PartitionStore store = new InMemoryStateStore().openPartition(0);
    new RowCache(store).put(Workload.createKey(0), workload.drawValue());
    long allocated = THREADS.getCurrentThreadAllocatedBytes();
    RowCache cache = new RowCache(store);
    System.out.printf("empty cache %d B%n", THREADS.getCurrentThreadAllocatedBytes() - allocated);

    byte[][] keys = new byte[250_000][];
    Arrays.setAll(keys, Workload::createKey);
    for (int generation = 0; generation < 4; generation++) {
      long maxNanos = 0;
      allocated = THREADS.getCurrentThreadAllocatedBytes();
      for (byte[] key : keys) {
        long start = System.nanoTime();
        cache.put(key, workload.drawValue());
        maxNanos = Math.max(maxNanos, System.nanoTime() - start);
      }
      allocated = THREADS.getCurrentThreadAllocatedBytes() - allocated;
      System.out.printf(
          "generation %d: longest put %d us, allocated %d B%n", generation, maxNanos / 1000, allocated);
      cache.freezeChanges();
      cache.releaseFrozenChanges(false);
    }
  }

  private static void measureHardware(Workload workload) {
    // A full-period linear congruential sequence, so each load depends on the previous one.
    int[] successors = new int[1 << 28];
    Arrays.setAll(successors, index -> (index * 1_664_525 + 12_345) & ((1 << 28) - 1));
    int index = 0;
    long start = System.nanoTime();
    for (int count = 0; count < OPERATION_COUNT; count++) {
      index = successors[index];
    }
    System.out.printf(
        "dependent cache miss %d ns (ended at %d), value %d B%n",
        (System.nanoTime() - start) / OPERATION_COUNT, index, workload.drawValue().length);
  }
}
