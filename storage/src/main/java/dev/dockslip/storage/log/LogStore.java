package dev.dockslip.storage.log;

import dev.dockslip.storage.disk.ReadTracker;
import org.jspecify.annotations.Nullable;

/**
 * The Raft logs of all partitions of a node, stored in one write-ahead log (WAL).
 *
 * <p>Every method is called on the node's event loop, and none blocks. A write is visible at once
 * and becomes durable after {@link #flush}. Writes become durable in call order, across partitions.
 * A <em>position</em> counts writes: it grows with each one and continues after a restart.
 */
public interface LogStore extends AutoCloseable {
  /** What opening the store found. */
  enum Condition {
    /** Everything that was reported durable is present. A torn tail was dropped. */
    INTACT,
    /** The directory held no log. */
    EMPTY,
    /** Durable data is damaged or missing. The store holds nothing. */
    CORRUPT,
    /** The files are readable but are copies, so they may be older than what peers have seen. */
    COPIED
  }

  /** Receives the store's events on the event loop. */
  interface Listener {
    /** Every write up to {@code position} is durable. */
    void onDurable(long position);

    /** Entries of {@code partition} up to {@code index} occupy space that should be released. */
    void onCheckpointNeeded(int partition, long index);

    /** A write, fsync or read failed. The node must stop. */
    void onFailure(Throwable cause);
  }

  /**
   * Returns what opening the store found. A condition other than {@code INTACT} is reported again
   * after every restart until a later {@link #markIntact} is durable.
   */
  Condition getCondition();

  /** Records that the caller has written whatever the condition required. */
  void markIntact();

  /** Returns whether old entries are removed by a deadline, so that none may be copied. */
  default boolean isPurged() {
    return false;
  }

  /** Sets the listener, before the first write. */
  void setListener(Listener listener);

  /** Returns the log of {@code partition}, which is empty if it was never written. */
  PartitionLog getLog(int partition);

  /** Returns the latest value written under {@code name}. */
  byte @Nullable [] getMetadata(String name);

  /** Writes a small named value, such as a term and vote. It is kept until it is replaced. */
  void putMetadata(String name, byte[] value);

  /** Returns the position of the latest write. */
  long getWrittenPosition();

  /** Returns the position up to which writes are durable. */
  long getDurablePosition();

  /** Returns the number of completed fsyncs. A write needs several to become durable. */
  long getSyncCount();

  /** Returns the tracker of the reads of entries. */
  ReadTracker getReadTracker();

  /** Returns the bytes written but not yet durable, for backpressure. */
  long getUnsyncedBytes();

  /**
   * Starts to make all writes durable. Writes made during an fsync share the next one. With nothing
   * to write, this does nothing.
   */
  void flush();

  @Override
  void close();
}
