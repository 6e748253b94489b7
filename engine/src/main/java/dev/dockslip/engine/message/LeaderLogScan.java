package dev.dockslip.engine.message;

import dev.dockslip.engine.history.LogScan;
import dev.dockslip.engine.input.Session;
import dev.dockslip.engine.processor.Caller;
import dev.dockslip.engine.processor.LeaderContext;
import dev.dockslip.protocol.message.Frame;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.raft.Entry;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A leader's own read of its log and archive, in pages. While a page runs, the scan threads own the
 * subclass's fields, and otherwise the partition does.
 */
abstract class LeaderLogScan implements LogScan {
  private static final Logger LOGGER = LoggerFactory.getLogger(LeaderLogScan.class);

  /** Lets the journal reads of clients take turns with a long scan. */
  private static final int MAX_PAGE_ENTRY_COUNT = 1024;

  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** After an accepted loss, an archive that fails for this long no longer delays messages. */
  private static final long MAX_FAILURE_NANOS = TimeUnit.SECONDS.toNanos(30);

  final LeaderContext context;
  private boolean isRunning;
  private boolean isLossAccepted;
  private int visitedCount;
  private Response.@Nullable Failure failure;
  private @Nullable Long firstFailureNanos;
  private long nextPageNanos;

  LeaderLogScan(LeaderContext context) {
    this.context = context;
    nextPageNanos = context.host().getNanoTime();
  }

  /**
   * Takes the entry at {@link #getNextIndex}, which is null if neither the log nor the archive has
   * it. Returns whether the page continues.
   */
  abstract boolean readEntry(@Nullable Entry entry);

  final boolean isRunning() {
    return isRunning;
  }

  final void setLossAccepted(boolean isAccepted) {
    isLossAccepted = isAccepted;
  }

  /**
   * Starts a page after the next commit, unless one runs or a retry is not due. {@code completion}
   * then runs in the partition.
   */
  final void startPage(Runnable completion) {
    if (isRunning || context.host().getNanoTime() - nextPageNanos < 0) {
      return;
    }
    isRunning = true;
    visitedCount = 0;
    failure = null;
    Caller caller = new Caller(new CompletionSession(completion), Frame.NOTIFICATION_ID);
    context.journal().afterCommit(() -> context.host().scanLog(caller, this));
  }

  @Override
  public final @Nullable Response visitEntry(@Nullable Entry entry) {
    visitedCount++;
    return readEntry(entry) && visitedCount < MAX_PAGE_ENTRY_COUNT ? null : new Response.Done();
  }

  @Override
  public final boolean readsArchive() {
    return true;
  }

  @Override
  public final Response finishAfterFailure(Response.Failure cause) {
    failure = cause;
    return cause;
  }

  private void finishPage() {
    isRunning = false;
    long nowNanos = context.host().getNanoTime();
    if (visitedCount > 0) {
      firstFailureNanos = null;
    } else {
      nextPageNanos = nowNanos + RETRY_DELAY_NANOS;
    }
    if (failure == null) {
      return;
    }
    if (firstFailureNanos == null) {
      firstFailureNanos = nowNanos;
      LOGGER.warn(
          "After a recovery, messages between keys wait for a read of partition {}: {}",
          context.partition(),
          failure.message());
    } else if (isLossAccepted && nowNanos - firstFailureNanos >= MAX_FAILURE_NANOS) {
      var _ = readEntry(null);
    }
  }

  /** Takes the answer of a page, which only says that it has ended or was refused. */
  private final class CompletionSession implements Session {
    private final Runnable completion;

    CompletionSession(Runnable completion) {
      this.completion = completion;
    }

    @Override
    public void sendFrame(byte[] frame) {
      context
          .host()
          .post(
              () -> {
                finishPage();
                completion.run();
              });
    }

    @Override
    public boolean isOpen() {
      return true;
    }

    @Override
    public boolean isPeer() {
      return false;
    }
  }
}
