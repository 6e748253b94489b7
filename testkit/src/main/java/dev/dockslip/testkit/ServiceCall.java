package dev.dockslip.testkit;

/**
 * A call that reached a service.
 *
 * @param attemptCount how often it was sent, which retries and crashes increase
 */
public record ServiceCall<Q>(String callId, Q request, int attemptCount) {}
