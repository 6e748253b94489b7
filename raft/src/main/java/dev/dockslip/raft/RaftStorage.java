package dev.dockslip.raft;

import java.util.List;
import java.util.function.Consumer;

/**
 * The storage of one replica. No method blocks. Writes are visible at once and become durable in
 * call order, which the host reports through {@link RaftNode#onDurable}.
 */
public interface RaftStorage {
  HardState getHardState();

  void saveHardState(HardState state);

  /** Returns a number that grows with each write. */
  long getWrittenPosition();

  /** Returns the index before the first retained entry. It never exceeds the commit index. */
  long getBaseIndex();

  /** Returns the index of the last entry, or the base index if there is none. */
  long getLastIndex();

  /** Returns the term of {@code index}, which lies between the base and last index, inclusive. */
  long getTerm(long index);

  /** Returns the membership that holds unless the log retains a {@code MEMBERSHIP} entry. */
  Membership getBaseMembership();

  /** Returns the retained entries of type {@code MEMBERSHIP}, in index order. */
  List<Entry> getMembershipEntries();

  /** Appends {@code entry}, after discarding the entries at or after its index. */
  void append(Entry entry);

  /** Discards all entries and continues after the state machine's snapshot at {@code base}. */
  void reset(EntryId base);

  /**
   * Returns about {@code maxBytes} of entries from {@code firstIndex}, or none if not in memory.
   */
  List<Entry> readCached(long firstIndex, long lastIndex, int maxBytes);

  /** Passes entries to {@code callback} later, or none if the first one was discarded meanwhile. */
  void read(long firstIndex, long lastIndex, int maxBytes, Consumer<List<Entry>> callback);
}
