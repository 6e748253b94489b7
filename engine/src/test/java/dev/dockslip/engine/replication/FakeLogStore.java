package dev.dockslip.engine.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.raft.Entry;
import dev.dockslip.storage.disk.ReadTracker;
import dev.dockslip.storage.log.LogStore;
import dev.dockslip.storage.log.LogWindow;
import dev.dockslip.storage.log.PartitionLog;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/** A log store in memory. It discards released entries at once, and caches only the last few. */
final class FakeLogStore implements LogStore {
  private static final int CACHED_ENTRY_COUNT = 16;

  private static final class Contents {
    final Map<String, byte[]> metadata = new HashMap<>();

    /** By partition and index. The first entry of each log stands for its base. */
    final Map<Integer, NavigableMap<Long, Entry>> logs = new HashMap<>();

    Condition condition = Condition.EMPTY;
    long position;

    NavigableMap<Long, Entry> getEntries(int partition) {
      return logs.computeIfAbsent(partition, _ -> new TreeMap<>(Map.of(0L, createBase(0, 0))));
    }

    Contents copy() {
      Contents copy = new Contents();
      copy.metadata.putAll(metadata);
      logs.forEach((partition, entries) -> copy.logs.put(partition, new TreeMap<>(entries)));
      copy.condition = condition;
      copy.position = position;
      return copy;
    }
  }

  private final FakeClock clock;
  private final ReadTracker readTracker = new ReadTracker();
  private final Contents durable;
  private final Contents current;
  private final Condition condition;
  private final ArrayDeque<Consumer<Contents>> unsyncedWrites = new ArrayDeque<>();
  private boolean isSyncing;
  private boolean isClosed;
  Listener listener;
  boolean isStalled;
  boolean retainsReleasedEntries;
  int syncCount;

  FakeLogStore(FakeClock clock) {
    this(clock, new Contents());
  }

  private FakeLogStore(FakeClock clock, Contents contents) {
    this.clock = clock;
    this.durable = contents.copy();
    this.current = contents.copy();
    this.condition = contents.condition;
  }

  /** Returns a store with the durable contents, as a restart would find them. */
  FakeLogStore reopen() {
    return new FakeLogStore(clock, durable);
  }

  FakeLogStore reopenAsCopy() {
    Contents copy = durable.copy();
    copy.condition = Condition.COPIED;
    return new FakeLogStore(clock, copy);
  }

  void syncUpTo(long position) {
    for (; durable.position < position; durable.position++) {
      unsyncedWrites.removeFirst().accept(durable);
    }
  }

  @Override
  public ReadTracker getReadTracker() {
    return readTracker;
  }

  @Override
  public Condition getCondition() {
    return condition;
  }

  @Override
  public void markIntact() {
    write(contents -> contents.condition = Condition.INTACT);
  }

  @Override
  public void setListener(Listener newListener) {
    listener = newListener;
  }

  @Override
  public PartitionLog getLog(int partition) {
    return new Log(partition);
  }

  @Override
  public byte[] getMetadata(String name) {
    return current.metadata.get(name);
  }

  @Override
  public void putMetadata(String name, byte[] value) {
    write(contents -> contents.metadata.put(name, value));
  }

  @Override
  public long getWrittenPosition() {
    return current.position;
  }

  @Override
  public long getDurablePosition() {
    return durable.position;
  }

  @Override
  public long getSyncCount() {
    return syncCount;
  }

  @Override
  public long getUnsyncedBytes() {
    return unsyncedWrites.size();
  }

  @Override
  public void flush() {
    if (isSyncing || unsyncedWrites.isEmpty()) {
      return;
    }
    isSyncing = true;
    long position = current.position;
    clock.schedule(
        FakeClock.MILLISECOND,
        () -> {
          isSyncing = false;
          if (!isClosed && !isStalled) {
            syncCount++;
            syncUpTo(position);
            listener.onDurable(position);
            flush();
          }
        });
  }

  @Override
  public void close() {
    isClosed = true;
  }

  private static Entry createBase(long index, long term) {
    return new Entry(index, term, Entry.Type.NO_OP, new byte[0]);
  }

  private void write(Consumer<Contents> change) {
    change.accept(current);
    current.position++;
    unsyncedWrites.addLast(change);
  }

  private final class Log implements PartitionLog {
    private final int partition;
    private final NavigableMap<Long, Entry> entries;
    private long releasedIndex;

    Log(int partition) {
      this.partition = partition;
      this.entries = current.getEntries(partition);
    }

    @Override
    public long getBaseIndex() {
      return entries.firstKey();
    }

    @Override
    public long getLastIndex() {
      return entries.lastKey();
    }

    @Override
    public long getTerm(long index) {
      return entries.get(index).term();
    }

    @Override
    public long sumEntryBytes(long afterIndex, long lastIndex) {
      return Entry.sumSizes(List.copyOf(entries.subMap(afterIndex + 1, lastIndex + 1).values()));
    }

    @Override
    public long getRetainedBytes() {
      return sumEntryBytes(getBaseIndex(), getLastIndex());
    }

    @Override
    public List<Entry> getMembershipEntries() {
      return entries.values().stream()
          .filter(entry -> entry.type() == Entry.Type.MEMBERSHIP && entry.index() > getBaseIndex())
          .toList();
    }

    @Override
    public void append(Entry entry) {
      assertThat(entry.index()).isBetween(getBaseIndex() + 1, getLastIndex() + 1);
      write(
          contents -> {
            contents.getEntries(partition).tailMap(entry.index()).clear();
            contents.getEntries(partition).put(entry.index(), entry);
          });
    }

    @Override
    public void reset(long index, long term) {
      write(
          contents -> {
            contents.getEntries(partition).clear();
            contents.getEntries(partition).put(index, createBase(index, term));
          });
    }

    @Override
    public void release(long index) {
      releasedIndex = index;
      clock.schedule(
          0,
          () -> {
            long newBase = releasedIndex;
            if (newBase > getBaseIndex() && !retainsReleasedEntries) {
              write(contents -> contents.getEntries(partition).headMap(newBase).clear());
            }
          });
    }

    @Override
    public List<Entry> readCached(long firstIndex, long lastIndex, int maxBytes) {
      return getLastIndex() - firstIndex < CACHED_ENTRY_COUNT
          ? readEntries(firstIndex, lastIndex, maxBytes)
          : List.of();
    }

    @Override
    public void read(
        long firstIndex, long lastIndex, int maxBytes, Consumer<List<Entry>> callback) {
      clock.schedule(
          FakeClock.MILLISECOND,
          () -> callback.accept(readEntries(firstIndex, lastIndex, maxBytes)));
    }

    @Override
    public LogWindow openWindow(long firstIndex, long lastIndex) {
      Map<Long, Entry> retained = Map.copyOf(entries.tailMap(getBaseIndex() + 1));
      return index -> index >= firstIndex && index <= lastIndex ? retained.get(index) : null;
    }

    private List<Entry> readEntries(long firstIndex, long lastIndex, int maxBytes) {
      List<Entry> result = new ArrayList<>();
      long byteCount = 0;
      for (long index = firstIndex;
          index > getBaseIndex()
              && index <= Math.min(lastIndex, getLastIndex())
              && byteCount < maxBytes;
          index++) {
        result.add(entries.get(index));
        byteCount += result.getLast().payload().length;
      }
      return result;
    }
  }
}
