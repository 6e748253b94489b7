package dev.dockslip.engine.invocation;

import dev.dockslip.engine.journal.Journal;
import dev.dockslip.engine.journal.KeyId;
import java.util.HashMap;
import java.util.Map;

/**
 * Keeps an invocation that precedes a recovery from sending an asynchronous call under an id that
 * the lost history may have used for another request. See journal/abandoned-calls.md.
 */
public final class CallIdGuard {
  static final RunResult.Failed FAILURE =
      new RunResult.Failed(
          RunResult.Recovery.PAUSE,
          "the invocation precedes a recovery, whose lost history may have sent other requests under the ids of its asynchronous calls; check the service, then skip it or run 'key retry --force'",
          null);

  private final Journal journal;

  /** Not stored: after a change of leader, the key pauses again. */
  private final Map<KeyId, Long> forcedInvocationIds = new HashMap<>();

  CallIdGuard(Journal journal) {
    this.journal = journal;
  }

  /** Lets the invocation's next successful run commit. */
  public void forceInvocation(KeyId keyId, long invocationId) {
    forcedInvocationIds.put(keyId, invocationId);
  }

  boolean shouldPause(Execution successfulRun) {
    long invocationId = successfulRun.invocation.id();
    return successfulRun.hasRequestIndependentCallIds
        && invocationId <= journal.getHeader().getIdRangeStart()
        && !forcedInvocationIds.remove(successfulRun.keyId, invocationId);
  }
}
