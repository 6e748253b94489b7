package dev.dockslip.storage.state;

import dev.dockslip.storage.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Replaces the files of a store whose directory cannot be renamed, such as a mount point. The name
 * of the replacement's subdirectory tells the step at which to resume after a crash.
 */
final class InPlaceReplacement {
  private final Path root;

  /** The replacement, while the old files are moved away. */
  private final Path completeDirectory;

  /** The replacement, while its files are moved up. */
  private final Path installingDirectory;

  InPlaceReplacement(Path root) {
    this.root = root;
    completeDirectory = root.resolve("state.complete");
    installingDirectory = root.resolve("state.installing");
  }

  /** Installs the closed store in the subdirectory {@code replacement}. */
  void replaceFiles(Path replacement, Path corruptDirectory) throws IOException {
    renameDurably(replacement, completeDirectory);
    resumeIfInterrupted(corruptDirectory);
  }

  void resumeIfInterrupted(Path corruptDirectory) throws IOException {
    if (Files.exists(completeDirectory)) {
      Set<String> names = new TreeSet<>(listNames(completeDirectory));
      names.addAll(List.of("CORRUPT", "MIRROR"));
      Files.createDirectories(corruptDirectory);
      moveFiles(names, root, corruptDirectory);
      renameDurably(completeDirectory, installingDirectory);
    }
    if (Files.exists(installingDirectory)) {
      moveFiles(listNames(installingDirectory), installingDirectory, root);
      Files.delete(installingDirectory);
      DurableFiles.syncPath(root);
    }
  }

  private void renameDurably(Path source, Path target) throws IOException {
    Files.move(source, target);
    DurableFiles.syncPath(root);
  }

  private static void moveFiles(Iterable<String> names, Path source, Path target)
      throws IOException {
    for (String name : names) {
      if (Files.exists(source.resolve(name))) {
        Files.move(source.resolve(name), target.resolve(name));
      }
    }
    DurableFiles.syncPath(target);
    DurableFiles.syncPath(source);
  }

  private static List<String> listNames(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.map(file -> file.getFileName().toString()).toList();
    }
  }
}
