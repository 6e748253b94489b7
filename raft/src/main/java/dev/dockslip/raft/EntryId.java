package dev.dockslip.raft;

/**
 * The identity of a log entry. Of two logs, the one whose last id is greater is more up to date.
 */
public record EntryId(long index, long term) implements Comparable<EntryId> {
  /** The last id of an empty log. */
  public static final EntryId NONE = new EntryId(0, 0);

  @Override
  public int compareTo(EntryId other) {
    return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
  }
}
