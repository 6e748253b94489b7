package dev.dockslip.engine.partition;

import dev.dockslip.engine.history.LogScan;
import dev.dockslip.engine.processor.Caller;
import dev.dockslip.protocol.message.ErrorCode;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.raft.Entry;
import dev.dockslip.storage.log.LogWindow;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs a partition's {@link LogScan}s. The event loop only opens a {@link LogWindow}, and the scan
 * threads read and decode its entries, so that neither the loop nor the partition waits for a scan,
 * and a scan does not wait for them between entries.
 */
final class LogScanner {
  private static final int MAX_SCAN_COUNT = 8;
  private static final long RETRY_AFTER_MILLIS = 10;
  private static final long ARCHIVE_RETRY_AFTER_MILLIS = 500;

  /** Opening a window copies its index, so windows start small and grow. */
  private static final int MIN_WINDOW_ENTRY_COUNT = 512;

  private static final int MAX_WINDOW_ENTRY_COUNT = 16_384;
  private static final int WINDOW_GROWTH_FACTOR = 8;

  /** Scans run backward, except for a few entries after an estimated index. */
  private static final int LOOKAHEAD_ENTRY_COUNT = 64;

  /** Bounds how long a scan keeps a thread from other scans. */
  private static final int MAX_TASK_ENTRY_COUNT = 32;

  /** Opens committed entries. Called on the event loop. */
  interface WindowSource {
    LogWindow openWindow(long firstIndex, long lastIndex);
  }

  /** Reads the entries from before a split. Called on the event loop, like its callbacks. */
  interface AncestorReader {
    /** Passes the entry, or null if it is no longer retained, unless too few replicas answer. */
    void readEntry(long recordIndex, Consumer<@Nullable Entry> onResult, Runnable onUnavailable);
  }

  /** Reads an entry that the log no longer retains. Called on the event loop. */
  interface ArchiveSource {
    CompletableFuture<Optional<Entry>> readEntry(long logIndex);
  }

  private final WindowSource windowSource;
  private final ArchiveSource archiveSource;
  private final PartitionEnvironment environment;
  private final Semaphore scanPermits;
  private final AtomicInteger prefetchCount = new AtomicInteger();
  private int scanCount;
  private volatile long recordIndexOffset;
  private AncestorReader ancestorReader = (_, onResult, _) -> onResult.accept(null);

  LogScanner(
      WindowSource windowSource,
      ArchiveSource archiveSource,
      PartitionEnvironment environment,
      Semaphore scanPermits) {
    this.windowSource = windowSource;
    this.archiveSource = archiveSource;
    this.environment = environment;
    this.scanPermits = scanPermits;
  }

  /** Makes scans read the record indexes below {@code offset} through {@code reader}. */
  void setAncestors(long offset, AncestorReader reader) {
    recordIndexOffset = offset;
    ancestorReader = reader;
  }

  /** Runs {@code scan} and sends its answer to {@code caller}. Called on the event loop. */
  void startScan(Caller caller, LogScan scan) {
    if (scanCount == MAX_SCAN_COUNT
        || scanPermits.availablePermits() == 0
        || !scanPermits.tryAcquire()) {
      caller.respond(
          new Response.Failure(
              ErrorCode.OVERLOADED,
              "the partition or its node is at its limit of concurrent journal reads",
              0,
              RETRY_AFTER_MILLIS));
    } else {
      scanCount++;
      Window window = new Window(scan.getNextIndex(), MIN_WINDOW_ENTRY_COUNT);
      scheduleTask(scan, window, response -> sendResponse(caller, response));
    }
  }

  /**
   * Reads ahead for {@code scan}, unless the partition is at its limit. Called on the event loop.
   */
  void startPrefetch(LogScan scan) {
    if (scanCount == MAX_SCAN_COUNT || prefetchCount.get() == MAX_SCAN_COUNT) {
      return;
    }
    prefetchCount.incrementAndGet();
    environment
        .scanExecutor()
        .execute(
            () -> {
              List<LogScan> scans = scan.createPrefetchScans();
              if (scans.isEmpty()) {
                prefetchCount.decrementAndGet();
              } else {
                environment.eventLoop().execute(() -> schedulePrefetchScans(scans));
              }
            });
  }

  /** Opens as few windows as cover {@code scans}, which are ordered by descending index. */
  private void schedulePrefetchScans(List<LogScan> scans) {
    AtomicInteger remainingScanCount = new AtomicInteger(scans.size());
    Consumer<Response> completion =
        _ -> {
          if (remainingScanCount.decrementAndGet() == 0) {
            prefetchCount.decrementAndGet();
          }
        };
    long lowestIndex = scans.getLast().getNextIndex();
    List<Runnable> tasks = new ArrayList<>();
    Window window = null;
    for (LogScan scan : scans) {
      long index = scan.getNextIndex();
      if (window == null || index < window.firstIndex) {
        window =
            new Window(
                index,
                Math.clamp(index - lowestIndex, MIN_WINDOW_ENTRY_COUNT, MAX_WINDOW_ENTRY_COUNT));
      } else {
        window.referenceCount.incrementAndGet();
      }
      Window taskWindow = window;
      tasks.add(() -> visitEntries(scan, taskWindow, completion));
    }
    // Each idle thread takes a system call to wake, which the event loop should not wait for.
    environment.scanExecutor().execute(() -> tasks.forEach(environment.scanExecutor()::execute));
  }

  /** The task takes over one reference to {@code window}. */
  private void scheduleTask(LogScan scan, Window window, Consumer<Response> completion) {
    environment.scanExecutor().execute(() -> visitEntries(scan, window, completion));
  }

  private void visitEntries(LogScan scan, Window window, Consumer<Response> completion) {
    for (int count = 0; count < MAX_TASK_ENTRY_COUNT; count++) {
      Response response = scan.advanceWithoutReading();
      if (response == null) {
        long index = scan.getNextIndex();
        if (index < recordIndexOffset) {
          environment.eventLoop().execute(() -> visitAncestorEntry(scan, window, completion));
          return;
        }
        if (index < window.firstIndex || index > window.lastIndex) {
          int entryCount =
              Math.min(MAX_WINDOW_ENTRY_COUNT, window.entryCount * WINDOW_GROWTH_FACTOR);
          window.releaseReference();
          environment
              .eventLoop()
              .execute(() -> scheduleTask(scan, new Window(index, entryCount), completion));
          return;
        }
        Entry entry = window.entries.readEntry(index - recordIndexOffset);
        if (entry == null && index > recordIndexOffset && scan.readsArchive()) {
          environment
              .eventLoop()
              .execute(
                  () -> visitArchivedEntry(scan, index - recordIndexOffset, window, completion));
          return;
        }
        response = scan.visitEntry(entry);
      }
      if (finishStep(scan, response, window, completion)) {
        return;
      }
    }
    scheduleTask(scan, window, completion);
  }

  /** Takes over the reference to {@code window}, like a task. Called on the event loop. */
  private void visitAncestorEntry(LogScan scan, Window window, Consumer<Response> completion) {
    Consumer<@Nullable Response> continuation =
        response -> {
          if (!finishStep(scan, response, window, completion)) {
            visitEntries(scan, window, completion);
          }
        };
    ancestorReader.readEntry(
        scan.getNextIndex(),
        entry ->
            environment.scanExecutor().execute(() -> continuation.accept(scan.visitEntry(entry))),
        () ->
            environment
                .scanExecutor()
                .execute(
                    () ->
                        continuation.accept(
                            scan.finishAfterFailure(
                                new Response.Failure(
                                    ErrorCode.OVERLOADED,
                                    "the journal continues in the log of the partition that had the key before a split, whose replicas do not answer")))));
  }

  /** Starts any read-ahead. Returns whether {@code response} has completed the scan. */
  private boolean finishStep(
      LogScan scan, @Nullable Response response, Window window, Consumer<Response> completion) {
    LogScan readAhead = scan.takeReadAhead();
    if (readAhead != null) {
      window.referenceCount.incrementAndGet();
      scheduleTask(readAhead, window, _ -> {});
    }
    if (response != null) {
      window.releaseReference();
      completion.accept(response);
    }
    return response != null;
  }

  /** No scan thread waits for the store, since those threads also load rows. */
  private void visitArchivedEntry(
      LogScan scan, long logIndex, Window window, Consumer<Response> completion) {
    var _ =
        archiveSource
            .readEntry(logIndex)
            .whenComplete(
                (entry, failure) ->
                    environment
                        .scanExecutor()
                        .execute(
                            () -> {
                              Response response =
                                  failure == null
                                      ? scan.visitEntry(entry.orElse(null))
                                      : scan.finishAfterFailure(createArchiveFailure(failure));
                              if (!finishStep(scan, response, window, completion)) {
                                visitEntries(scan, window, completion);
                              }
                            }));
  }

  private static Response.Failure createArchiveFailure(Throwable cause) {
    return new Response.Failure(
        ErrorCode.OVERLOADED,
        "the journal continues in the archive, which cannot be read: " + cause.getMessage(),
        0,
        ARCHIVE_RETRY_AFTER_MILLIS);
  }

  private void sendResponse(Caller caller, Response response) {
    byte[] frame = caller.encodeResponse(response);
    environment
        .eventLoop()
        .execute(
            () -> {
              scanCount--;
              scanPermits.release();
              caller.session().sendFrame(frame);
            });
  }

  /** The entries that a scan shares with its read-ahead. Created on the event loop. */
  private final class Window {
    final int entryCount;
    final long firstIndex;
    final long lastIndex;
    final LogWindow entries;
    final AtomicInteger referenceCount = new AtomicInteger(1);

    Window(long index, int entryCount) {
      this.entryCount = entryCount;
      firstIndex = index - entryCount;
      lastIndex = index + Math.min(LOOKAHEAD_ENTRY_COUNT, Long.MAX_VALUE - index);
      entries =
          windowSource.openWindow(firstIndex - recordIndexOffset, lastIndex - recordIndexOffset);
    }

    void releaseReference() {
      if (referenceCount.decrementAndGet() == 0) {
        environment.eventLoop().execute(entries::close);
      }
    }
  }
}
