package dev.dockslip.engine.invocation;

import dev.dockslip.api.CallResult;
import dev.dockslip.engine.spi.AttemptResult;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * A synchronous call of an invocation.
 *
 * @param result null while the call is open, and if the wait for it has timed out
 * @param isLegacy whether a release before data format 4 has stored the result
 */
public record JournaledCall(
    CallRequest request,
    AttemptResult.@Nullable Definite result,
    boolean hasWaitTimedOut,
    boolean isLegacy) {
  /** The ordinal is stored. */
  private enum State {
    OPEN,
    FINISHED_IN_FORMAT_3,
    WAIT_TIMED_OUT,
    FINISHED
  }

  private static final State[] STATES = State.values();

  public JournaledCall(
      CallRequest request, AttemptResult.@Nullable Definite result, boolean hasWaitTimedOut) {
    this(request, result, hasWaitTimedOut, /* isLegacy= */ false);
  }

  static JournaledCall readFrom(ByteReader reader) {
    CallRequest request = CallRequest.readFrom(reader);
    State state = reader.readEnum(STATES);
    return new JournaledCall(
        request,
        state == State.FINISHED || state == State.FINISHED_IN_FORMAT_3
            ? new AttemptResult.Definite(reader.readVarintAsSignedInt(), reader.readBytes())
            : null,
        state == State.WAIT_TIMED_OUT,
        state == State.FINISHED_IN_FORMAT_3);
  }

  /** Returns whether the call has succeeded, or has an unknown outcome. */
  boolean mayHaveEffect() {
    return result == null ? hasWaitTimedOut : result.refusalStatus() <= 0;
  }

  /** Returns whether the call was refused with a status that a missing route causes too. */
  boolean hasFoundNoRoute() {
    return result != null && !isLegacy && result.hasFoundNoRoute();
  }

  public boolean isOutcomeUnknown() {
    return result != null && result.refusalStatus() == CallResult.UNKNOWN_OUTCOME;
  }

  /** Requires {@link #mayHaveEffect}. */
  public String describeEffect() {
    return "call '%s' with id %s %s"
        .formatted(
            request.name(),
            request.callId(),
            result == null || isOutcomeUnknown() ? "may have taken effect" : "took effect");
  }

  /** Returns whether the invocation waits for this call. */
  public boolean isOpen() {
    return result == null && !hasWaitTimedOut;
  }

  void writeTo(ByteWriter writer) {
    request.writeTo(writer);
    if (result == null) {
      writer.writeEnum(hasWaitTimedOut ? State.WAIT_TIMED_OUT : State.OPEN);
    } else {
      writer.writeEnum(isLegacy ? State.FINISHED_IN_FORMAT_3 : State.FINISHED);
      writer.writeVarint(result.refusalStatus()).writeBytes(result.body());
    }
  }
}
