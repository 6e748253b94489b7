package dev.dockslip.storage.state;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/** Reads the point rows of pinned segments, and then the rows of a pinned RocksDB iterator. */
final class GenerationSnapshotReader extends ChunkedSnapshotReader {
  private final Database database;
  private final Queue<RowSegment.Cursor> cursors;
  private final ReadOptions options;
  private final RocksIterator iterator;
  private final Runnable closeAction;
  private boolean closed;

  /** Must run inside a {@link Database} operation, while no checkpoint is being written. */
  GenerationSnapshotReader(
      Database database,
      Checkpoint checkpoint,
      List<RowSegment.Cursor> cursors,
      Function<ReadOptions, RocksIterator> iteratorFactory,
      Runnable closeAction) {
    super(checkpoint);
    this.database = database;
    this.cursors = new ArrayDeque<>(cursors);
    this.closeAction = closeAction;
    options = database.registerResource(new ReadOptions().setFillCache(false));
    iterator = database.registerResource(iteratorFactory.apply(options));
  }

  @Override
  @Nullable Row readRow() {
    if (closed) {
      throw new IllegalStateException("snapshot reader is closed");
    }
    return database.<@Nullable Row>call("read a snapshot", _ -> readNextRow());
  }

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      database.runCleanup(
          "close a snapshot",
          _ -> {
            database.closeResource(iterator);
            database.closeResource(options);
            cursors.forEach(cursor -> cursor.getSegment().release());
          });
      closeAction.run();
    }
  }

  private @Nullable Row readNextRow() throws RocksDBException {
    while (!cursors.isEmpty()) {
      PointRow row = cursors.element().readNextRow();
      if (row != null) {
        return new Row(row.copyKey(), requireNonNull(row.copyValue()));
      }
      cursors.remove().getSegment().release();
    }
    if (!iterator.isValid()) {
      iterator.status();
      return null;
    }
    Row row = new Row(iterator.key(), iterator.value());
    iterator.next();
    return row;
  }
}
