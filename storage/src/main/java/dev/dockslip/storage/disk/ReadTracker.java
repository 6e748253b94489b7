package dev.dockslip.storage.disk;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * Reveals a blocked read among any number that complete, without reading a clock. Each read belongs
 * to an epoch, and a new epoch starts only once the one before the current has no read left.
 */
public final class ReadTracker {
  /** The running reads that have started in one epoch. */
  public static final class Epoch {
    private final AtomicInteger readCount = new AtomicInteger();

    public void finishRead() {
      readCount.decrementAndGet();
    }
  }

  /** The successive reads of one thread, of which only the latest can count as blocked. */
  public final class Sequence implements AutoCloseable {
    private Epoch epoch = startRead();

    /** Reports that a read has completed. */
    public void recordProgress() {
      if (!epoch.equals(current)) {
        epoch.finishRead();
        epoch = startRead();
      }
    }

    @Override
    public void close() {
      epoch.finishRead();
    }
  }

  private volatile Epoch current = new Epoch();
  private Epoch previous = new Epoch();

  /** Returns the epoch on which the caller must call {@link Epoch#finishRead}. Thread-safe. */
  public Epoch startRead() {
    Epoch epoch = current;
    epoch.readCount.incrementAndGet();
    return epoch;
  }

  /** Like {@link #startRead}, for an operation that reads any number of rows. Thread-safe. */
  public Sequence startSequence() {
    return new Sequence();
  }

  /** Returns false while a read runs that started before the last success. For one thread only. */
  public boolean tryAdvanceEpoch() {
    if (previous.readCount.get() > 0) {
      return false;
    }
    Epoch next = previous;
    previous = current;
    current = next;
    return true;
  }
}
