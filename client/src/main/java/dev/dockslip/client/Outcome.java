package dev.dockslip.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dockslip.api.Codec;
import dev.dockslip.protocol.message.InputResult;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What became of a submitted input.
 *
 * @param reply what the handler passed to {@code reply}, or null
 * @param error the reason for any status but {@code PROCESSED} and {@code ACCEPTED}, else null
 */
public record Outcome(Status status, byte @Nullable [] reply, @Nullable String error) {
  static final Outcome ACCEPTED = new Outcome(Status.ACCEPTED, null, null);
  static final Outcome PROCESSED = new Outcome(Status.PROCESSED, null, null);

  static final Outcome POSITION_USED =
      new Outcome(
          Status.POSITION_USED, null, "the position was used, and the events were not compared");

  /** What is known of an input. */
  public enum Status {
    /** No attempt was applied, and none can be. Submitting it again is safe. */
    NOT_APPLIED,
    /** An attempt was not answered. Only a named producer can repeat it without a duplicate. */
    UNKNOWN,
    /** Durable, and processed exactly once either later or already. */
    ACCEPTED,
    /** The invocation's record is on a majority of disks. */
    PROCESSED,
    /** Consumed without effect: sent to the dead letters, or purged by an operator. */
    FAILED,
    /** Not applied, because the producer's name has used the position for another event or none. */
    CONFLICT,
    /**
     * Not applied, because the producer's name has used the position, and the events could not be
     * compared. This event is durable only if it is the one that was submitted then.
     */
    POSITION_USED
  }

  /** Returns whether the cluster is known to hold the input. */
  public boolean isDurable() {
    return status == Status.ACCEPTED || status == Status.PROCESSED || status == Status.FAILED;
  }

  /** Decodes the reply, if there is one. */
  public <T> Optional<T> decodeReply(Codec<T> codec) {
    return Optional.ofNullable(reply).map(codec::decode);
  }

  @Override
  public String toString() {
    return status
        + (reply != null ? " with a reply of " + reply.length + " bytes" : "")
        + (error != null ? ": " + error : "");
  }

  static Outcome fromResult(InputResult result) {
    return switch (result.status()) {
      case ACCEPTED -> ACCEPTED;
      case PROCESSED -> PROCESSED;
      case REPLIED -> new Outcome(Status.PROCESSED, result.detail(), null);
      case FAILED -> new Outcome(Status.FAILED, null, new String(result.detail(), UTF_8));
      case REFUSED -> new Outcome(Status.NOT_APPLIED, null, "the key's inbox is full");
      case CONFLICT -> createConflict(result.position());
      case POSITION_USED -> POSITION_USED;
    };
  }

  static Outcome createConflict(long position) {
    return new Outcome(
        Status.CONFLICT,
        null,
        "position %d was used for another event; a new source needs a new producer name"
            .formatted(position));
  }
}
