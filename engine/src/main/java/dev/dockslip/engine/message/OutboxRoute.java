package dev.dockslip.engine.message;

/**
 * The partition and the outbox of a batch of messages. Its request id, so that the answer finds its
 * way.
 *
 * @param outboxId has the receiver in place of its founding ancestor
 */
public record OutboxRoute(int sourcePartition, long outboxId) {
  public static OutboxRoute fromRequestId(long requestId) {
    return new OutboxRoute(
        (int) requestId & ((1 << Outbox.PARTITION_BITS) - 1), requestId >>> Outbox.PARTITION_BITS);
  }

  long toRequestId() {
    return outboxId << Outbox.PARTITION_BITS | sourcePartition;
  }
}
