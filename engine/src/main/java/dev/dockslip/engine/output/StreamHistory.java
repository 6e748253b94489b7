package dev.dockslip.engine.output;

import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.EmitSequences;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;

/**
 * The history ids of a stream's emits. Each leader appends under an id of its own, so two streams
 * that have the same id at a sequence have the same emits up to it. A sequence alone proves
 * nothing: a new cluster, a forced recovery and a restored backup all reuse sequences.
 */
final class StreamHistory {
  /** The id of sequence 0, and of every message in an outbox. */
  static final long NO_ID = 0;

  private final NavigableMap<Long, Long> idsByFirstSequence = new TreeMap<>();

  /** Assigns {@code id} to the emits from {@code firstSequence} on. */
  void assignId(long firstSequence, long id) {
    if (getId(firstSequence) != id) {
      idsByFirstSequence.put(firstSequence, id);
    }
  }

  long getId(long sequence) {
    Map.Entry<Long, Long> range = idsByFirstSequence.floorEntry(sequence);
    return range == null ? NO_ID : range.getValue();
  }

  /** Returns the last sequence with the id of {@code sequence}; unbounded for the newest id. */
  long getRangeEnd(long sequence) {
    Long nextStart = idsByFirstSequence.higherKey(sequence);
    return nextStart == null ? Long.MAX_VALUE : nextStart - 1;
  }

  /** Returns {@link #getRangeEnd} for the emits with {@code id}, if there are any. */
  OptionalLong findRangeEnd(long id) {
    return idsByFirstSequence.entrySet().stream()
        .filter(range -> range.getValue() == id)
        .mapToLong(range -> getRangeEnd(range.getKey()))
        .findFirst();
  }

  /**
   * Returns the last position whose {@link EmitSequences#toSequence} is at most {@code sequence}.
   */
  long findPosition(long sequence) {
    for (Map.Entry<Long, Long> range : idsByFirstSequence.descendingMap().entrySet()) {
      if (EmitSequences.toSequence(range.getKey() - 1, range.getValue()) <= sequence) {
        return Math.min(
            EmitSequences.toPosition(sequence, range.getValue()), getRangeEnd(range.getKey()));
      }
    }
    return idsByFirstSequence.isEmpty() ? sequence : 0;
  }

  /** Removes the ids that only emits before {@code sequence} have. */
  void trimBefore(long sequence) {
    Long rangeStart = idsByFirstSequence.floorKey(sequence);
    if (rangeStart != null) {
      idsByFirstSequence.headMap(rangeStart).clear();
    }
  }

  void readFrom(ByteReader reader) {
    for (int count = reader.readVarintAsInt(); count > 0; count--) {
      idsByFirstSequence.put(reader.readVarint(), reader.readLong());
    }
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarint(idsByFirstSequence.size());
    idsByFirstSequence.forEach((sequence, id) -> writer.writeVarint(sequence).writeLong(id));
  }
}
