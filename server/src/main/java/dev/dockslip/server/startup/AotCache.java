package dev.dockslip.server.startup;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * A directory with the JVM's ahead-of-time cache of linked classes. See journal/startup.md.
 *
 * <p>The file's name is {@code KEY-CHECKSUM.aot}. The JVM's own validation does not suffice: it
 * compares only the sizes and times of the jars, and exits if the archived heap is damaged.
 */
public final class AotCache {
  private static final String SUFFIX = ".aot";
  private static final int BUFFER_BYTES = 1 << 20;

  private final Path directory;

  /** Identifies the JDK and the class path. */
  private final String key;

  AotCache(Path directory, Path javaHome, List<Path> jars) throws IOException {
    this.directory = directory;
    StringBuilder description = new StringBuilder(Runtime.version().toString());
    describeFile(javaHome.resolve("lib/modules"), description);
    for (Path jar : jars) {
      describeFile(jar, description).append(computeChecksum(jar));
    }
    CRC32C checksum = new CRC32C();
    checksum.update(description.toString().getBytes(UTF_8));
    key = Long.toHexString(checksum.getValue());
  }

  /**
   * Returns the cache for this JVM's JDK and class path, which need not exist yet. The JVM supports
   * none for a class path with a directory.
   */
  public static Optional<AotCache> forCurrentJvm(Path directory) throws IOException {
    List<Path> entries =
        Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
            .map(Path::of)
            .toList();
    return entries.stream().allMatch(Files::isRegularFile)
        ? Optional.of(new AotCache(directory, Path.of(System.getProperty("java.home")), entries))
        : Optional.empty();
  }

  /** Returns the JVM option that uses the cache, or nothing if no intact file matches. */
  public Optional<String> findJvmOption() throws IOException {
    for (Path file : listFiles(key + "-*" + SUFFIX)) {
      try {
        if (file.equals(getFile(computeChecksum(file)))) {
          return Optional.of("-XX:AOTCache=".concat(file.toString()));
        }
      } catch (NoSuchFileException _) {
        // A training for another class path has just replaced it.
      }
    }
    return Optional.empty();
  }

  Path getDirectory() {
    return directory;
  }

  /** Moves {@code newFile} into the directory atomically, and deletes the earlier files. */
  void installFile(Path newFile) throws IOException {
    Path file = getFile(computeChecksum(newFile));
    for (Path oldFile : listFiles("*" + SUFFIX)) {
      Files.deleteIfExists(oldFile);
    }
    try (FileChannel channel = FileChannel.open(newFile, StandardOpenOption.READ)) {
      channel.force(true);
    }
    Files.move(newFile, file, StandardCopyOption.ATOMIC_MOVE);
  }

  private Path getFile(long checksum) {
    return directory.resolve(key + "-" + Long.toHexString(checksum) + SUFFIX);
  }

  private List<Path> listFiles(String glob) throws IOException {
    List<Path> files = new ArrayList<>();
    if (Files.isDirectory(directory)) {
      try (DirectoryStream<Path> entries = Files.newDirectoryStream(directory, glob)) {
        entries.forEach(files::add);
      }
    }
    return files;
  }

  private static StringBuilder describeFile(Path file, StringBuilder text) throws IOException {
    return text.append('\n')
        .append(file.toAbsolutePath())
        .append(' ')
        .append(Files.size(file))
        .append(' ')
        .append(Files.getLastModifiedTime(file).toMillis())
        .append(' ');
  }

  private static long computeChecksum(Path file) throws IOException {
    CRC32C checksum = new CRC32C();
    ByteBuffer buffer = ByteBuffer.allocate((int) Math.min(BUFFER_BYTES, Files.size(file) + 1));
    try (FileChannel channel = FileChannel.open(file)) {
      while (channel.read(buffer.clear()) >= 0) {
        checksum.update(buffer.flip());
      }
    }
    return checksum.getValue();
  }
}
