package dev.dockslip.engine.invocation;

import dev.dockslip.api.Application;
import dev.dockslip.engine.journal.KeyId;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The result of a call that another version has made and would handle. A run of the current version
 * that leaves no effect may not know the call, so it does not consume the result. See
 * journal/result-versions.md.
 */
final class ForeignResult {
  private final Invocation invocation;
  private final Trigger.AsyncResult result;
  private final String currentVersion;
  private final @Nullable Application origin;
  private final KeyData data;
  private final byte[] initialInlinePart;

  private ForeignResult(
      Invocation invocation,
      Trigger.AsyncResult result,
      String currentVersion,
      @Nullable Application origin,
      KeyData data) {
    this.invocation = invocation;
    this.result = result;
    this.currentVersion = currentVersion;
    this.origin = origin;
    this.data = data;
    initialInlinePart = data.encodeWithoutDictionary();
  }

  /** Returns null unless the next run of {@code invocation}, on {@code data}, handles one. */
  @SuppressWarnings("ReferenceEquality")
  static @Nullable ForeignResult findBeforeRun(
      Application current, KeyId keyId, Invocation invocation, KeyData data) {
    VersionPin pin = invocation.pin();
    if (!(invocation.trigger() instanceof Trigger.AsyncResult result)
        || pin.version().isEmpty()
        || pin.version().equals(current.version())
        || pin.selectApplication(current) != current
        || !invocation.calls().isEmpty()) {
      return null;
    }
    Application origin = findHandlingOrigin(current, keyId, invocation);
    return origin != null || result.needsHandler() || result.isLate()
        ? new ForeignResult(invocation, result, current.version(), origin, data)
        : null;
  }

  /** Returns the version that made the call, if it is loaded and overrides {@code onCallResult}. */
  static @Nullable Application findHandlingOrigin(
      Application current, KeyId keyId, Invocation invocation) {
    Application origin = current.otherVersions().get(invocation.pin().version());
    return origin != null && origin.handlesCallResults(keyId.getKeyType()) ? origin : null;
  }

  /** See {@link #findHandlingOrigin}. */
  @Nullable Application getOrigin() {
    return origin;
  }

  /**
   * Returns whether the run of {@code context} has neither left an effect nor abandoned the call.
   */
  boolean isIgnoredBy(InvocationContext context, RunResult runResult) {
    return runResult instanceof RunResult.Succeeded(Effects effects)
        && effects.emits.isEmpty()
        && effects.messages.isEmpty()
        && effects.asyncCalls.isEmpty()
        && !effects.isKeyDeleted
        && !context.hasAbandonedCalls()
        && !data.getRows().differsFromBase()
        && Arrays.equals(initialInlinePart, data.encodeWithoutDictionary());
  }

  /** Keeps the ignored result: a refusal as a dead letter, and any other in its paused key. */
  RunResult.Failed createFailure() {
    return new RunResult.Failed(
        invocation.redriven() || result.refusalStatus() > 0
            ? RunResult.Recovery.DEAD_LETTER
            : RunResult.Recovery.PAUSE,
        describeIgnoredResult()
            + "; deploy a version that handles the result or passes its name to abandonCall, then retry",
        null);
  }

  /** Adds to a {@code failure} of {@link #getOrigin} why that version ran. */
  RunResult.Failed describeOriginFailure(RunResult.Failed failure) {
    return new RunResult.Failed(
        failure.recovery(),
        describeIgnoredResult() + ", and the former failed: " + failure.error(),
        failure.cause());
  }

  private String describeIgnoredResult() {
    return "call '%s' with id %s has a result. Application version %s made it, but version %s ran now and left no effect"
        .formatted(result.name(), result.callId(), invocation.pin().version(), currentVersion);
  }
}
