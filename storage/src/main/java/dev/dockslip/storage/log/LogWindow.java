package dev.dockslip.storage.log;

import dev.dockslip.raft.Entry;
import org.jspecify.annotations.Nullable;

/**
 * A range of a partition's log as it was when the window was opened. Any threads can read it
 * without the event loop, which suits a reader that learns each index from the previous entry.
 */
@FunctionalInterface
public interface LogWindow {
  /**
   * Returns the entry, or null if the window lacks it or the log has failed. Blocks for the disk.
   */
  @Nullable Entry readEntry(long index);

  /** Lets the log reuse the window's space. Called once, on the event loop, after the last read. */
  default void close() {}
}
