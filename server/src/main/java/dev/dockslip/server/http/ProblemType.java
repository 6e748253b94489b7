package dev.dockslip.server.http;

import dev.dockslip.client.Outcome;
import java.util.Locale;

/** The errors of the API. A constant's name, in lower case with hyphens, ends its type URI. */
public enum ProblemType {
  INVALID_REQUEST(400, "The request is invalid"),
  IDEMPOTENCY_KEY_MISSING(400, "The Idempotency-Key header is missing"),
  UNAUTHENTICATED(401, "The request has no valid token"),
  FORBIDDEN(403, "The request is not allowed"),
  NOT_FOUND(404, "The resource does not exist"),
  METHOD_NOT_ALLOWED(405, "The route does not support the method"),
  CONFLICT(409, "The target is not in the required state"),
  FENCED(409, "A later producer or consumer has taken over"),
  POSITION_GAP(409, "Earlier positions of the producer are missing"),
  POSITION_CONFLICT(409, "The producer has used a position for a different event"),
  PREDECESSOR_MISSING(409, "The previous event has not been accepted"),
  PRECONDITION_FAILED(412, "The target has changed since the entity tag was issued"),
  CONTENT_TOO_LARGE(413, "The request exceeds a size limit"),
  UNSUPPORTED_MEDIA_TYPE(415, "The route does not support the content type"),
  IDEMPOTENCY_KEY_REUSED(422, "The idempotency key was used for a different event"),
  EVENT_FAILED(422, "The event was consumed by a failure record"),
  PRECONDITION_REQUIRED(428, "The command needs an If-Match header"),
  OVERLOADED(429, "A queue or quota is full"),
  INTERNAL_ERROR(500, "The node failed to handle the request"),
  UNAVAILABLE(503, "The node or a partition does not serve"),
  TIMEOUT(504, "A partition did not answer in time");

  private final int status;
  private final String title;

  ProblemType(int status, String title) {
    this.status = status;
    this.title = title;
  }

  public int getStatus() {
    return status;
  }

  public String getUri() {
    return "urn:dockslip:problem:" + name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  String getTitle() {
    return title;
  }

  /** Returns whether the same request may succeed later. */
  boolean isTransient() {
    return this == OVERLOADED || this == UNAVAILABLE || this == TIMEOUT;
  }

  /** Returns what is known of the effect of a request that ends with this problem. */
  Outcome.Status getOutcome() {
    return switch (this) {
      case INTERNAL_ERROR, TIMEOUT, FENCED -> Outcome.Status.UNKNOWN;
      case EVENT_FAILED -> Outcome.Status.FAILED;
      default -> Outcome.Status.NOT_APPLIED;
    };
  }
}
