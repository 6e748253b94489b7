package dev.dockslip.engine.invocation;

import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.engine.processor.LeaderContext;
import dev.dockslip.engine.scheduler.RunnableKeys;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * The waits between the runs of a failing invocation. The end of each is the optional value of its
 * key's {@link Table#RUNNABLE_KEY} row, so that a later leader continues it.
 */
public record RunBackoffs(LeaderContext context, RunnableKeys runQueue) {
  static final long MAX_BACKOFF_MILLIS = 60_000;

  /** Holds back a key whose failed invocation has been saved. */
  public void startBackoff(KeyId keyId, long backoffMillis) {
    holdKey(keyId, backoffMillis);
    byte[] rowKey = createRowKey(keyId);
    if (context.journal().get(rowKey) != null) {
      long endTime = context.clock().computeEndTime(Duration.ofMillis(backoffMillis));
      context.journal().put(rowKey, new ByteWriter().writeVarint(endTime).toByteArray());
    }
  }

  /** Holds back a key, and returns true, if the backoff of an earlier leader has not ended. */
  boolean resumeBackoff(KeyId keyId) {
    byte[] value = context.journal().get(createRowKey(keyId));
    if (runQueue.takeEndedBackoff(keyId) || value == null || value.length == 0) {
      return false;
    }
    long remainingMillis = new ByteReader(value).readVarint() - context.clock().getTime();
    if (remainingMillis > 0) {
      holdKey(keyId, Math.min(remainingMillis, MAX_BACKOFF_MILLIS));
    }
    return remainingMillis > 0;
  }

  private void holdKey(KeyId keyId, long millis) {
    runQueue.startFailureBackoff(
        keyId, context.clock().getNanoTime() + TimeUnit.MILLISECONDS.toNanos(millis));
  }

  private static byte[] createRowKey(KeyId keyId) {
    return Table.RUNNABLE_KEY.startKey(keyId).toByteArray();
  }
}
