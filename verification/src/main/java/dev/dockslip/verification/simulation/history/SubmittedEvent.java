package dev.dockslip.verification.simulation.history;

import dev.dockslip.verification.simulation.application.Command;
import dev.dockslip.verification.simulation.application.KeyId;
import dev.dockslip.verification.simulation.kernel.Simulator;
import org.jspecify.annotations.Nullable;

/** One event that one producer instance submitted, and what that instance was told. */
public final class SubmittedEvent {
  /** The producer's final knowledge of the event. */
  public enum Outcome {
    UNKNOWN,
    NOT_APPLIED,
    /** Accepted, with no later outcome. */
    ACCEPTED,
    PROCESSED,
    FAILED,
    /** Its position holds another event, which is durable. */
    CONFLICT,
    /** Its position holds this event or another one, which is durable. */
    POSITION_USED
  }

  private final String producer;
  private final long position;
  private final KeyId key;
  private final Command command;
  private final long submitNanos;
  private Outcome outcome = Outcome.UNKNOWN;
  private long acceptedNanos = Long.MAX_VALUE;
  private long outcomeNanos = Long.MAX_VALUE;
  private @Nullable String replyDigest;

  public SubmittedEvent(
      String producer, long position, KeyId key, Command command, long submitNanos) {
    this.producer = producer;
    this.position = position;
    this.key = key;
    this.command = command;
    this.submitNanos = submitNanos;
  }

  /** Records an outcome, which replaces an earlier {@code ACCEPTED}. */
  public void recordOutcome(Outcome outcome, @Nullable String replyDigest, long nowNanos) {
    this.outcome = outcome;
    this.replyDigest = replyDigest;
    this.outcomeNanos = nowNanos;
    if (outcome != Outcome.UNKNOWN && outcome != Outcome.NOT_APPLIED) {
      acceptedNanos = Math.min(acceptedNanos, nowNanos);
    }
  }

  public String getProducer() {
    return producer;
  }

  public long getPosition() {
    return position;
  }

  public KeyId getKey() {
    return key;
  }

  public Command getCommand() {
    return command;
  }

  public long getSubmitNanos() {
    return submitNanos;
  }

  public Outcome getOutcome() {
    return outcome;
  }

  /** Returns when the producer first learned that the position is durable, or the maximum value. */
  public long getAcceptedNanos() {
    return acceptedNanos;
  }

  public long getOutcomeNanos() {
    return outcomeNanos;
  }

  public @Nullable String getReplyDigest() {
    return replyDigest;
  }

  @Override
  public String toString() {
    return "event %s of %s, %s at %s"
        .formatted(command.id(), key, outcome, Simulator.formatTime(outcomeNanos));
  }
}
