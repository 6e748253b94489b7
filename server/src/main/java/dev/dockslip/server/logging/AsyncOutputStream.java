package dev.dockslip.server.logging;

import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/** Passes each write, whole, to a thread of its own, or drops it if the queue is full. */
final class AsyncOutputStream extends OutputStream {
  /** The memory of a queued write beyond its bytes. */
  private static final int WRITE_OVERHEAD_BYTES = 32;

  private final PrintStream target;
  private final long maxQueuedBytes;
  private final LongConsumer lossListener;

  /** Includes the write in progress. Guarded by {@code this}, like the counters. */
  private final ArrayDeque<byte[]> queue = new ArrayDeque<>();

  private long queuedBytes;
  private long droppedCount;

  private AsyncOutputStream(PrintStream target, long maxQueuedBytes, LongConsumer lossListener) {
    this.target = target;
    this.maxQueuedBytes = maxQueuedBytes;
    this.lossListener = lossListener;
  }

  /**
   * Starts the thread that writes to {@code target}.
   *
   * @param lossListener gets the number of dropped writes, once the queue is half empty again
   */
  static AsyncOutputStream start(
      PrintStream target, long maxQueuedBytes, LongConsumer lossListener) {
    AsyncOutputStream stream = new AsyncOutputStream(target, maxQueuedBytes, lossListener);
    Thread.ofPlatform().name("standard-error").daemon().start(stream::drainQueue);
    return stream;
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public synchronized void write(byte[] bytes, int offset, int length) {
    if (queuedBytes >= maxQueuedBytes) {
      droppedCount++;
      return;
    }
    enqueueBytes(Arrays.copyOfRange(bytes, offset, offset + length));
  }

  /** Queues {@code bytes} without a copy, also beyond {@code maxQueuedBytes}. */
  synchronized void enqueueBytes(byte[] bytes) {
    queue.add(bytes);
    queuedBytes += bytes.length + WRITE_OVERHEAD_BYTES;
    notifyAll();
  }

  /** Waits until the target has taken every queued write, or {@code timeout} has passed. */
  synchronized void awaitDrained(Duration timeout) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!queue.isEmpty() && deadlineNanos - System.nanoTime() > 0) {
      TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
    }
  }

  private void drainQueue() {
    try {
      while (true) {
        target.writeBytes(awaitNextWrite());
        long lossCount = finishWrite();
        if (lossCount > 0) {
          lossListener.accept(lossCount);
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private synchronized byte[] awaitNextWrite() throws InterruptedException {
    while (queue.isEmpty()) {
      wait();
    }
    return queue.element();
  }

  /** Returns the number of dropped writes that should be reported now. */
  private synchronized long finishWrite() {
    queuedBytes -= queue.remove().length + WRITE_OVERHEAD_BYTES;
    notifyAll();
    long lossCount = queuedBytes <= maxQueuedBytes / 2 ? droppedCount : 0;
    droppedCount -= lossCount;
    return lossCount;
  }
}
