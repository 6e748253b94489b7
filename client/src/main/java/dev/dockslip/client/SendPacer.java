package dev.dockslip.client;

import dev.dockslip.protocol.transport.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Runs the senders that new inputs have woken. While many are, they run together once per interval,
 * so the batches of all producers share one packet per node, and one round and log entry per
 * partition. See journal/producer-updates.md.
 */
final class SendPacer {
  /** Less than a commit takes under such a load. */
  static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** With fewer wake-ups per interval, the delay would slow callers that await each outcome. */
  static final int MIN_PACED_WAKE_UP_COUNT = 16;

  private final EventLoop loop;

  /** Guarded by this object's monitor. The other fields belong to the loop. */
  private List<Runnable> waitingSenders = new ArrayList<>();

  private long intervalStartNanos;
  private long wakeUpCount;
  private boolean isPaced;

  SendPacer(EventLoop loop) {
    this.loop = loop;
    intervalStartNanos = loop.getNanoTime();
  }

  /** Runs {@code sender} on the loop, within one interval. Thread-safe. */
  void wakeSender(Runnable sender) {
    synchronized (this) {
      waitingSenders.add(sender);
      if (waitingSenders.size() > 1) {
        return;
      }
    }
    loop.execute(this::runSendersWhenDue);
  }

  private void runSendersWhenDue() {
    long delayNanos = intervalStartNanos + INTERVAL_NANOS - loop.getNanoTime();
    if (isPaced && delayNanos > 0) {
      loop.schedule(delayNanos, this::runSenders);
    } else {
      runSenders();
    }
  }

  private void runSenders() {
    List<Runnable> senders = takeSenders();
    wakeUpCount += senders.size();
    long elapsedNanos = loop.getNanoTime() - intervalStartNanos;
    if (elapsedNanos >= INTERVAL_NANOS) {
      isPaced = wakeUpCount * INTERVAL_NANOS / elapsedNanos >= MIN_PACED_WAKE_UP_COUNT;
      intervalStartNanos += elapsedNanos;
      wakeUpCount = 0;
    }
    senders.forEach(Runnable::run);
  }

  private synchronized List<Runnable> takeSenders() {
    List<Runnable> senders = waitingSenders;
    waitingSenders = new ArrayList<>();
    return senders;
  }
}
