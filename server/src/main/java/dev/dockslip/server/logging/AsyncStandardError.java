package dev.dockslip.server.logging;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.PrintStream;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Makes {@code System.err} asynchronous, and with it every SLF4J provider that writes there. A full
 * pipe or a slow disk would otherwise block the event loop, and stop the node's heartbeats.
 */
public final class AsyncStandardError {
  private static final int MAX_QUEUED_BYTES = 8 << 20;
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(1);
  private static final byte[] OUT_OF_MEMORY_LINE =
      "The node stops after a fatal error, and cannot log it: java.lang.OutOfMemoryError\n"
          .getBytes(UTF_8);

  private static volatile @Nullable AsyncOutputStream installedStream;

  private AsyncStandardError() {}

  /** Must precede the first use of SLF4J. */
  public static void install() {
    AsyncOutputStream stream =
        AsyncOutputStream.start(System.err, MAX_QUEUED_BYTES, AsyncStandardError::reportLoss);
    installedStream = stream;
    System.setErr(new PrintStream(stream, /* autoFlush= */ false, UTF_8));
    Runtime.getRuntime().addShutdownHook(new Thread(AsyncStandardError::awaitDrained));
  }

  /** Queues a preallocated line, for a fatal error whose own line the heap has no space for. */
  public static void reportOutOfMemory() {
    AsyncOutputStream stream = installedStream;
    if (stream != null) {
      stream.enqueueBytes(OUT_OF_MEMORY_LINE);
    }
  }

  /** Gives the queued lines a short time to be written, before the JVM ends. */
  public static void awaitDrained() {
    AsyncOutputStream stream = installedStream;
    if (stream == null) {
      return;
    }
    // An interrupt can be the cause of the fatal error whose line is queued.
    boolean wasInterrupted = Thread.interrupted();
    try {
      stream.awaitDrained(DRAIN_TIMEOUT);
    } catch (InterruptedException _) {
      wasInterrupted = true;
    }
    if (wasInterrupted) {
      Thread.currentThread().interrupt();
    }
  }

  private static void reportLoss(long lineCount) {
    LoggerFactory.getLogger(AsyncStandardError.class)
        .warn(
            "Dropped {} log lines, because standard error did not accept them in time", lineCount);
  }
}
