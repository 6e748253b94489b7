package dev.dockslip.engine.leader;

/**
 * The partition and the outbox of a batch of messages. Its request id, so that the answer finds its
 * way.
 */
public record OutboxRoute(int sourcePartition, int outboxId) {
  public static OutboxRoute fromRequestId(long requestId) {
    return new OutboxRoute((int) (requestId >>> Integer.SIZE), (int) requestId);
  }

  long toRequestId() {
    return (long) sourcePartition << Integer.SIZE | outboxId;
  }
}
