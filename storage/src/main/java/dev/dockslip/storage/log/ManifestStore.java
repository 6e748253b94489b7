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
 * Keeps the manifest in two files, which are overwritten and synced one after the other. One of
 * them is therefore valid after any crash, and the log survives damage to either.
 */
final class ManifestStore {
  static final List<String> FILE_NAMES = List.of("manifest-0", "manifest-1");

  /** Enough for a million segments. Bytes past it in a damaged file are ignored. */
  private static final int MAX_FILE_BYTES = 16 << 20;

  private final int blockBytes;

  /** In write order: the file that {@link #load} chose is last. */
  private final List<DiskFile> files = new ArrayList<>();

  private final Disk disk;
  private final AtomicLong syncCount = new AtomicLong();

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

  private @Nullable Manifest readFile(int fileIndex) throws IOException {
    DiskFile file = files.get(fileIndex);
    try (Arena arena = Arena.ofConfined()) {
      int size = (int) Math.min(file.getSize(), MAX_FILE_BYTES);
      ByteBuffer buffer = Blocks.allocateBuffer(arena, size, blockBytes);
      file.read(0, buffer);
      return Manifest.decode(buffer.flip(), FILE_NAMES.get(fileIndex) + " in " + disk);
    }
  }

  /** Writes {@code manifest} durably. */
  void write(Manifest manifest) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      ByteBuffer buffer = Blocks.allocateBuffer(arena, manifest.getEncodedBytes(), blockBytes);
      manifest.encode(buffer);
      for (DiskFile file : files) {
        file.write(0, buffer.rewind());
        file.sync();
        syncCount.incrementAndGet();
      }
    }
  }

  /** Returns the number of fsyncs that {@link #write} has completed. Any thread may call it. */
  long getSyncCount() {
    return syncCount.get();
  }

  void close() throws IOException {
    for (DiskFile file : files) {
      file.close();
    }
  }
}
