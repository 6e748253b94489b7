package dev.dockslip.server.deployment;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.dockslip.protocol.message.BundleMessage;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's bundles, with one directory per version. Only {@code bundle.zip} is durable, and the
 * rest is derived from it. Used by one thread at a time.
 */
final class BundleDirectory {
  private static final Logger LOGGER = LoggerFactory.getLogger(BundleDirectory.class);
  private static final String BUNDLE_NAME = "bundle.zip";

  private final Path root;

  private BundleDirectory(Path root) {
    this.root = root.toAbsolutePath().normalize();
  }

  /** Returns the directory of the versions that the cluster's deployment names. */
  static BundleDirectory forDeployments(Path dataDirectory) {
    return new BundleDirectory(dataDirectory.resolve("applications"));
  }

  /** Returns the directory with the copy of {@code application.jar} from the node's start. */
  static BundleDirectory forConfiguredJar(Path dataDirectory) {
    return new BundleDirectory(dataDirectory.resolve("configured-application"));
  }

  boolean hasBundle(String version) {
    return Files.exists(getBundle(version));
  }

  /** Copies the bundle of {@code version} from {@code source}, if only that has one. */
  void copyBundle(String version, BundleDirectory source) throws IOException {
    if (!hasBundle(version) && source.hasBundle(version)) {
      Path partial = createPartialPath(version, -1);
      Files.copy(source.getBundle(version), partial, StandardCopyOption.REPLACE_EXISTING);
      try {
        commitBundle(version, partial);
      } catch (IllegalArgumentException damage) {
        LOGGER.warn("Deleting {}: {}", source.getBundle(version), damage.getMessage());
        Files.delete(source.getBundle(version));
      }
    }
  }

  BundleMessage.Chunk readChunk(BundleMessage.Query query) throws IOException {
    Path bundle = getBundle(query.version());
    if (!Files.exists(bundle)) {
      return new BundleMessage.Chunk(query.version(), query.offset(), 0, new byte[0]);
    }
    return readChunk(bundle, query);
  }

  static BundleMessage.Chunk readChunk(Path bundle, BundleMessage.Query query) throws IOException {
    try (InputStream input = Files.newInputStream(bundle)) {
      input.skipNBytes(query.offset());
      return new BundleMessage.Chunk(
          query.version(),
          query.offset(),
          Files.size(bundle),
          input.readNBytes(BundleMessage.MAX_CHUNK_BYTES));
    }
  }

  /** Accepts a repeated chunk, and any chunk of a bundle that is complete already. */
  void writeChunk(int sourceId, BundleMessage.Chunk chunk) throws IOException {
    if (Files.exists(getBundle(chunk.version()))) {
      return;
    }
    long endOffset = chunk.offset() + chunk.bytes().length;
    ApplicationBundle.checkSize(Math.max(chunk.totalBytes(), endOffset));
    Path partial = createPartialPath(chunk.version(), sourceId);
    try (FileChannel file = FileChannel.open(partial, CREATE, WRITE)) {
      if (chunk.offset() < 0 || chunk.offset() > file.size()) {
        throw new IllegalArgumentException(
            "the chunk at offset %d does not follow the %d bytes so far"
                .formatted(chunk.offset(), file.size()));
      }
      file.truncate(chunk.offset()).position(chunk.offset());
      for (ByteBuffer bytes = ByteBuffer.wrap(chunk.bytes()); bytes.hasRemaining(); ) {
        file.write(bytes);
      }
    }
    if (chunk.isLast()) {
      commitBundle(chunk.version(), partial);
    }
  }

  /** Stores the configured jars as {@code version}, unless that has a bundle. */
  void addJars(String version, Path source) throws IOException {
    if (!Files.exists(getBundle(version))) {
      Path partial = createPartialPath(version, -1);
      ApplicationBundle.writeBundle(source, partial);
      commitBundle(version, partial);
    }
  }

  /** Returns the application's path, or null without a bundle. Deletes a damaged one. */
  @Nullable Path extractJars(String version) throws IOException {
    Path bundle = getBundle(version);
    if (!Files.exists(bundle)) {
      return null;
    }
    try {
      return extractAnew(bundle, version, "extracted");
    } catch (IllegalArgumentException damage) {
      LOGGER.warn("Deleting {}, to copy it from another node: {}", bundle, damage.getMessage());
      Files.delete(bundle);
      return null;
    }
  }

  List<String> listVersions() throws IOException {
    if (!Files.exists(root)) {
      return List.of();
    }
    try (Stream<Path> directories = Files.list(root)) {
      return directories.map(directory -> root.relativize(directory).toString()).toList();
    }
  }

  void retainVersions(Set<String> versions) throws IOException {
    for (String version : listVersions()) {
      if (!versions.contains(version)) {
        deleteTree(root.resolve(version));
      }
    }
  }

  private void commitBundle(String version, Path partial) throws IOException {
    try {
      extractAnew(partial, version, "verified");
      syncPath(partial);
      Files.move(partial, getBundle(version), StandardCopyOption.ATOMIC_MOVE);
      syncPath(root.resolve(version));
      syncPath(root);
      syncPath(root.resolve(".."));
    } finally {
      deleteTree(root.resolve(version).resolve("verified"));
      Files.deleteIfExists(partial);
    }
  }

  private Path extractAnew(Path bundle, String version, String name) throws IOException {
    Path directory = root.resolve(version).resolve(name);
    deleteTree(directory);
    return ApplicationBundle.extractBundle(bundle, directory, version);
  }

  private Path getBundle(String version) {
    return root.resolve(version).resolve(BUNDLE_NAME);
  }

  private Path createPartialPath(String version, int sourceId) throws IOException {
    return Files.createDirectories(root.resolve(version)).resolve("partial-" + sourceId);
  }

  private static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(/* metaData= */ true);
    }
  }

  private static void deleteTree(Path directory) throws IOException {
    if (Files.exists(directory)) {
      try (Stream<Path> paths = Files.walk(directory)) {
        for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(path);
        }
      }
    }
  }
}
