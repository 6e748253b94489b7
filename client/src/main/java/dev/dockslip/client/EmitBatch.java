package dev.dockslip.client;

import dev.dockslip.api.Codec;
import dev.dockslip.protocol.EmitSequences;
import dev.dockslip.protocol.message.Emit;
import java.util.List;

/**
 * Consecutive emits of one partition. A {@link BatchHandler} receives an empty batch only if all
 * its emits were erased, and must store that batch's cursor too.
 *
 * @param previousCursor what the cursor store must hold before this batch takes effect
 * @param historyId that of a cursor at any of {@code emits}
 * @param erasedCount the emits of erased keys, which the cursor passes and {@code emits} omits
 */
public record EmitBatch<T>(
    int partition, Cursor previousCursor, long historyId, List<Emitted<T>> emits, int erasedCount) {

  /** Creates a batch without erased emits. */
  public EmitBatch(int partition, Cursor previousCursor, long historyId, List<Emitted<T>> emits) {
    this(partition, previousCursor, historyId, emits, /* erasedCount= */ 0);
  }

  static <T> EmitBatch<T> decodeEmits(
      int partition, Cursor previousCursor, long historyId, List<Emit> stored, Codec<T> codec) {
    List<Emitted<T>> emits =
        Emitted.decodeEmits(
            partition,
            EmitSequences.toSequence(previousCursor.toPosition(), historyId),
            stored,
            codec);
    return new EmitBatch<>(
        partition, previousCursor, historyId, emits, stored.size() - emits.size());
  }

  public boolean advancesCursor() {
    return emits.size() + erasedCount > 0;
  }

  /** Returns the cursor to store with this batch's effects. */
  public Cursor getNextCursor() {
    return Cursor.fromPosition(
        previousCursor.epoch(),
        previousCursor.toPosition() + emits.size() + erasedCount,
        historyId);
  }
}
