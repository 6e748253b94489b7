package dev.dockslip.verification.chaos.fault;

import java.util.concurrent.TimeUnit;

/**
 * Holds the traffic in one direction of a link while it is closed, or limits its rate. Thread-safe.
 */
public final class Gate {
  /** The connections of a narrow link take turns with this many bytes, as packets do. */
  private static final int NARROW_CHUNK_BYTES = 16 << 10;

  private boolean isOpen = true;
  private long passedBytes;
  private double bytesPerSecond = Double.POSITIVE_INFINITY;
  private long busyUntilNanos = System.nanoTime();

  synchronized void setOpen(boolean open) {
    isOpen = open;
    notifyAll();
  }

  synchronized void setBytesPerSecond(double newBytesPerSecond) {
    bytesPerSecond = newBytesPerSecond;
    busyUntilNanos = System.nanoTime();
  }

  synchronized long getPassedBytes() {
    return passedBytes;
  }

  /** Returns the most bytes that one call of {@link #awaitPassage} should cover. */
  synchronized int getMaxChunkBytes() {
    return Double.isInfinite(bytesPerSecond) ? Integer.MAX_VALUE : NARROW_CHUNK_BYTES;
  }

  synchronized void awaitOpen() throws InterruptedException {
    while (!isOpen) {
      wait();
    }
  }

  /** Waits until the gate is open, and the earlier bytes have had their time on the link. */
  void awaitPassage(int byteCount) throws InterruptedException {
    long delayNanos;
    synchronized (this) {
      awaitOpen();
      passedBytes += byteCount;
      long nowNanos = System.nanoTime();
      delayNanos = Math.max(0, busyUntilNanos - nowNanos);
      busyUntilNanos = nowNanos + delayNanos + (long) (1e9 * byteCount / bytesPerSecond);
    }
    TimeUnit.NANOSECONDS.sleep(delayNanos);
  }
}
