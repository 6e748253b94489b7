package dev.dockslip.client;

import static java.util.Objects.requireNonNull;

import dev.dockslip.protocol.Limits;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The identity and limits of a {@link Producer}.
 *
 * @param name identifies the producer across restarts, or null for an anonymous one
 * @param acknowledgement what an input's future waits for
 * @param deliveryTimeout how long an input may take from submission to its outcome
 * @param maxBufferedBytes the memory for inputs that have no outcome yet
 * @param retainsReplies see {@link #withRetainedReplies}
 * @param comparesJson see {@link #withJsonComparison}
 * @param restartsTimeoutOnProgress see {@link #withTimeoutRestartOnProgress}
 */
public record ProducerSettings(
    @Nullable String name,
    Acknowledgement acknowledgement,
    Duration deliveryTimeout,
    long maxBufferedBytes,
    boolean retainsReplies,
    boolean comparesJson,
    boolean restartsTimeoutOnProgress) {
  /** Well below the day after which a partition forgets an anonymous producer. */
  private static final Duration MAX_DELIVERY_TIMEOUT = Duration.ofHours(12);

  private static final Duration DEFAULT_DELIVERY_TIMEOUT = Duration.ofMinutes(5);
  private static final long DEFAULT_BUFFERED_BYTES = 128 << 20;
  private static final long MIN_BUFFERED_BYTES = 1 << 10;

  /** The point at which an input's future completes. */
  public enum Acknowledgement {
    /** The input is durable, and will be processed. It may have been processed already. */
    ACCEPTED,
    /** The input's invocation record is durable. */
    PROCESSED
  }

  public ProducerSettings {
    if (name != null) {
      Limits.checkKey("producer name", name);
    }
    requireNonNull(acknowledgement, "acknowledgement");
    Ranges.checkRange(
        "deliveryTimeout", deliveryTimeout, Duration.ofMillis(1), MAX_DELIVERY_TIMEOUT);
    Ranges.checkRange("maxBufferedBytes", maxBufferedBytes, MIN_BUFFERED_BYTES, Long.MAX_VALUE);
  }

  /** Creates the settings of a producer whose timeouts count from an input's submission. */
  public ProducerSettings(
      @Nullable String name,
      Acknowledgement acknowledgement,
      Duration deliveryTimeout,
      long maxBufferedBytes,
      boolean retainsReplies,
      boolean comparesJson) {
    this(
        name,
        acknowledgement,
        deliveryTimeout,
        maxBufferedBytes,
        retainsReplies,
        comparesJson,
        /* restartsTimeoutOnProgress= */ false);
  }

  /** Creates the settings of a producer whose replies are not retained. */
  public ProducerSettings(
      @Nullable String name,
      Acknowledgement acknowledgement,
      Duration deliveryTimeout,
      long maxBufferedBytes) {
    this(
        name,
        acknowledgement,
        deliveryTimeout,
        maxBufferedBytes,
        /* retainsReplies= */ false,
        /* comparesJson= */ false);
  }

  /** Returns the defaults for a producer that can resume after its own restart. */
  public static ProducerSettings named(String name) {
    return createDefaults(requireNonNull(name, "name"));
  }

  /** Returns the defaults for a producer whose deduplication ends with the instance. */
  public static ProducerSettings anonymous() {
    return createDefaults(null);
  }

  public ProducerSettings withAcknowledgement(Acknowledgement level) {
    return new ProducerSettings(
        name,
        level,
        deliveryTimeout,
        maxBufferedBytes,
        retainsReplies,
        comparesJson,
        restartsTimeoutOnProgress);
  }

  public ProducerSettings withDeliveryTimeout(Duration timeout) {
    return new ProducerSettings(
        name,
        acknowledgement,
        timeout,
        maxBufferedBytes,
        retainsReplies,
        comparesJson,
        restartsTimeoutOnProgress);
  }

  public ProducerSettings withMaxBufferedBytes(long byteCount) {
    return new ProducerSettings(
        name,
        acknowledgement,
        deliveryTimeout,
        byteCount,
        retainsReplies,
        comparesJson,
        restartsTimeoutOnProgress);
  }

  /**
   * Makes the cluster keep a named producer's replies for at least 10 minutes after its resume
   * position has passed them, for {@link Producer#readEarlierReplies}.
   */
  public ProducerSettings withRetainedReplies() {
    return new ProducerSettings(
        name,
        acknowledgement,
        deliveryTimeout,
        maxBufferedBytes,
        true,
        comparesJson,
        restartsTimeoutOnProgress);
  }

  /**
   * Lets a resent JSON event differ from the one that this instance has submitted, in whitespace,
   * member order, escapes and number notation. The partition's leader then parses each event once
   * more. By default, the bytes must be equal.
   */
  public ProducerSettings withJsonComparison() {
    return new ProducerSettings(
        name,
        acknowledgement,
        deliveryTimeout,
        maxBufferedBytes,
        retainsReplies,
        true,
        restartsTimeoutOnProgress);
  }

  /**
   * Restarts the delivery timeout of a partition's unaccepted inputs whenever it accepts a batch,
   * or another partition accepts one behind which they may be queued on a slow link. That suits a
   * bulk load, whose buffer can hold more work than fits into the timeout.
   */
  public ProducerSettings withTimeoutRestartOnProgress() {
    return new ProducerSettings(
        name,
        acknowledgement,
        deliveryTimeout,
        maxBufferedBytes,
        retainsReplies,
        comparesJson,
        true);
  }

  private static ProducerSettings createDefaults(@Nullable String name) {
    return new ProducerSettings(
        name, Acknowledgement.PROCESSED, DEFAULT_DELIVERY_TIMEOUT, DEFAULT_BUFFERED_BYTES);
  }
}
