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
import java.util.Arrays;
import java.util.List;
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

  /**
   * Returns the manifest of a closed store, if the mirror can repair or extend it. Restores the
   * CURRENT file that names it.
   */
  static @Nullable Path findDamagedManifest(StoreDirectory directory) throws IOException {
    if (!Files.isRegularFile(directory.manifestMirror) || !Files.isDirectory(directory.database)) {
      return null;
    }
    ManifestMirror mirror = new ManifestMirror(directory);
    try (InputStream input = mirror.openMirror()) {
      return mirror.restoreCurrentFile() ? mirror.compareManifest(input) : null;
    }
  }

  /** Overwrites {@code manifestCopy} with the mirror's bytes, and keeps any that follow them. */
  static void restoreManifest(StoreDirectory directory, Path manifestCopy) throws IOException {
    ManifestMirror mirror = new ManifestMirror(directory);
    try (InputStream input = mirror.openMirror();
        RandomAccessFile manifest = new RandomAccessFile(manifestCopy.toFile(), "rw")) {
      for (byte[] bytes;
          (bytes = mirror.readChunk(input)) != null;
          mirror.manifestOffset += bytes.length) {
        manifest.write(bytes);
      }
    }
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
                database.pollSchedule.awaitNextPoll();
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

  /** Opens the mirror, and reads the manifest's name. That stays empty if it is damaged. */
  private InputStream openMirror() throws IOException {
    InputStream mirror = new BufferedInputStream(Files.newInputStream(directory.manifestMirror));
    try {
      byte[] name = readChunk(mirror);
      manifestName = name == null ? "" : new String(name, ISO_8859_1);
      return mirror;
    } catch (IOException exception) {
      mirror.close();
      throw exception;
    }
  }

  /** Returns whether the CURRENT file now names the mirrored manifest. */
  private boolean restoreCurrentFile() throws IOException {
    if (manifestName.isEmpty()) {
      return false;
    }
    if (!readCurrentName().equals(manifestName)) {
      if (!listManifestNames().equals(List.of(manifestName))) {
        return false; // The mirror may be outdated, as after a crash or a run of an earlier
        // release.
      }
      Files.writeString(
          directory.currentFile, manifestName + "\n", CREATE, TRUNCATE_EXISTING, SYNC);
      DurableFiles.syncPath(directory.database);
      LOGGER.warn("{} was repaired from {}", directory.currentFile, directory.manifestMirror);
    }
    return true;
  }

  private @Nullable Path compareManifest(InputStream mirror) throws IOException {
    Path manifestFile = directory.database.resolve(manifestName);
    try (RandomAccessFile manifest = new RandomAccessFile(manifestFile.toFile(), "rw")) {
      for (byte[] bytes; (bytes = readChunk(mirror)) != null; manifestOffset += bytes.length) {
        byte[] storedBytes = readManifest(manifest, bytes.length);
        int index = Arrays.mismatch(storedBytes, bytes);
        if (index >= 0) {
          // An intact manifest with other records belongs to another history than the mirror.
          return index < storedBytes.length && ManifestRecords.areIntact(manifestFile)
              ? null
              : manifestFile;
        }
      }
    }
    return null;
  }

  /** Returns the name in the CURRENT file, or an empty one if that is missing or damaged. */
  String readCurrentName() throws IOException {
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
