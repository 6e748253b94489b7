package dev.dockslip.archive.store;

import static java.util.Objects.requireNonNull;

import dev.dockslip.storage.disk.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Stores each object as a file. It never creates its root, which may be on an absent volume. */
public final class DirectoryObjectStore implements ObjectStore {
  private static final String TEMPORARY_PREFIX = ".upload-";

  private final Path root;

  public DirectoryObjectStore(Path root) {
    this.root = root;
  }

  @Override
  public void putObject(String name, byte[] contents) throws IOException {
    Path file = resolveName(name);
    Path directory = requireNonNull(file.getParent());
    DurableFiles.createDirectories(directory);
    Path temporaryFile = directory.resolve(TEMPORARY_PREFIX + UUID.randomUUID());
    try {
      Files.write(temporaryFile, contents);
      DurableFiles.syncPath(temporaryFile);
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
    DurableFiles.syncPath(directory);
  }

  @Override
  public byte @Nullable [] getObject(String name) throws IOException {
    return getRange(name, 0, Integer.MAX_VALUE);
  }

  @Override
  public byte @Nullable [] getRange(String name, int offset, int length) throws IOException {
    try (FileChannel channel = FileChannel.open(resolveName(name))) {
      return Channels.newInputStream(channel.position(offset)).readNBytes(length);
    } catch (NoSuchFileException _) {
      return null;
    }
  }

  @Override
  public void deleteObject(String name) throws IOException {
    // Like a prefix in S3, a directory ends with its last object.
    try {
      for (Path path = resolveName(name);
          !path.equals(root);
          path = requireNonNull(path.getParent())) {
        Files.deleteIfExists(path);
      }
    } catch (DirectoryNotEmptyException _) {
      // Other objects remain in it.
    }
  }

  @Override
  public List<String> listObjects(String directory, String startAfter, int limit)
      throws IOException {
    Path path = resolveName(directory);
    return listChildren(path).stream()
        .filter(name -> name.compareTo(startAfter) > 0 && Files.isRegularFile(path.resolve(name)))
        .limit(limit)
        .toList();
  }

  @Override
  public List<String> listDirectories(String directory) throws IOException {
    Path path = resolveName(directory);
    return listChildren(path).stream()
        .filter(name -> Files.isDirectory(path.resolve(name)))
        .toList();
  }

  @Override
  public String toString() {
    return root.toString();
  }

  private static List<String> listChildren(Path directory) throws IOException {
    try (Stream<Path> children = Files.list(directory)) {
      return children
          .map(child -> child.getFileName().toString())
          .filter(name -> !name.startsWith(TEMPORARY_PREFIX))
          .sorted()
          .toList();
    } catch (NoSuchFileException _) {
      return List.of();
    } catch (UncheckedIOException exception) {
      throw new IOException("cannot list " + directory, exception);
    }
  }

  private Path resolveName(String name) throws IOException {
    if (!Files.isDirectory(root)) {
      throw new IOException("the archive's directory " + root + " does not exist");
    }
    return root.resolve(name);
  }
}
