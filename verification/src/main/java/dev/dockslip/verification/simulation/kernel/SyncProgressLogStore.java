package dev.dockslip.verification.simulation.kernel;

import dev.dockslip.storage.disk.ReadTracker;
import dev.dockslip.storage.log.LogStore;
import dev.dockslip.storage.log.PartitionLog;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Adds {@code extraSyncCount} to the completed fsyncs of {@code delegate}. The fsyncs of one write
 * run at one virtual time, so a slow write could not otherwise show progress. Reports each sync to
 * {@code syncTimer}.
 */
record SyncProgressLogStore(LogStore delegate, LongSupplier extraSyncCount, SyncTimer syncTimer)
    implements LogStore {
  @Override
  public ReadTracker getReadTracker() {
    return delegate.getReadTracker();
  }

  @Override
  public long getSyncCount() {
    return delegate.getSyncCount() + extraSyncCount.getAsLong();
  }

  @Override
  public Condition getCondition() {
    return delegate.getCondition();
  }

  @Override
  public void markIntact() {
    delegate.markIntact();
  }

  @Override
  public void setListener(Listener listener) {
    delegate.setListener(
        new Listener() {
          @Override
          public void onDurable(long position) {
            syncTimer.finishWrites(position);
            listener.onDurable(position);
          }

          @Override
          public void onCheckpointNeeded(int partition, long index) {
            listener.onCheckpointNeeded(partition, index);
          }

          @Override
          public void onFailure(Throwable cause) {
            listener.onFailure(cause);
          }
        });
  }

  @Override
  public PartitionLog getLog(int partition) {
    return delegate.getLog(partition);
  }

  @Override
  public byte @Nullable [] getMetadata(String name) {
    return delegate.getMetadata(name);
  }

  @Override
  public void putMetadata(String name, byte[] value) {
    delegate.putMetadata(name, value);
  }

  @Override
  public long getWrittenPosition() {
    return delegate.getWrittenPosition();
  }

  @Override
  public long getDurablePosition() {
    return delegate.getDurablePosition();
  }

  @Override
  public long getUnsyncedBytes() {
    return delegate.getUnsyncedBytes();
  }

  @Override
  public void flush() {
    if (delegate.getWrittenPosition() > delegate.getDurablePosition()) {
      syncTimer.startWrite(delegate.getWrittenPosition());
    }
    delegate.flush();
  }

  @Override
  public void close() {
    delegate.close();
  }
}
