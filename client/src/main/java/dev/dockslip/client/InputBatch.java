package dev.dockslip.client;

import dev.dockslip.protocol.message.Input;
import dev.dockslip.protocol.message.PositionToken;
import dev.dockslip.protocol.message.Request;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Consecutive inputs of one partition, which are sent together until they are answered. */
final class InputBatch {
  private final long previousPosition;
  private final List<PendingInput> inputs;
  private final boolean query;
  private boolean inFlight;
  private int unrefusedAttemptCount;

  /**
   * Creates a batch.
   *
   * @param query whether the inputs are known to be accepted, and are sent only for their outcome
   */
  InputBatch(long previousPosition, List<PendingInput> inputs, boolean query) {
    this.previousPosition = previousPosition;
    this.inputs = inputs;
    this.query = query;
  }

  long getPreviousPosition() {
    return previousPosition;
  }

  List<PendingInput> getInputs() {
    return inputs;
  }

  long getLastPosition() {
    return inputs.get(inputs.size() - 1).getPosition();
  }

  boolean isQuery() {
    return query;
  }

  boolean isInFlight() {
    return inFlight;
  }

  /** Returns whether an attempt was made that no node has refused. */
  boolean mayBeDelivered() {
    return unrefusedAttemptCount > 0;
  }

  Request.Produce startAttempt(
      int partition,
      ProducerIdentity identity,
      long settledPosition,
      long answeredPosition,
      boolean allowsRefusedInputs,
      PositionToken token) {
    inFlight = true;
    unrefusedAttemptCount++;
    List<Input> wireInputs = new ArrayList<>(inputs.size());
    for (PendingInput input : inputs) {
      wireInputs.add(input.getInput());
    }
    return new Request.Produce(
        partition,
        identity.name(),
        identity.epoch(),
        previousPosition,
        settledPosition,
        answeredPosition,
        allowsRefusedInputs,
        wireInputs,
        identity.getBatchInstanceId(),
        token);
  }

  /** Takes over the attempts of {@code whole}, which a split has divided. */
  void inheritAttempts(InputBatch whole) {
    unrefusedAttemptCount = whole.unrefusedAttemptCount;
  }

  void recordRefusal() {
    inFlight = false;
    unrefusedAttemptCount--;
  }

  void abandonAttempt() {
    inFlight = false;
    inputs.forEach(input -> input.setEarlyOutcome(null));
  }

  @Nullable PendingInput findInput(long position) {
    int low = 0;
    int high = inputs.size() - 1;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (inputs.get(middle).getPosition() < position) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return inputs.get(low).getPosition() == position ? inputs.get(low) : null;
  }
}
