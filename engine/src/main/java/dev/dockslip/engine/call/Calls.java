package dev.dockslip.engine.call;

import dev.dockslip.engine.key.KeyStore;
import dev.dockslip.engine.processor.LeaderContext;

/** The parts of a leader that manage its calls. */
public record Calls(
    CallQueues queues, CallResults results, CallTimeouts timeouts, CallQueries queries) {
  /** Resumes the calls that earlier leaders left open. */
  public static Calls resume(LeaderContext context, KeyStore keys) {
    CallTable table = new CallTable(context.journal(), new CallAttemptRows(context));
    CallResults results = new CallResults(context, keys);
    CallQueues queues = new CallQueues(context, table, results);
    return new Calls(
        queues,
        results,
        new CallTimeouts(context, table, queues, results),
        new CallQueries(context.journal(), keys, table, queues));
  }
}
