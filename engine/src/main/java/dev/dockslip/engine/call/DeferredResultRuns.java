package dev.dockslip.engine.call;

import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.processor.LeaderContext;
import dev.dockslip.engine.scheduler.RunnableKeys;
import java.util.ArrayList;
import java.util.List;

/**
 * Gives the call results of a planned handover precedence on the links to the followers. The record
 * of the run that takes a result repeats its response. A successor can repeat that run, but cannot
 * get the response again. So while more than one entry of results is uncommitted, their keys wait.
 */
public final class DeferredResultRuns {
  private final LeaderContext context;
  private final RunnableKeys runQueue;

  /** The held keys whose results committed after the handover's last attempt had ended. */
  private final List<KeyId> committedKeyIds = new ArrayList<>();

  private long uncommittedBytes;

  DeferredResultRuns(LeaderContext context, RunnableKeys runQueue) {
    this.context = context;
    this.runQueue = runQueue;
  }

  /** Takes a result of {@code byteCount} bytes that has joined the open entry. */
  void addResult(KeyId keyId, int byteCount) {
    if (!context.host().isDrainingCalls()) {
      return;
    }
    uncommittedBytes += byteCount;
    boolean isHeld =
        uncommittedBytes > context.limits().fullEntryBytes() && runQueue.holdKey(keyId);
    context
        .journal()
        .afterCommit(
            () -> {
              uncommittedBytes -= byteCount;
              if (isHeld) {
                committedKeyIds.add(keyId);
                releaseKeys();
              }
            });
  }

  /** Lets keys with committed results run, unless their records would delay the transfer. */
  public void releaseKeys() {
    if (!context.host().isHandingOver()) {
      committedKeyIds.forEach(runQueue::releaseKey);
      committedKeyIds.clear();
    }
  }
}
