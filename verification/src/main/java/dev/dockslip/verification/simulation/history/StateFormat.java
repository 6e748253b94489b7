package dev.dockslip.verification.simulation.history;

import dev.dockslip.protocol.message.Response;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;

/** Renders state, so that what a read returned can be compared with the model. */
public final class StateFormat {
  /** A read returns this many of a key's timers, and any of those that tie for the last rank. */
  private static final int MAX_TIMER_COUNT = 100;

  private StateFormat() {}

  /** Renders value digests by name, and {@code timers}, which are in order of due time. */
  public static String formatKey(SortedMap<String, String> values, List<Response.Timer> timers) {
    long cutoffMillis =
        timers.size() < MAX_TIMER_COUNT
            ? Long.MAX_VALUE
            : timers.get(MAX_TIMER_COUNT - 1).dueTimeMillis();
    StringBuilder text = new StringBuilder(values.toString());
    timers.stream()
        .filter(timer -> timer.dueTimeMillis() < cutoffMillis)
        .sorted(Comparator.comparing(Response.Timer::name))
        .forEach(
            timer ->
                text.append(' ').append(timer.name()).append('@').append(timer.dueTimeMillis()));
    return text.toString();
  }
}
