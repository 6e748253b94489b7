package dev.dockslip.verification.chaos.restore;

import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.DockslipException;
import dev.dockslip.client.Outcome;
import dev.dockslip.client.Producer;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.client.Submission;
import dev.dockslip.verification.chaos.history.RunClock;
import dev.dockslip.verification.chaos.load.Workload;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** A named producer that sends consecutive positions at a fixed rate, and can send them again. */
final class SourceLoad implements AutoCloseable {
  private static final ProducerSettings PRODUCER = ProducerSettings.named("source");

  private final int keyCount;
  private final DockslipClient client;
  private final Thread thread;

  /**
   * By position minus one: the epoch milliseconds of the acknowledgement, or 0. Guarded by this.
   */
  private long[] acknowledgementTimes = new long[1024];

  private long acknowledgedCount;
  private volatile long lastPosition;

  /**
   * Starts sending through {@code client}, which it closes at the end.
   *
   * @param maxPendingCount the unacknowledged events at which the load waits
   */
  SourceLoad(DockslipClient client, int keyCount, int eventsPerSecond, long maxPendingCount) {
    this.client = client;
    this.keyCount = keyCount;
    Producer producer = client.openProducer(PRODUCER);
    thread =
        Thread.ofPlatform()
            .name("source")
            .daemon()
            .unstarted(() -> sendEvents(producer, eventsPerSecond, maxPendingCount));
    thread.start();
  }

  long getLastPosition() {
    return lastPosition;
  }

  synchronized long getAcknowledgedCount() {
    return acknowledgedCount;
  }

  /** Returns the epoch milliseconds at which {@code position} was acknowledged, or 0. */
  synchronized long getAcknowledgementTime(long position) {
    return position > acknowledgementTimes.length ? 0 : acknowledgementTimes[(int) position - 1];
  }

  /** Sends the positions after the one that the restored cluster names, and returns that one. */
  long resendEvents(DockslipClient restoredClient) {
    try (Producer producer = restoredClient.openProducer(PRODUCER)) {
      for (long position = producer.getResumePosition() + 1; position <= lastPosition; position++) {
        var _ = submitEvent(producer, position);
      }
      return producer.getResumePosition();
    }
  }

  @Override
  public void close() {
    thread.interrupt();
    client.close();
    RunClock.waitUntil(() -> !thread.isAlive(), Workload.PROGRESS_TIMEOUT);
  }

  private void sendEvents(Producer producer, int eventsPerSecond, long maxPendingCount) {
    long startNanos = System.nanoTime();
    try {
      while (!Thread.currentThread().isInterrupted()) {
        long duePosition = (long) ((System.nanoTime() - startNanos) / 1e9 * eventsPerSecond);
        long endPosition = Math.min(duePosition, getAcknowledgedCount() + maxPendingCount);
        for (long position = lastPosition + 1; position <= endPosition; position++) {
          long sentPosition = position;
          lastPosition = position;
          var _ =
              submitEvent(producer, position)
                  .thenAccept(outcome -> recordOutcome(sentPosition, outcome));
        }
        LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
      }
    } catch (DockslipException _) {
      // The client was closed. A failure before that shows as a lack of progress.
    }
  }

  private CompletableFuture<Outcome> submitEvent(Producer producer, long position) {
    String key = Integer.toString(TallyApplication.getKeyIndex(position, keyCount));
    return producer.submit(
        Submission.of(TallyApplication.TALLIES, key, position).withPosition(position));
  }

  private synchronized void recordOutcome(long position, Outcome outcome) {
    if (outcome.status() == Outcome.Status.PROCESSED) {
      if (position > acknowledgementTimes.length) {
        acknowledgementTimes = Arrays.copyOf(acknowledgementTimes, Math.toIntExact(2 * position));
      }
      acknowledgementTimes[(int) position - 1] = System.currentTimeMillis();
      acknowledgedCount++;
    }
  }
}
