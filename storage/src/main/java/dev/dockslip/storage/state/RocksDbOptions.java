package dev.dockslip.storage.state;

import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.EnvOptions;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.RateLimiter;
import org.rocksdb.RateLimiterMode;

/** RocksDB's configuration and its native objects. journal/state-store.md has the measurements. */
final class RocksDbOptions implements AutoCloseable {
  /** The number of checkpoints that one compaction merges. */
  static final int LEVEL0_COMPACTION_FILE_COUNT = 8;

  /** One flush thread, which stays idle, and at most two compaction threads. */
  private static final int BACKGROUND_JOB_COUNT = 3;

  /**
   * RocksDB adjusts its limit between a twentieth of this and all of it, by 5% in 100 periods, so
   * that compactions run slowly most of the time instead of taking whole cores in bursts.
   */
  private static final long MAX_COMPACTION_BYTES_PER_SECOND = 256L << 20;

  private static final long RATE_LIMIT_PERIOD_MICROS = 5000;

  private static final int MAX_OPEN_FILE_COUNT = 4096;
  private static final int BLOOM_BITS_PER_KEY = 10;

  /** Writes compaction output back steadily, so that the log's fsyncs never queue behind it. */
  private static final long WRITEBACK_INTERVAL_BYTES = 1L << 20;

  private static final long MAX_INFO_LOG_BYTES = 8L << 20;
  private static final int MAX_INFO_LOG_COUNT = 4;
  private static final long MIN_PURGED_MANIFEST_BYTES = 4L << 10;

  final DBOptions database;
  final ColumnFamilyOptions columnFamily;
  final Options tableFile;
  final EnvOptions tableFileEnvironment;
  final IngestExternalFileOptions ingestion;
  private final LRUCache blockCache;
  private final BloomFilter bloomFilter;
  final RateLimiter rateLimiter;

  RocksDbOptions(StateStoreSettings settings, boolean createDatabase, boolean hasFailedIngestion) {
    blockCache = new LRUCache(settings.blockCacheBytes());
    bloomFilter = new BloomFilter(BLOOM_BITS_PER_KEY);
    rateLimiter =
        new RateLimiter(
            MAX_COMPACTION_BYTES_PER_SECOND,
            RATE_LIMIT_PERIOD_MICROS,
            RateLimiter.DEFAULT_FAIRNESS,
            RateLimiterMode.WRITES_ONLY,
            /* autoTune= */ true);
    database =
        new DBOptions()
            .setCreateIfMissing(createDatabase)
            // If the manifest's fsync fails, RocksDB deletes the files that it was ingesting,
            // though the manifest may name them. This returns to the checkpoint before them.
            .setBestEffortsRecovery(hasFailedIngestion)
            .setMaxBackgroundJobs(BACKGROUND_JOB_COUNT)
            .setRateLimiter(rateLimiter)
            .setMaxOpenFiles(MAX_OPEN_FILE_COUNT)
            .setBytesPerSync(WRITEBACK_INTERVAL_BYTES)
            // Each output file would take 70 MiB at once, between two samples of the free space.
            .setAllowFAllocate(false)
            .setAvoidUnnecessaryBlockingIO(true)
            .setMaxLogFileSize(MAX_INFO_LOG_BYTES)
            .setKeepLogFileNum(MAX_INFO_LOG_COUNT);
    if (settings.isPurged()) {
      // Both name the first and last keys of table files. The manifest is now replaced whenever it
      // has
      // grown to a few times the size of its live records.
      database
          .setMaxManifestFileSize(MIN_PURGED_MANIFEST_BYTES)
          .setInfoLogLevel(InfoLogLevel.WARN_LEVEL);
    }
    // An open file holds its index and filter, about 1% of its rows' size, outside the cache.
    // Paging them through the cache made a read half as expensive again.
    BlockBasedTableConfig tableFormat =
        new BlockBasedTableConfig().setBlockCache(blockCache).setFilterPolicy(bloomFilter);
    columnFamily =
        new ColumnFamilyOptions()
            .setTableFormatConfig(tableFormat)
            .setCompressionType(CompressionType.LZ4_COMPRESSION)
            .setLevel0FileNumCompactionTrigger(LEVEL0_COMPACTION_FILE_COUNT);
    tableFile = new Options(database, columnFamily);
    tableFileEnvironment = new EnvOptions().setBytesPerSync(WRITEBACK_INTERVAL_BYTES);
    ingestion = new IngestExternalFileOptions().setMoveFiles(true).setWriteGlobalSeqno(false);
  }

  /** Lets compaction run at its highest rate, until RocksDB finds that it needs less. */
  void raiseCompactionRate() {
    rateLimiter.setBytesPerSecond(MAX_COMPACTION_BYTES_PER_SECOND);
  }

  /** Raises the rate throughout {@code action}, since RocksDB lowers it after an idle time. */
  void runAtMaxCompactionRate(Runnable action) {
    raiseCompactionRate();
    try (var executor =
        Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("compaction-rate").factory())) {
      var _ =
          executor.scheduleWithFixedDelay(
              this::raiseCompactionRate, 0, RATE_LIMIT_PERIOD_MICROS, TimeUnit.MICROSECONDS);
      action.run();
    }
  }

  @Override
  public void close() {
    ingestion.close();
    tableFileEnvironment.close();
    tableFile.close();
    columnFamily.close();
    database.close();
    rateLimiter.close();
    bloomFilter.close();
    blockCache.close();
  }
}
