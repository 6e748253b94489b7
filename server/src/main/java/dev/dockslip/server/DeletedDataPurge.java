package dev.dockslip.server;

import dev.dockslip.engine.Node;
import dev.dockslip.protocol.transport.EventLoop;
import dev.dockslip.server.http.Json;
import dev.dockslip.storage.log.LogMark;
import dev.dockslip.storage.log.WriteAheadLog;
import dev.dockslip.storage.state.RocksDbStateStore;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Removes deleted data from a node's files within {@code erasure.deadline}. A cycle marks the log,
 * waits a quarter of the deadline, deletes the log up to the mark, and rewrites the stored rows.
 * What is deleted just after a mark thus takes two cycles. No other node takes part.
 */
final class DeletedDataPurge {
  private static final Logger LOGGER = LoggerFactory.getLogger(DeletedDataPurge.class);
  private static final String METADATA_NAME = "server/purge";
  private static final int CYCLES_PER_DEADLINE = 4;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final Duration WARNING_INTERVAL = Duration.ofHours(1);

  /** A failed rewrite of the rows is repeated after this part of the deadline. */
  private static final int RETRIES_PER_DEADLINE = 64;

  /**
   * The stored progress. Times are epoch milliseconds.
   *
   * @param purgedTime nothing that was deleted before this time is left
   * @param mark the log at {@code markTime}, or null until the node has caught up
   */
  private record Progress(long purgedTime, long markTime, @Nullable LogMark mark) {}

  private final Duration deadline;
  private final WriteAheadLog log;
  private final RocksDbStateStore stateStore;
  private final EventLoop eventLoop;
  private final Executor purgeExecutor;
  private final InstantSource clock;
  private final long startMillis;
  private final long startNanos = System.nanoTime();

  /** Has the times of {@link #getSteadyMillis}. */
  private volatile Progress progress;

  private boolean isPurgingRows;
  private boolean isStopped;
  private long nextAttemptTime;
  private long nextWarningTime;

  /** Called on {@code eventLoop}, before the log's first write. */
  DeletedDataPurge(
      Duration deadline,
      WriteAheadLog log,
      RocksDbStateStore stateStore,
      EventLoop eventLoop,
      Executor purgeExecutor,
      InstantSource clock) {
    this.deadline = deadline;
    this.log = log;
    this.stateStore = stateStore;
    this.eventLoop = eventLoop;
    this.purgeExecutor = purgeExecutor;
    this.clock = clock;
    log.enablePurges();
    byte[] stored = log.getMetadata(METADATA_NAME);
    startMillis = clock.millis();
    progress =
        stored == null
            ? new Progress(startMillis, 0, null)
            : replaceFutureTimes(Json.decode(stored, Progress.class));
  }

  /** Returns the age of the oldest deleted data that the node may still store. Thread-safe. */
  double getLagSeconds() {
    return (getSteadyMillis() - progress.purgedTime()) / 1000.0;
  }

  /** Starts the cycles. Called on the event loop. */
  void poll(Node node) {
    if (isStopped) {
      return;
    }
    eventLoop.schedule(POLL_INTERVAL.toNanos(), () -> poll(node));
    long now = getSteadyMillis();
    LogMark mark = progress.mark();
    if (mark == null) {
      // A replica that lags, or is only kept, may have rows that its group has deleted.
      if (node.isReady() && !node.getReplication().hasRetainedCopies()) {
        saveProgress(new Progress(progress.purgedTime(), now, log.createMark()));
      }
    } else if (!isPurgingRows
        && now
            >= Math.max(
                nextAttemptTime, progress.markTime() + deadline.toMillis() / CYCLES_PER_DEADLINE)
        && log.purgeUpTo(mark)) {
      isPurgingRows = true;
      purgeExecutor.execute(
          () -> {
            boolean isComplete = stateStore.purgeDeletedRows();
            eventLoop.execute(() -> finishCycle(isComplete));
          });
    }
    if (now - progress.purgedTime() > deadline.toMillis() && now >= nextWarningTime) {
      nextWarningTime = now + WARNING_INTERVAL.toMillis();
      LOGGER.warn(
          "This node has missed erasure.deadline: data that was deleted since {} may still be stored, because {}",
          Instant.ofEpochMilli(clock.millis() - (now - progress.purgedTime())),
          describeWait(now));
    }
  }

  /** Called on the event loop, before the log is closed. */
  void stop() {
    isStopped = true;
  }

  /** Follows the monotonic clock, so that the wall clock measures only the node's downtime. */
  private long getSteadyMillis() {
    return startMillis + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
  }

  /** A time in the future shows that a clock was or is wrong. The cycle is then due at once. */
  private Progress replaceFutureTimes(Progress stored) {
    if (Math.max(stored.purgedTime(), stored.markTime()) <= startMillis) {
      return stored;
    }
    long dueTime = startMillis - deadline.toMillis() / CYCLES_PER_DEADLINE;
    long lastCycleMillis = stored.mark() == null ? 0 : stored.markTime() - stored.purgedTime();
    return new Progress(dueTime - Math.max(0, lastCycleMillis), dueTime, stored.mark());
  }

  private String describeWait(long now) {
    if (progress.mark() == null) {
      return "the node has not caught up, or keeps a closed copy of a partition";
    }
    if (isPurgingRows || nextAttemptTime > now) {
      return "its rows are being rewritten, which needs free disk space and no open snapshot";
    }
    return "it was stopped, or its log waits for a checkpoint or the archive";
  }

  private void finishCycle(boolean isComplete) {
    isPurgingRows = false;
    if (!isComplete) {
      nextAttemptTime = getSteadyMillis() + deadline.toMillis() / RETRIES_PER_DEADLINE;
    } else if (!isStopped) {
      saveProgress(new Progress(progress.markTime(), 0, null));
    }
  }

  private void saveProgress(Progress next) {
    progress = next;
    long offset = clock.millis() - getSteadyMillis();
    log.putMetadata(
        METADATA_NAME,
        Json.encode(
            new Progress(
                next.purgedTime() + offset,
                next.mark() == null ? 0 : next.markTime() + offset,
                next.mark())));
    log.flush();
  }
}
