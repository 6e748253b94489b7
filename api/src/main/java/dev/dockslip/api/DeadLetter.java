package dev.dockslip.api;

import java.util.List;

/**
 * An input that was consumed without effect on its key, because it failed or was skipped. An
 * operator can redrive it by {@code invocationId}; it then reuses its call ids and results.
 *
 * @param input what triggered the invocation, such as {@code event} or {@code timer check-in}
 * @param payload the encoded event, timer payload or call response
 * @param callIds the calls that the invocation made before it failed, which may need compensation
 */
public record DeadLetter(
    String keyType,
    String key,
    long invocationId,
    String input,
    byte[] payload,
    String error,
    List<String> callIds) {}
