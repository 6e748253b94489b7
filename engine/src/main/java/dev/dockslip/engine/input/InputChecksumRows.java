package dev.dockslip.engine.input;

import static java.util.Objects.requireNonNull;

import dev.dockslip.engine.journal.Journal;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.message.Input;
import dev.dockslip.protocol.message.InputResult;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The rows of {@link Table#INPUT_CHECKSUMS}. They tell a repeated input from another event under a
 * used position. For each of its inputs, a row holds
 *
 * <pre>
 * +-------------------------+--------------------+
 * | position delta (varint) | checksum (4 bytes) |
 * +-------------------------+--------------------+
 * </pre>
 */
final class InputChecksumRows {
  /** Bounds the work of one comparison. */
  private static final int MAX_ROW_BYTES = 4 << 10;

  /** A page ends with the row that reaches this count, which keeps it a small response. */
  private static final int MAX_PAGE_POSITION_COUNT = 4096;

  private final Journal journal;

  /** The row that the batch's previous comparison has read. */
  private final TreeMap<Long, Integer> checksumsByPosition = new TreeMap<>();

  InputChecksumRows(Journal journal) {
    this.journal = journal;
  }

  /** Adds a new input to the producer's pending checksums. Returns whether they fill a row. */
  boolean addInput(ProducerRow producer, Input input) {
    int checksum = InputChecksum.computeChecksum(input, producer.comparesJson);
    journal.reserveBytes(producer.pendingChecksums.addChecksum(input.position(), checksum));
    return producer.pendingChecksums.getSize() >= MAX_ROW_BYTES;
  }

  /** Writes the pending checksums, if any. The same log entry must write the producer's row. */
  void writeRow(ProducerRow producer) {
    if (producer.pendingChecksums.getSize() == 0) {
      return;
    }
    ChecksumRanges ranges = requireNonNull(producer.checksumRanges);
    long lastPosition = producer.pendingChecksums.getLastPosition();
    byte[] key = startKey(producer, ranges.getCurrentStart()).writeLong(lastPosition).toByteArray();
    byte[] value = producer.pendingChecksums.takeRow();
    journal.insert(key, value);
    ranges
        .addRow(key.length + value.length, lastPosition, producer.settledPosition)
        .ifPresent(start -> journal.deletePrefix(startKey(producer, start).toByteArray()));
  }

  void endBatch() {
    checksumsByPosition.clear();
  }

  /**
   * Compares {@code input} with what its position has held. Returns null if that is the same event,
   * and otherwise the status to report. A batch's comparisons are in position order, and the
   * producer has no pending checksums.
   */
  InputResult.@Nullable Status compareInput(ProducerRow producer, Input input) {
    OptionalLong rangeStart = requireNonNull(producer.checksumRanges).findStart(input.position());
    if (rangeStart.isEmpty()) {
      return InputResult.Status.POSITION_USED;
    }
    if (input.position() <= producer.lastPosition
        && checksumsByPosition.ceilingKey(input.position()) == null) {
      readRow(producer, rangeStart.getAsLong(), input.position());
    }
    Integer checksum = checksumsByPosition.get(input.position());
    return checksum != null && InputChecksum.matchesChecksum(input, checksum)
        ? null
        : InputResult.Status.CONFLICT;
  }

  /** Returns the positions from {@code minPosition} on, in up to {@code maxRowCount} rows. */
  List<Long> listPositions(ProducerRow producer, long minPosition, int maxRowCount) {
    long rangeStart =
        requireNonNull(producer.checksumRanges).findStart(minPosition).orElse(minPosition);
    int[] remainingRowCount = {maxRowCount};
    TreeMap<Long, Integer> checksums = new TreeMap<>();
    journal.scan(
        Table.INPUT_CHECKSUMS.startKey().writeString(producer.id).toByteArray(),
        startKey(producer, rangeStart).writeLong(minPosition).toByteArray(),
        (_, value) -> {
          decodeRow(value, checksums);
          return --remainingRowCount[0] > 0 && checksums.size() < MAX_PAGE_POSITION_COUNT;
        });
    return List.copyOf(checksums.tailMap(minPosition).keySet());
  }

  private static void decodeRow(byte[] value, Map<Long, Integer> checksums) {
    long position = 0;
    for (ByteReader reader = new ByteReader(value); reader.hasRemaining(); ) {
      position += reader.readVarint();
      checksums.put(position, reader.readInt());
    }
  }

  /** Reads the range's first row that ends at or after {@code minPosition}. */
  private void readRow(ProducerRow producer, long rangeStart, long minPosition) {
    checksumsByPosition.clear();
    journal.scan(
        startKey(producer, rangeStart).toByteArray(),
        startKey(producer, rangeStart).writeLong(minPosition).toByteArray(),
        (_, value) -> {
          decodeRow(value, checksumsByPosition);
          return false;
        });
  }

  private static ByteWriter startKey(ProducerRow producer, long rangeStart) {
    return Table.INPUT_CHECKSUMS.startKey().writeString(producer.id).writeLong(rangeStart);
  }
}
