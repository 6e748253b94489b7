package dev.dockslip.engine.call;

import dev.dockslip.engine.key.KeyStore;
import dev.dockslip.engine.processor.LeaderContext;
import dev.dockslip.engine.scheduler.RunnableKeys;

/** The parts of a leader that manage its calls. */
public record Calls(
    CallQueues queues,
    CallResults results,
    CallTimeouts timeouts,
    CallQueries queries,
    DeferredResultRuns deferredRuns) {
  /** Resumes the calls that earlier leaders left open. */
  public static Calls resume(LeaderContext context, KeyStore keys, RunnableKeys runQueue) {
    CallTable table = new CallTable(context.journal(), new CallAttemptRows(context));
    CallResults results = new CallResults(context, keys);
    DeferredResultRuns deferredRuns = new DeferredResultRuns(context, runQueue);
    CallQueues queues = new CallQueues(context, table, results, deferredRuns);
    return new Calls(
        queues,
        results,
        new CallTimeouts(context, table, queues, results),
        new CallQueries(context.journal(), keys, table, queues),
        deferredRuns);
  }
}
