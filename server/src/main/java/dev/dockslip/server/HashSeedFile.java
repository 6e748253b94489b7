package dev.dockslip.server;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.UUID;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The secret seed of a node's row index, without which nobody can choose keys that collide. Losing
 * the file loses no data: the state store rewrites rows that have another seed when it opens.
 */
final class HashSeedFile {
  private static final Logger LOGGER = LoggerFactory.getLogger(HashSeedFile.class);

  private HashSeedFile() {}

  /** Returns the seed in {@code file}, or stores a new one. */
  static long readOrCreateSeed(Path file, Path stateDirectory, UUID clusterId) throws IOException {
    if (Files.exists(file) && Files.size(file) == Long.BYTES) {
      return ByteBuffer.wrap(Files.readAllBytes(file)).getLong();
    }
    if (Files.exists(stateDirectory)
        && Files.getFileStore(stateDirectory).getUsableSpace() < measureFiles(stateDirectory)) {
      LOGGER.warn(
          "The disk has no space to rewrite {}, so its hash seed derives from the cluster id until a later start",
          stateDirectory);
      return clusterId.getMostSignificantBits() ^ clusterId.getLeastSignificantBits();
    }
    long seed = new SecureRandom().nextLong();
    byte[] bytes = ByteBuffer.allocate(Long.BYTES).putLong(seed).array();
    Files.write(file, bytes, CREATE, TRUNCATE_EXISTING, WRITE, SYNC);
    return seed;
  }

  private static long measureFiles(Path directory) throws IOException {
    try (Stream<Path> files = Files.walk(directory, FileVisitOption.FOLLOW_LINKS)) {
      return files.mapToLong(path -> path.toFile().length()).sum();
    }
  }
}
