package dev.dockslip.engine.input;

import dev.dockslip.engine.journal.Journal;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.engine.limit.EngineLimits;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The rows of {@link Table#PRODUCER_UPDATES}: one per log entry, for the batches that have changed
 * only their producers' positions and checksums. A producer's state is its row plus its updates.
 * See journal/producer-updates.md.
 *
 * <pre>
 * row    = time:varint  update*
 * update = producerId:string  lastPosition:varint  settledPosition:varint  checksums:bytes
 * </pre>
 *
 * <p>Positions and times only grow, and a producer's row is written together with all its
 * checksums. An update that precedes such a write therefore has no effect.
 */
final class ProducerUpdateLog {
  private final Journal journal;
  private final EngineLimits limits;
  private final ByteWriter openRow = new ByteWriter();

  /** The producers that the rows name. They stay in memory until {@link #compact}. */
  private final Map<String, ProducerRow> producers = new LinkedHashMap<>();

  private int rowCount;
  private long compactionBytes;

  ProducerUpdateLog(Journal journal, EngineLimits limits) {
    this.journal = journal;
    this.limits = limits;
  }

  /** Applies the stored updates to the producers that {@code rowLoader} decodes by their ids. */
  void replayRows(Function<String, ProducerRow> rowLoader) {
    List<byte[]> rows = new ArrayList<>();
    byte[] prefix = Table.PRODUCER_UPDATES.getPrefix();
    journal.scan(prefix, prefix, (_, value) -> rows.add(value));
    for (byte[] row : rows) {
      ByteReader reader = new ByteReader(row);
      long time = reader.readVarint();
      while (reader.hasRemaining()) {
        String id = reader.readString();
        ProducerRow producer = producers.get(id);
        if (producer == null) {
          producer = rowLoader.apply(id);
          retainProducer(producer);
        }
        applyUpdate(producer, time, reader);
      }
      countRow(row.length);
    }
  }

  private static void applyUpdate(ProducerRow producer, long time, ByteReader reader) {
    long lastPosition = reader.readVarint();
    producer.settledPosition = Math.max(producer.settledPosition, reader.readVarint());
    producer.lastRequestTime = Math.max(producer.lastRequestTime, time);
    // Any input up to here may have an outcome.
    producer.lastResultPosition = Math.max(producer.lastResultPosition, lastPosition);
    producer.lastFinalResultPosition = producer.lastResultPosition;
    byte[] checksums = reader.readBytes();
    if (lastPosition > producer.lastPosition) {
      producer.lastPosition = lastPosition;
      producer.pendingChecksums.restoreUpdate(checksums);
    }
  }

  /** Returns the current state of a producer that has updates, or null for any other. */
  @Nullable ProducerRow findProducer(String id) {
    return producers.get(id);
  }

  /** Adds an update to the row that {@link #writeRow} writes. All of them have one {@code time}. */
  void addUpdate(ProducerRow producer, long time) {
    if (openRow.getSize() == 0) {
      openRow.writeVarint(time);
    }
    openRow
        .writeString(producer.id)
        .writeVarint(producer.lastPosition)
        .writeVarint(producer.settledPosition);
    producer.pendingChecksums.writeUpdate(openRow);
    retainProducer(producer);
  }

  /** Writes the added updates, if any, into the open log entry. */
  void writeRow() {
    if (openRow.getSize() > 0) {
      journal.insert(createKey(rowCount), openRow.toByteArray());
      countRow(openRow.getSize());
      openRow.clear();
    }
  }

  /** Returns an estimate of both what {@link #compact} writes and the memory that it releases. */
  long getCompactionBytes() {
    return compactionBytes;
  }

  /** Returns whether one more update could make a compaction more than one step of a round. */
  boolean isFull() {
    int maxStepBytes = limits.maxEntryBytes() - limits.fullEntryBytes();
    return rowCount >= limits.pageRowCount()
        || compactionBytes + openRow.getSize()
            >= Math.min(limits.fullEntryBytes(), maxStepBytes) / 2;
  }

  /** Passes each producer with updates to {@code rowWriter}, and deletes the updates. */
  void compact(Consumer<ProducerRow> rowWriter) {
    for (ProducerRow producer : producers.values()) {
      producer.hasUpdates = false;
      rowWriter.accept(producer);
    }
    producers.clear();
    while (rowCount > 0) {
      journal.delete(createKey(--rowCount));
    }
    compactionBytes = 0;
  }

  private void retainProducer(ProducerRow producer) {
    if (!producer.hasUpdates) {
      producer.hasUpdates = true;
      producers.put(producer.id, producer);
      compactionBytes += producer.maxRowBytes;
    }
  }

  private void countRow(int byteCount) {
    rowCount++;
    compactionBytes += byteCount;
  }

  private static byte[] createKey(int rowIndex) {
    return Table.PRODUCER_UPDATES.startKey().writeInt(rowIndex).toByteArray();
  }
}
