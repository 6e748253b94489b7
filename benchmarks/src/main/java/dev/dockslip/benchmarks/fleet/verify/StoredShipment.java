package dev.dockslip.benchmarks.fleet.verify;

import dev.dockslip.api.ValueState;
import dev.dockslip.benchmarks.fleet.application.StopProgress;
import dev.dockslip.protocol.message.Response;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Everything that a system stores for one key.
 *
 * @param values the encoded values, by state name
 * @param timers the due times in epoch milliseconds, by timer name
 */
public record StoredShipment(
    Map<String, byte[]> values, Map<String, StopProgress> stops, Map<String, Long> timers) {
  public static StoredShipment fromKeyState(
      Response.KeyState keyState, Map<String, StopProgress> stops) {
    return new StoredShipment(
        keyState.values().stream()
            .collect(Collectors.toMap(Response.NamedValue::name, Response.NamedValue::value)),
        stops,
        keyState.timers().stream()
            .collect(Collectors.toMap(Response.Timer::name, Response.Timer::dueTimeMillis)));
  }

  <T> @Nullable T decodeValue(ValueState<T> state) {
    byte[] bytes = values.get(state.name());
    return bytes == null ? null : state.codec().decode(bytes);
  }
}
