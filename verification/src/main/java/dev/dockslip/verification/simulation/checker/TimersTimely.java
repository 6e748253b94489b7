package dev.dockslip.verification.simulation.checker;

import static java.util.Objects.requireNonNull;

import dev.dockslip.verification.simulation.application.KeyId;
import dev.dockslip.verification.simulation.history.History;
import dev.dockslip.verification.simulation.history.Stalls;
import dev.dockslip.verification.simulation.history.SubmittedEvent;
import dev.dockslip.verification.simulation.kernel.Simulator;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * In a healthy cluster, an idle key with a due timer starts an invocation within 5 s. Time in which
 * it was paused or busy does not count, nor does the wait for an event of that key that was
 * submitted before the due time, until that event's producer stalls.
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
        long dueNanos =
            model.getTimers().stream()
                .mapToLong(KeyModel.Timer::getDueNanos)
                .min()
                .orElse(Long.MAX_VALUE);
        List<History.HandlerStart> starts = run.getHandlerStarts(invocation.command().id());
        if (dueNanos != Long.MAX_VALUE && !starts.isEmpty() && !invocation.isRedriven()) {
          long startNanos = starts.getFirst().timeNanos();
          Long idleSinceNanos =
              requireNonNull(activityNanos.get(invocation.key())).lower(startNanos);
          long runnableNanos =
              Math.max(
                  Math.max(dueNanos, run.getHealthySinceNanos()),
                  idleSinceNanos == null ? 0 : idleSinceNanos);
          if (startNanos - runnableNanos > MAX_LATENESS.toNanos()
              && startNanos - findWaitEndNanos(run, invocation.key(), dueNanos, runnableNanos)
                  > MAX_LATENESS.toNanos()) {
            violations.accept(
                "a timer could start at %s, but its key was idle until %s started at %s"
                    .formatted(
                        Simulator.formatTime(runnableNanos),
                        invocation,
                        Simulator.formatTime(startNanos)));
          }
        }
        model.apply(run, invocation);
      }
    }
  }

  /** Returns until when a timer may wait for the events from before {@code dueNanos}, or 0. */
  private static long findWaitEndNanos(
      CompletedRun run, KeyId key, long dueNanos, long runnableNanos) {
    long waitEndNanos = 0;
    for (SubmittedEvent event : run.getHistory().submissions) {
      if (event.getKey().equals(key) && event.getSubmitNanos() < dueNanos) {
        List<History.HandlerStart> starts = run.getHandlerStarts(event.getCommand().id());
        long endNanos = starts.isEmpty() ? event.getOutcomeNanos() : starts.getFirst().timeNanos();
        long stallNanos =
            run.getHistory()
                .stalls
                .getOrDefault(event, new Stalls())
                .findStartNanos(runnableNanos, MAX_LATENESS.toNanos());
        if (endNanos != Long.MAX_VALUE) {
          waitEndNanos = Math.max(waitEndNanos, Math.min(endNanos, stallNanos));
        }
      }
    }
    return waitEndNanos;
  }
}
