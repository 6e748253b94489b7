package dev.dockslip.engine.partition;

import dev.dockslip.engine.invocation.StackReserve;
import dev.dockslip.storage.state.RowReader;
import dev.dockslip.storage.state.RowVisitor;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A leader's rows, as its handlers read them from any thread. A handler can outlive the term for
 * any time, so this drops its reference to the rows when the term ends.
 */
final class SynchronizedRows implements RowReader {
  private final PartitionEngine engine;
  private final Consumer<Throwable> fatalErrorHandler;

  /** Guarded by {@link #engine}. */
  private @Nullable RowReader rows;

  SynchronizedRows(PartitionEngine engine, RowReader rows, Consumer<Throwable> fatalErrorHandler) {
    this.engine = engine;
    this.rows = rows;
    this.fatalErrorHandler = fatalErrorHandler;
  }

  void close() {
    rows = null;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return readRows(reader -> Optional.ofNullable(reader.get(key))).orElse(null);
  }

  @Override
  public void scan(byte[] prefix, byte[] startKey, RowVisitor visitor) {
    readRows(
        reader -> {
          reader.scan(prefix, startKey, visitor);
          return true;
        });
  }

  private <T> T readRows(Function<RowReader, T> read) {
    StackReserve.checkAvailable();
    long threadId = engine.getCurrentThreadId();
    engine.readingThreadIds.add(threadId);
    try {
      return readUnderLock(read);
    } finally {
      engine.readingThreadIds.remove(threadId);
    }
  }

  /** A failed read stops the node here, because the handler that asked for it might catch it. */
  private <T> T readUnderLock(Function<RowReader, T> read) {
    synchronized (engine) {
      if (rows == null) {
        throw new IllegalStateException(
            "this run was abandoned, because its leader's term has ended");
      }
      try {
        return read.apply(rows);
      } catch (RuntimeException | OutOfMemoryError failure) {
        fatalErrorHandler.accept(failure);
        throw failure;
      }
    }
  }
}
