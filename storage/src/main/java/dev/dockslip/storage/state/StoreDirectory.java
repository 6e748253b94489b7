package dev.dockslip.storage.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import dev.dockslip.storage.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The files of a {@link RocksDbStateStore}.
 *
 * <pre>
 * FORMAT    the format version, written once the database exists
 * CORRUPT   present if the running store has found corruption, which it describes
 * MIRROR    a copy of the database's manifest; see {@link ManifestMirror}
 * rocksdb/  the database
 * segments/ the point rows, and the files of their indexes
 * view/     present during a repair of the manifest; see {@link StoreView}
 * scratch/  table files being written and the extracted native library; emptied on opening.
 *           INGESTION_FAILED there means that the manifest may name files that were never added
 * </pre>
 */
public final class StoreDirectory {
  private static final int FORMAT_VERSION = 2;
  private static final String FORMAT_PREFIX = "dockslip state store format ";
  private static final Pattern FORMAT_PATTERN = Pattern.compile(FORMAT_PREFIX + "(\\d{1,9})\\s*");

  final Path root;
  final Path database;
  final Path currentFile;
  final Path manifestMirror;
  final Path segments;
  final Path scratch;
  final LongSupplier freeDiskBytes;
  private final Path formatFile;
  private final Path corruptionFile;
  private final Path failedIngestionFile;
  private final AtomicLong scratchFileCount = new AtomicLong();

  StoreDirectory(Path root) {
    this(root, root.toFile()::getUsableSpace);
  }

  StoreDirectory(Path root, LongSupplier freeDiskBytes) {
    this.freeDiskBytes = freeDiskBytes;
    this.root = root.toAbsolutePath();
    database = this.root.resolve("rocksdb");
    currentFile = database.resolve("CURRENT");
    manifestMirror = this.root.resolve("MIRROR");
    segments = this.root.resolve("segments");
    scratch = this.root.resolve("scratch");
    formatFile = this.root.resolve("FORMAT");
    corruptionFile = this.root.resolve("CORRUPT");
    failedIngestionFile = scratch.resolve("INGESTION_FAILED");
  }

  /**
   * Checks the format version, and returns whether the database must be created. RocksDB alone
   * would take a database that has lost its CURRENT file for a new one.
   */
  boolean prepare() throws IOException {
    DurableFiles.createDirectories(database);
    Files.createDirectories(scratch);
    if (Files.exists(corruptionFile)) {
      throw createCorruptionException(readText(corruptionFile), null);
    }
    if (Files.notExists(formatFile)) {
      try (DirectoryStream<Path> tableFiles = Files.newDirectoryStream(database, "*.sst")) {
        if (tableFiles.iterator().hasNext()) {
          throw createCorruptionException("it has table files but no FORMAT file", null);
        }
      }
      return true;
    }
    checkFormatVersion();
    if (Files.notExists(currentFile)) {
      throw createCorruptionException("rocksdb/CURRENT is missing", null);
    }
    return false;
  }

  /** Precedes any migration, so that an earlier release refuses a partly migrated store. */
  void writeFormatVersion() throws IOException {
    String text = FORMAT_PREFIX + FORMAT_VERSION + "\n";
    if (Files.notExists(formatFile) || !readText(formatFile).equals(text)) {
      writeDurably(formatFile, text);
    }
  }

  /** Makes every later {@link #prepare} fail, because opening does not read every block. */
  void recordCorruption(String description) throws IOException {
    writeDurably(corruptionFile, description);
  }

  /**
   * Deletes the corruption marker of the closed store in {@code root}, whose files were replaced.
   * If they are corrupt too, the read that finds it writes the marker again.
   */
  public static void deleteCorruptionMarker(Path root) throws IOException {
    StoreDirectory directory = new StoreDirectory(root);
    if (Files.deleteIfExists(directory.corruptionFile)) {
      DurableFiles.syncPath(root);
    }
  }

  /** Deletes the {@link ManifestMirror} of the closed store in {@code root}, if it has one. */
  public static void deleteManifestMirror(Path root) throws IOException {
    if (Files.deleteIfExists(new StoreDirectory(root).manifestMirror)) {
      DurableFiles.syncPath(root);
    }
  }

  /** Deletes {@code root} with its contents, if it exists, without following links. */
  static void deleteTree(Path root) throws IOException {
    if (Files.exists(root)) {
      try (Stream<Path> paths = Files.walk(root)) {
        for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(path);
        }
      }
    }
  }

  /** Does not sync, which has probably just failed. Without it, the store may be corrupt. */
  void recordFailedIngestion() throws IOException {
    Files.write(failedIngestionFile, new byte[0]);
  }

  boolean hasFailedIngestion() {
    return Files.exists(failedIngestionFile);
  }

  /** Deletes the leftovers of earlier processes. The caller must hold the database's lock. */
  void clearScratch() throws IOException {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(scratch)) {
      for (Path file : files) {
        Files.delete(file);
      }
    }
  }

  Path createScratchPath() {
    return scratch.resolve(scratchFileCount.incrementAndGet() + ".tmp");
  }

  CorruptStateStoreException createCorruptionException(
      String description, @Nullable Throwable cause) {
    return new CorruptStateStoreException(
        "state store %s is corrupt: %s".formatted(root, description), cause);
  }

  private void checkFormatVersion() throws IOException {
    Matcher matcher = FORMAT_PATTERN.matcher(readText(formatFile));
    if (!matcher.matches()) {
      throw createCorruptionException("the FORMAT file holds no format version", null);
    }
    int version = Integer.parseInt(matcher.group(1));
    if (version > FORMAT_VERSION) {
      throw new StateStoreException(
          "state store %s has format version %d, but this release reads versions up to %d"
              .formatted(root, version, FORMAT_VERSION),
          null);
    }
  }

  /** Decodes leniently, because the file may be damaged. */
  private static String readText(Path file) throws IOException {
    return new String(Files.readAllBytes(file), UTF_8);
  }

  private void writeDurably(Path file, String text) throws IOException {
    Path temporaryFile = Files.writeString(createScratchPath(), text);
    DurableFiles.syncPath(temporaryFile);
    Files.move(temporaryFile, file, ATOMIC_MOVE);
    DurableFiles.syncPath(root);
  }
}
