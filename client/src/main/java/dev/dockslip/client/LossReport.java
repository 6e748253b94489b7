package dev.dockslip.client;

import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.Response;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * What recoveries and restores have lost, which an operator accepts by {@link Admin#enableCalls}.
 *
 * @param partitions those whose calls are suspended
 * @param unavailablePartitions those that did not answer. Their messages are not counted
 */
public record LossReport(List<PartitionLoss> partitions, List<Integer> unavailablePartitions) {
  /**
   * One partition's loss.
   *
   * @param lostAfter the time of the last surviving entry
   * @param recoveredAt when the partition served again. What it did in between is lost
   * @param lostMessageCount the messages that it had acknowledged and lacks. They are not sent
   *     again
   * @param repeatableMessageCount the delivered messages whose sending it has lost. Their receivers
   *     get them a second time if the invocations run again
   * @param maxLostChildMessageCount if it was recovered from before a split whose child has kept
   *     its keys, an upper bound on the messages that those keys had sent before the split and that
   *     are lost. No {@code lostMessageCount} includes them
   */
  public record PartitionLoss(
      int partition,
      int recoveryId,
      Instant lostAfter,
      Instant recoveredAt,
      long lostMessageCount,
      long repeatableMessageCount,
      long maxLostChildMessageCount) {}

  /**
   * Compares two rounds of responses, by partition. The second is from the first one's partitions.
   */
  static LossReport create(
      Placement placement,
      Map<Integer, Response.PartitionLoss> senders,
      Map<Integer, Response.PartitionLoss> receivers,
      Collection<Response.AncestorOutboxes> ancestorOutboxes) {
    List<Response.OutboxEnd> outboxEnds =
        ancestorOutboxes.stream().flatMap(outboxes -> outboxes.ends().stream()).toList();
    List<PartitionLoss> losses = new ArrayList<>();
    receivers.forEach(
        (partition, loss) -> {
          if (loss.callsSuspended()) {
            losses.add(
                new PartitionLoss(
                    partition,
                    loss.recoveryId(),
                    Instant.ofEpochMilli(loss.startTime()),
                    Instant.ofEpochMilli(loss.endTime()),
                    countLostMessages(partition, loss, senders),
                    countRepeatableMessages(placement, partition, loss, receivers),
                    countMaxLostChildMessages(placement, partition, loss, receivers, outboxEnds)));
          }
        });
    return new LossReport(
        List.copyOf(losses),
        placement.partitions().stream()
            .map(Placement.Partition::id)
            .filter(partition -> !receivers.containsKey(partition))
            .toList());
  }

  static List<Integer> listRecoveryIds(Map<Integer, Response.PartitionLoss> senders) {
    return senders.values().stream()
        .flatMap(loss -> loss.sent().stream())
        .map(Response.MessageFlow::recoveryId)
        .distinct()
        .toList();
  }

  /** Adds the gaps that the senders have not reported to the receiver yet. */
  private static long countLostMessages(
      int partition,
      Response.PartitionLoss receiver,
      Map<Integer, Response.PartitionLoss> senders) {
    long count = receiver.lostMessageCount();
    for (Map.Entry<Integer, Response.PartitionLoss> sender : senders.entrySet()) {
      for (Response.MessageFlow sent : sender.getValue().sent()) {
        if (sent.partition() == partition) {
          Response.MessageFlow received =
              findFlow(receiver.received(), sender.getKey(), sent.recoveryId());
          long gapCount = Math.max(0, sent.acknowledgedSequence() - received.lastSequence());
          count +=
              gapCount
                  - Math.max(0, Math.min(gapCount, sent.skippedCount() - received.skippedCount()));
        }
      }
    }
    return count;
  }

  /**
   * The outboxes from before a recovery no longer grow, so their receivers can only be ahead by a
   * loss. The partitions of one founding range read one outbox, so only the furthest one counts.
   */
  private static long countRepeatableMessages(
      Placement placement,
      int partition,
      Response.PartitionLoss sender,
      Map<Integer, Response.PartitionLoss> receivers) {
    Map<List<Integer>, Long> countsByOutbox = new HashMap<>();
    for (Map.Entry<Integer, Response.PartitionLoss> receiver : receivers.entrySet()) {
      int targetId = placement.getFoundingAncestor(placement.getGroup(receiver.getKey())).id();
      for (Response.MessageFlow received : receiver.getValue().received()) {
        if (received.partition() == partition && mayHaveLostEnd(sender, received.recoveryId())) {
          long sentSequence =
              findFlow(sender.sent(), targetId, received.recoveryId()).lastSequence();
          countsByOutbox.merge(
              List.of(targetId, received.recoveryId()),
              Math.max(0, received.lastSequence() - sentSequence),
              Math::max);
        }
      }
    }
    return countsByOutbox.values().stream().mapToLong(Long::longValue).sum();
  }

  /**
   * Counts the positions up to a lost cutover that the sender has lost and that a receiver lacks.
   * Only the lost log tells which keys have sent those messages, and to which.
   */
  private static long countMaxLostChildMessages(
      Placement placement,
      int partition,
      Response.PartitionLoss sender,
      Map<Integer, Response.PartitionLoss> receivers,
      List<Response.OutboxEnd> outboxEnds) {
    Map<List<Integer>, Long> countsByOutbox = new HashMap<>();
    for (Response.OutboxEnd end : outboxEnds) {
      if (end.senderId() != partition || !mayHaveLostEnd(sender, end.recoveryId())) {
        continue;
      }
      long sentSequence = findFlow(sender.sent(), end.targetId(), end.recoveryId()).lastSequence();
      receivers.forEach(
          (receiverId, receiver) -> {
            if (placement.getFoundingAncestor(placement.getGroup(receiverId)).id()
                == end.targetId()) {
              long receivedSequence =
                  findFlow(receiver.received(), partition, end.recoveryId()).lastSequence();
              countsByOutbox.merge(
                  List.of(end.targetId(), end.recoveryId()),
                  Math.max(0, end.lastSequence() - Math.max(sentSequence, receivedSequence)),
                  Math::max);
            }
          });
    }
    return countsByOutbox.values().stream().mapToLong(Long::longValue).sum();
  }

  /** Returns whether the outboxes with {@code outboxRecoveryId} were open in the lost interval. */
  private static boolean mayHaveLostEnd(Response.PartitionLoss sender, int outboxRecoveryId) {
    return outboxRecoveryId >= sender.firstRecoveryId() && outboxRecoveryId < sender.recoveryId();
  }

  private static Response.MessageFlow findFlow(
      List<Response.MessageFlow> flows, int partition, int recoveryId) {
    return flows.stream()
        .filter(flow -> flow.partition() == partition && flow.recoveryId() == recoveryId)
        .findAny()
        .orElseGet(() -> new Response.MessageFlow(partition, recoveryId, 0, 0, 0));
  }
}
