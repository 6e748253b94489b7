package dev.dockslip.engine.metrics;

/**
 * One service's calls on this node. The first three counts are of attempts since the node started.
 *
 * @param ambiguousCount the attempts without a definite answer, such as after a timeout or a status
 *     5xx
 * @param waitingCount the calls in memory that wait for a limit or a backoff
 */
public record ServiceSample(
    String service,
    long responseCount,
    long refusalCount,
    long ambiguousCount,
    int inFlightCount,
    int waitingCount,
    boolean isCircuitOpen) {}
