package dev.dockslip.verification.simulation.application;

import dev.dockslip.api.Codec;

/**
 * The input of one invocation: an event, a message, a timer's payload or a call's result.
 *
 * @param id {@code producer:position} for an event, and {@code parentId/stepIndex} for an input
 *     that a step of another invocation caused. It determines the {@link Script}
 * @param nonce tells apart the submissions, or the uncommitted runs, that created the same id
 */
public record Command(String id, long nonce) {
  /** Decodes every command, including those that the application's event codec rejects. */
  public static final Codec<Command> CODEC = Codec.json(Command.class);

  /** Returns the id of the step at {@code stepIndex}, and of the input that it causes. */
  public String getStepId(int stepIndex) {
    return id + "/" + stepIndex;
  }

  /** Returns whether a producer, and not an invocation, created this command. */
  public boolean isExternal() {
    return id.indexOf('/') < 0;
  }

  /** Returns whether the handler abandons each call of this command, once it has its result. */
  public boolean abandonsCalls() {
    return Integer.bitCount(id.hashCode()) % 2 == 0;
  }
}
