package dev.dockslip.storage.state;

import dev.dockslip.storage.disk.ReadTracker;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** A reference to a {@link Generation}. Each running operation holds another one. */
final class RocksDbPartitionStore implements PartitionStore {
  private final Generation generation;
  private final ReadTracker readTracker;
  private final AtomicBoolean closed = new AtomicBoolean();

  RocksDbPartitionStore(Generation generation, ReadTracker readTracker) {
    this.readTracker = readTracker;
    this.generation = generation;
    retainGeneration();
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    retainGeneration();
    ReadTracker.Epoch epoch = readTracker.startRead();
    try {
      return generation.get(key);
    } finally {
      epoch.finishRead();
      generation.release();
    }
  }

  @Override
  public void scan(byte[] prefix, byte[] startKey, RowVisitor visitor) {
    retainGeneration();
    try (ReadTracker.Sequence reads = readTracker.startSequence()) {
      generation.scan(
          prefix,
          RowKeys.getGreaterKey(startKey, RowKeys.FIRST_ORDERED_KEY),
          (key, value) -> {
            reads.recordProgress();
            return visitor.visitRow(key, value);
          });
    } finally {
      generation.release();
    }
  }

  @Override
  public Checkpoint getCheckpoint() {
    return generation.getCheckpoint();
  }

  @Override
  public long estimateStoredBytes() {
    return generation.getStoredBytes();
  }

  @Override
  public KeyHasher getKeyHasher() {
    return generation.getKeyHasher();
  }

  @Override
  public List<byte[]> listPointKeys(long position, int minCount) {
    retainGeneration();
    try (ReadTracker.Sequence reads = readTracker.startSequence()) {
      return generation.listPointKeys(position, minCount, reads::recordProgress);
    } finally {
      generation.release();
    }
  }

  @Override
  public void writeCheckpoint(Checkpoint checkpoint, RowChanges changes) {
    retainGeneration();
    try {
      generation.writeCheckpoint(checkpoint, changes);
    } finally {
      generation.release();
    }
  }

  @Override
  public boolean hasPendingCollection() {
    return generation.hasPendingCollection();
  }

  @Override
  public void reclaimSpace() {
    retainGeneration();
    try {
      generation.reclaimSpace();
    } finally {
      generation.release();
    }
  }

  @Override
  public SnapshotReader openSnapshot() {
    retainGeneration();
    try {
      return generation.openSnapshot();
    } finally {
      generation.release();
    }
  }

  @Override
  public void close() {
    if (closed.compareAndSet(false, true)) {
      generation.release();
    }
  }

  private void retainGeneration() {
    if (closed.get() || !generation.tryRetain()) {
      throw new IllegalStateException("partition store is closed");
    }
  }
}
