package dev.dockslip.storage.state;

import dev.dockslip.storage.disk.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.AsynchronousFileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The files of all partitions' {@link RowSegment}s and {@link RowIndexFile}s. Thread-safe. */
final class SegmentDirectory implements AutoCloseable {
  private static final String SUFFIX = ".rows";
  private static final String INDEX_SUFFIX = ".index";

  /**
   * Makes an asynchronous channel read on the calling thread. Unlike a {@code FileChannel}, it is
   * not closed when that thread is interrupted, as a handler's may be.
   */
  private static final ExecutorService CALLING_THREAD =
      new ThreadPoolExecutor(0, 1, 0, TimeUnit.SECONDS, new SynchronousQueue<>()) {
        @Override
        public void execute(Runnable task) {
          task.run();
        }
      };

  private final Path directory;
  private final AtomicLong lastNumber;
  private final Map<Path, AsynchronousFileChannel> openChannels = new ConcurrentHashMap<>();

  SegmentDirectory(Path directory) throws IOException {
    this.directory = directory;
    DurableFiles.createDirectories(directory);
    lastNumber = new AtomicLong(listNumbers().stream().reduce(0L, Math::max));
  }

  long allocateNumber() {
    return lastNumber.incrementAndGet();
  }

  Path getPath(long number) {
    return directory.resolve(number + SUFFIX);
  }

  Path getIndexPath(long generationNumber) {
    return directory.resolve(generationNumber + INDEX_SUFFIX);
  }

  /** Opens {@code path}, and closes the file that it named before, if that is open. */
  ImmutableFile openFile(Path path) {
    if (Files.notExists(path)) {
      throw new CorruptSegmentException(path, "is missing");
    }
    try {
      AsynchronousFileChannel channel =
          AsynchronousFileChannel.open(path, Set.of(StandardOpenOption.READ), CALLING_THREAD);
      try (var _ = openChannels.put(path, channel)) {
        return new ImmutableFile(path, channel);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void deleteFile(long number) throws IOException {
    deleteFile(getPath(number));
  }

  void deleteFile(Path path) throws IOException {
    try (var _ = openChannels.remove(path)) {
      Files.deleteIfExists(path);
    }
  }

  /** Deletes what a crash has left of checkpoints and snapshots, once all partitions are open. */
  void deleteUnopenedFiles() throws IOException {
    List<Path> paths = new ArrayList<>(listNumbers().stream().map(this::getPath).toList());
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "*" + INDEX_SUFFIX)) {
      files.forEach(paths::add);
    }
    for (Path path : paths) {
      if (!openChannels.containsKey(path)) {
        deleteFile(path);
      }
    }
  }

  /** Makes the names of the files durable. */
  void sync() throws IOException {
    DurableFiles.syncPath(directory);
  }

  @Override
  public void close() {
    try {
      for (AsynchronousFileChannel channel : openChannels.values()) {
        channel.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private List<Long> listNumbers() throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(name -> name.matches("\\d+" + Pattern.quote(SUFFIX)))
          .map(name -> Long.valueOf(name.replace(SUFFIX, "")))
          .toList();
    }
  }
}
