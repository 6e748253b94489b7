package dev.dockslip.raft;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;

/** A log in memory, whose writes a crash drops unless they were synced. */
final class MemoryStorage implements RaftStorage {
  /** The stored data at one position. */
  static final class Contents {
    HardState hardState;
    EntryId base = EntryId.NONE;
    final List<Entry> entries = new ArrayList<>();

    Contents(HardState hardState) {
      this.hardState = hardState;
    }

    Contents copy() {
      Contents copy = new Contents(hardState);
      copy.base = base;
      copy.entries.addAll(entries);
      return copy;
    }
  }

  private final Function<Long, Membership> membershipByIndex;
  private final Executor readExecutor;
  private final ArrayDeque<Consumer<Contents>> unsyncedWrites = new ArrayDeque<>();
  private Contents durable;
  private Contents current;
  private long durablePosition;

  /** How many entries from the end of the log are in the cache. */
  int cachedEntryCount = Integer.MAX_VALUE;

  MemoryStorage(
      HardState hardState, Function<Long, Membership> membershipByIndex, Executor readExecutor) {
    this.membershipByIndex = membershipByIndex;
    this.readExecutor = readExecutor;
    replaceContents(new Contents(hardState));
  }

  Contents copyDurableContents() {
    return durable.copy();
  }

  void replaceContents(Contents contents) {
    unsyncedWrites.clear();
    durable = contents.copy();
    current = contents.copy();
  }

  long getDurablePosition() {
    return durablePosition;
  }

  void syncUpTo(long position) {
    for (; durablePosition < position; durablePosition++) {
      unsyncedWrites.removeFirst().accept(durable);
    }
  }

  void discardUpTo(EntryId newBase) {
    if (newBase.index() > getBaseIndex()) {
      write(
          contents -> {
            contents.entries.removeIf(entry -> entry.index() <= newBase.index());
            contents.base = newBase;
          });
    }
  }

  Entry getEntry(long index) {
    return current.entries.get((int) (index - getBaseIndex() - 1));
  }

  @Override
  public HardState getHardState() {
    return current.hardState;
  }

  @Override
  public void saveHardState(HardState state) {
    write(contents -> contents.hardState = state);
  }

  @Override
  public long getWrittenPosition() {
    return durablePosition + unsyncedWrites.size();
  }

  @Override
  public long getBaseIndex() {
    return current.base.index();
  }

  @Override
  public long getLastIndex() {
    return getBaseIndex() + current.entries.size();
  }

  @Override
  public long getTerm(long index) {
    return index == getBaseIndex() ? current.base.term() : getEntry(index).term();
  }

  @Override
  public Membership getBaseMembership() {
    return membershipByIndex.apply(getBaseIndex());
  }

  @Override
  public List<Entry> getMembershipEntries() {
    return current.entries.stream().filter(entry -> entry.type() == Entry.Type.MEMBERSHIP).toList();
  }

  @Override
  public void append(Entry entry) {
    write(
        contents -> {
          contents
              .entries
              .subList((int) (entry.index() - contents.base.index() - 1), contents.entries.size())
              .clear();
          contents.entries.add(entry);
        });
  }

  @Override
  public void reset(EntryId base) {
    write(
        contents -> {
          contents.entries.clear();
          contents.base = base;
        });
  }

  @Override
  public List<Entry> readCached(long firstIndex, long lastIndex, int maxBytes) {
    return getLastIndex() - firstIndex < cachedEntryCount
        ? readEntries(firstIndex, lastIndex)
        : List.of();
  }

  @Override
  public void read(long firstIndex, long lastIndex, int maxBytes, Consumer<List<Entry>> callback) {
    readExecutor.execute(() -> callback.accept(readEntries(firstIndex, lastIndex)));
  }

  /**
   * Returns short batches, so that a leader's earlier entries reach followers without its no-op.
   */
  private List<Entry> readEntries(long firstIndex, long lastIndex) {
    List<Entry> entries = new ArrayList<>();
    long endIndex = Math.min(Math.min(lastIndex, getLastIndex()), firstIndex + firstIndex % 3);
    for (long index = firstIndex; index > getBaseIndex() && index <= endIndex; index++) {
      entries.add(getEntry(index));
    }
    return entries;
  }

  private void write(Consumer<Contents> change) {
    change.accept(current);
    unsyncedWrites.addLast(change);
  }
}
