package dev.dockslip.client;

import dev.dockslip.protocol.message.Request;
import java.util.Map;

/**
 * What a producer instance knows once it is open.
 *
 * @param resumePosition the highest position that an earlier instance reported as settled
 * @param lastPositions by partition, the highest position accepted from earlier instances; empty
 *     for an anonymous producer
 */
record ProducerIdentity(
    String name,
    boolean anonymous,
    long epoch,
    long instanceId,
    long resumePosition,
    Map<Integer, Long> lastPositions) {
  Request.OpenProducer createOpenRequest(int partition) {
    return new Request.OpenProducer(partition, name, epoch, instanceId, anonymous);
  }

  /** Returns the highest position that any partition knows of. */
  long getHighestPosition() {
    return lastPositions.values().stream().reduce(resumePosition, Math::max);
  }
}
