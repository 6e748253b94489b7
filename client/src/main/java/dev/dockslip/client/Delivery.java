package dev.dockslip.client;

import dev.dockslip.api.Output;
import dev.dockslip.protocol.message.Emit;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a consumer reads, and the user's code that receives it. */
record Delivery<T>(
    Output<T> output,
    ConsumerSettings settings,
    @Nullable CursorStore cursorStore,
    BatchHandler<T> handler) {
  String getOutputName() {
    return output.name();
  }

  String getSubscription() {
    return settings.subscription();
  }

  /** Returns the sequence to resume after. Runs on the consumer's executor. */
  long findResumeSequence(int partition, Cursor offered) throws Exception {
    return (cursorStore == null ? offered : cursorStore.claimPartition(partition, offered))
        .sequence();
  }

  /**
   * Decodes and handles the emits that follow {@code cursor}, and returns the last one's sequence.
   * Runs on the consumer's executor.
   */
  long deliverEmits(int partition, Cursor cursor, List<Emit> emits) throws Exception {
    List<Emitted<T>> decoded =
        Emitted.decodeEmits(partition, cursor.sequence(), emits, output.codec());
    handler.handleBatch(new EmitBatch<>(partition, cursor.epoch(), cursor.sequence(), decoded));
    return cursor.sequence() + emits.size();
  }
}
