package dev.dockslip.engine.invocation;

import dev.dockslip.engine.metrics.EngineMetrics;
import dev.dockslip.engine.metrics.InvocationKind;
import dev.dockslip.engine.processor.LeaderContext;
import dev.dockslip.engine.processor.LeaderHost;

/** Counts records in plain fields, and adds them to the node's metrics once per committed entry. */
final class InvocationCounter {
  private final LeaderHost host;
  private final EngineMetrics metrics;
  private int eventCount;
  private int timerCount;
  private int callResultCount;

  InvocationCounter(LeaderContext context) {
    host = context.host();
    metrics = context.host().getMetrics();
  }

  void countRecord(Trigger trigger) {
    switch (trigger) {
      case Trigger.Event _ -> eventCount++;
      case Trigger.Timer _ -> timerCount++;
      case Trigger.AsyncResult _ -> callResultCount++;
    }
  }

  void countDeadLetter() {
    host.runIfNextEntryCommits(metrics::countDeadLetter);
  }

  /** Attaches the counts to the open entry. */
  void flush() {
    addAfterCommit(InvocationKind.EVENT, eventCount);
    addAfterCommit(InvocationKind.TIMER, timerCount);
    addAfterCommit(InvocationKind.CALL_RESULT, callResultCount);
    eventCount = 0;
    timerCount = 0;
    callResultCount = 0;
  }

  private void addAfterCommit(InvocationKind kind, int count) {
    if (count > 0) {
      host.runIfNextEntryCommits(() -> metrics.addInvocations(kind, count));
    }
  }
}
