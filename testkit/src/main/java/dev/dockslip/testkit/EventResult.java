package dev.dockslip.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dockslip.api.Codec;
import dev.dockslip.protocol.message.Response;
import org.jspecify.annotations.Nullable;

/**
 * What became of an event, before any time passed.
 *
 * @param reply what the handler passed to {@code reply}, or null
 * @param error for {@code FAILED} the dead letter's error, for {@code WAITING} the key's latest
 *     error if it has one, and otherwise empty
 */
public record EventResult(Status status, byte @Nullable [] reply, String error) {
  /** How far the event has come. */
  public enum Status {
    PROCESSED,
    /** Consumed without effect, and sent to the dead letters. */
    FAILED,
    /** Durable, while its key waits for a call, a retry or an operator. */
    WAITING
  }

  /** Decodes the reply, and fails the test if there is none. */
  public <T> T decodeReply(Codec<T> codec) {
    if (reply == null) {
      throw new AssertionError(
          "expected a reply, but the event is "
              + status
              + (error.isEmpty() ? " without one" : ": " + error));
    }
    return codec.decode(reply);
  }

  static EventResult fromResponse(Response.Submitted response) {
    return switch (response.status()) {
      case ACCEPTED -> new EventResult(Status.WAITING, null, "");
      case PROCESSED -> new EventResult(Status.PROCESSED, null, "");
      case REFUSED, CONFLICT, POSITION_USED ->
          throw new IllegalStateException("a single event has status " + response.status());
      case REPLIED -> new EventResult(Status.PROCESSED, response.detail(), "");
      case FAILED -> new EventResult(Status.FAILED, null, new String(response.detail(), UTF_8));
    };
  }
}
