package dev.dockslip.verification.simulation;

import dev.dockslip.verification.simulation.application.Command;
import dev.dockslip.verification.simulation.application.InvocationReport;
import dev.dockslip.verification.simulation.history.History;
import dev.dockslip.verification.simulation.history.SubmittedEvent;
import dev.dockslip.verification.simulation.kernel.Simulator;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;

/** Counts the events in a history that show whether the faults reached the interesting paths. */
final class HistoryCoverage {
  private HistoryCoverage() {}

  static void countEvents(History history, Simulator simulator) {
    for (SubmittedEvent submission : history.submissions) {
      simulator.incrementCounter("event.outcome_" + toLowerCase(submission.getOutcome().name()));
    }

    history.deadLetters.forEach(_ -> simulator.incrementCounter("invocation.dead_letters"));
    history.reads.forEach(_ -> simulator.incrementCounter("client.reads"));
    Map<Command, Long> committedIds = new HashMap<>();
    for (History.Delivery<InvocationReport> delivery : history.reports) {
      InvocationReport report = delivery.value();
      committedIds.put(report.command(), report.invocationId());
      simulator.incrementCounter("invocation.committed_" + toLowerCase(report.trigger().name()));
      if (report.results().stream()
          .anyMatch(result -> result.contains(InvocationReport.TIMEOUT_PREFIX))) {
        simulator.incrementCounter("call.wait_timeouts");
      }
    }
    Map<Command, History.HandlerStart> previousStarts = new HashMap<>();
    for (History.HandlerStart start : history.handlerStarts) {
      Long committedId = committedIds.get(start.command());
      History.HandlerStart previous = previousStarts.put(start.command(), start);
      if (committedId != null && committedId != start.invocationId()) {
        simulator.incrementCounter("invocation.discarded_runs");
      } else if (previous != null && previous.invocationId() == start.invocationId()) {
        simulator.incrementCounter(
            previous.process() == start.process()
                ? "invocation.replays"
                : "invocation.replays_after_failover");
      }
    }
  }

  private static String toLowerCase(String name) {
    return name.toLowerCase(Locale.ROOT);
  }
}
