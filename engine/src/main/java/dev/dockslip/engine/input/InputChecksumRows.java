package dev.dockslip.engine.input;

import static java.util.Objects.requireNonNull;

import dev.dockslip.engine.journal.Journal;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.message.Input;
import dev.dockslip.protocol.message.InputResult;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The rows of {@link Table#INPUT_CHECKSUMS}, for the batch in progress. They tell a repeated input
 * from another event under a used position. For each of its inputs, a row holds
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

  private final Journal journal;
  private final ByteWriter unwrittenRow = new ByteWriter();
  private long unwrittenPosition;

  /** The row that the batch's previous comparison has read. */
  private final TreeMap<Long, Integer> checksumsByPosition = new TreeMap<>();

  InputChecksumRows(Journal journal) {
    this.journal = journal;
  }

  /** Adds a new input. {@link #writeRow} must follow in the same log entry. */
  void addInput(ProducerRow producer, Input input) {
    int previousSize = unwrittenRow.getSize();
    unwrittenRow
        .writeVarint(input.position() - unwrittenPosition)
        .writeInt(InputChecksum.computeChecksum(input, producer.comparesJson));
    unwrittenPosition = input.position();
    journal.reserveBytes(unwrittenRow.getSize() - previousSize);
    if (unwrittenRow.getSize() >= MAX_ROW_BYTES) {
      writeRow(producer);
    }
  }

  /** Writes the added inputs, if any. The row of {@code producer} must be written afterwards. */
  void writeRow(ProducerRow producer) {
    if (unwrittenRow.getSize() == 0) {
      return;
    }
    ChecksumRanges ranges = requireNonNull(producer.checksumRanges);
    byte[] key =
        startKey(producer, ranges.getCurrentStart()).writeLong(unwrittenPosition).toByteArray();
    journal.reserveBytes(-unwrittenRow.getSize());
    journal.insert(key, unwrittenRow.toByteArray());
    ranges
        .addRow(key.length + unwrittenRow.getSize(), unwrittenPosition, producer.settledPosition)
        .ifPresent(start -> journal.deletePrefix(startKey(producer, start).toByteArray()));
    unwrittenRow.clear();
    unwrittenPosition = 0;
  }

  void endBatch(ProducerRow producer) {
    writeRow(producer);
    checksumsByPosition.clear();
  }

  /**
   * Compares {@code input} with what its position has held. Returns null if that is the same event,
   * and otherwise the status to report. A batch's comparisons are in position order.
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

  /** Reads the range's first row that ends at or after {@code minPosition}. */
  private void readRow(ProducerRow producer, long rangeStart, long minPosition) {
    checksumsByPosition.clear();
    journal.scan(
        startKey(producer, rangeStart).toByteArray(),
        startKey(producer, rangeStart).writeLong(minPosition).toByteArray(),
        (_, value) -> {
          long position = 0;
          for (ByteReader reader = new ByteReader(value); reader.hasRemaining(); ) {
            position += reader.readVarint();
            checksumsByPosition.put(position, reader.readInt());
          }
          return false;
        });
  }

  private static ByteWriter startKey(ProducerRow producer, long rangeStart) {
    return Table.INPUT_CHECKSUMS.startKey().writeString(producer.id).writeLong(rangeStart);
  }
}
