package dev.dockslip.storage.state;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;

import dev.dockslip.storage.disk.DurableFiles;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A second copy of RocksDB's manifest, on which all partitions depend. The table files cannot
 * replace it, because an ingested one records neither its partition nor its order.
 *
 * <p>The file is a sequence of chunks, each with a length and a CRC-32C. The first holds the
 * manifest's name, and the others its bytes, to which RocksDB only appends. It is not synced,
 * because any prefix of it is valid.
 */
final class ManifestMirror {
  private static final Logger LOGGER = LoggerFactory.getLogger(ManifestMirror.class);
  private static final Pattern NAME_PATTERN = Pattern.compile("MANIFEST-\\d+");
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
  private static final int HEADER_BYTES = 2 * Integer.BYTES;
  private static final int MAX_CHUNK_BYTES = 1 << 16;

  private final StoreDirectory directory;

  /** The name in the first chunk, or empty before that chunk. */
  private String manifestName = "";

  private long manifestOffset;
  private long mirrorOffset;
  private boolean hasFailed;

  ManifestMirror(StoreDirectory directory) {
    this.directory = directory;
  }

  /** Restores the manifest of a closed store, or the CURRENT file that names it, if it differs. */
  static void repairManifest(StoreDirectory directory) throws IOException {
    if (Files.isRegularFile(directory.manifestMirror) && Files.isDirectory(directory.database)) {
      try (InputStream input =
          new BufferedInputStream(Files.newInputStream(directory.manifestMirror))) {
        new ManifestMirror(directory).restoreFiles(input);
      }
    }
  }

  /**
   * Recreates the mirror of a copied store if its manifest is intact. A copy of a running store can
   * have a mirror that is newer than the other files.
   */
  static void recreateIfManifestIsIntact(StoreDirectory directory) throws IOException {
    ManifestMirror mirror = new ManifestMirror(directory);
    if (Files.exists(directory.manifestMirror) && mirror.isManifestIntact()) {
      StoreDirectory.deleteManifestMirror(directory.root);
      mirror.copyNewBytes();
    }
  }

  private boolean isManifestIntact() throws IOException {
    return ManifestRecords.areIntact(directory.database.resolve(readCurrentName()));
  }

  /** Starts a thread that ends with {@code database}. Compactions also change the manifest. */
  void startPolling(Database database) {
    Thread.ofPlatform()
        .daemon()
        .name("manifest-mirror")
        .start(
            () -> {
              while (!database.isClosing()) {
                database.runCleanup("mirror the manifest", _ -> copyNewBytes());
                LockSupport.parkNanos(POLL_INTERVAL.toNanos());
              }
            });
  }

  /** Copies the manifest's new bytes. After a failure, as on a full disk, the next call does. */
  synchronized void copyNewBytes() {
    try {
      appendChunks();
      hasFailed = false;
    } catch (IOException exception) {
      if (!hasFailed) {
        LOGGER.warn("Cannot update {}: {}", directory.manifestMirror, exception.toString());
      }
      hasFailed = true;
    }
  }

  private void appendChunks() throws IOException {
    String currentName = readCurrentName();
    Path manifestFile = directory.database.resolve(currentName);
    if (!Files.isRegularFile(manifestFile)
        || (currentName.equals(manifestName) && Files.size(manifestFile) <= manifestOffset)) {
      return;
    }
    try (RandomAccessFile manifest = new RandomAccessFile(manifestFile.toFile(), "r");
        RandomAccessFile mirror = new RandomAccessFile(directory.manifestMirror.toFile(), "rw")) {
      if (!currentName.equals(manifestName) || mirror.length() < mirrorOffset) {
        manifestName = "";
        manifestOffset = 0;
        mirrorOffset = 0;
        mirror.setLength(0);
        writeChunk(mirror, currentName.getBytes(ISO_8859_1));
        manifestName = currentName;
      }
      while (manifestOffset < manifest.length()) {
        byte[] bytes = readManifest(manifest, MAX_CHUNK_BYTES);
        writeChunk(mirror, bytes);
        manifestOffset += bytes.length;
      }
    }
  }

  private void restoreFiles(InputStream mirror) throws IOException {
    byte[] name = readChunk(mirror);
    if (name == null) {
      return;
    }
    manifestName = new String(name, ISO_8859_1);
    boolean isDamaged = !readCurrentName().equals(manifestName);
    if (isDamaged) {
      if (!listManifestNames().equals(List.of(manifestName))) {
        return; // The mirror may be outdated, as after a crash or a run of an earlier release.
      }
      Files.writeString(
          directory.currentFile, manifestName + "\n", CREATE, TRUNCATE_EXISTING, SYNC);
    }
    Path manifestFile = directory.database.resolve(manifestName);
    try (RandomAccessFile manifest = new RandomAccessFile(manifestFile.toFile(), "rw")) {
      for (byte[] bytes; (bytes = readChunk(mirror)) != null; manifestOffset += bytes.length) {
        if (!Arrays.equals(readManifest(manifest, bytes.length), bytes)) {
          isDamaged = true;
          manifest.seek(manifestOffset);
          manifest.write(bytes);
        }
      }
    }
    if (isDamaged) {
      DurableFiles.syncPath(manifestFile);
      DurableFiles.syncPath(directory.database);
      LOGGER.warn(
          "{} or the CURRENT file was damaged or incomplete, and was repaired from {}",
          manifestFile,
          directory.manifestMirror);
    }
  }

  /** Returns the name in the CURRENT file, or an empty one if that is missing or damaged. */
  private String readCurrentName() throws IOException {
    String name =
        Files.exists(directory.currentFile)
            ? Files.readString(directory.currentFile, ISO_8859_1)
            : "";
    String strippedName = name.strip();
    return name.equals(strippedName + "\n") && NAME_PATTERN.matcher(strippedName).matches()
        ? strippedName
        : "";
  }

  private List<String> listManifestNames() throws IOException {
    try (Stream<Path> files = Files.list(directory.database)) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(NAME_PATTERN.asMatchPredicate())
          .toList();
    }
  }

  private byte[] readManifest(RandomAccessFile manifest, int maxBytes) throws IOException {
    byte[] bytes = new byte[Math.clamp(manifest.length() - manifestOffset, 0, maxBytes)];
    manifest.seek(manifestOffset);
    manifest.readFully(bytes);
    return bytes;
  }

  private void writeChunk(RandomAccessFile mirror, byte[] bytes) throws IOException {
    ByteBuffer chunk = ByteBuffer.allocate(HEADER_BYTES + bytes.length);
    mirror.seek(mirrorOffset);
    mirror.write(chunk.putInt(bytes.length).putInt(computeChecksum(bytes)).put(bytes).array());
    mirrorOffset += chunk.capacity();
  }

  /** Returns the next chunk's bytes, or null if it is missing, incomplete or damaged. */
  private byte @Nullable [] readChunk(InputStream mirror) throws IOException {
    ByteBuffer header = ByteBuffer.wrap(mirror.readNBytes(HEADER_BYTES));
    int length = header.remaining() == HEADER_BYTES ? header.getInt() : 0;
    if (length <= 0 || length > MAX_CHUNK_BYTES) {
      return null;
    }
    byte[] bytes = mirror.readNBytes(length);
    return bytes.length == length && header.getInt() == computeChecksum(bytes) ? bytes : null;
  }

  /** Includes the name and offset, because a power loss can leave an earlier manifest's chunks. */
  private int computeChecksum(byte[] bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update((manifestName + "/" + manifestOffset).getBytes(ISO_8859_1));
    checksum.update(bytes);
    return (int) checksum.getValue();
  }
}
