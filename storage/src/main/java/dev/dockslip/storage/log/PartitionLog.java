package dev.dockslip.storage.log;

import dev.dockslip.raft.Entry;
import java.util.List;
import java.util.function.Consumer;

/**
 * The Raft log of one partition: the entries after the base index, up to the last index. {@link
 * LogStore} has the threading and durability rules.
 */
public interface PartitionLog {
  /** Returns the index before the first retained entry; 0 for a log that was never truncated. */
  long getBaseIndex();

  /** Returns the index of the last entry, or the base index if there is none. */
  long getLastIndex();

  /** Returns the term of {@code index}, which lies between the base and last index, inclusive. */
  long getTerm(long index);

  /**
   * Returns the stored size of the retained entries after {@code afterIndex}, up to {@code
   * lastIndex}.
   */
  long sumEntryBytes(long afterIndex, long lastIndex);

  /** Returns the stored size of all retained entries, in constant time. */
  long getRetainedBytes();

  /** Returns the retained entries of type {@code MEMBERSHIP}, in index order. */
  List<Entry> getMembershipEntries();

  /**
   * Appends {@code entry}, whose index is above the base index and at most one above the last
   * index. Entries at or after that index are discarded first.
   */
  void append(Entry entry);

  /** Discards all entries and continues after a snapshot at {@code index} and {@code term}. */
  void reset(long index, long term);

  /**
   * Permits the store to discard entries up to {@code index}. It raises the base index when it
   * needs their space, never during this call. A lower {@code index} withdraws the permission for
   * entries that are still retained. A restart withdraws all permission.
   */
  void release(long index);

  /**
   * Returns consecutive entries from {@code firstIndex}, up to {@code lastIndex} and about {@code
   * maxBytes}, if they are in memory. Recently appended entries are. The result is empty if the
   * first one is not.
   */
  List<Entry> readCached(long firstIndex, long lastIndex, int maxBytes);

  /**
   * Like {@link #readCached}, but reads from disk where needed and passes the result to {@code
   * callback} later, on the event loop. The result is empty if the first entry was discarded or
   * replaced meanwhile.
   */
  void read(long firstIndex, long lastIndex, int maxBytes, Consumer<List<Entry>> callback);

  /**
   * Opens the retained entries from {@code firstIndex} to {@code lastIndex}, at a cost that grows
   * with their number.
   */
  LogWindow openWindow(long firstIndex, long lastIndex);
}
