package dev.dockslip.server;

import dev.dockslip.server.config.ConfigurationException;
import dev.dockslip.storage.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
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
    if (!Files.exists(file)
        && DATA_NAMES.stream().map(directory::resolve).anyMatch(Files::exists)) {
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
        try (Stream<Path> paths = Files.walk(directory.resolve(name))) {
          for (Path path : paths.toList().reversed()) {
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
