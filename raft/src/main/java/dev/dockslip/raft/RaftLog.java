package dev.dockslip.raft;

import java.util.ArrayDeque;
import java.util.List;

/** A replica's log, with its commit index, durable index and current membership. */
final class RaftLog {
  /** Entries up to {@code index} are durable once the storage's {@code position} is. */
  private record PendingWrite(long position, long index) {}

  private final RaftStorage storage;

  private final ArrayDeque<PendingWrite> pendingWrites = new ArrayDeque<>();
  private long commitIndex;
  private long durableIndex;
  private Membership membership;
  private long membershipIndex;

  RaftLog(RaftStorage storage) {
    this.storage = storage;
    this.durableIndex = storage.getLastIndex();
    this.membership = storage.getBaseMembership();
    reloadMembership();
  }

  long getBaseIndex() {
    return storage.getBaseIndex();
  }

  long getLastIndex() {
    return storage.getLastIndex();
  }

  EntryId getId(long index) {
    return new EntryId(index, storage.getTerm(index));
  }

  EntryId getLastId() {
    return getId(getLastIndex());
  }

  boolean contains(long index, long term) {
    return index >= getBaseIndex() && index <= getLastIndex() && storage.getTerm(index) == term;
  }

  /**
   * Returns the highest index at which this log may equal one that holds {@code other}. The result
   * is below the base index if no retained entry qualifies.
   */
  long findLastPossibleMatch(EntryId other) {
    long index = Math.min(other.index(), getLastIndex());
    while (index >= getBaseIndex() && storage.getTerm(index) > other.term()) {
      index--;
    }
    return index;
  }

  /** Appends {@code entry}, which replaces the uncommitted entries at and after its index. */
  void append(Entry entry) {
    if (entry.index() <= commitIndex) {
      throw new IllegalStateException(
          "entry %d of term %d conflicts with the log committed up to index %d"
              .formatted(entry.index(), entry.term(), commitIndex));
    }
    while (!pendingWrites.isEmpty() && pendingWrites.getLast().index() >= entry.index()) {
      pendingWrites.removeLast();
    }
    durableIndex = Math.min(durableIndex, entry.index() - 1);
    storage.append(entry);
    pendingWrites.addLast(new PendingWrite(storage.getWrittenPosition(), entry.index()));
    if (entry.type() == Entry.Type.MEMBERSHIP || entry.index() <= membershipIndex) {
      reloadMembership();
    }
  }

  /** Continues after a durable snapshot. The entries are kept if they include its last one. */
  void restore(EntryId snapshot) {
    if (!contains(snapshot.index(), snapshot.term())) {
      storage.reset(snapshot);
      pendingWrites.clear();
      // If a crash loses the reset, the next start repeats it from the durable snapshot.
      durableIndex = snapshot.index();
      reloadMembership();
    }
    commitUpTo(snapshot.index());
  }

  void onDurable(long position) {
    while (!pendingWrites.isEmpty() && pendingWrites.getFirst().position() <= position) {
      durableIndex = pendingWrites.removeFirst().index();
    }
  }

  long getDurableIndex() {
    return durableIndex;
  }

  long getCommitIndex() {
    return commitIndex;
  }

  void commitUpTo(long index) {
    commitIndex = Math.max(commitIndex, index);
  }

  /** Returns the latest membership in the log, which takes effect before it commits. */
  Membership getMembership() {
    return membership;
  }

  boolean isMembershipCommitted() {
    return membershipIndex <= commitIndex;
  }

  private void reloadMembership() {
    List<Entry> entries = storage.getMembershipEntries();
    membershipIndex = entries.isEmpty() ? 0 : entries.getLast().index();
    membership =
        entries.isEmpty()
            ? storage.getBaseMembership()
            : Membership.decode(entries.getLast().payload());
  }
}
