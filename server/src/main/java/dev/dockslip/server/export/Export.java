package dev.dockslip.server.export;

import dev.dockslip.client.KeyPage;
import dev.dockslip.client.KeyQuery;
import dev.dockslip.client.KeyReader;
import dev.dockslip.client.ListedKey;
import dev.dockslip.server.http.Json;
import dev.dockslip.server.journal.KeyJson;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Lists slices of a query in parallel, and writes each page's lines as a whole. */
public final class Export {
  private static final Duration REPORT_INTERVAL = Duration.ofSeconds(1);
  private static final int PAGE_SIZE = 256;

  /** Receives the progress, on the thread of {@link #run}. */
  public interface ProgressListener {
    void onProgress(ExportProgress progress) throws IOException;
  }

  private final KeyReader reader;
  private final KeyQuery query;
  private final OutputStream output;
  private volatile ExportProgress progress;

  /** The first failure, which ends every slice after its current page. */
  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();

  /** Prepares to write what follows {@code progress}. */
  public Export(KeyReader reader, KeyQuery query, ExportProgress progress, OutputStream output) {
    this.reader = reader;
    this.query = query.withState();
    this.progress = progress;
    this.output = output;
  }

  /** Returns the final progress. {@code listener} is called every second, and after a failure. */
  public ExportProgress run(ProgressListener listener) throws IOException, InterruptedException {
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      progress
          .cursors()
          .forEach(
              (slice, cursor) ->
                  threads.execute(() -> exportSlice(slice, cursor.isEmpty() ? null : cursor)));
      threads.shutdown();
      try {
        while (!threads.awaitTermination(REPORT_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)) {
          listener.onProgress(progress);
        }
      } catch (IOException | InterruptedException | RuntimeException exception) {
        failure.set(exception);
        throw exception;
      }
    }
    Throwable cause = failure.get();
    if (cause != null) {
      listener.onProgress(progress);
      throw new IOException(cause.getMessage(), cause);
    }
    return progress;
  }

  private void exportSlice(int slice, @Nullable String firstCursor) {
    try {
      KeyQuery sliceQuery = query.withSlice(slice, progress.sliceCount());
      CompletableFuture<KeyPage> nextPage = reader.listKeys(sliceQuery, firstCursor, PAGE_SIZE);
      while (nextPage != null && failure.get() == null) {
        KeyPage page = nextPage.join();
        nextPage =
            page.nextCursor() == null
                ? null
                : reader.listKeys(sliceQuery, page.nextCursor(), PAGE_SIZE);
        ByteArrayOutputStream lines = new ByteArrayOutputStream();
        for (ListedKey key : page.keys()) {
          lines.writeBytes(Json.encode(KeyJson.convertKey(key)));
          lines.write('\n');
        }
        writePage(slice, page, lines);
      }
    } catch (Throwable throwable) {
      failure.compareAndSet(
          null, throwable instanceof CompletionException ? throwable.getCause() : throwable);
    }
  }

  private synchronized void writePage(int slice, KeyPage page, ByteArrayOutputStream lines) {
    // After a failed write, later lines would follow a part of a page.
    if (failure.get() == null) {
      try {
        lines.writeTo(output);
        long keyCount = page.keys().stream().filter(key -> !key.isContinuation()).count();
        progress = progress.addPage(slice, page.nextCursor(), keyCount, lines.size());
      } catch (IOException exception) {
        failure.compareAndSet(null, exception);
      }
    }
  }
}
