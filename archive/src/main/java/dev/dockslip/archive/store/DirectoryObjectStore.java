package dev.dockslip.archive.store;

import static java.util.Objects.requireNonNull;

import dev.dockslip.storage.disk.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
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
    putObjectBelow("", name, contents);
  }

  @Override
  public void putObjectBelow(String ancestor, String name, byte[] contents) throws IOException {
    Path file = resolveName(name);
    Path directory = requireNonNull(file.getParent());
    createDirectories(root.resolve(ancestor), directory);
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
    return listChildren(directory, startAfter, limit, /* isDirectory= */ false);
  }

  @Override
  public List<String> listDirectories(String directory) throws IOException {
    return listChildren(directory, "", Integer.MAX_VALUE, /* isDirectory= */ true);
  }

  @Override
  public List<String> listIncompleteUploads(String directory) throws IOException {
    return listNames(resolveName(directory)).stream()
        .filter(name -> name.startsWith(TEMPORARY_PREFIX))
        .toList();
  }

  @Override
  public String toString() {
    return root.toString();
  }

  /** Creates one level at a time, so that no step can create {@code ancestor}. */
  private static void createDirectories(Path ancestor, Path directory) throws IOException {
    if (Files.isDirectory(directory)) {
      return;
    }
    if (directory.equals(ancestor)) {
      throw new IOException(ancestor + " does not exist; mount the archive's volume");
    }
    Path parent = requireNonNull(directory.getParent());
    createDirectories(ancestor, parent);
    try {
      Files.createDirectory(directory);
    } catch (FileAlreadyExistsException _) {
      // Another writer has created it.
    }
    DurableFiles.syncPath(parent);
  }

  /** No object's name starts with a dot, so the hidden files of other programs are not read. */
  private List<String> listChildren(
      String directory, String startAfter, int limit, boolean isDirectory) throws IOException {
    Path path = resolveName(directory);
    List<String> names = new ArrayList<>();
    for (String name : listNames(path)) {
      if (names.size() == limit) {
        break;
      }
      if (!name.startsWith(".")
          && name.compareTo(startAfter) > 0
          && hasType(path.resolve(name), isDirectory)) {
        names.add(name);
      }
    }
    return names;
  }

  /** Unlike {@link Files#isDirectory}, it throws after an I/O error. */
  private static boolean hasType(Path path, boolean isDirectory) throws IOException {
    try {
      return Files.readAttributes(path, BasicFileAttributes.class).isDirectory() == isDirectory;
    } catch (NoSuchFileException _) {
      // A link's target is absent, or the file has been deleted since the listing.
      return !isDirectory && Files.isSymbolicLink(path);
    }
  }

  /** The parent's listing confirms an absence, because an NFS client caches failed lookups. */
  private List<String> listNames(Path directory) throws IOException {
    try {
      return readDirectory(directory);
    } catch (NoSuchFileException absence) {
      if (directory.equals(root)) {
        throw absence;
      }
      boolean exists =
          listNames(requireNonNull(directory.getParent()))
              .contains(directory.getFileName().toString());
      return exists ? readDirectory(directory) : List.of();
    }
  }

  private static List<String> readDirectory(Path directory) throws IOException {
    try (Stream<Path> children = Files.list(directory)) {
      return children.map(child -> child.getFileName().toString()).sorted().toList();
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
