package dev.dockslip.protocol.message;

/**
 * One message on a connection. A response has the id of its request, and responses may arrive in
 * any order. Requests to one partition over one connection are handled in order.
 */
public record Frame(long requestId, Message message) {
  /** The id of a message that a node sends without a request. */
  public static final long NOTIFICATION_ID = 0;
}
