package dev.dockslip.storage.state;

import dev.dockslip.storage.disk.ReadTracker;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * A deterministic {@link StateStore} on the heap, for simulations and tests. It stands for the disk
 * itself: its rows outlive {@link #close}, so a restarted node can open the same instance.
 */
public final class InMemoryStateStore implements StateStore {
  private static final KeyHasher KEY_HASHER = new KeyHasher(0);

  private final Map<Integer, Generation> generations = new TreeMap<>();
  private final ReadTracker readTracker = new ReadTracker();
  private final LongAdder writtenRowCount = new LongAdder();

  /** Returns the puts and deletions of all checkpoints so far. */
  public long getWrittenRowCount() {
    return writtenRowCount.sum();
  }

  /** Returns an independent store with the current rows, as a backup of the disk would have. */
  public synchronized InMemoryStateStore copy() {
    InMemoryStateStore copy = new InMemoryStateStore();
    generations.forEach(
        (partition, generation) ->
            copy.generations.put(partition, new Generation(generation.version)));
    return copy;
  }

  @Override
  public ReadTracker getReadTracker() {
    return readTracker;
  }

  @Override
  public synchronized PartitionStore openPartition(int partition) {
    return new Handle(
        generations.computeIfAbsent(
            partition,
            _ -> new Generation(new Version(Checkpoint.EMPTY, new TreeMap<>(RowKeys.ORDER)))));
  }

  @Override
  public SnapshotWriter createSnapshotWriter(int partition) {
    NavigableMap<byte[], byte[]> stagedRows = new TreeMap<>(RowKeys.ORDER);
    return new ChunkedSnapshotWriter() {
      @Override
      void stageRows(List<Row> rows) {
        rows.forEach(row -> stagedRows.put(row.key(), row.value()));
      }

      @Override
      PartitionStore installStagedRows(Checkpoint checkpoint) {
        return installVersion(partition, new Version(checkpoint, stagedRows));
      }

      @Override
      void discardStagedRows() {}
    };
  }

  @Override
  public synchronized void deletePartition(int partition) {
    generations.remove(partition);
  }

  @Override
  public void close() {}

  private synchronized PartitionStore installVersion(int partition, Version version) {
    generations.put(partition, new Generation(version));
    return openPartition(partition);
  }

  /** The rows at one checkpoint. They are never modified, so snapshots and copies share them. */
  private record Version(Checkpoint checkpoint, NavigableMap<byte[], byte[]> rows, long byteCount) {
    Version(Checkpoint checkpoint, NavigableMap<byte[], byte[]> rows) {
      this(
          checkpoint,
          rows,
          rows.entrySet().stream()
              .mapToLong(row -> row.getKey().length + row.getValue().length)
              .sum());
    }
  }

  /** The rows of a partition from one snapshot installation to the next. */
  private static final class Generation {
    volatile Version version;

    Generation(Version version) {
      this.version = version;
    }
  }

  private final class Handle implements PartitionStore {
    private final Generation generation;
    private volatile boolean closed;

    Handle(Generation generation) {
      this.generation = generation;
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
      return getVersion().rows().get(key);
    }

    @Override
    public void scan(byte[] prefix, byte[] startKey, RowVisitor visitor) {
      scanRows(
          getVersion().rows(),
          prefix,
          RowKeys.getGreaterKey(startKey, RowKeys.FIRST_ORDERED_KEY),
          visitor);
    }

    @Override
    public Checkpoint getCheckpoint() {
      return generation.version.checkpoint();
    }

    @Override
    public long estimateStoredBytes() {
      return generation.version.byteCount();
    }

    @Override
    public KeyHasher getKeyHasher() {
      return KEY_HASHER;
    }

    @Override
    public List<byte[]> listPointKeys(long position, int minCount) {
      return getVersion().rows().headMap(RowKeys.FIRST_ORDERED_KEY).keySet().stream()
          .filter(key -> KEY_HASHER.getPosition(key) >= position)
          .toList();
    }

    @Override
    public void writeCheckpoint(Checkpoint checkpoint, RowChanges changes) {
      synchronized (generation) {
        Version stored = getVersion();
        checkpoint.checkNotBefore(stored.checkpoint());
        NavigableMap<byte[], byte[]> rows = new TreeMap<>(stored.rows());
        changes.checkNotReleased();
        changes.pointRows.visitBatches(batch -> batch.forEach(row -> applyPointRow(row, rows)));
        changes.orderedRows.writeTo(
            (prefix, startKey, visitor) -> scanRows(stored.rows(), prefix, startKey, visitor),
            new MapSink(rows, writtenRowCount));
        generation.version = new Version(checkpoint, rows);
      }
    }

    @Override
    public void reclaimSpace() {}

    @Override
    public SnapshotReader openSnapshot() {
      Version version = getVersion();
      Iterator<Map.Entry<byte[], byte[]>> iterator = version.rows().entrySet().iterator();
      return new ChunkedSnapshotReader(version.checkpoint()) {
        @Override
        @Nullable Row readRow() {
          if (!iterator.hasNext()) {
            return null;
          }
          var entry = iterator.next();
          return new Row(entry.getKey(), entry.getValue());
        }

        @Override
        public void close() {}
      };
    }

    @Override
    public void close() {
      closed = true;
    }

    private Version getVersion() {
      if (closed) {
        throw new IllegalStateException("partition store is closed");
      }
      return generation.version;
    }

    /** Also checks the promise on which {@link PointRowStore} relies. */
    private void applyPointRow(PointRow row, Map<byte[], byte[]> rows) {
      writtenRowCount.increment();
      byte[] key = row.copyKey();
      byte[] value = row.copyValue();
      byte[] previous = value == null ? rows.remove(key) : rows.put(key, value);
      if (row.isStored() && previous == null) {
        throw new IllegalStateException(
            "row " + HexFormat.of().formatHex(key) + " is marked as stored, but is not");
      }
    }

    private static void scanRows(
        NavigableMap<byte[], byte[]> rows, byte[] prefix, byte[] startKey, RowVisitor visitor) {
      for (var entry : rows.tailMap(RowKeys.getGreaterKey(prefix, startKey)).entrySet()) {
        if (!RowKeys.startsWith(entry.getKey(), prefix)
            || !visitor.visitRow(entry.getKey(), entry.getValue())) {
          return;
        }
      }
    }
  }

  private record MapSink(Map<byte[], byte[]> rows, LongAdder writtenRowCount) implements RowSink {
    @Override
    public void putRow(ByteBuffer key, ByteBuffer value) {
      writtenRowCount.increment();
      rows.put(RowSink.readRemaining(key), RowSink.readRemaining(value));
    }

    @Override
    public void deleteRow(byte[] key) {
      writtenRowCount.increment();
      rows.remove(key);
    }
  }
}
