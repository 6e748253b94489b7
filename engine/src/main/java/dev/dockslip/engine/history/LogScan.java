package dev.dockslip.engine.history;

import dev.dockslip.protocol.message.Response;
import dev.dockslip.raft.Entry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A read that visits committed log entries, one at a time. It never touches a leader's state. */
public interface LogScan {
  /**
   * Returns scans that read ahead for this one, by descending index. They may run before it starts
   * or concurrently with it, and their answers are discarded. Thread-safe.
   */
  default List<LogScan> createPrefetchScans() {
    return List.of();
  }

  /** Returns the bytes of the rows that this scan holds when it starts. */
  default long measureBytes() {
    return 0;
  }

  /** Advances as far as it needs no entry. Returns the answer, or null if the scan continues. */
  default @Nullable Response advanceWithoutReading() {
    return null;
  }

  /** Returns the index of the entry to visit next. */
  long getNextIndex();

  /**
   * Visits that entry, or null if it is no longer retained. Returns the answer, or null if the scan
   * continues.
   */
  @Nullable Response visitEntry(@Nullable Entry entry);

  /** Returns whether the entries that the log no longer retains are read from the archive. */
  default boolean readsArchive() {
    return false;
  }

  /** Returns the answer if the next entry cannot be read now, because of {@code failure}. */
  default Response finishAfterFailure(Response.Failure failure) {
    return failure;
  }

  /**
   * Returns a scan that reads ahead for this one, if the last visit has found where one can start.
   * It may run concurrently, and its answer is discarded.
   */
  default @Nullable LogScan takeReadAhead() {
    return null;
  }
}
