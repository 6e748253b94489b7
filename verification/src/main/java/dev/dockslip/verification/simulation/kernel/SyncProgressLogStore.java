package dev.dockslip.verification.simulation.kernel;

import dev.dockslip.storage.log.LogStore;
import dev.dockslip.storage.log.PartitionLog;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Adds {@code extraSyncCount} to the completed fsyncs of {@code delegate}. The fsyncs of one write
 * run at one virtual time, so a slow write could not otherwise show progress.
 */
record SyncProgressLogStore(LogStore delegate, LongSupplier extraSyncCount) implements LogStore {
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
    delegate.setListener(listener);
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
    delegate.flush();
  }

  @Override
  public void close() {
    delegate.close();
  }
}
