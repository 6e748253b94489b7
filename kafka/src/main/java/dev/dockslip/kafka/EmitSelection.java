package dev.dockslip.kafka;

import dev.dockslip.client.EmitBatch;
import dev.dockslip.client.Emitted;
import dev.dockslip.kafka.SinkCheckpoint.Position;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The emits of a sink's next transaction.
 *
 * @param byteCount the approximate size of their records
 * @param previousPositions the stored positions of the partitions that the transaction advances
 * @param nextPositions the positions of all partitions after it
 * @param completeBatchCount how many of the leading batches Kafka then holds in full
 */
record EmitSelection(
    List<Emitted<byte[]>> emits,
    long byteCount,
    SortedMap<Integer, Position> previousPositions,
    SortedMap<Integer, Position> nextPositions,
    int completeBatchCount) {
  /** Approximates a record's framing and headers. */
  private static final int RECORD_OVERHEAD_BYTES = 64;

  /**
   * Selects the emits of {@code batches} that follow {@code checkpoint}, up to {@code
   * maxByteCount}, but at least one. The selection can end within a batch.
   */
  static EmitSelection selectEmits(
      List<EmitBatch<byte[]>> batches, SinkCheckpoint checkpoint, long maxByteCount) {
    SortedMap<Integer, Position> nextPositions = new TreeMap<>(checkpoint.positions());
    SortedMap<Integer, Position> previousPositions = new TreeMap<>();
    List<Emitted<byte[]>> emits = new ArrayList<>();
    long byteCount = 0;
    for (int index = 0; index < batches.size(); index++) {
      EmitBatch<byte[]> batch = batches.get(index);
      Position previous = Position.of(batch.previousCursor());
      Position next = Position.of(batch.getNextCursor());
      Position stored = nextPositions.getOrDefault(batch.partition(), previous);
      if (!stored.equals(previous) && stored.equals(next)) {
        continue;
      }
      Emitted<byte[]> lastEmit = null;
      for (Emitted<byte[]> emit : findEmitsAfter(batch, stored)) {
        if (checkpoint.hasWritten(emit)) {
          continue;
        }
        int size = RECORD_OVERHEAD_BYTES + emit.key().length() + emit.value().length;
        if (!emits.isEmpty() && byteCount + size > maxByteCount) {
          if (lastEmit != null) {
            previousPositions.putIfAbsent(batch.partition(), stored);
            nextPositions.put(batch.partition(), getPosition(batch, lastEmit));
          }
          return new EmitSelection(emits, byteCount, previousPositions, nextPositions, index);
        }
        emits.add(emit);
        byteCount += size;
        lastEmit = emit;
      }
      previousPositions.putIfAbsent(batch.partition(), stored);
      nextPositions.put(batch.partition(), next);
    }
    return new EmitSelection(emits, byteCount, previousPositions, nextPositions, batches.size());
  }

  private static List<Emitted<byte[]>> findEmitsAfter(EmitBatch<byte[]> batch, Position stored) {
    Position previous = Position.of(batch.previousCursor());
    List<Emitted<byte[]>> emits = batch.emits();
    if (stored.equals(previous)) {
      return emits;
    }
    for (int index = 0; index < emits.size(); index++) {
      if (stored.equals(getPosition(batch, emits.get(index)))) {
        return emits.subList(index + 1, emits.size());
      }
    }
    throw new IllegalStateException(
        "a batch of partition %d follows sequence %d, but Kafka holds sequence %d"
            .formatted(batch.partition(), previous.sequence(), stored.sequence()));
  }

  private static Position getPosition(EmitBatch<byte[]> batch, Emitted<byte[]> emit) {
    return new Position(emit.sequence(), batch.historyId());
  }
}
