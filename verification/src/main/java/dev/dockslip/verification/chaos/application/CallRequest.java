package dev.dockslip.verification.chaos.application;

/**
 * The body of a call. It depends on all that a replay must reproduce, so a request from an
 * invocation that never committed matches no receipt.
 *
 * @param callIndex the number of earlier calls of the invocation
 * @param ledger the key's state before the invocation
 * @param nonce derived from the context's random numbers and ids
 */
public record CallRequest(
    int inputId, int callIndex, Ledger ledger, long nowMs, long previousResult, long nonce) {}
