package dev.dockslip.benchmarks.fleet.verify;

import dev.dockslip.api.ValueState;
import dev.dockslip.benchmarks.fleet.application.StopProgress;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Everything that a system stores for one key.
 *
 * @param values the encoded values, by state name
 * @param timers the due times in epoch milliseconds, by timer name
 */
public record StoredShipment(
    Map<String, byte[]> values, Map<String, StopProgress> stops, Map<String, Long> timers) {
  <T> @Nullable T decodeValue(ValueState<T> state) {
    byte[] bytes = values.get(state.name());
    return bytes == null ? null : state.codec().decode(bytes);
  }
}
