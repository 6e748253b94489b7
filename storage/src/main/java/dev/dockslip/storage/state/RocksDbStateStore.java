package dev.dockslip.storage.state;

import dev.dockslip.storage.disk.ReadTracker;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link StateStore} in one RocksDB instance, with a column family per partition. Point rows are
 * beside it, in a {@link PointRowStore} per partition.
 *
 * <p>Rows enter only by ingestion of sorted table files, so RocksDB's write-ahead log and memtables
 * stay empty, and each checkpoint or snapshot becomes durable in one atomic step together with its
 * checkpoint row. A snapshot is ingested into a new {@link Generation}. After a crash, a
 * partition's current generation is the one with the highest number that has a checkpoint row.
 *
 * <p>Methods of the store and its handles throw {@link StateStoreException} if the disk fails.
 */
public final class RocksDbStateStore implements StateStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(RocksDbStateStore.class);
  private static final int MIGRATION_CHUNK_BYTES = 1 << 20;

  private final Database database;
  private final ReadTracker readTracker = new ReadTracker();

  /** Holds one reference to each generation. */
  private final Map<Integer, Generation> currentGenerations = new ConcurrentHashMap<>();

  private long lastGenerationNumber;

  private RocksDbStateStore(Database database) {
    this.database = database;
  }

  /**
   * Opens the store in {@code directory}, or creates it. A store of format 1 is migrated.
   *
   * @param hashSeed that of the {@link KeyHasher}; rows with another one are migrated
   * @throws CorruptStateStoreException if its files are damaged or some are missing
   * @throws StateStoreException if it is in use, has an unknown format version or cannot be read
   */
  public static RocksDbStateStore open(Path directory, StateStoreSettings settings, long hashSeed) {
    RocksDbStateStore store =
        new RocksDbStateStore(Database.open(new StoreDirectory(directory), settings, hashSeed));
    try {
      new CompactionGuard(
              store.database,
              store.currentGenerations.values(),
              store.database.directory.freeDiskBytes)
          .startPolling();
      store.recoverGenerations();
      new TombstoneCompactor(store.database, store.currentGenerations.values()).startPolling();
    } catch (RuntimeException e) {
      store.close();
      throw e;
    }
    return store;
  }

  @Override
  public ReadTracker getReadTracker() {
    return readTracker;
  }

  @Override
  public synchronized PartitionStore openPartition(int partition) {
    return new RocksDbPartitionStore(
        currentGenerations.computeIfAbsent(partition, this::createGeneration), readTracker);
  }

  @Override
  public synchronized void preparePartitions(List<Integer> partitions) {
    List<Integer> missing =
        partitions.stream()
            .filter(partition -> !currentGenerations.containsKey(partition))
            .toList();
    if (!missing.isEmpty()) {
      long firstNumber = lastGenerationNumber + 1;
      lastGenerationNumber += missing.size();
      Generation.createAll(database, missing, firstNumber).forEach(this::makeCurrent);
    }
  }

  @Override
  public SnapshotWriter createSnapshotWriter(int partition) {
    return new RocksDbSnapshotWriter(
        database, (files, checkpoint) -> installFiles(partition, files, checkpoint));
  }

  @Override
  public synchronized void deletePartition(int partition) {
    Generation deleted = currentGenerations.remove(partition);
    if (deleted != null) {
      deleted.release();
    }
  }

  /**
   * Removes the bytes of all rows that a checkpoint has deleted or overwritten so far. It rewrites
   * most of the store. Returns false if some may remain, for lack of disk space or in an open
   * snapshot.
   */
  public boolean purgeDeletedRows() {
    for (Generation generation : List.copyOf(currentGenerations.values())) {
      if (!testGeneration(generation, Generation::purgeDeletedRows)) {
        return false;
      }
    }
    // RocksDB's Java API cannot replace the manifest, other than by letting it grow.
    String manifestName = database.readManifestName();
    for (boolean hasGrown = true;
        hasGrown && !database.isClosing() && manifestName.equals(database.readManifestName()); ) {
      hasGrown =
          currentGenerations.values().stream()
              .anyMatch(generation -> testGeneration(generation, Generation::repeatCheckpoint));
    }
    database.run("mirror the manifest", _ -> database.updateManifestMirror());
    return currentGenerations.isEmpty() || !manifestName.equals(database.readManifestName());
  }

  private static boolean testGeneration(Generation generation, Predicate<Generation> action) {
    if (!generation.tryRetain()) {
      return false;
    }
    try {
      return action.test(generation);
    } finally {
      generation.release();
    }
  }

  /** Returns the heap that the indexes of the point rows can need. Does not block. */
  public long estimateIndexBytes() {
    return currentGenerations.values().stream().mapToLong(Generation::estimateIndexBytes).sum();
  }

  /**
   * Aborts compactions, and waits for other operations. Handles and snapshots then refuse all calls
   * but their close.
   */
  @Override
  public void close() {
    database.abortCompactions();
    database.close();
  }

  private synchronized void recoverGenerations() {
    List<Generation> generations =
        database.initialColumnFamilies.stream()
            .map(columnFamily -> Generation.open(database, columnFamily))
            .sorted(Comparator.comparingLong(generation -> generation.number))
            .toList();
    List<Generation> emptyGenerations = new ArrayList<>();
    for (Generation generation : generations) {
      lastGenerationNumber = generation.number;
      if (generation.loadCheckpoint()) {
        makeCurrent(generation);
      } else {
        emptyGenerations.add(generation);
      }
    }
    Generation.releaseAll(database, emptyGenerations);
    List<Generation> current = List.copyOf(currentGenerations.values());
    current.parallelStream().forEach(Generation::loadPointRows);
    database.run("delete unused segments", _ -> database.segments.deleteUnopenedFiles());
    current.stream().filter(Generation::needsMigration).forEach(this::migrateGeneration);
  }

  /** Installs a snapshot of {@code source} over it, which a crash leaves either done or undone. */
  private void migrateGeneration(Generation source) {
    LOGGER.info("Migrating the stored rows of partition {}", source.partition);
    copyGeneration(source);
  }

  /** Installs a snapshot of {@code source}, which may belong to another store. */
  void copyGeneration(Generation source) {
    try (SnapshotReader reader = source.openSnapshot();
        SnapshotWriter writer = createSnapshotWriter(source.partition)) {
      for (byte[] chunk; (chunk = reader.readChunk(MIGRATION_CHUNK_BYTES)) != null; ) {
        writer.writeChunk(chunk);
      }
      writer.install(reader.getCheckpoint()).close();
    }
  }

  private synchronized PartitionStore installFiles(
      int partition, List<Path> files, Checkpoint checkpoint) {
    Generation generation = createGeneration(partition);
    generation.ingestFiles(files, checkpoint);
    generation.loadPointRows();
    makeCurrent(generation);
    return new RocksDbPartitionStore(generation, readTracker);
  }

  private Generation createGeneration(int partition) {
    return Generation.createAll(database, List.of(partition), ++lastGenerationNumber).getFirst();
  }

  private void makeCurrent(Generation generation) {
    Generation replaced = currentGenerations.put(generation.partition, generation);
    if (replaced != null) {
      replaced.release();
    }
  }
}
