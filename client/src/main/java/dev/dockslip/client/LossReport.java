package dev.dockslip.client;

import dev.dockslip.protocol.message.Response;
import java.time.Instant;
import java.util.ArrayList;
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
   */
  public record PartitionLoss(
      int partition,
      int recoveryId,
      Instant lostAfter,
      Instant recoveredAt,
      long lostMessageCount,
      long repeatableMessageCount) {}

  /**
   * Compares two rounds of responses, by partition. The second is from the first one's partitions.
   */
  static LossReport create(
      List<Integer> partitions,
      Map<Integer, Response.PartitionLoss> senders,
      Map<Integer, Response.PartitionLoss> receivers) {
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
                    countRepeatableMessages(partition, loss, receivers)));
          }
        });
    return new LossReport(
        List.copyOf(losses),
        partitions.stream().filter(partition -> !receivers.containsKey(partition)).toList());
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
          count +=
              Math.max(
                  0,
                  sent.acknowledgedSequence()
                      - findLastSequence(receiver.received(), sender.getKey(), sent.recoveryId()));
        }
      }
    }
    return count;
  }

  /**
   * The outboxes from before a recovery no longer grow, so their receivers can only be ahead by a
   * loss.
   */
  private static long countRepeatableMessages(
      int partition,
      Response.PartitionLoss sender,
      Map<Integer, Response.PartitionLoss> receivers) {
    long count = 0;
    for (Map.Entry<Integer, Response.PartitionLoss> receiver : receivers.entrySet()) {
      for (Response.MessageFlow received : receiver.getValue().received()) {
        if (received.partition() == partition
            && received.recoveryId() >= sender.firstRecoveryId()
            && received.recoveryId() < sender.recoveryId()) {
          count +=
              Math.max(
                  0,
                  received.lastSequence()
                      - findLastSequence(sender.sent(), receiver.getKey(), received.recoveryId()));
        }
      }
    }
    return count;
  }

  private static long findLastSequence(
      List<Response.MessageFlow> flows, int partition, int recoveryId) {
    return flows.stream()
        .filter(flow -> flow.partition() == partition && flow.recoveryId() == recoveryId)
        .mapToLong(Response.MessageFlow::lastSequence)
        .findAny()
        .orElse(0);
  }
}
