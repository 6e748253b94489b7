package dev.dockslip.server;

import dev.dockslip.server.config.ConfigurationException;
import dev.dockslip.storage.disk.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** The file that a data directory has from the start of a restore until its end. */
final class RestoreMarker {
  private static final List<String> DATA_NAMES = List.of("log", "state");

  private final Path directory;
  private final Path file;

  RestoreMarker(Path directory) {
    this.directory = directory;
    file = directory.resolve("restore-incomplete");
  }

  /** An empty {@code log} or {@code state} is no data. It may link to another volume. */
  static boolean holdsData(Path directory) {
    for (String name : DATA_NAMES) {
      try (Stream<Path> children = Files.list(directory.resolve(name))) {
        if (children.findAny().isPresent()) {
          return true;
        }
      } catch (NoSuchFileException _) {
        // The node creates it.
      } catch (IOException exception) {
        throw new UncheckedIOException("cannot list " + directory.resolve(name), exception);
      }
    }
    return false;
  }

  /** Refuses a directory whose restore has failed or still runs. */
  void checkAbsent() {
    if (Files.exists(file)) {
      throw new ConfigurationException(
          "%s holds an incomplete restore; run 'dockslip restore' again, or empty the directory"
              .formatted(directory));
    }
  }

  /** Refuses a directory that holds data, other than that of an incomplete restore. */
  void checkRestorable() {
    if (!Files.exists(file) && holdsData(directory)) {
      throw new ConfigurationException(
          "cannot restore into %s: it already holds a node's data".formatted(directory));
    }
  }

  /** Creates the file, and deletes what an earlier attempt has written. */
  void startRestore() throws IOException {
    checkRestorable();
    DurableFiles.createDirectories(directory);
    Files.write(file, new byte[0]);
    DurableFiles.syncPath(directory);
    for (String name : DATA_NAMES) {
      if (Files.exists(directory.resolve(name))) {
        try (Stream<Path> paths = Files.walk(directory.resolve(name).toRealPath())) {
          for (Path path : paths.skip(1).toList().reversed()) {
            Files.delete(path);
          }
        }
      }
    }
  }

  void finishRestore() throws IOException {
    Files.delete(file);
    DurableFiles.syncPath(directory);
  }
}
