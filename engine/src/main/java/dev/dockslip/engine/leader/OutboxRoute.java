package dev.dockslip.engine.leader;

/** The two partitions of a batch of messages. Its request id, so that the answer finds its way. */
public record OutboxRoute(int sourcePartition, int targetPartition) {
  public static OutboxRoute fromRequestId(long requestId) {
    return new OutboxRoute((int) (requestId >>> Integer.SIZE), (int) requestId);
  }

  long toRequestId() {
    return (long) sourcePartition << Integer.SIZE | targetPartition;
  }
}
