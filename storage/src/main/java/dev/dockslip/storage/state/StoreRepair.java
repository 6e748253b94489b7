package dev.dockslip.storage.state;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import dev.dockslip.storage.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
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

  /** Whether {@link #directory} cannot be renamed, and so contains its replacement. */
  private final boolean isInPlace;

  private StoreRepair(Path directory, StateStoreSettings settings, long hashSeed)
      throws IOException {
    this(directory, settings, hashSeed, !canRename(resolveLink(directory)));
  }

  StoreRepair(Path directory, StateStoreSettings settings, long hashSeed, boolean isInPlace)
      throws IOException {
    this.directory = resolveLink(directory);
    this.settings = settings;
    this.hashSeed = hashSeed;
    this.isInPlace = isInPlace;
    replacementDirectory = resolveWithSuffix(".new");
  }

  /**
   * Like {@link RocksDbStateStore#open}, but first repairs a corrupt store, whose directory gets
   * the suffix {@code .corrupt-TIME}. After a crash, the next call repeats or completes the repair.
   */
  public static RocksDbStateStore openOrRepair(
      Path directory, StateStoreSettings settings, long hashSeed) throws IOException {
    return new StoreRepair(directory, settings, hashSeed).openStore(directory);
  }

  /** Opens the store under {@code path}, which may be a link to {@link #directory}. */
  RocksDbStateStore openStore(Path path) throws IOException {
    if (Files.notExists(path) && Files.exists(replacementDirectory)) {
      installReplacement();
    }
    new InPlaceReplacement(directory).resumeIfInterrupted(createCorruptPath());
    repairManifest();
    try {
      return RocksDbStateStore.open(path, settings, hashSeed);
    } catch (CorruptStateStoreException exception) {
      LOGGER.warn("The state store is corrupt; copying its intact partitions", exception);
      try (RocksDbStateStore target = createReplacement()) {
        copyIntactPartitions(new StoreDirectory(path), target, new HashSet<>());
      }
      replaceStore();
      return RocksDbStateStore.open(path, settings, hashSeed);
    }
  }

  /**
   * Repairs the closed store in {@code directory} if RocksDB's manifest differs from its mirror.
   */
  static void repairManifest(Path directory, StateStoreSettings settings, long hashSeed)
      throws IOException {
    new StoreRepair(directory, settings, hashSeed).repairManifest();
  }

  private static Path resolveLink(Path directory) throws IOException {
    if (Files.exists(directory)) {
      return directory.toRealPath();
    }
    Path path = directory.toAbsolutePath();
    return Files.isSymbolicLink(path) ? path.resolveSibling(Files.readSymbolicLink(path)) : path;
  }

  /** Returns false for a mount point, and for a directory whose parent is not writable. */
  static boolean canRename(Path directory) throws IOException {
    Path parent = directory.getParent();
    return Files.notExists(directory)
        || (parent != null
            && Files.isWritable(parent)
            && Files.getFileStore(directory).equals(Files.getFileStore(parent))
            && isSameMount(directory, parent));
  }

  /**
   * A bind mount can have its parent's file store. Linux refuses a rename between mounts before it
   * looks for the source, so this check writes nothing.
   */
  private static boolean isSameMount(Path directory, Path parent) throws IOException {
    String missingName = "state.missing";
    try {
      Files.move(directory.resolve(missingName), parent.resolve(missingName), ATOMIC_MOVE);
    } catch (NoSuchFileException _) {
      // Expected within one mount.
    } catch (FileSystemException _) {
      return false;
    }
    return true;
  }

  private Path resolveWithSuffix(String suffix) {
    return isInPlace
        ? directory.resolve("state" + suffix)
        : directory.resolveSibling(directory.getFileName() + suffix);
  }

  private Path createCorruptPath() {
    return resolveWithSuffix(".corrupt-" + System.currentTimeMillis());
  }

  /**
   * A mirror that is longer than the manifest shows either a truncated manifest, or a copy of a
   * running store that lacks the newest files. Only the files tell which, so they are read first.
   */
  private void repairManifest() throws IOException {
    StoreDirectory store = new StoreDirectory(directory);
    Path manifest = ManifestMirror.findDamagedManifest(store);
    if (manifest == null) {
      return;
    }
    LOGGER.warn(
        "{} is damaged or incomplete; repairing it from {}", manifest, store.manifestMirror);
    prepareReading(store);
    try (StoreView view = new StoreView(store, manifest)) {
      List<Long> lengths = view.listManifestLengths();
      if (lengths.size() <= 1 || isReadable(view.directory)) {
        view.installManifest();
        return;
      }
      LOGGER.warn(
          "The mirror names files that are missing; copying each partition's latest intact checkpoint");
      Set<Integer> copiedPartitions = new HashSet<>();
      try (RocksDbStateStore target = createReplacement()) {
        for (long length : lengths) {
          view.truncateManifest(length);
          copyIntactPartitions(view.directory, target, copiedPartitions);
        }
      }
    }
    replaceStore();
  }

  /** Refuses a store of a later format, which must not be taken for a damaged one. */
  private static void prepareReading(StoreDirectory store) throws IOException {
    try {
      store.prepare();
    } catch (CorruptStateStoreException _) {
      // Opening the store reports it again.
    }
    Database.loadNativeLibrary(store);
  }

  private boolean isReadable(StoreDirectory source) {
    List<String> names = listGenerationsNewestFirst(source);
    return !names.isEmpty()
        && names.stream().allMatch(name -> verifyGeneration(source, name).isPresent());
  }

  private RocksDbStateStore createReplacement() throws IOException {
    StoreDirectory.deleteTree(replacementDirectory);
    return RocksDbStateStore.open(replacementDirectory, settings, hashSeed);
  }

  private void replaceStore() throws IOException {
    Path corruptDirectory = createCorruptPath();
    if (isInPlace) {
      new InPlaceReplacement(directory).replaceFiles(replacementDirectory, corruptDirectory);
    } else {
      Files.move(directory, corruptDirectory);
      installReplacement();
    }
    LOGGER.warn(
        "The corrupt state store was moved to {}, which can be deleted once the node is ready",
        corruptDirectory);
  }

  /** Copies the partitions that are not among {@code copiedPartitions}, and adds them there. */
  private void copyIntactPartitions(
      StoreDirectory source, RocksDbStateStore target, Set<Integer> copiedPartitions) {
    for (String name : listGenerationsNewestFirst(source)) {
      // The first pass only reads, so that a failure of the target is not taken for damage.
      if (!copiedPartitions.contains(Generation.parsePartition(name))
          && verifyGeneration(source, name).orElse(0) > 0) {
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

  /** Returns the checkpoint's index of generation {@code name}, if every row can be read. */
  private OptionalLong verifyGeneration(StoreDirectory source, String name) {
    try (Database database = Database.openReadOnly(source, settings, hashSeed, name)) {
      Generation generation = loadGeneration(database);
      try (SnapshotReader reader = generation.openSnapshot()) {
        while (reader.readChunk(CHUNK_BYTES) != null) {
          // Reading verifies the checksums.
        }
      }
      return OptionalLong.of(generation.getCheckpoint().index());
    } catch (StateStoreException exception) {
      LOGGER.warn(
          "The rows of partition {} are damaged, and are not copied: {}",
          Generation.parsePartition(name),
          exception.getMessage());
      return OptionalLong.empty();
    }
  }

  /** The caller keeps the generation's reference, because releasing it would delete its files. */
  private static Generation loadGeneration(Database database) {
    Generation generation = Generation.open(database, database.initialColumnFamilies.getFirst());
    if (generation.loadCheckpoint()) {
      generation.openPointRows();
    }
    return generation;
  }

  private void installReplacement() throws IOException {
    Files.move(replacementDirectory, directory);
    DurableFiles.syncPath(directory.resolve(".."));
  }
}
