package dev.dockslip.storage.disk;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** A new or renamed file survives a power loss only once its directory is synced too. */
public final class DurableFiles {
  private DurableFiles() {}

  /** Creates {@code directory} and its missing parents, and syncs the parent of each. */
  public static void createDirectories(Path directory) throws IOException {
    Path parent = directory.toAbsolutePath().getParent();
    if (parent != null && !Files.isDirectory(directory)) {
      createDirectories(parent);
      Files.createDirectories(directory);
      syncPath(parent);
    }
  }

  /** Makes a file's contents, or a directory's entries, durable. */
  public static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }
}
