package dev.dockslip.archive.restore;

import static java.util.Objects.requireNonNull;

import dev.dockslip.engine.archive.PartitionSummary;
import dev.dockslip.engine.message.Outbox;
import dev.dockslip.engine.split.ImportProgress;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * When the states of several partitions are consistent with each other: every message that one has
 * received was sent, every message that its sender will not send again was received, and a child
 * has what its parent will not send again. A child is in a cut if its parent's cutover is.
 */
final class CutRules {
  private static final PartitionSummary ABSENT = new PartitionSummary();

  private final Map<Integer, PartitionSummary> summaries;
  private final Map<Integer, Integer> parentIds = new HashMap<>();

  /** Takes the state of each partition in the cut, by id. */
  CutRules(Map<Integer, PartitionSummary> summaries) {
    this.summaries = summaries;
    summaries.forEach(
        (id, summary) ->
            summary.getChildren().keySet().forEach(childId -> parentIds.put(childId, id)));
  }

  boolean isChild(int partition) {
    return parentIds.containsKey(partition);
  }

  /** Describes something that {@code partition} reflects and another one lacks, or returns null. */
  @Nullable String findViolation(int partition) {
    String violation = findMissingImport(partition);
    violation = violation != null ? violation : findUnsentMessage(partition);
    return violation != null ? violation : findUnreceivedMessage(partition);
  }

  /** Returns how far the source of {@code outboxId} has sent to {@code partition} in this cut. */
  long getSentSequence(int partition, long outboxId) {
    int founderId = partition;
    while (parentIds.containsKey(founderId)) {
      founderId = parentIds.get(founderId);
    }
    PartitionSummary.SentMessages sent =
        getSummary(Outbox.getPartition(outboxId))
            .getSentMessages()
            .get(Outbox.createId(founderId, Outbox.getRecoveryId(outboxId)));
    return sent == null ? 0 : sent.lastSequence();
  }

  private @Nullable String findMissingImport(int partition) {
    for (Map.Entry<Integer, PartitionSummary.Child> child :
        getSummary(partition).getChildren().entrySet()) {
      ImportProgress required = child.getValue().requiredProgress();
      ImportProgress actual = getSummary(child.getKey()).getImportProgress();
      boolean isComplete =
          actual.isActive()
              || (!required.isActive()
                  && actual.attempt().equals(required.attempt())
                  && actual.batchCount() >= required.batchCount());
      if (!isComplete) {
        return "partition %d has cut over to partition %d, which has imported %s instead of %s"
            .formatted(partition, child.getKey(), actual, required);
      }
    }
    return null;
  }

  private @Nullable String findUnsentMessage(int partition) {
    for (Map.Entry<Long, Long> received : getSummary(partition).getReceivedSequences().entrySet()) {
      int sourceId = Outbox.getPartition(received.getKey());
      long recoveryId = Outbox.getRecoveryId(received.getKey());
      PartitionSummary source = getSummary(sourceId);
      long sentSequence = getSentSequence(partition, received.getKey());
      // A later recovery has closed that outbox, and may have lost its last messages.
      if (received.getValue() > sentSequence && source.getRecoveryId() <= recoveryId) {
        return "partition %d has received message %d of partition %d, which has sent only %d"
            .formatted(partition, received.getValue(), sourceId, sentSequence);
      }
    }
    return null;
  }

  private @Nullable String findUnreceivedMessage(int partition) {
    PartitionSummary own = getSummary(partition);
    for (Map.Entry<Long, PartitionSummary.SentMessages> sent : own.getSentMessages().entrySet()) {
      long producerId = Outbox.createId(partition, Outbox.getRecoveryId(sent.getKey()));
      for (Map.Entry<Integer, Long> acknowledged :
          sent.getValue().acknowledgedSequences().entrySet()) {
        int receiverId = acknowledged.getKey();
        if (!isInCut(receiverId)) {
          return "partition %d sends messages to partition %d, which has not been split off"
              .formatted(partition, receiverId);
        }
        // Until it is active, a child has the position that its parent's last batch brings.
        boolean isInherited =
            !getSummary(receiverId).getImportProgress().isActive()
                && parentIds.containsKey(receiverId);
        Map<Long, Long> receivedSequences =
            isInherited
                ? requireNonNull(
                        getSummary(requireNonNull(parentIds.get(receiverId)))
                            .getChildren()
                            .get(receiverId))
                    .receivedSequences()
                : getSummary(receiverId).getReceivedSequences();
        long receivedSequence = receivedSequences.getOrDefault(producerId, 0L);
        // A suspended sender has not yet shown a recovered receiver which messages it has lost.
        if (acknowledged.getValue() > receivedSequence && !own.areMessagesSuspended()) {
          return "partition %d has delivered message %d to partition %d, which has received only %d"
              .formatted(partition, acknowledged.getValue(), receiverId, receivedSequence);
        }
      }
    }
    return null;
  }

  /** The planner can have moved an ancestor back before its cutover since the construction. */
  private boolean isInCut(int partition) {
    Integer parentId = parentIds.get(partition);
    return summaries.containsKey(partition)
        && (parentId == null
            || (getSummary(parentId).getChildren().containsKey(partition) && isInCut(parentId)));
  }

  private PartitionSummary getSummary(int partition) {
    return summaries.getOrDefault(partition, ABSENT);
  }
}
