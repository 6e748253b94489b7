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

  /** Returns the cursor to resume after. Runs on the consumer's executor. */
  Cursor findResumeCursor(int partition, Cursor offered) throws Exception {
    Cursor stored = cursorStore == null ? offered : cursorStore.claimPartition(partition, offered);
    return stored.claim(offered.epoch());
  }

  /**
   * Decodes and handles the emits that follow {@code cursor}, and returns the next cursor. Runs on
   * the consumer's executor.
   */
  Cursor deliverEmits(int partition, Cursor cursor, long historyId, List<Emit> emits)
      throws Exception {
    EmitBatch<T> batch = EmitBatch.decodeEmits(partition, cursor, historyId, emits, output.codec());
    handler.handleBatch(batch);
    return batch.getNextCursor();
  }
}
