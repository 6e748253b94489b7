package dev.dockslip.storage.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.Nullable;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/**
 * An open RocksDB instance, and the segments beside it. Using a closed native object crashes the
 * JVM, so every use runs inside {@link #call}, which excludes {@link #close}.
 */
final class Database implements AutoCloseable {
  /** Work on native objects. */
  interface Operation<T extends @Nullable Object> {
    T call(RocksDB rocksDb) throws RocksDBException, IOException;
  }

  /** An {@link Operation} without a result. */
  interface Action {
    void run(RocksDB rocksDb) throws RocksDBException, IOException;
  }

  final StoreDirectory directory;
  final RocksDbOptions options;
  final SegmentDirectory segments;
  final CollectionBudget collectionBudget;
  final RowIndexBudget rowIndexBudget;
  final KeyHasher keyHasher;
  final PollSchedule pollSchedule = new PollSchedule(System::nanoTime);

  /** The seed of {@link #keyHasher}, in hexadecimal. */
  final String hashSeed;

  /** The column families that existed on opening, without the unused default one. */
  final List<ColumnFamilyHandle> initialColumnFamilies = new ArrayList<>();

  private final RocksDB rocksDb;
  private final @Nullable ManifestMirror manifestMirror;
  private final ReentrantReadWriteLock lifecycleLock = new ReentrantReadWriteLock();
  private final Set<AbstractNativeReference> resources = ConcurrentHashMap.newKeySet();
  private volatile boolean isClosing;
  private boolean closed;

  /** Opens only {@code readOnlyFamily}, for reading, unless that is null. */
  private Database(
      StoreDirectory directory,
      StateStoreSettings settings,
      RocksDbOptions options,
      long hashSeed,
      @Nullable String readOnlyFamily)
      throws IOException, RocksDBException {
    this.directory = directory;
    this.options = options;
    this.hashSeed = Long.toHexString(hashSeed);
    keyHasher = new KeyHasher(hashSeed);
    segments = new SegmentDirectory(directory.segments);
    collectionBudget = new CollectionBudget(directory.freeDiskBytes);
    rowIndexBudget = new RowIndexBudget(settings.rowIndexBytes(), directory.freeDiskBytes);
    manifestMirror = readOnlyFamily == null ? new ManifestMirror(directory) : null;
    String path = directory.database.toString();
    List<ColumnFamilyDescriptor> descriptors = new ArrayList<>();
    descriptors.add(describeColumnFamily(RocksDB.DEFAULT_COLUMN_FAMILY));
    if (!options.database.createIfMissing()) {
      for (String name :
          readOnlyFamily == null
              ? listColumnFamilies(options.tableFile, path)
              : List.of(readOnlyFamily)) {
        descriptors.add(describeColumnFamily(name.getBytes(UTF_8)));
      }
    }
    List<ColumnFamilyHandle> handles = new ArrayList<>();
    rocksDb =
        readOnlyFamily == null
            ? RocksDB.open(options.database, path, descriptors, handles)
            : RocksDB.openReadOnly(options.database, path, descriptors, handles);
    initialColumnFamilies.addAll(handles.subList(1, handles.size()));
  }

  static Database open(StoreDirectory directory, StateStoreSettings settings, long hashSeed) {
    try {
      boolean isNew = directory.prepare();
      loadNativeLibrary(directory);
      Database database = openRocksDb(directory, settings, hashSeed, isNew);
      database.finishOpening();
      return database;
    } catch (IOException | RocksDBException e) {
      throw createFailure(directory, "open", e);
    }
  }

  /** Opens one column family of a store that may be corrupt. The native library must be loaded. */
  static Database openReadOnly(
      StoreDirectory directory, StateStoreSettings settings, long hashSeed, String columnFamily) {
    RocksDbOptions options =
        new RocksDbOptions(settings, /* createDatabase= */ false, directory.hasFailedIngestion());
    try {
      return new Database(directory, settings, options, hashSeed, columnFamily);
    } catch (IOException | RocksDBException e) {
      options.close();
      throw createFailure(directory, "open", e);
    }
  }

  /** Lists the column families, without the default one. The native library must be loaded. */
  static List<String> listColumnFamilies(StoreDirectory directory) {
    try (Options options = new Options()) {
      return listColumnFamilies(options, directory.database.toString());
    } catch (RocksDBException e) {
      throw createFailure(directory, "list its partitions", e);
    }
  }

  private static List<String> listColumnFamilies(Options options, String path)
      throws RocksDBException {
    return RocksDB.listColumnFamilies(options, path).stream()
        .filter(name -> !Arrays.equals(name, RocksDB.DEFAULT_COLUMN_FAMILY))
        .map(name -> new String(name, UTF_8))
        .toList();
  }

  /**
   * RocksDB extracts its library unless that is on {@code java.library.path}. Given a directory, it
   * uses a fixed name instead of a new temporary file, which every killed process would leave
   * behind.
   */
  static void loadNativeLibrary(StoreDirectory directory) throws IOException {
    try {
      NativeLibraryLoader.getInstance().loadLibrary(directory.scratch.toString());
    } catch (UnsatisfiedLinkError e) {
      throw new IOException(
          "cannot load RocksDB's native library: %s; if the volume is mounted noexec, add the distribution's lib/server/native/ARCHITECTURE to LD_LIBRARY_PATH"
              .formatted(e.getMessage()),
          e);
    }
  }

  private static Database openRocksDb(
      StoreDirectory directory, StateStoreSettings settings, long hashSeed, boolean isNew)
      throws IOException, RocksDBException {
    RocksDbOptions options = new RocksDbOptions(settings, isNew, directory.hasFailedIngestion());
    try {
      return new Database(directory, settings, options, hashSeed, /* readOnlyFamily= */ null);
    } catch (RocksDBException e) {
      options.close();
      if (isCorruption(e) || isMissingFile(e)) {
        throw directory.createCorruptionException(e.toString(), e);
      }
      throw e;
    }
  }

  /** Runs the steps that need the database's lock, and closes the database if one fails. */
  private void finishOpening() throws IOException, RocksDBException {
    try {
      checkTableFiles(rocksDb, directory);
      directory.clearScratch();
      directory.writeFormatVersion();
      requireNonNull(manifestMirror).startPolling(this);
    } catch (IOException | RocksDBException | RuntimeException e) {
      close();
      throw e;
    }
  }

  /** With a limit on open files, RocksDB checks only 16 table files on opening. */
  static void checkTableFiles(RocksDB rocksDb, StoreDirectory directory)
      throws IOException, RocksDBException {
    rocksDb.disableFileDeletions(); // Compaction has already started.
    for (LiveFileMetaData metadata : rocksDb.getLiveFilesMetaData()) {
      Path file = Path.of(metadata.path(), metadata.fileName());
      if (Files.notExists(file) || Files.size(file) != metadata.size()) {
        throw directory.createCorruptionException(
            "%s is missing or does not have %d bytes".formatted(file, metadata.size()), null);
      }
    }
    rocksDb.enableFileDeletions();
  }

  /**
   * Runs {@code operation} while the database stays open.
   *
   * @param description a verb phrase for error messages
   */
  <T extends @Nullable Object> T call(String description, Operation<T> operation) {
    lifecycleLock.readLock().lock();
    try {
      if (closed) {
        throw new IllegalStateException(
            "cannot %s: state store %s is closed".formatted(description, directory.root));
      }
      return operation.call(rocksDb);
    } catch (RocksDBException e) {
      throw translateFailure(description, e);
    } catch (CorruptSegmentException e) {
      throw recordCorruption(e);
    } catch (IOException | UncheckedIOException e) {
      throw createFailure(directory, description, e);
    } finally {
      lifecycleLock.readLock().unlock();
    }
  }

  void run(String description, Action action) {
    call(
        description,
        db -> {
          action.run(db);
          return true;
        });
  }

  /** Runs {@code action} unless the database is closed, in which case reopening cleans up. */
  void runCleanup(String description, Action action) {
    lifecycleLock.readLock().lock();
    try {
      if (!closed) {
        run(description, action);
      }
    } finally {
      lifecycleLock.readLock().unlock();
    }
  }

  /** Registers a native object that outlives one operation, so that {@link #close} frees it. */
  <T extends AbstractNativeReference> T registerResource(T resource) {
    resources.add(resource);
    return resource;
  }

  /** Frees a registered object. Must run inside an operation. */
  void closeResource(AbstractNativeReference resource) {
    resources.remove(resource);
    resource.close();
  }

  ColumnFamilyDescriptor describeColumnFamily(byte[] name) {
    return new ColumnFamilyDescriptor(name, options.columnFamily);
  }

  /** Must precede the deletion of a segment, which the mirror's last checkpoint may still name. */
  void updateManifestMirror() {
    if (manifestMirror != null) {
      manifestMirror.copyNewBytes();
    }
  }

  String readManifestName() {
    return call("read the manifest's name", _ -> requireNonNull(manifestMirror).readCurrentName());
  }

  /** Returns whether {@link #close} was called, so that long operations should end early. */
  boolean isClosing() {
    return isClosing;
  }

  /** An automatic compaction of large rows notices the abort late, so it must not be throttled. */
  void abortCompactions() {
    runCleanup("abort compactions", db -> options.runAtMaxCompactionRate(db::abortAllCompactions));
  }

  /** Waits for running operations, and then frees all native objects. */
  @Override
  public void close() {
    isClosing = true;
    pollSchedule.recordActivity();
    lifecycleLock.writeLock().lock();
    try {
      if (!closed) {
        closed = true;
        resources.forEach(AbstractNativeReference::close);
        updateManifestMirror();
        rocksDb.close();
        options.close();
        segments.close();
      }
    } finally {
      lifecycleLock.writeLock().unlock();
    }
  }

  StateStoreException translateFailure(String description, RocksDBException e) {
    return isCorruption(e) ? recordCorruption(e) : createFailure(directory, description, e);
  }

  /** Prepares the next opening for recovery. A failure to do so is suppressed by {@code cause}. */
  void recordFailedIngestion(RocksDBException cause) {
    try {
      directory.recordFailedIngestion();
    } catch (IOException e) {
      cause.addSuppressed(e);
    }
  }

  private CorruptStateStoreException recordCorruption(Exception cause) {
    var exception = directory.createCorruptionException(cause.toString(), cause);
    try {
      directory.recordCorruption(cause.toString());
    } catch (IOException e) {
      exception.addSuppressed(e);
    }
    return exception;
  }

  private static boolean isCorruption(RocksDBException e) {
    return e.getStatus() != null && e.getStatus().getCode() == Status.Code.Corruption;
  }

  /** RocksDB's Java API has no status code for a missing file. */
  private static boolean isMissingFile(RocksDBException e) {
    return e.toString().contains("No such file or directory");
  }

  private static StateStoreException createFailure(
      StoreDirectory directory, String description, Exception cause) {
    return new StateStoreException(
        "state store %s failed to %s: %s".formatted(directory.root, description, cause), cause);
  }
}
