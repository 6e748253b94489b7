package dev.dockslip.archive.store;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Fails the requests to a store that has no timeout of its own, such as a hard NFS mount. A system
 * call cannot be aborted, so each request runs on a thread that its caller can abandon.
 */
public final class TimeLimitedObjectStore implements ObjectStore {
  /** Bounds the threads that a hung volume can block. It exceeds a restore's concurrent reads. */
  private static final int MAX_THREAD_COUNT = 1024;

  /** A listing takes longer with the size of its directory, which can have millions of files. */
  private static final int LISTING_TIMEOUT_FACTOR = 10;

  private final ObjectStore store;
  private final Duration timeout;
  private final ExecutorService executor =
      new ThreadPoolExecutor(
          0,
          MAX_THREAD_COUNT,
          1,
          TimeUnit.MINUTES,
          new SynchronousQueue<>(),
          Thread.ofPlatform().name("archive-files-", 0).daemon().factory());

  public TimeLimitedObjectStore(ObjectStore store, Duration timeout) {
    this.store = store;
    this.timeout = timeout;
  }

  @Override
  public void putObject(String name, byte[] contents) throws IOException {
    putObjectBelow("", name, contents);
  }

  @Override
  public void putObjectBelow(String ancestor, String name, byte[] contents) throws IOException {
    var _ =
        callStore(
            name,
            timeout,
            () -> {
              store.putObjectBelow(ancestor, name, contents);
              return true;
            });
  }

  @Override
  public byte @Nullable [] getObject(String name) throws IOException {
    return this.<byte @Nullable []>callStore(name, timeout, () -> store.getObject(name));
  }

  @Override
  public byte @Nullable [] getRange(String name, int offset, int length) throws IOException {
    return this.<byte @Nullable []>callStore(
        name, timeout, () -> store.getRange(name, offset, length));
  }

  @Override
  public void deleteObject(String name) throws IOException {
    var _ =
        callStore(
            name,
            timeout,
            () -> {
              store.deleteObject(name);
              return true;
            });
  }

  @Override
  public List<String> listObjects(String directory, String startAfter, int limit)
      throws IOException {
    return callListing(directory, () -> store.listObjects(directory, startAfter, limit));
  }

  @Override
  public List<String> listDirectories(String directory) throws IOException {
    return callListing(directory, () -> store.listDirectories(directory));
  }

  @Override
  public List<String> listIncompleteUploads(String directory) throws IOException {
    return callListing(directory, () -> store.listIncompleteUploads(directory));
  }

  @Override
  public void close() {
    executor.shutdown();
    store.close();
  }

  @Override
  public String toString() {
    return store.toString();
  }

  private List<String> callListing(String directory, Callable<List<String>> request)
      throws IOException {
    return callStore(directory, timeout.multipliedBy(LISTING_TIMEOUT_FACTOR), request);
  }

  private <T extends @Nullable Object> T callStore(
      String name, Duration maxDuration, Callable<T> request) throws IOException {
    try {
      Future<T> result = executor.submit(request);
      return result.get(maxDuration.toNanos(), TimeUnit.NANOSECONDS);
    } catch (TimeoutException | RejectedExecutionException exception) {
      throw new IOException("%s does not respond for %s".formatted(store, name), exception);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for " + name);
    } catch (ExecutionException exception) {
      throw exception.getCause() instanceof IOException cause
          ? cause
          : new IOException(exception.getCause());
    }
  }
}
