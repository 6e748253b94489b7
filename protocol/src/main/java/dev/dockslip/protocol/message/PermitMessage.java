package dev.dockslip.protocol.message;

import java.util.List;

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

  /** A {@link Demand} of a node whose round trip needs a longer validity. Since format 5. */
  record ExtendedDemand(Demand demand, long validityNanos) implements PermitMessage {
    @Override
    public String service() {
      return demand.service();
    }
  }

  /** Asks for the shares of the rate limit that the receiver's partitions own. Since format 5. */
  record LoanRequest(String service, long timestamp) implements PermitMessage {}

  /**
   * Answers the {@link LoanRequest} with the same {@code timestamp}.
   *
   * @param isSettled whether the sender has recently neither issued its own shares nor sent an
   *     {@link ExtendedDemand}
   */
  record Loan(String service, List<Integer> shares, boolean isSettled, long timestamp)
      implements PermitMessage {}

  /** Answers the {@link Demand} with the same {@code timestamp}. Each permit starts one attempt. */
  record Grant(String service, boolean isBacklog, int permitCount, long timestamp)
      implements PermitMessage {}
}
