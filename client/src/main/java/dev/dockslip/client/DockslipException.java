package dev.dockslip.client;

import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;

/** An operation of the client failed. {@link #getReason} tells why. */
public final class DockslipException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** The cause of a failure. */
  public enum Reason {
    /** No answer arrived in time. A command may still have taken effect. */
    TIMEOUT,
    /** The client, producer or consumer is closed. */
    CLOSED,
    /** The calling thread was interrupted while it waited. Its interrupt status is set. */
    INTERRUPTED,
    /** The client has too many unanswered requests, or the cluster has refused input. */
    OVERLOADED,
    /** A later instance of the producer or consumer has taken over. */
    FENCED,
    /** A partition has forgotten the anonymous producer. */
    EXPIRED,
    /** The request breaks a limit, or names something that the application lacks. */
    INVALID_REQUEST,
    /** The key, call, position or cursor is not in the state that the request requires. */
    CONFLICT,
    /** A command's target has changed since {@link Admin#readCondition}. */
    OUTDATED_CONDITION,
    /** The event that a single event must follow has not been accepted. */
    PREDECESSOR_MISSING,
    /**
     * A split has created a partition that the caller of a {@link ManualConsumer} does not read.
     */
    UNASSIGNED_PARTITION,
    /** The token is unknown, or lacks the role that the request requires. */
    ACCESS_DENIED,
    /** A node's answer does not match the request. */
    PROTOCOL_ERROR
  }

  private final Reason reason;
  private final boolean hasUnansweredAttempt;

  public DockslipException(Reason reason, String message) {
    this(reason, message, /* hasUnansweredAttempt= */ false);
  }

  DockslipException(Reason reason, String message, boolean hasUnansweredAttempt) {
    super(message);
    this.reason = reason;
    this.hasUnansweredAttempt = hasUnansweredAttempt;
  }

  /** Repeats {@code cause} with the stack trace of the current thread. */
  DockslipException(DockslipException cause) {
    super(cause.getMessage(), cause);
    this.reason = cause.reason;
    this.hasUnansweredAttempt = cause.hasUnansweredAttempt;
  }

  public Reason getReason() {
    return reason;
  }

  /**
   * Returns whether this refusal followed an attempt of the same request that was not answered, and
   * may have taken effect, or a part of the same command that did.
   */
  public boolean hasUnansweredAttempt() {
    return hasUnansweredAttempt;
  }

  /** Returns this failure for a command that has already taken effect in part. */
  DockslipException markPartlyApplied() {
    return new DockslipException(
        reason,
        getMessage() + " (a part of the command may have taken effect)",
        /* hasUnansweredAttempt= */ true);
  }

  /** Describes a {@code response} that ends {@code request} without success. */
  static DockslipException fromResponse(Request.ToPartition request, Response response) {
    return fromResponse(
        request.getClass().getSimpleName() + " on partition " + request.partition(), response);
  }

  /** Describes a {@code response} that ends the operation {@code subject} without success. */
  static DockslipException fromResponse(String subject, Response response) {
    if (!(response instanceof Response.Failure failure)) {
      return new DockslipException(
          Reason.PROTOCOL_ERROR,
          subject + " was answered by " + response.getClass().getSimpleName());
    }
    Reason reason =
        switch (failure.code()) {
          case FENCED -> Reason.FENCED;
          case UNAUTHENTICATED, FORBIDDEN -> Reason.ACCESS_DENIED;
          case UNKNOWN_PRODUCER -> Reason.EXPIRED;
          case INVALID_REQUEST -> Reason.INVALID_REQUEST;
          case CONFLICT, POSITION_GAP -> Reason.CONFLICT;
          case PREDECESSOR_MISSING -> Reason.PREDECESSOR_MISSING;
          case NOT_LEADER, OVERLOADED -> Reason.OVERLOADED;
        };
    return new DockslipException(
        reason, subject + " was refused with " + failure.code() + ": " + failure.message());
  }
}
