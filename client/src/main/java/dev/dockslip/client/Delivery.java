package dev.dockslip.client;

import dev.dockslip.api.Output;
import dev.dockslip.protocol.message.Emit;
import java.util.ArrayList;
import java.util.Collections;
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
    List<Emitted<T>> decoded = new ArrayList<>(emits.size());
    long sequence = cursor.sequence();
    for (Emit emit : emits) {
      decoded.add(
          new Emitted<>(
              partition,
              ++sequence,
              emit.keyType(),
              emit.key(),
              emit.invocationId(),
              output.codec().decode(emit.payload())));
    }
    handler.handleBatch(
        new EmitBatch<>(
            partition, cursor.epoch(), cursor.sequence(), Collections.unmodifiableList(decoded)));
    return sequence;
  }
}
