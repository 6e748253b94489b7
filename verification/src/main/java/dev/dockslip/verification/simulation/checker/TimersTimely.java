package dev.dockslip.verification.simulation.checker;

import static java.util.Objects.requireNonNull;

import dev.dockslip.verification.simulation.application.KeyId;
import dev.dockslip.verification.simulation.history.History;
import dev.dockslip.verification.simulation.kernel.Simulator;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * In a healthy cluster, a timer starts within 5 s of its due time. Time in which its key was paused
 * or busy with an earlier invocation does not count, nor does the wait for an event of that key
 * that was submitted before the due time.
 */
final class TimersTimely implements Checker {
  static final Duration MAX_LATENESS = Duration.ofSeconds(5);

  @Override
  public void check(CompletedRun run, Consumer<String> violations) {
    Map<KeyId, TreeSet<Long>> activityNanos = new HashMap<>();
    for (History.HandlerStart start : run.getHistory().handlerStarts) {
      activityNanos.computeIfAbsent(start.key(), _ -> new TreeSet<>()).add(start.timeNanos());
    }
    for (History.OperatorCommand command : run.getHistory().operatorCommands) {
      activityNanos.computeIfAbsent(command.key(), _ -> new TreeSet<>()).add(command.timeNanos());
    }
    for (List<CommittedInvocation> keyHistory : run.getKeyHistories().values()) {
      KeyModel model = new KeyModel();
      for (CommittedInvocation invocation : keyHistory) {
        KeyModel.Timer timer = model.findFiredTimer(invocation);
        List<History.HandlerStart> starts = run.getHandlerStarts(invocation.command().id());
        if (timer != null && !starts.isEmpty()) {
          long startNanos = starts.getFirst().timeNanos();
          Long idleSinceNanos =
              requireNonNull(activityNanos.get(invocation.key())).lower(startNanos);
          long runnableNanos =
              Math.max(
                  Math.max(timer.getDueNanos(), run.getHealthySinceNanos()),
                  idleSinceNanos == null ? 0 : idleSinceNanos);
          if (startNanos - runnableNanos > MAX_LATENESS.toNanos()
              && !hasEarlierEvent(run, invocation.key(), timer, startNanos)) {
            violations.accept(
                "%s could start at %s, but started at %s"
                    .formatted(
                        invocation,
                        Simulator.formatTime(runnableNanos),
                        Simulator.formatTime(startNanos)));
          }
        }
        model.apply(run, invocation);
      }
    }
  }

  /** Returns whether such an event still waited within the allowed lateness before the start. */
  private static boolean hasEarlierEvent(
      CompletedRun run, KeyId key, KeyModel.Timer timer, long startNanos) {
    return run.getHistory().submissions.stream()
        .filter(event -> event.getKey().equals(key) && event.getSubmitNanos() < timer.getDueNanos())
        .mapToLong(
            event ->
                run.getHandlerStarts(event.getCommand().id()).stream()
                    .mapToLong(History.HandlerStart::timeNanos)
                    .findFirst()
                    .orElse(event.getOutcomeNanos()))
        .anyMatch(
            endNanos ->
                endNanos != Long.MAX_VALUE && startNanos - endNanos <= MAX_LATENESS.toNanos());
  }
}
