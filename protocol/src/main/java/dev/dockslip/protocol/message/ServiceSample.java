package dev.dockslip.protocol.message;

/**
 * One service's calls, on a node or on several. The first three counts are of attempts since the
 * node started.
 *
 * @param ambiguousCount the attempts without a definite answer, such as after a timeout or a status
 *     5xx
 * @param waitingCount the calls in memory that wait for a limit or a backoff
 * @param isFailing whether calls are open, and the last attempt has had no definite answer
 */
public record ServiceSample(
    String service,
    long responseCount,
    long refusalCount,
    long ambiguousCount,
    int inFlightCount,
    int waitingCount,
    boolean isFailing,
    boolean isCircuitOpen) {
  /** Returns the totals with another node's sample of the same service. */
  public ServiceSample addSample(ServiceSample other) {
    return new ServiceSample(
        service,
        responseCount + other.responseCount,
        refusalCount + other.refusalCount,
        ambiguousCount + other.ambiguousCount,
        inFlightCount + other.inFlightCount,
        waitingCount + other.waitingCount,
        isFailing || other.isFailing,
        isCircuitOpen || other.isCircuitOpen);
  }
}
