package dev.dockslip.engine.admin;

import static java.util.Objects.requireNonNull;

import dev.dockslip.engine.journal.Journal;
import dev.dockslip.engine.journal.RowWriter;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.engine.processor.LeaderContext;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.Limits;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Counts and bounds the work of one {@link Request.Purge}. */
public final class PurgePage {

  public record Row(byte[] key, byte[] value) {}

  /** Consecutive rows of a table. {@code nextPosition} is null at its end. */
  public record Slice(List<Row> rows, byte @Nullable [] nextPosition) {}

  private final Journal journal;
  private final int maxRowCount;
  private int rowCount;
  private long byteCount;
  private long deletedCount;
  private boolean isWaiting;

  public PurgePage(LeaderContext context) {
    this(context.journal(), context.limits().pageRowCount());
  }

  PurgePage(Journal journal, int maxRowCount) {
    this.journal = journal;
    this.maxRowCount = maxRowCount;
  }

  boolean isFull() {
    return rowCount >= maxRowCount
        || byteCount >= Limits.MAX_PAYLOAD_BYTES
        || journal.isEntryFull();
  }

  /** Reads as many rows as fit the page. A position is a row key without the table's prefix. */
  Slice readRows(Table table, byte[] position) {
    return readRows(table.getPrefix(), position);
  }

  public Slice readRows(byte[] prefix, byte[] position) {
    List<Row> rows = new ArrayList<>();
    List<byte[]> nextPositions = new ArrayList<>();
    journal.scan(
        prefix,
        new ByteWriter().writeRaw(prefix).writeRaw(position).toByteArray(),
        (key, value) -> {
          if (isFull()) {
            nextPositions.add(Arrays.copyOfRange(key, prefix.length, key.length));
            return false;
          }

          countRow(value.length);
          return rows.add(new Row(key, value));
        });
    return new Slice(rows, nextPositions.isEmpty() ? null : nextPositions.getFirst());
  }

  /**
   * Has {@code deleter} delete the first rows with {@code prefix}. Returns whether none is left.
   */
  public boolean deleteRows(byte[] prefix, Consumer<Row> deleter) {
    Slice slice = readRows(prefix, RowWriter.EMPTY_VALUE);
    slice.rows().forEach(deleter);
    return slice.nextPosition() == null;
  }

  /**
   * Replaces the values for which {@code replacer} has one, and returns the next position or null.
   */
  byte @Nullable [] rewriteRows(
      byte[] prefix, byte[] position, Function<Row, byte @Nullable []> replacer) {
    Slice slice = readRows(prefix, position);
    for (Row row : slice.rows()) {
      byte[] value = replacer.apply(row);
      if (value != null) {
        if (requireNonNull(Table.findTable(prefix)).isBacklog()) {
          journal.countBacklog(row.key(), (long) value.length - row.value().length);
        }
        journal.put(row.key(), value);
      }
    }
    return slice.nextPosition();
  }

  /** Tells the client to wait before it asks for the next page. */
  void markWaiting() {
    isWaiting = true;
  }

  /** Counts a row that was read, whether or not it is deleted. */
  void countRow(int valueBytes) {
    rowCount++;
    byteCount += valueBytes;
  }

  void countDeleted(long count) {
    deletedCount += count;
  }

  /** {@code nextCursor} is null on the last page. */
  Response.Purged toResponse(@Nullable PurgeCursor nextCursor, int recoveryId) {
    return new Response.Purged(
        deletedCount,
        nextCursor == null ? RowWriter.EMPTY_VALUE : nextCursor.encode(recoveryId),
        isWaiting);
  }
}
