package dev.dockslip.engine.scheduler;

import dev.dockslip.engine.input.ProducerRow;
import dev.dockslip.engine.input.Session;
import dev.dockslip.protocol.message.Credit;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Divides a partition's time among the senders of its queue, so that a backlog stays with them.
 *
 * <p>A request is charged the time for which it is first in the queue, which includes timers, waits
 * for a thread and congestion of the log. In each period, every sender may use as much time as the
 * largest one did in the previous period, plus the idle time. Senders with a backlog therefore get
 * equal parts of what the others leave. See journal/credit.md.
 */
public final class CreditIssuer {
  /**
   * How long a paced partition delays each request of a client. Messages and timers that are behind
   * one wait as long, which is half of an outbox's response timeout.
   */
  public static final long PACING_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** Lowers a producer's window to one input per {@link #PACING_NANOS}. */
  public static final Credit PACED_CREDIT =
      new Credit(PACING_NANOS, PACING_NANOS, /* targetQueueNanos= */ 0);

  /** Leaves a sender of single events an eighth of its share, while the partition is paced. */
  private static final long MAX_PACED_WORK_NANOS = PACING_NANOS / 8;

  /** The goal for an input's latency. A shorter queue would make the batches smaller. */
  public static final long TARGET_QUEUE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Credit keeps the mean commit latency of a saturated partition above this. */
  public static final long SATURATED_LATENCY_NANOS = TARGET_QUEUE_NANOS * 2 / 3;

  /** The delay that HTTP asks of a refused caller. Waiting in the queue is faster up to that. */
  private static final long MAX_SINGLE_EVENT_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The partition's input counts decay by one part in this many per period. */
  private static final int COUNTED_PERIOD_COUNT = 8;

  /** A light sender's recent inputs are at most this fraction of the partition's counted ones. */
  private static final double MAX_LIGHT_SENDER_FRACTION = 1.0 / 32;

  /** If such senders together have more of the inputs, they are the load, and none is light. */
  private static final double MAX_TOTAL_LIGHT_FRACTION = 0.25;

  /** A slower handler is detached, so any further time of an input is a wait. */
  private static final long MAX_INPUT_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** A producer, an outbox, or without {@code producer} a connection's single events. */
  private record SenderId(Session session, @Nullable String producer) {}

  /** What is known of one sender's requests. */
  public static final class Sender {
    /** The row that the sender's last batch has used, which spares the next one a look-up. */
    public @Nullable ProducerRow producer;

    private final boolean sendsSingleEvents;
    private final boolean isOutbox;
    private int queuedCount;
    private long finishedCount;
    private long periodNanos;

    /** This and {@link #recentInputCount} are halved after each period. */
    private double recentNanos;

    private double recentInputCount;

    private Sender(boolean sendsSingleEvents, boolean isOutbox) {
      this.sendsSingleEvents = sendsSingleEvents;
      this.isOutbox = isOutbox;
    }

    /** Returns the time that the sender has used, of which each period's end forgets half. */
    public double getRecentNanos() {
      return recentNanos;
    }

    /** Returns whether all requests before the one with {@code requestIndex} have finished. */
    public boolean isNextRequest(long requestIndex) {
      return requestIndex == finishedCount;
    }
  }

  private final long targetQueueBytes;
  private final Map<SenderId, Sender> senders = new HashMap<>();
  private long periodStartNanos;
  private long periodBytes;
  private long lastFinishNanos;
  private long targetQueueNanos = TARGET_QUEUE_NANOS;

  /** The fraction of the time that each sender may use. */
  private double share = 1;

  /** The largest fraction that a sender of single events has used. */
  private double singleEventShare;

  /**
   * The inputs that have arrived from all senders, and from those that had few. See {@link
   * #COUNTED_PERIOD_COUNT}.
   */
  private double totalInputCount;

  private double lightInputCount;

  /** Keeps the queue at half of {@code maxQueuedBytes}, from which requests are refused. */
  public CreditIssuer(long maxQueuedBytes, long nowNanos) {
    targetQueueBytes = maxQueuedBytes / 2;
    periodStartNanos = nowNanos;
    lastFinishNanos = nowNanos;
  }

  /** Returns the sender of a new request. {@code producer} is null for a single event. */
  public Sender getSender(Session session, @Nullable String producer) {
    return senders.computeIfAbsent(
        new SenderId(session, producer), _ -> new Sender(producer == null, session.isPeer()));
  }

  /**
   * Returns whether a request must be refused, while the oldest one has been queued for {@code
   * waitNanos}. Single events have no window, so their callers keep the backlog that way.
   */
  public boolean isOverCredit(Sender sender, long waitNanos, boolean isPaced) {
    return sender.sendsSingleEvents
        && (isPaced || waitNanos > TARGET_QUEUE_NANOS)
        && sender.queuedCount * getInputIntervalNanos(sender)
            > (isPaced ? MAX_PACED_WORK_NANOS : MAX_SINGLE_EVENT_WAIT_NANOS);
  }

  /**
   * Returns whether {@code sender} is a client with a small part of the load, even with {@code
   * inputCount} more inputs. Its time counts only if it is large, because a sender with few
   * requests is mostly charged for their waits.
   */
  public boolean isLight(Sender sender, int inputCount) {
    return hasFewInputs(sender, inputCount)
        && lightInputCount <= MAX_TOTAL_LIGHT_FRACTION * totalInputCount
        && Math.min(sender.recentNanos, sender.recentInputCount * MAX_INPUT_NANOS)
            < TARGET_QUEUE_NANOS;
  }

  /** Returns the request's index among those of {@code sender}. */
  public long addRequest(Sender sender, int inputCount) {
    lightInputCount += hasFewInputs(sender, inputCount) ? inputCount : 0;
    totalInputCount += inputCount;
    return sender.finishedCount + sender.queuedCount++;
  }

  /** Charges the first request of the queue for its time so far. */
  public void chargeTime(Sender sender, long arrivalNanos, long nowNanos) {
    long serviceNanos = Math.min(nowNanos - arrivalNanos, nowNanos - lastFinishNanos);
    lastFinishNanos = nowNanos;
    sender.periodNanos += serviceNanos;
    sender.recentNanos += serviceNanos;
  }

  /**
   * Charges the first request of the queue, of whose inputs {@code inputCount} were new.
   *
   * @param isOldest false if it has overtaken other requests
   */
  public Credit finishRequest(
      Sender sender,
      long arrivalNanos,
      long nowNanos,
      int inputCount,
      int byteCount,
      boolean isOldest) {
    long queueNanos = nowNanos - arrivalNanos;
    chargeTime(sender, arrivalNanos, nowNanos);
    periodBytes += byteCount;
    sender.recentInputCount += inputCount;
    // A period covers the whole queue, so that it includes every sender.
    if (isOldest && nowNanos - periodStartNanos >= Math.max(TARGET_QUEUE_NANOS, queueNanos)) {
      finishPeriod(nowNanos);
    }
    sender.queuedCount--;
    sender.finishedCount++;
    // A producer may queue as much work as a sender of single events does.
    long singleEventQueueNanos = (long) (queueNanos * singleEventShare / share);
    return new Credit(
        getInputIntervalNanos(sender),
        queueNanos,
        Math.max(targetQueueNanos, singleEventQueueNanos));
  }

  private boolean hasFewInputs(Sender sender, int inputCount) {
    return !sender.isOutbox
        && sender.recentInputCount + inputCount <= MAX_LIGHT_SENDER_FRACTION * totalInputCount;
  }

  private long getInputIntervalNanos(Sender sender) {
    return Math.max(1, (long) (sender.recentNanos / Math.max(1, sender.recentInputCount) / share));
  }

  private void finishPeriod(long nowNanos) {
    senders.values().removeIf(sender -> sender.periodNanos == 0 && sender.queuedCount == 0);
    long busyNanos = 0;
    long maxNanos = 0;
    long maxSingleEventNanos = 0;
    for (Sender sender : senders.values()) {
      busyNanos += sender.periodNanos;
      maxNanos = Math.max(maxNanos, sender.periodNanos);
      if (sender.sendsSingleEvents) {
        maxSingleEventNanos = Math.max(maxSingleEventNanos, sender.periodNanos);
      }
      sender.periodNanos = 0;
      sender.recentNanos /= 2;
      sender.recentInputCount /= 2;
    }
    double periodNanos = nowNanos - periodStartNanos;
    // All senders are offered the idle time at once, so the share grows gradually.
    share =
        Math.min(
            (maxNanos + periodNanos - busyNanos) / periodNanos,
            share * (1 + periodNanos / TARGET_QUEUE_NANOS));
    singleEventShare = Math.min(share, maxSingleEventNanos / periodNanos);
    double nanosPerByte = (double) busyNanos / Math.max(1, periodBytes);
    targetQueueNanos = Math.min(TARGET_QUEUE_NANOS, (long) (targetQueueBytes * nanosPerByte));
    periodStartNanos = nowNanos;
    periodBytes = 0;
    totalInputCount -= totalInputCount / COUNTED_PERIOD_COUNT;
    lightInputCount -= lightInputCount / COUNTED_PERIOD_COUNT;
  }
}
