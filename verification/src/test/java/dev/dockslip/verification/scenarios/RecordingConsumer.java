package dev.dockslip.verification.scenarios;

import dev.dockslip.api.Output;
import dev.dockslip.client.ConsumerSettings;
import dev.dockslip.client.Cursor;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.EmitBatch;
import dev.dockslip.client.Emitted;
import dev.dockslip.client.OutputConsumer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The transactional store of an exactly-once consumer: its cursors and each key's emits. */
final class RecordingConsumer {
  private final Map<Integer, Cursor> cursors = new HashMap<>();
  private final Map<String, List<String>> emitsByKey = new HashMap<>();
  private int emitCount;

  OutputConsumer subscribe(
      DockslipClient client, Output<String> output, ConsumerSettings settings) {
    return client.subscribe(output, settings, this::claimPartition, this::storeBatch);
  }

  List<String> getEmits(String key) {
    return emitsByKey.getOrDefault(key, List.of());
  }

  int getEmitCount() {
    return emitCount;
  }

  private Cursor claimPartition(int partition, Cursor offered) {
    Cursor cursor = cursors.getOrDefault(partition, offered).claim(offered.epoch());
    cursors.put(partition, cursor);
    return cursor;
  }

  private void storeBatch(EmitBatch<String> batch) {
    cursors.put(batch.partition(), cursors.get(batch.partition()).advance(batch));
    for (Emitted<String> emit : batch.emits()) {
      emitsByKey.computeIfAbsent(emit.key(), _ -> new ArrayList<>()).add(emit.value());
      emitCount++;
    }
  }
}
