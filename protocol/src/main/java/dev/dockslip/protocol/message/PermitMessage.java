package dev.dockslip.protocol.message;

/** What nodes send each other to share the rate limit of a service. */
public sealed interface PermitMessage extends Message {
  String service();

  /**
   * Asks for permits, and replaces the sender's earlier demand of the same priority.
   *
   * @param timestamp the sender's monotonic time, from which the permits' validity is counted
   */
  record Demand(
      String service, double ratePerSecond, boolean isBacklog, int permitCount, long timestamp)
      implements PermitMessage {}

  /** Answers the {@link Demand} with the same {@code timestamp}. Each permit starts one attempt. */
  record Grant(String service, boolean isBacklog, int permitCount, long timestamp)
      implements PermitMessage {}
}
