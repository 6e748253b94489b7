package dev.dockslip.client;

import dev.dockslip.protocol.Limits;
import java.time.Duration;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The subscription that a consumer belongs to, and how it runs.
 *
 * @param subscription instances with the same name share the output's partitions
 * @param executor runs the handler and the cursor store, concurrently for different partitions if
 *     it has several threads; null for one thread of the consumer's own
 * @param maxBatchBytes the approximate size limit of a batch. Two per partition are held in memory
 * @param sessionTimeout how long after an instance's last heartbeat the others take its partitions
 */
public record ConsumerSettings(
    String subscription, @Nullable Executor executor, int maxBatchBytes, Duration sessionTimeout) {
  private static final int DEFAULT_BATCH_BYTES = 512 << 10;
  private static final int MAX_BATCH_BYTES = 4 << 20;
  private static final Duration DEFAULT_SESSION_TIMEOUT = Duration.ofSeconds(5);

  public ConsumerSettings {
    Limits.checkKey("subscription name", subscription);
    Ranges.checkRange("maxBatchBytes", maxBatchBytes, 1, MAX_BATCH_BYTES);
    Ranges.checkRange(
        "sessionTimeout", sessionTimeout, Duration.ofSeconds(2), Duration.ofMinutes(5));
  }

  /** Returns the defaults for an instance of {@code subscription}. */
  public static ConsumerSettings named(String subscription) {
    return new ConsumerSettings(subscription, null, DEFAULT_BATCH_BYTES, DEFAULT_SESSION_TIMEOUT);
  }

  public ConsumerSettings withExecutor(Executor handlerExecutor) {
    return new ConsumerSettings(subscription, handlerExecutor, maxBatchBytes, sessionTimeout);
  }

  public ConsumerSettings withMaxBatchBytes(int byteCount) {
    return new ConsumerSettings(subscription, executor, byteCount, sessionTimeout);
  }

  public ConsumerSettings withSessionTimeout(Duration timeout) {
    return new ConsumerSettings(subscription, executor, maxBatchBytes, timeout);
  }
}
