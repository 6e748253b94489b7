package dev.dockslip.storage.disk;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributeView;
import java.nio.file.attribute.FileTime;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/**
 * A directory of a POSIX file system.
 *
 * <p>Files use direct I/O, which takes less CPU than the page cache and cannot return data whose
 * write-back failed. The JDK aligns direct I/O to the file system's block size, so file systems
 * with blocks above 4 KiB, such as ZFS, use buffered I/O.
 */
public final class FileDisk implements Disk {
  private static final int BLOCK_BYTES = 4096;
  private static final String LOCK_FILE = "lock";

  /**
   * Closing any descriptor of a file releases the process's POSIX lock on it, so a second attempt
   * by this process must be refused before it opens the lock file.
   */
  private static final Set<Path> LOCKED_DIRECTORIES = ConcurrentHashMap.newKeySet();

  private final Path directory;
  private final LongConsumer syncListener;
  private final FileChannel lockChannel;
  private final Set<OpenOption> openOptions;
  private final Set<FileChannel> openChannels = new HashSet<>();

  private FileDisk(Path directory, LongConsumer syncListener) throws IOException {
    this.syncListener = syncListener;
    this.directory = directory;
    openOptions =
        Files.getFileStore(directory).getBlockSize() <= BLOCK_BYTES
            ? Set.of(CREATE, READ, WRITE, getDirectOption())
            : Set.of(CREATE, READ, WRITE);
    lockChannel = FileChannel.open(directory.resolve(LOCK_FILE), CREATE, WRITE);
    if (lockChannel.tryLock() == null) {
      lockChannel.close();
      throw new IOException("directory " + directory + " is locked by another process");
    }
  }

  /**
   * Creates {@code directory} if needed, and locks it.
   *
   * @throws IOException if the directory is already locked
   */
  public static FileDisk open(Path directory) throws IOException {
    return open(directory, _ -> {});
  }

  /**
   * Like {@link #open(Path)}. {@code syncListener} receives the nanoseconds of each file's fsync.
   */
  public static FileDisk open(Path directory, LongConsumer syncListener) throws IOException {
    DurableFiles.createDirectories(directory);
    Path realPath = directory.toRealPath();
    if (!LOCKED_DIRECTORIES.add(realPath)) {
      throw new IOException("directory " + realPath + " is already locked by this process");
    }
    try {
      return new FileDisk(realPath, syncListener);
    } catch (IOException | RuntimeException e) {
      LOCKED_DIRECTORIES.remove(realPath);
      throw e;
    }
  }

  /** By reflection, because javac has a warning for this class that cannot be suppressed. */
  private static OpenOption getDirectOption() {
    try {
      return (OpenOption)
          Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("direct I/O needs the module jdk.unsupported", e);
    }
  }

  @Override
  public int getBlockBytes() {
    return BLOCK_BYTES;
  }

  @Override
  public List<String> listFiles() throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths
          .map(path -> path.getFileName().toString())
          .filter(name -> !name.equals(LOCK_FILE))
          .sorted()
          .toList();
    }
  }

  @Override
  public synchronized DiskFile openFile(String name) throws IOException {
    FileChannel channel = FileChannel.open(resolvePath(name), openOptions);
    openChannels.removeIf(candidate -> !candidate.isOpen());
    openChannels.add(channel);
    return new ChannelFile(channel, syncListener);
  }

  @Override
  public synchronized void createLink(String name, String target) throws IOException {
    Files.createSymbolicLink(resolvePath(name), Path.of(target));
  }

  @Override
  public void setLinkTime(String name, Instant time) {
    try {
      Files.getFileAttributeView(
              directory.resolve(name), BasicFileAttributeView.class, NOFOLLOW_LINKS)
          .setTimes(FileTime.from(time), FileTime.from(time), null);
    } catch (IOException _) {
      // Only a link's owner may set its time, and some file systems store none.
    }
  }

  @Override
  public synchronized Instant getLinkTime(String name) throws IOException {
    return Files.getLastModifiedTime(resolvePath(name), NOFOLLOW_LINKS).toInstant();
  }

  @Override
  public synchronized void renameFile(String source, String target) throws IOException {
    Files.move(resolvePath(source), resolvePath(target), StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public synchronized void deleteFile(String name) throws IOException {
    Files.delete(resolvePath(name));
  }

  @Override
  public void syncDirectory() throws IOException {
    DurableFiles.syncPath(directory);
  }

  @Override
  public FileIdentity getIdentity(String name) throws IOException {
    Map<String, Object> attributes =
        Files.readAttributes(resolvePath(name), "unix:ino,ctime,creationTime", NOFOLLOW_LINKS);
    FileTime changeTime = (FileTime) requireNonNull(attributes.get("ctime"));
    FileTime creationTime = (FileTime) requireNonNull(attributes.get("creationTime"));
    return new FileIdentity(
        (Long) requireNonNull(attributes.get("ino")),
        changeTime.to(TimeUnit.NANOSECONDS),
        hasCreationTimes()
            ? OptionalLong.of(creationTime.to(TimeUnit.NANOSECONDS))
            : OptionalLong.empty());
  }

  /** Where a file system records no creation time, the JDK returns the modification time for it. */
  private boolean hasCreationTimes() throws IOException {
    try (Stream<Path> paths =
        Files.find(
            directory,
            1,
            (_, attributes) -> !attributes.creationTime().equals(attributes.lastModifiedTime()))) {
      return paths.findAny().isPresent();
    }
  }

  @Override
  public long createNonce() {
    return new SecureRandom().nextLong();
  }

  @Override
  public synchronized void close() throws IOException {
    if (!lockChannel.isOpen()) {
      return;
    }
    // Closing a channel waits for its running operations, so none outlives the lock.
    try (lockChannel) {
      for (FileChannel channel : openChannels) {
        channel.close();
      }
    } finally {
      LOCKED_DIRECTORIES.remove(directory);
    }
  }

  @Override
  public String toString() {
    return directory.toString();
  }

  private Path resolvePath(String name) throws IOException {
    if (!lockChannel.isOpen()) {
      throw new IOException("cannot access " + name + ": directory " + directory + " is closed");
    }
    return directory.resolve(name);
  }

  private record ChannelFile(FileChannel channel, LongConsumer syncListener) implements DiskFile {
    @Override
    public long getSize() throws IOException {
      return channel.size();
    }

    @Override
    public void read(long offset, ByteBuffer target) throws IOException {
      long nextOffset = offset;
      // A read that ends inside a block has reached the end of the file.
      while (target.hasRemaining() && nextOffset % BLOCK_BYTES == 0) {
        int byteCount = channel.read(target, nextOffset);
        if (byteCount < 0) {
          return;
        }
        nextOffset += byteCount;
      }
    }

    @Override
    public void write(long offset, ByteBuffer source) throws IOException {
      long nextOffset = offset;
      while (source.hasRemaining()) {
        nextOffset += channel.write(source, nextOffset);
      }
    }

    @Override
    public void sync() throws IOException {
      long startNanos = System.nanoTime();
      channel.force(false);
      syncListener.accept(System.nanoTime() - startNanos);
    }

    @Override
    public void close() throws IOException {
      channel.close();
    }
  }
}
