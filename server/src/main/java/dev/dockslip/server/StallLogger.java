package dev.dockslip.server;

import dev.dockslip.engine.replication.StallDetector;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Logs what a stalled node waits for. It runs on a thread of its own, because the event loop may be
 * what has stalled.
 */
final class StallLogger {
  private static final Logger LOGGER = LoggerFactory.getLogger(StallLogger.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final long REPEAT_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);
  private static final int MAX_FRAME_COUNT = 12;

  private final int nodeId;
  private final Executor eventLoop;
  private final Supplier<List<String>> stallSupplier;
  private final LongSupplier nanoClock;
  private volatile List<String> stalls = List.of();
  private volatile boolean isSamplePending;
  private volatile long loopThreadId;
  private long sampleStartNanos;
  private long lastPollNanos;
  private long nextReportNanos;

  /** Calls {@code stallSupplier} on {@code eventLoop}. */
  StallLogger(
      int nodeId,
      Executor eventLoop,
      Supplier<List<String>> stallSupplier,
      LongSupplier nanoClock) {
    this.nodeId = nodeId;
    this.eventLoop = eventLoop;
    this.stallSupplier = stallSupplier;
    this.nanoClock = nanoClock;
    lastPollNanos = nanoClock.getAsLong();
    nextReportNanos = lastPollNanos;
  }

  void pollUntilInterrupted() {
    try {
      while (true) {
        String report = pollReport();
        if (report != null) {
          LOGGER.warn("{}", report);
        }
        Thread.sleep(POLL_INTERVAL);
      }
    } catch (InterruptedException _) {
      // The node is closing.
    }
  }

  /** Returns the message to log now, or null. */
  @Nullable String pollReport() {
    long nowNanos = nanoClock.getAsLong();
    long gapNanos = nowNanos - lastPollNanos;
    lastPollNanos = nowNanos;
    if (gapNanos >= StallDetector.MIN_STALL_NANOS) {
      sampleStartNanos = nowNanos;
      return "Node %d has stalled: its process did not run for %d s, as under a garbage collection, swapping, SIGSTOP or a paused machine"
          .formatted(nodeId, TimeUnit.NANOSECONDS.toSeconds(gapNanos));
    }
    if (!isSamplePending) {
      isSamplePending = true;
      sampleStartNanos = nowNanos;
      eventLoop.execute(this::takeSample);
    }
    List<String> causes =
        nowNanos - sampleStartNanos >= StallDetector.MIN_STALL_NANOS
            ? List.of("its event loop does not respond")
            : stalls;
    if (causes.isEmpty() || nowNanos - nextReportNanos < 0) {
      return null;
    }
    nextReportNanos = nowNanos + REPEAT_INTERVAL_NANOS;
    return "Node %d has stalled for %d s or more: %s. Its running and blocked threads:%s"
        .formatted(
            nodeId,
            TimeUnit.NANOSECONDS.toSeconds(StallDetector.MIN_STALL_NANOS),
            String.join("; ", causes),
            formatThreads());
  }

  private void takeSample() {
    loopThreadId = Thread.currentThread().threadId();
    stalls = stallSupplier.get();
    isSamplePending = false;
  }

  /** Lists each distinct stack once. */
  private String formatThreads() {
    return Arrays.stream(
            ManagementFactory.getThreadMXBean()
                .dumpAllThreads(
                    /* lockedMonitors= */ false, /* lockedSynchronizers= */ false, MAX_FRAME_COUNT))
        .filter(this::isRelevant)
        .collect(
            Collectors.groupingBy(
                StallLogger::formatStack,
                Collectors.mapping(ThreadInfo::getThreadName, Collectors.joining(", "))))
        .entrySet()
        .stream()
        .map(entry -> "\n  " + entry.getValue() + entry.getKey())
        .sorted()
        .collect(Collectors.joining());
  }

  private boolean isRelevant(ThreadInfo thread) {
    return thread.getThreadId() != Thread.currentThread().threadId()
        && thread.getStackTrace().length > 0
        && (thread.getThreadState() == Thread.State.RUNNABLE
            || thread.getLockOwnerName() != null
            || thread.getThreadId() == loopThreadId);
  }

  private static String formatStack(ThreadInfo thread) {
    String owner = thread.getLockOwnerName();
    return Arrays.stream(thread.getStackTrace())
        .map(frame -> "\n    at " + frame)
        .collect(Collectors.joining("", owner == null ? "" : ", waiting for " + owner, ""));
  }
}
