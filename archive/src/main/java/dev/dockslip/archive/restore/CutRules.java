package dev.dockslip.archive.restore;

import dev.dockslip.engine.archive.PartitionSummary;
import dev.dockslip.engine.message.Outbox;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * When the states of several partitions are consistent with each other: every message that one has
 * received was sent, and every message that its sender will not send again was received.
 */
final class CutRules {
  private CutRules() {}

  /** Describes something that {@code partition} reflects and another one lacks, or returns null. */
  static @Nullable String findViolation(int partition, IntFunction<PartitionSummary> summaries) {
    PartitionSummary own = summaries.apply(partition);
    for (Map.Entry<Long, Long> received : own.getReceivedSequences().entrySet()) {
      int sourceId = Outbox.getPartition(received.getKey());
      long recoveryId = Outbox.getRecoveryId(received.getKey());
      PartitionSummary source = summaries.apply(sourceId);
      PartitionSummary.SentMessages sent =
          source.getSentMessages().get(Outbox.createId(partition, recoveryId));
      long sentSequence = sent == null ? 0 : sent.lastSequence();
      // A later recovery has closed that outbox, and may have lost its last messages.
      if (received.getValue() > sentSequence && source.getRecoveryId() <= recoveryId) {
        return "partition %d has received message %d of partition %d, which has sent only %d"
            .formatted(partition, received.getValue(), sourceId, sentSequence);
      }
    }
    // A suspended sender has not yet shown a recovered receiver which messages it has lost.
    if (own.areMessagesSuspended()) {
      return null;
    }
    for (Map.Entry<Long, PartitionSummary.SentMessages> sent : own.getSentMessages().entrySet()) {
      int targetId = Outbox.getPartition(sent.getKey());
      long receivedSequence =
          summaries
              .apply(targetId)
              .getReceivedSequences()
              .getOrDefault(Outbox.createId(partition, Outbox.getRecoveryId(sent.getKey())), 0L);
      if (sent.getValue().acknowledgedSequence() > receivedSequence) {
        return "partition %d has delivered message %d to partition %d, which has received only %d"
            .formatted(
                partition, sent.getValue().acknowledgedSequence(), targetId, receivedSequence);
      }
    }
    return null;
  }
}
