package dev.dockslip.client;

import static java.util.Objects.requireNonNull;

import dev.dockslip.protocol.message.PositionToken;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response.ProducerState;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;

/**
 * What a producer instance knows once it is open.
 *
 * @param resumePosition every partition has consumed its inputs up to here
 * @param partitionStates by partition, what earlier instances left; empty for an anonymous producer
 */
record ProducerIdentity(
    String name,
    boolean anonymous,
    long epoch,
    long instanceId,
    long resumePosition,
    Map<Integer, ProducerState> partitionStates) {
  /**
   * Returns the highest settled position that holds for all {@code states}. For a recovered
   * partition, only its own positions count, and those that were reported since the recovery.
   */
  static long computeResumePosition(Map<Integer, ProducerState> states) {
    Map<Long, Long> settledPositionsByMinEpoch = new HashMap<>();
    long position = findSettledPosition(states, /* minEpoch= */ 0);
    for (ProducerState state : states.values()) {
      long reportedPosition =
          settledPositionsByMinEpoch.computeIfAbsent(
              state.firstEpoch(), minEpoch -> findSettledPosition(states, minEpoch));
      position = Math.min(position, Math.max(reportedPosition, getConsumedPosition(state)));
    }
    return position;
  }

  /** Returns {@link Request.Produce#instanceId}. */
  long getBatchInstanceId() {
    return anonymous ? 0 : instanceId;
  }

  /** Records that a split has given {@code child} what earlier instances left on {@code parent}. */
  void inheritState(int parent, int child) {
    if (!anonymous) {
      partitionStates.put(child, requireNonNull(partitionStates.get(parent)));
    }
  }

  Request.OpenProducer createOpenRequest(int partition) {
    return new Request.OpenProducer(partition, name, epoch, instanceId);
  }

  /** Returns the highest position that any partition knows of. */
  long getHighestPosition() {
    return partitionStates.values().stream()
        .mapToLong(ProducerIdentity::getConsumedPosition)
        .max()
        .orElse(0);
  }

  /** Returns the highest settled position. It exceeds the resume position only after a recovery. */
  long getHighestSettledPosition() {
    return findSettledPosition(partitionStates, /* minEpoch= */ 0);
  }

  /** Returns the position up to which {@code partition} may have deleted the outcomes. */
  long getSettledPosition(int partition) {
    ProducerState state = partitionStates.get(partition);
    return Math.max(resumePosition, state == null ? 0 : state.settledPosition());
  }

  InheritedPositions getInheritedPositions(int partition) {
    ProducerState state = partitionStates.get(partition);
    return state == null
        ? InheritedPositions.NONE
        : new InheritedPositions(
            Math.max(resumePosition, getConsumedPosition(state)),
            getSettledPosition(partition),
            state.lastRefusedPosition());
  }

  /** Returns the latest token that any partition has. */
  PositionToken getInheritedToken() {
    return partitionStates.values().stream()
        .map(ProducerState::token)
        .max(Comparator.comparingLong(PositionToken::version))
        .orElse(PositionToken.NONE);
  }

  boolean isFirstSinceRecovery() {
    return partitionStates.values().stream().anyMatch(state -> state.firstEpoch() == epoch);
  }

  OptionalLong findResumePositionOfBackup() {
    if (resumePosition > 0 || getHighestSettledPosition() == 0) {
      return OptionalLong.of(resumePosition);
    }
    return partitionStates.values().stream()
        .filter(state -> state.firstEpoch() != 0 && getConsumedPosition(state) > 0)
        .mapToLong(ProducerState::settledPosition)
        .min();
  }

  private static long getConsumedPosition(ProducerState state) {
    return Math.max(state.lastPosition(), state.settledPosition());
  }

  private static long findSettledPosition(Map<Integer, ProducerState> states, long minEpoch) {
    return states.values().stream()
        .filter(state -> state.settledEpoch() >= minEpoch)
        .mapToLong(ProducerState::settledPosition)
        .max()
        .orElse(0);
  }
}
