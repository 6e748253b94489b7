package dev.dockslip.verification.simulation.kernel;

import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.protocol.Placement;
import dev.dockslip.storage.disk.ReadTracker;
import dev.dockslip.storage.state.Checkpoint;
import dev.dockslip.storage.state.KeyHasher;
import dev.dockslip.storage.state.PartitionStore;
import dev.dockslip.storage.state.RowChanges;
import dev.dockslip.storage.state.RowVisitor;
import dev.dockslip.storage.state.SnapshotReader;
import dev.dockslip.storage.state.SnapshotWriter;
import dev.dockslip.storage.state.StateStore;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Counts checkpoints and snapshots, audits the rows of checkpoints, and cuts snapshots into small
 * chunks.
 */
record ObservedStateStore(StateStore delegate, Simulator simulator, int maxChunkBytes)
    implements StateStore {
  /** Most checkpoints are not audited, so that the work per checkpoint averages this many rows. */
  private static final int AUDITED_ROWS_PER_CHECKPOINT = 10;

  @Override
  public ReadTracker getReadTracker() {
    return delegate.getReadTracker();
  }

  @Override
  public PartitionStore openPartition(int partition) {
    return new ObservedPartition(partition, delegate.openPartition(partition));
  }

  @Override
  public SnapshotWriter createSnapshotWriter(int partition) {
    SnapshotWriter writer = delegate.createSnapshotWriter(partition);
    return new SnapshotWriter() {
      @Override
      public void writeChunk(byte[] chunk) {
        writer.writeChunk(chunk);
      }

      @Override
      public PartitionStore install(Checkpoint checkpoint) {
        simulator.incrementCounter("storage.snapshots_installed");
        return new ObservedPartition(partition, writer.install(checkpoint));
      }

      @Override
      public void close() {
        writer.close();
      }
    };
  }

  @Override
  public void deletePartition(int partition) {
    simulator.incrementCounter("storage.partitions_deleted");
    delegate.deletePartition(partition);
  }

  @Override
  public void close() {
    delegate.close();
  }

  private final class ObservedPartition implements PartitionStore {
    private final int partition;
    private final PartitionStore store;
    private int checkpointsUntilAudit;

    ObservedPartition(int partition, PartitionStore store) {
      this.partition = partition;
      this.store = store;
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
      byte[] value = store.get(key);
      if (value != null && KeyId.isPointRowKey(key)) {
        countPointRead(key);
      }
      return value;
    }

    private void countPointRead(byte[] key) {
      boolean isHeader = Table.readFields(key).readString().isEmpty();
      if (!isHeader) {
        simulator.incrementCounter(
            KeyId.fromMainRowKey(key) == null
                ? "storage.cold_value_rows"
                : "storage.cold_main_rows");
      }
    }

    @Override
    public void scan(byte[] prefix, byte[] startKey, RowVisitor visitor) {
      store.scan(prefix, startKey, visitor);
    }

    @Override
    public Checkpoint getCheckpoint() {
      return store.getCheckpoint();
    }

    @Override
    public long estimateStoredBytes() {
      return store.estimateStoredBytes();
    }

    @Override
    public KeyHasher getKeyHasher() {
      return store.getKeyHasher();
    }

    @Override
    public List<byte[]> listPointKeys(long position, int minCount) {
      return store.listPointKeys(position, minCount);
    }

    @Override
    public void writeCheckpoint(Checkpoint checkpoint, RowChanges changes) {
      simulator.incrementCounter("storage.checkpoints_written");
      store.writeCheckpoint(checkpoint, changes);
      if (partition != Placement.CONTROL_GROUP_ID && checkpointsUntilAudit-- == 0) {
        auditRows(checkpoint);
      }
    }

    private void auditRows(Checkpoint checkpoint) {
      simulator.incrementCounter("storage.checkpoints_audited");
      RowAudit audit = new RowAudit(partition, store);
      checkpointsUntilAudit = audit.countRows() / AUDITED_ROWS_PER_CHECKPOINT;
      try {
        audit.checkRows();
      } catch (IllegalStateException violation) {
        simulator.reportFatalError(
            "the audit of partition %d at index %d".formatted(partition, checkpoint.index()),
            violation);
      }
    }

    @Override
    public void reclaimSpace() {
      simulator.incrementCounter("storage.reclamations");
      store.reclaimSpace();
    }

    @Override
    public SnapshotReader openSnapshot() {
      simulator.incrementCounter("storage.snapshots_opened");
      SnapshotReader reader = store.openSnapshot();
      return new SnapshotReader() {
        @Override
        public Checkpoint getCheckpoint() {
          return reader.getCheckpoint();
        }

        @Override
        public byte @Nullable [] readChunk(int maxBytes) {
          return reader.readChunk(Math.min(maxBytes, maxChunkBytes));
        }

        @Override
        public void close() {
          reader.close();
        }
      };
    }

    @Override
    public void close() {
      store.close();
    }
  }
}
