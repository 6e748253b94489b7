package dev.dockslip.verification.chaos.application;

import java.util.List;

/**
 * The body of a repaired key's call. It excludes the state, which changes before a redrive.
 *
 * @param callIndex the number of earlier synchronous calls, or {@link #ASYNC_CALL_INDEX}
 * @param previousResults those of the earlier synchronous calls
 * @param nonce the context's next random number
 */
public record RepairRequest(
    String key, int inputId, int callIndex, long nowMs, List<String> previousResults, long nonce) {
  public static final int ASYNC_CALL_INDEX = -1;
}
