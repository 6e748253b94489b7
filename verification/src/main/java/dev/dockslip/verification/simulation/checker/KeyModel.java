package dev.dockslip.verification.simulation.checker;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dockslip.protocol.message.Response;
import dev.dockslip.verification.simulation.application.InvocationReport;
import dev.dockslip.verification.simulation.application.ScriptedApplication;
import dev.dockslip.verification.simulation.application.Step;
import dev.dockslip.verification.simulation.history.History;
import dev.dockslip.verification.simulation.history.StateFormat;
import dev.dockslip.verification.simulation.kernel.Simulator;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The reference semantics of one key: plain maps, changed by one invocation at a time. */
final class KeyModel {
  private static final Comparator<String> UTF8_ORDER =
      (left, right) -> Arrays.compareUnsigned(left.getBytes(UTF_8), right.getBytes(UTF_8));

  /** A timer that is set. {@code commandId} is the id of the step that set it. */
  record Timer(String name, long dueMillis, String commandId) {
    long getDueNanos() {
      return Simulator.toSimulationNanos(dueMillis);
    }
  }

  private final SortedMap<String, String> values = new TreeMap<>();
  private final Map<String, NavigableMap<String, String>> maps = new HashMap<>();
  private final Map<String, Timer> timers = new HashMap<>();

  /** Applies {@code invocation}, and reports each of its reads that the model contradicts. */
  void apply(CompletedRun run, CommittedInvocation invocation, Consumer<String> mismatches) {
    if (invocation.firesTimer()) {
      timers.values().removeIf(timer -> timer.commandId().equals(invocation.command().id()));
    }
    InvocationReport report = invocation.report();
    if (report == null) {
      return;
    }
    String head = values.getOrDefault(ScriptedApplication.HEAD_NAME, InvocationReport.ABSENT);
    if (!head.equals(report.previousHead())) {
      mismatches.accept(
          "%s ran after %s, but its predecessor is %s"
              .formatted(invocation, report.previousHead(), head));
    }
    for (CommittedStep step : run.getSteps(invocation)) {
      String expected = applyStep(step);
      if (!expected.equals(step.result())) {
        mismatches.accept("%s read %s, expected %s".formatted(step, step.result(), expected));
      }
    }
    if (!run.getScript(invocation.command().id()).endsWithDeletion()) {
      values.put(ScriptedApplication.HEAD_NAME, invocation.command().id());
    }
  }

  /** Applies {@code invocation} without checking its reads. */
  void apply(CompletedRun run, CommittedInvocation invocation) {
    apply(run, invocation, _ -> {});
  }

  /** Returns the result that the step must have; for a write, that is its reported result. */
  private String applyStep(CommittedStep committed) {
    Step step = committed.step();
    String result = committed.result();
    switch (step.kind()) {
      case READ_VALUE -> result = values.getOrDefault(step.name(), InvocationReport.ABSENT);
      case READ_ENTRY ->
          result = getMap(step.scope()).getOrDefault(step.name(), InvocationReport.ABSENT);
      case SCAN_MAP -> result = formatEntries(step.scope(), step.name(), step.amount());
      case READ_TIMER -> {
        Timer timer = timers.get(step.name());
        result = timer == null ? InvocationReport.ABSENT : Long.toString(timer.dueMillis());
      }
      case SET_VALUE -> values.put(step.name(), result);
      case CLEAR_VALUE -> values.remove(step.name());
      case PUT_ENTRY -> getMap(step.scope()).put(step.name(), result);
      case REMOVE_ENTRY -> getMap(step.scope()).remove(step.name());
      case CLEAR_MAP -> getMap(step.scope()).clear();
      case SET_TIMER, SET_UNIQUE_TIMER -> {
        String name = step.kind() == Step.Kind.SET_TIMER ? step.name() : committed.id();
        if (result.equals(InvocationReport.ABSENT)) {
          result = "the due time that it had just set";
        } else {
          timers.put(name, new Timer(name, Long.parseLong(result), committed.id()));
        }
      }
      case CANCEL_TIMER -> timers.remove(step.name());
      case DELETE_KEY -> {
        values.clear();
        maps.clear();
        timers.clear();
      }
      default -> {}
    }
    return result;
  }

  /** Returns the digest of each value, by name. */
  Map<String, String> copyValues() {
    return new TreeMap<>(values);
  }

  /** Returns the timers that are set, in order of due time and name. */
  List<Timer> getTimers() {
    return timers.values().stream()
        .sorted(Comparator.comparingLong(Timer::dueMillis).thenComparing(Timer::name))
        .toList();
  }

  /** Returns the timer that {@code invocation} fires, or null if it is not a set timer's firing. */
  @Nullable Timer findFiredTimer(CommittedInvocation invocation) {
    return !invocation.firesTimer()
        ? null
        : timers.values().stream()
            .filter(timer -> timer.commandId().equals(invocation.command().id()))
            .findAny()
            .orElse(null);
  }

  /** Returns what a {@link History.Read} of {@code mapName} must contain. */
  String formatRead(String mapName) {
    if (!mapName.isEmpty()) {
      return formatEntries(mapName, "", Integer.MAX_VALUE);
    }
    return StateFormat.formatKey(
        values,
        getTimers().stream()
            .map(timer -> new Response.Timer(timer.name(), timer.dueMillis()))
            .toList());
  }

  private String formatEntries(String mapName, String firstEntryKey, int limit) {
    return getMap(mapName).tailMap(firstEntryKey).entrySet().stream()
        .limit(limit)
        .toList()
        .toString();
  }

  private NavigableMap<String, String> getMap(String name) {
    return maps.computeIfAbsent(name, _ -> new TreeMap<>(UTF8_ORDER));
  }
}
