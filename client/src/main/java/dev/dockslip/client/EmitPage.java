package dev.dockslip.client;

import dev.dockslip.api.Codec;
import dev.dockslip.protocol.EmitSequences;
import dev.dockslip.protocol.message.Emit;
import dev.dockslip.protocol.message.Response;
import java.util.List;

/**
 * Consecutive emits of one partition, possibly none.
 *
 * @param previousSequence the sequence before that of the first emit
 * @param historyId that of a {@link Cursor} at the last sequence
 * @param erasedCount the emits of erased keys, which {@code emits} omits
 */
public record EmitPage<T>(
    long previousSequence, long historyId, List<Emitted<T>> emits, int erasedCount) {

  /** Creates a page without erased emits. */
  public EmitPage(long previousSequence, long historyId, List<Emitted<T>> emits) {
    this(previousSequence, historyId, emits, /* erasedCount= */ 0);
  }

  static <T> EmitPage<T> decodePage(int partition, Response.PeekedEmits page, Codec<T> codec) {
    List<Emit> stored = Emit.readBlock(page.block());
    long previousSequence = EmitSequences.toSequence(page.previousSequence(), page.historyId());
    List<Emitted<T>> emits = Emitted.decodeEmits(partition, previousSequence, stored, codec);
    return new EmitPage<>(previousSequence, page.historyId(), emits, stored.size() - emits.size());
  }

  /** Returns the sequence to continue after. */
  public long getLastSequence() {
    return previousSequence + emits.size() + erasedCount;
  }
}
