package dev.dockslip.storage.state;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.dockslip.storage.disk.DurableFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * A closed store as its mirror describes it: links to its files, and a repaired copy of its
 * manifest. Reading it changes nothing, whereas RocksDB deletes the table files that the manifest
 * of an opened store does not name.
 */
final class StoreView implements AutoCloseable {
  final StoreDirectory directory;
  private final Path storedManifest;
  private final Path manifest;

  /** Replaces the view that a crash may have left. */
  StoreView(StoreDirectory store, Path storedManifest) throws IOException {
    this.storedManifest = storedManifest;
    directory = new StoreDirectory(store.root.resolve("view"));
    manifest = directory.database.resolve(storedManifest.getFileName());
    StoreDirectory.deleteTree(directory.root);
    Files.createDirectories(directory.database);
    Files.createSymbolicLink(directory.segments, Files.createDirectories(store.segments));
    Files.createSymbolicLink(directory.scratch, store.scratch);
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(store.database, "{*.sst,*.log,CURRENT,IDENTITY}")) {
      for (Path file : files) {
        Files.createSymbolicLink(directory.database.resolve(file.getFileName()), file);
      }
    }
    Files.copy(storedManifest, manifest);
    ManifestMirror.restoreManifest(store, manifest);
  }

  /**
   * Returns the lengths at which the manifest may match the store's other files, longest first: the
   * ends of the records that only the mirror has, and the end of the last record before them.
   */
  List<Long> listManifestLengths() throws IOException {
    long storedBytes = Files.size(storedManifest);
    List<Long> ends = ManifestRecords.listRecordEnds(manifest);
    int storedCount = (int) ends.stream().filter(end -> end <= storedBytes).count();
    return ends.subList(Math.max(0, storedCount - 1), ends.size()).reversed();
  }

  void truncateManifest(long byteCount) throws IOException {
    try (FileChannel channel = FileChannel.open(manifest, WRITE)) {
      channel.truncate(byteCount);
    }
  }

  /** Replaces the store's manifest with that of this view. */
  void installManifest() throws IOException {
    DurableFiles.syncPath(manifest);
    Files.move(manifest, storedManifest, ATOMIC_MOVE);
    DurableFiles.syncPath(storedManifest.resolveSibling("."));
  }

  @Override
  public void close() throws IOException {
    StoreDirectory.deleteTree(directory.root);
  }
}
