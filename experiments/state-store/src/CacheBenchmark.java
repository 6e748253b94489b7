package dev.dockslip.storage.state;

import com.sun.management.GarbageCollectionNotificationInfo;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LongSummaryStatistics;
import java.util.Map;
import javax.management.NotificationEmitter;
import javax.management.openmbean.CompositeData;

/**
 * Times point rows in 12 partitions over empty stores. Arguments: the variant ({@code reuse}, {@code
 * no-reuse} or {@code hash-map}) and the key count.
 */
final class CacheBenchmark {
  private static final int PARTITION_COUNT = 12;
  private static final int BATCH_SIZE = 256;
  private static final int BATCHES_PER_GENERATION = 800;
  private static final int GENERATION_COUNT = 7;
  private static final int WARMUP_GENERATION_COUNT = 4;

  /** Stands for the 2 KB that an event allocates elsewhere, which drives young collections. */
  static volatile byte[] garbage;

  interface Cache {
    byte[] get(byte[] key);

    void put(byte[] key, byte[] value);

    void rotateGenerations();
  }

  public static void main(String[] arguments) {
    Workload workload = new Workload(Integer.parseInt(arguments[1]) / PARTITION_COUNT, 256);
    Cache[] caches = new Cache[PARTITION_COUNT];
    Arrays.setAll(caches, _ -> createCache(arguments[0]));
    LongSummaryStatistics pauses = recordPauses();
    byte[][] keys = new byte[BATCH_SIZE][];
    long putNanos = 0, getNanos = 0, hitCount = 0, operationCount = 0;
    for (int generation = 0; generation < GENERATION_COUNT; generation++) {
      if (generation == WARMUP_GENERATION_COUNT) {
        System.out.printf(
            "warm-up: put %d ns, GC max %d ms, total %d ms; ",
            putNanos / operationCount, pauses.getMax(), pauses.getSum());
        pauses = recordPauses();
        putNanos = getNanos = hitCount = operationCount = 0;
      }
      for (int batch = 0; batch < BATCHES_PER_GENERATION * PARTITION_COUNT; batch++) {
        Cache cache = caches[batch % PARTITION_COUNT];
        garbage = new byte[2048 * BATCH_SIZE / 2];
        garbage = new byte[2048 * BATCH_SIZE / 2];
        // Gets and puts use different keys, so that neither warms the CPU cache for the other.
        Arrays.setAll(keys, _ -> Workload.createKey(workload.drawKeyIndex()));
        long start = System.nanoTime();
        for (byte[] key : keys) {
          hitCount += cache.get(key) == null ? 0 : 1;
        }
        getNanos += System.nanoTime() - start;
        Arrays.setAll(keys, _ -> Workload.createKey(workload.drawKeyIndex()));
        start = System.nanoTime();
        for (byte[] key : keys) {
          cache.put(key, workload.drawValue());
        }
        putNanos += System.nanoTime() - start;
        operationCount += BATCH_SIZE;
      }
      Arrays.stream(caches).forEach(Cache::rotateGenerations);
    }
    System.out.printf(
        "steady: put %d ns, get %d ns, hits %d%%, GC max %d ms, total %d ms%n",
        putNanos / operationCount, getNanos / operationCount, 100 * hitCount / operationCount,
        pauses.getMax(), pauses.getSum());
  }

  private static Cache createCache(String variant) {
    return switch (variant) {
      case "reuse" -> new ReusingCache();
      case "no-reuse" -> new FreshTableCache();
      case "hash-map" -> new HashMapCache();
      default -> throw new IllegalArgumentException("unknown variant " + variant);
    };
  }

  private static LongSummaryStatistics recordPauses() {
    LongSummaryStatistics pauses = new LongSummaryStatistics();
    pauses.accept(0);
    for (var collector : ManagementFactory.getGarbageCollectorMXBeans()) {
      ((NotificationEmitter) collector)
          .addNotificationListener(
              (notification, _) ->
                  pauses.accept(
                      GarbageCollectionNotificationInfo.from(
                              (CompositeData) notification.getUserData())
                          .getGcInfo()
                          .getDuration()),
              null,
              null);
    }
    return pauses;
  }

  /** The chosen design. */
  private static final class ReusingCache implements Cache {
    private final RowCache cache = new RowCache(new InMemoryStateStore().openPartition(0));

    public byte[] get(byte[] key) {
      return cache.get(key);
    }

    public void put(byte[] key, byte[] value) {
      cache.put(key, value);
    }

    public void rotateGenerations() {
      cache.freezeChanges();
      cache.releaseFrozenChanges(true);
    }
  }

  /** The same table, allocated anew for each generation. */
  private static final class FreshTableCache implements Cache {
    private PointRowTable active = new PointRowTable();
    private PointRowTable kept = new PointRowTable();

    public byte[] get(byte[] key) {
      int hash = PointRowTable.hashKey(key, 0, key.length);
      long row = active.findRow(key, hash);
      if (row != PointRowTable.NOT_FOUND) {
        return active.copyValue(row);
      }
      row = kept.findRow(key, hash);
      return row == PointRowTable.NOT_FOUND ? null : kept.copyValue(row);
    }

    public void put(byte[] key, byte[] value) {
      active.put(key, 0, key.length, value, 0, value.length);
    }

    public void rotateGenerations() {
      kept = active;
      active = new PointRowTable();
    }
  }

  /** One object graph per row. The value is copied, as it would be out of a log entry. */
  private static final class HashMapCache implements Cache {
    private Map<ByteBuffer, byte[]> active = new HashMap<>();
    private Map<ByteBuffer, byte[]> kept = new HashMap<>();

    public byte[] get(byte[] key) {
      byte[] value = active.get(ByteBuffer.wrap(key));
      return value != null ? value : kept.get(ByteBuffer.wrap(key));
    }

    public void put(byte[] key, byte[] value) {
      active.put(ByteBuffer.wrap(key), value.clone());
    }

    public void rotateGenerations() {
      kept = active;
      active = new HashMap<>();
    }
  }
}
