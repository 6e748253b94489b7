package dev.dockslip.engine.invocation;

import static java.util.Objects.requireNonNull;

import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.message.KeyEntry;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.storage.state.RowReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All values, timers and map entries of a key, or as many as fit a page.
 *
 * @param nextPosition where the key's next part starts among its {@link Table#KEY_DATA} rows, or
 *     null. Its first byte is below 0xFF
 */
public record StatePart(KeyEntry.State state, byte @Nullable [] nextPosition) {

  /**
   * Reads the first part if {@code position} is empty. Only that has values.
   *
   * @param maxBytes bounds the timers and map entries outside the main row, apart from the last one
   */
  public static StatePart readPart(
      KeyId keyId, KeyData data, RowReader rows, byte[] position, int maxBytes) {
    KeyEntry.State state =
        new KeyEntry.State(
            position.length > 0, new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    if (!state.isContinuation()) {
      for (String name : data.getValueNames()) {
        state.values().add(new Response.NamedValue(name, requireNonNull(data.getValue(name))));
      }
      data.listInlineTimers().forEach(timer -> addTimer(state, timer));
    }
    if (!data.hasOwnRows()) {
      return new StatePart(state, null);
    }
    byte[] prefix = Table.KEY_DATA.startKey(keyId).toByteArray();
    List<byte[]> nextPositions = new ArrayList<>(1);
    long[] byteCount = {0};
    rows.scan(
        prefix,
        new ByteWriter().writeRaw(prefix).writeRaw(position).toByteArray(),
        (rowKey, value) -> {
          ByteReader fields = new ByteReader(rowKey, prefix.length, rowKey.length - prefix.length);
          KeyData.Kind kind = fields.readEnum(KeyData.Kind.values());
          if (kind == KeyData.Kind.TIMER_BY_DUE_TIME) {
            return false;
          }
          if (byteCount[0] >= maxBytes) {
            nextPositions.add(Arrays.copyOfRange(rowKey, prefix.length, rowKey.length));
            return false;
          }
          byteCount[0] += rowKey.length + value.length;
          if (kind == KeyData.Kind.MAP_ENTRY) {
            String mapName = fields.readString();
            state
                .mapEntries()
                .add(
                    new KeyEntry.MapEntry(
                        mapName, KeyData.decodeSuffix(rowKey, fields.getOffset()), value));
          } else if (kind == KeyData.Kind.TIMER_BY_NAME) {
            addTimer(state, Trigger.Timer.readFields(new ByteReader(value)));
          }
          return true;
        });
    return new StatePart(state, nextPositions.isEmpty() ? null : nextPositions.getFirst());
  }

  private static void addTimer(KeyEntry.State state, Trigger.Timer timer) {
    state.timers().add(new KeyEntry.Timer(timer.name(), timer.dueTime(), timer.payload()));
  }
}
