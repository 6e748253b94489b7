package dev.dockslip.storage.state;

import dev.dockslip.engine.journal.EntryCursor;
import dev.dockslip.engine.journal.EntryFormat;
import dev.dockslip.engine.journal.RowChange;
import dev.dockslip.experiments.LogGenerator;
import dev.dockslip.experiments.ProcessCpu;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.rocksdb.*;

/** Measures a follower's process CPU per event, flushes and compactions included. */
public final class FollowerBenchmark {
  private static final int EVENT_COUNT = 1_600_000;
  private static final int BATCH_SIZE = 32;

  private interface Follower extends AutoCloseable {
    void applyEntry(byte[] command) throws Exception;

    /** Makes everything that was applied durable. */
    void flushRows() throws Exception;

    byte[] getStoredRow(byte[] key);
  }

  private final LogGenerator generator = new LogGenerator();
  private final List<byte[]> preloadEntries = new ArrayList<>();
  private final List<byte[]> entries = new ArrayList<>();

  /** The argument is a directory for the stores. */
  void main(String[] arguments) throws Exception {
    Path directory = Path.of(arguments[0]);
    generator.preloadKeys(preloadEntries::add);
    generator.generateEntries(EVENT_COUNT, BATCH_SIZE, entries::add);
    generator.verifyLeader(_ -> {});
    measureCpu(new CacheFollower(Files.createTempDirectory(directory, "warm-up"), 800_000));
    for (int interval : new int[] {25_000, 200_000, 800_000}) {
      Follower follower = new CacheFollower(Files.createTempDirectory(directory, "cache"), interval);
      System.out.printf("row-cache checkpoint_events=%d cpu_us=%.2f%n", interval, measureCpu(follower));
    }
    Follower follower = new WriteBatchFollower(Files.createTempDirectory(directory, "batch"));
    System.out.printf("write-batch cpu_us=%.2f%n", measureCpu(follower));
  }

  private double measureCpu(Follower follower) throws Exception {
    try (follower) {
      applyEntries(follower, preloadEntries);
      System.gc();
      long startNanos = ProcessCpu.readNanos();
      applyEntries(follower, entries);
      long cpuNanos = ProcessCpu.readNanos() - startNanos;
      generator.verifyFollower(follower::getStoredRow);
      return cpuNanos / 1e3 / EVENT_COUNT;
    }
  }

  private static void applyEntries(Follower follower, List<byte[]> commands) throws Exception {
    for (byte[] command : commands) {
      follower.applyEntry(command);
    }
    follower.flushRows();
  }

  /** The production path: blind writes into the cache, and periodic checkpoints. */
  private static final class CacheFollower implements Follower {
    private final EntryFormat format = new EntryFormat();
    private final int checkpointEntryCount;
    private final StateStore stateStore;
    private final PartitionStore store;
    private final RowCache cache;
    private long appliedIndex;

    CacheFollower(Path directory, int checkpointEventCount) throws Exception {
      checkpointEntryCount = Math.ceilDiv(checkpointEventCount, BATCH_SIZE);
      stateStore = RocksDbStateStore.open(directory, StateStoreSettings.DEFAULT);
      store = stateStore.openPartition(0);
      cache = new RowCache(store);
    }

    @Override
    public void applyEntry(byte[] command) {
      format.apply(command, cache);
      if (++appliedIndex - store.getCheckpoint().index() == checkpointEntryCount) {
        flushRows();
      }
    }

    @Override
    public void flushRows() {
      store.writeCheckpoint(new Checkpoint(appliedIndex, 1), cache.freezeChanges());
      cache.releaseFrozenChanges(/* keepForReads= */ false);
    }

    @Override
    public byte[] getStoredRow(byte[] key) {
      return store.get(key);
    }

    @Override
    public void close() {
      store.close();
      stateStore.close();
    }
  }

  /** One WriteBatch per entry, with the production options and without RocksDB's own WAL. */
  private static final class WriteBatchFollower implements Follower {
    private final EntryFormat format = new EntryFormat();
    private final RocksDbOptions options = new RocksDbOptions(StateStoreSettings.DEFAULT, true);
    private final WriteOptions writeOptions = new WriteOptions().setDisableWAL(true);
    private final WriteBatch batch = new WriteBatch();
    private final RocksDB database;

    WriteBatchFollower(Path directory) throws RocksDBException {
      database = RocksDB.open(options.tableFile, directory.toString());
    }

    @Override
    public void applyEntry(byte[] command) throws RocksDBException {
      batch.clear();
      for (EntryCursor cursor = format.openCursor(command); cursor.advance(); ) {
        if (!cursor.isRecordStart() && !cursor.isRecordEnd()) {
          addChange(cursor.copyChange());
        }
      }
      database.write(writeOptions, batch);
    }

    private void addChange(RowChange change) throws RocksDBException {
      if (change.isPrefix()) {
        byte[] endKey = Arrays.copyOf(change.key(), change.key().length + Long.BYTES * 2);
        Arrays.fill(endKey, change.key().length, endKey.length, (byte) 0xFF);
        batch.deleteRange(change.key(), endKey);
      } else if (change.value() == null) {
        batch.delete(change.key());
      } else {
        batch.put(change.key(), change.value());
      }
    }

    @Override
    public void flushRows() throws RocksDBException {
      try (FlushOptions flushOptions = new FlushOptions().setWaitForFlush(true)) {
        database.flush(flushOptions);
      }
    }

    @Override
    public byte[] getStoredRow(byte[] key) {
      try {
        return database.get(key);
      } catch (RocksDBException exception) {
        throw new IllegalStateException(exception);
      }
    }

    @Override
    public void close() {
      database.close();
      batch.close();
      writeOptions.close();
      options.close();
    }
  }
}
