package dev.dockslip.storage.state;

import dev.dockslip.storage.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces a corrupt {@link RocksDbStateStore} with a new one that holds its intact partitions.
 * Otherwise damage to different partitions on two nodes would cost every partition its majority.
 */
public final class StoreRepair {
  private static final Logger LOGGER = LoggerFactory.getLogger(StoreRepair.class);
  private static final int CHUNK_BYTES = 1 << 20;

  private final Path directory;
  private final Path replacementDirectory;
  private final StateStoreSettings settings;
  private final long hashSeed;

  private StoreRepair(Path directory, StateStoreSettings settings, long hashSeed) {
    this.directory = directory.toAbsolutePath();
    this.settings = settings;
    this.hashSeed = hashSeed;
    replacementDirectory = this.directory.resolveSibling(directory.getFileName() + ".new");
  }

  /**
   * Like {@link RocksDbStateStore#open}, but first repairs a corrupt store, whose directory gets
   * the suffix {@code .corrupt-TIME}. After a crash, the next call repeats or completes the repair.
   */
  public static RocksDbStateStore openOrRepair(
      Path directory, StateStoreSettings settings, long hashSeed) throws IOException {
    StoreRepair repair = new StoreRepair(directory, settings, hashSeed);
    if (Files.notExists(directory) && Files.exists(repair.replacementDirectory)) {
      repair.installReplacement();
    }
    repairManifest(directory);
    try {
      return RocksDbStateStore.open(directory, settings, hashSeed);
    } catch (CorruptStateStoreException exception) {
      LOGGER.warn("The state store is corrupt; copying its intact partitions", exception);
      repair.replaceStore();
      return RocksDbStateStore.open(directory, settings, hashSeed);
    }
  }

  /** Restores RocksDB's manifest in the closed store from its mirror, if it is damaged. */
  public static void repairManifest(Path directory) throws IOException {
    ManifestMirror.repairManifest(new StoreDirectory(directory));
  }

  private void replaceStore() throws IOException {
    deleteReplacement();
    try (RocksDbStateStore target =
        RocksDbStateStore.open(replacementDirectory, settings, hashSeed)) {
      copyIntactPartitions(target);
    }
    Path corruptDirectory =
        directory.resolveSibling(
            directory.getFileName() + ".corrupt-" + System.currentTimeMillis());
    Files.move(directory, corruptDirectory);
    installReplacement();
    LOGGER.warn(
        "The corrupt state store was moved to {}, which can be deleted once the node is ready",
        corruptDirectory);
  }

  private void copyIntactPartitions(RocksDbStateStore target) {
    StoreDirectory source = new StoreDirectory(directory);
    Set<Integer> copiedPartitions = new HashSet<>();
    for (String name : listGenerationsNewestFirst(source)) {
      // The first pass only reads, so that a failure of the target is not taken for damage.
      if (!copiedPartitions.contains(Generation.parsePartition(name)) && isIntact(source, name)) {
        try (Database database = Database.openReadOnly(source, settings, hashSeed, name)) {
          Generation generation = loadGeneration(database);
          target.copyGeneration(generation);
          copiedPartitions.add(generation.partition);
        }
      }
    }
  }

  private static List<String> listGenerationsNewestFirst(StoreDirectory source) {
    try {
      return Database.listColumnFamilies(source).stream()
          .sorted(Comparator.comparingLong(Generation::parseNumber).reversed())
          .toList();
    } catch (StateStoreException exception) {
      LOGGER.warn("No partition can be read: {}", exception.getMessage());
      return List.of();
    }
  }

  /** Returns whether generation {@code name} has a checkpoint, and every row can be read. */
  private boolean isIntact(StoreDirectory source, String name) {
    try (Database database = Database.openReadOnly(source, settings, hashSeed, name)) {
      Generation generation = loadGeneration(database);
      try (SnapshotReader reader = generation.openSnapshot()) {
        while (reader.readChunk(CHUNK_BYTES) != null) {
          // Reading verifies the checksums.
        }
      }
      return generation.getCheckpoint().index() > 0;
    } catch (StateStoreException exception) {
      LOGGER.warn(
          "The rows of partition {} are damaged, and are not copied: {}",
          Generation.parsePartition(name),
          exception.getMessage());
      return false;
    }
  }

  /** The caller keeps the generation's reference, because releasing it would delete its files. */
  private static Generation loadGeneration(Database database) {
    Generation generation = Generation.open(database, database.initialColumnFamilies.getFirst());
    if (generation.loadCheckpoint()) {
      generation.loadPointRows();
    }
    return generation;
  }

  private void installReplacement() throws IOException {
    Files.move(replacementDirectory, directory);
    DurableFiles.syncPath(directory.resolve(".."));
  }

  private void deleteReplacement() throws IOException {
    if (Files.exists(replacementDirectory)) {
      try (Stream<Path> paths = Files.walk(replacementDirectory)) {
        for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(path);
        }
      }
    }
  }
}
