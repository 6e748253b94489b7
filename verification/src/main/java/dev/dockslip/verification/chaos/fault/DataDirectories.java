package dev.dockslip.verification.chaos.fault;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;

/** Copies, damages and measures the data directories of nodes. */
public final class DataDirectories {
  private static final int CORRUPTION_STRIDE_BYTES = 256 << 10;

  private DataDirectories() {}

  public static void deleteDirectory(Path directory) {
    ShellCommand.runCommand("rm", "-rf", directory);
  }

  /** Creates {@code target} with new files, as a restore from a backup does. */
  public static void copyDirectory(Path source, Path target) {
    deleteDirectory(target);
    ShellCommand.runCommand("cp", "-a", source, target);
  }

  /**
   * Gives {@code target} the contents of {@code source} but keeps its inodes, like a volume
   * rollback.
   */
  public static void rollBackDirectory(Path source, Path target) {
    for (Path file : listFiles(target)) {
      if (!Files.exists(source.resolve(target.relativize(file)))) {
        ShellCommand.runCommand("rm", file);
      }
    }
    ShellCommand.runCommand("cp", "-a", source + "/.", target);
  }

  /** Inverts one random byte in every 256 KiB of each file under {@code directory}. */
  public static void corruptFiles(Path directory, RandomGenerator random) {
    for (Path path : listFiles(directory)) {
      try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
        for (long start = 0; start < file.length(); start += CORRUPTION_STRIDE_BYTES) {
          long position =
              random.nextLong(start, Math.min(file.length(), start + CORRUPTION_STRIDE_BYTES));
          file.seek(position);
          int value = file.read();
          file.seek(position);
          file.write(~value);
        }
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
    }
  }

  /** Returns the size of the files under {@code directory}, which may be in use. */
  public static long measureBytes(Path directory) {
    return listFiles(directory).stream().mapToLong(file -> file.toFile().length()).sum();
  }

  /** Unlike {@link Files#walk}, tolerates files that disappear meanwhile. */
  private static List<Path> listFiles(Path path) {
    String[] names = path.toFile().list();
    return names == null
        ? List.of(path)
        : Arrays.stream(names)
            .sorted()
            .flatMap(name -> listFiles(path.resolve(name)).stream())
            .toList();
  }
}
