package dev.dockslip.storage.log;

import dev.dockslip.storage.disk.Disk;
import dev.dockslip.storage.disk.DiskFile;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the manifest in two files, of which only one is overwritten at a time. One of them is
 * therefore valid after any crash. They are equal, or the newer one seals one more batch.
 */
final class ManifestStore {
  static final List<String> FILE_NAMES = List.of("manifest-0", "manifest-1");

  /** Enough for a million segments. Bytes past it in a damaged file are ignored. */
  private static final int MAX_FILE_BYTES = 16 << 20;

  private final int blockBytes;

  /** In write order: the file with the newest manifest is last. */
  private final List<DiskFile> files = new ArrayList<>();

  private final Disk disk;
  private final AtomicLong syncCount = new AtomicLong();
  private boolean hasInvalidFile;

  /** Opens both files, creating any that is missing. */
  ManifestStore(Disk disk) throws IOException {
    this.disk = disk;
    blockBytes = disk.getBlockBytes();
    for (String name : FILE_NAMES) {
      files.add(disk.openFile(name));
    }
  }

  /** Returns the newest valid manifest after making it durable, or null if there is none. */
  @Nullable Manifest load() throws IOException {
    Manifest first = readFile(0);
    Manifest second = readFile(1);
    hasInvalidFile = (first == null) != (second == null);
    boolean isFirstNewest =
        first != null && (second == null || first.generation() > second.generation());
    if (isFirstNewest) {
      Collections.reverse(files);
    }
    for (DiskFile file : files) {
      file.sync();
    }
    return isFirstNewest ? first : second;
  }

  /** Returns whether {@link #load} found one invalid file, which may have been the newer one. */
  boolean hasInvalidFile() {
    return hasInvalidFile;
  }

  private @Nullable Manifest readFile(int fileIndex) throws IOException {
    DiskFile file = files.get(fileIndex);
    try (Arena arena = Arena.ofConfined()) {
      int size = (int) Math.min(file.getSize(), MAX_FILE_BYTES);
      ByteBuffer buffer = Blocks.allocateBuffer(arena, size, blockBytes);
      file.read(0, buffer);
      return Manifest.decode(buffer.flip(), FILE_NAMES.get(fileIndex) + " in " + disk);
    }
  }

  /** Writes {@code manifest} durably to both files. */
  void write(Manifest manifest) throws IOException {
    overwriteOlderFile(manifest);
    overwriteOlderFile(manifest);
  }

  /** Writes {@code manifest} durably to the file that does not hold the newest manifest. */
  void overwriteOlderFile(Manifest manifest) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      ByteBuffer buffer = Blocks.allocateBuffer(arena, manifest.getEncodedBytes(), blockBytes);
      manifest.encode(buffer);
      files.getFirst().write(0, buffer);
    }
    files.getFirst().sync();
    syncCount.incrementAndGet();
    Collections.reverse(files);
  }

  /** Returns the number of fsyncs that writes have completed. Any thread may call it. */
  long getSyncCount() {
    return syncCount.get();
  }

  void close() throws IOException {
    for (DiskFile file : files) {
      file.close();
    }
  }
}
