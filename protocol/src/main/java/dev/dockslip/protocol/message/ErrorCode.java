package dev.dockslip.protocol.message;

/** Why a request was refused. A refusal says nothing about earlier attempts of the same request. */
public enum ErrorCode {
  /** This node does not lead the partition. Retry, at the hinted leader if there is one. */
  NOT_LEADER,
  /** A queue or quota is full. Retry after the hinted delay. */
  OVERLOADED,
  /**
   * The batch's previous position has not been accepted. Resend from the first unaccepted input.
   */
  POSITION_GAP,
  /** A later instance of the producer or consumer has taken over. */
  FENCED,
  /** The producer was never opened on this partition, or has expired. */
  UNKNOWN_PRODUCER,
  /** The request breaks a limit, or names something that the application lacks. */
  INVALID_REQUEST,
  /** The key, call or cursor is not in the state that the request requires. */
  CONFLICT,
  /** The connection did not start with a token that the node knows. */
  UNAUTHENTICATED,
  /** The connection's token lacks the role that the request requires. */
  FORBIDDEN,
  /** The event that a single event must follow has not been accepted. Resend from that one. */
  PREDECESSOR_MISSING
}
