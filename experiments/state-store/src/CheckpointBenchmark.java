package dev.dockslip.storage.state;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.rocksdb.*;

/**
 * Measures process CPU per checkpointed row, compaction included, and then reads, for one partition
 * of 333,000 keys. Arguments: an empty directory, and a variant (see {@link #changeOptions}).
 */
final class CheckpointBenchmark {
  private static final int KEY_COUNT = 333_000;
  private static final int EVENTS_PER_CHECKPOINT = 200_000;
  private static final int WARMUP_CHECKPOINT_COUNT = 9;
  private static final int MEASURED_CHECKPOINT_COUNT = 8;
  private static final int READ_COUNT = 10_000;
  private static final OperatingSystemMXBean SYSTEM =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

  public static void main(String[] arguments) throws Exception {
    String variant = arguments[1];
    Workload workload = new Workload(KEY_COUNT, 50_000);
    // One twelfth of the default cache, as each of 12 partitions would have.
    Database database =
        Database.open(new StoreDirectory(Path.of(arguments[0])), new StateStoreSettings(21 << 20));
    changeOptions(variant, database.options);
    Generation generation = Generation.create(database, 0, 1);
    var field = Generation.class.getDeclaredField("columnFamily");
    field.setAccessible(true);
    ColumnFamilyHandle family = (ColumnFamilyHandle) field.get(generation);
    RocksDB db = database.call("get the instance", instance -> instance);
    PartitionStore store = new RocksDbPartitionStore(generation);
    RowCache cache = new RowCache(store);

    long rowCount = 0, cpuNanos = 0, threadNanos = 0, sortNanos = 0;
    long getNanos = 0, missNanos = 0, scanNanos = 0, tailNanos = 0, foundCount = 0;
    for (int index = -WARMUP_CHECKPOINT_COUNT; index < MEASURED_CHECKPOINT_COUNT; index++) {
      if (index == 0) {
        rowCount = cpuNanos = threadNanos = sortNanos = 0;
        getNanos = missNanos = scanNanos = tailNanos = foundCount = 0;
      }
      for (int event = 0; event < EVENTS_PER_CHECKPOINT; event++) {
        cache.put(Workload.createKey(workload.drawKeyIndex()), workload.drawValue());
      }
      for (int row = 0; row < 100; row++) {
        cache.put(new byte[] {1, (byte) row}, workload.drawValue());
      }
      RowChanges changes = cache.freezeChanges();
      long start = System.nanoTime();
      CountingSink counter = new CountingSink();
      changes.writeTo(store::scan, counter);
      sortNanos += System.nanoTime() - start;
      rowCount += counter.rowCount;

      long cpuStart = SYSTEM.getProcessCpuTime();
      long threadStart = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      if (variant.equals("write-batch")) {
        writeBatchAndFlush(db, family, changes, store);
      } else {
        store.writeCheckpoint(new Checkpoint(100 + index, 1), changes);
      }
      threadNanos += ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - threadStart;
      while (db.getLongProperty(family, "rocksdb.compaction-pending") > 0
          || db.getLongProperty("rocksdb.num-running-compactions") > 0) {
        Thread.sleep(10);
      }
      cpuNanos += SYSTEM.getProcessCpuTime() - cpuStart;
      cache.releaseFrozenChanges(false);

      // Uniform keys, because the row cache answers for the frequent ones.
      start = System.nanoTime();
      for (int read = 0; read < READ_COUNT; read++) {
        byte[] key = Workload.createKey(workload.random.nextInt(KEY_COUNT));
        foundCount += store.get(key) == null ? 0 : 1;
      }
      getNanos += System.nanoTime() - start;
      start = System.nanoTime();
      for (int read = 0; read < READ_COUNT; read++) {
        if (store.get(Workload.createKey(KEY_COUNT + workload.random.nextInt(KEY_COUNT))) != null) {
          throw new IllegalStateException("found a key that was never written");
        }
      }
      missNanos += System.nanoTime() - start;
      start = System.nanoTime();
      for (int read = 0; read < READ_COUNT; read++) {
        cache.scan(new byte[] {1}, new byte[] {1, (byte) (read % 100)}, (_, _) -> false);
      }
      scanNanos += System.nanoTime() - start;
      cache.put(new byte[] {1, 101}, workload.drawValue());
      start = System.nanoTime();
      for (int read = 0; read < READ_COUNT; read++) {
        cache.scan(new byte[] {1}, new byte[] {1, 100}, (_, _) -> false);
      }
      tailNanos += System.nanoTime() - start;
      cache.deletePrefix(new byte[] {1, 101});
    }
    long readCount = (long) READ_COUNT * MEASURED_CHECKPOINT_COUNT;
    System.out.printf(
        "%d rows/checkpoint; CPU/row %d ns (caller %d, of which sort %d); get %d ns (%d%% found),"
            + " absent %d ns, one-row scan %d ns, tail scan %d ns; %d MB live%n",
        rowCount / MEASURED_CHECKPOINT_COUNT, cpuNanos / rowCount, threadNanos / rowCount,
        sortNanos / rowCount, getNanos / readCount, 100 * foundCount / readCount,
        missNanos / readCount, scanNanos / readCount, tailNanos / readCount,
        db.getLongProperty(family, "rocksdb.live-sst-files-size") >> 20);
    database.close();
  }

  private static void changeOptions(String variant, RocksDbOptions options) {
    var table = (BlockBasedTableConfig) options.columnFamily.tableFormatConfig();
    switch (variant) {
      case "ingest", "write-batch" -> {}
      case "trigger-4" -> options.columnFamily.setLevel0FileNumCompactionTrigger(4);
      case "uncompressed-checkpoints" ->
          options.tableFile.setCompressionType(CompressionType.NO_COMPRESSION);
      case "pinned-level0" -> table.setPinL0FilterAndIndexBlocksInCache(true);
      case "pinned-unpartitioned" ->
          table
              .setPinL0FilterAndIndexBlocksInCache(true)
              .setIndexType(IndexType.kBinarySearch)
              .setPartitionFilters(false)
              .setBlockCache(new LRUCache(21 << 20, 2, false, 0.5));
      case "blocks-16k" -> table.setBlockSize(16 << 10);
      case "unpartitioned-index" ->
          table.setIndexType(IndexType.kBinarySearch).setPartitionFilters(false);
      default -> throw new IllegalArgumentException("unknown variant " + variant);
    }
    options.columnFamily.setTableFormatConfig(table);
    options.tableFile.setTableFormatConfig(table);
  }

  /** The rejected path, given the advantage of sorted input. */
  private static void writeBatchAndFlush(
      RocksDB db, ColumnFamilyHandle family, RowChanges changes, PartitionStore store)
      throws RocksDBException {
    ByteBuffer keyBuffer = ByteBuffer.allocateDirect(4096);
    ByteBuffer valueBuffer = ByteBuffer.allocateDirect(4096);
    try (WriteBatch batch = new WriteBatch();
        WriteOptions writeOptions = new WriteOptions().setDisableWAL(true);
        FlushOptions flushOptions = new FlushOptions().setWaitForFlush(true)) {
      changes.writeTo(
          store::scan,
          new CountingSink() {
            @Override
            public void putRow(ByteBuffer key, ByteBuffer value) {
              try {
                batch.put(
                    family, keyBuffer.clear().put(key).flip(), valueBuffer.clear().put(value).flip());
              } catch (RocksDBException e) {
                throw new IllegalStateException(e);
              }
            }
          });
      db.write(writeOptions, batch);
      db.flush(flushOptions, family);
    }
  }

  private static class CountingSink implements RowSink {
    long rowCount;

    @Override
    public void putRow(ByteBuffer key, ByteBuffer value) {
      rowCount++;
    }

    @Override
    public void deleteRow(byte[] key) {
      throw new IllegalStateException("the workload deletes no rows");
    }
  }
}
