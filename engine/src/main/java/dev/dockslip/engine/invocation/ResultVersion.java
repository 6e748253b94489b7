package dev.dockslip.engine.invocation;

import dev.dockslip.api.Application;
import dev.dockslip.api.codec.VersionedCodec;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.protocol.Limits;

/**
 * How the version of a run relates to the current one. The result of a call can follow runs of
 * another version, whose state the call's version may not fit. See journal/result-versions.md.
 */
enum ResultVersion {
  /** The run uses the current version, or its trigger is not a result. */
  CURRENT,

  /** The current version may be later, so it takes over unless the state fits exactly. */
  REPLACED,

  /** The current version predates the call, so it takes over only if state would be lost. */
  WITHDRAWN,

  /** The current version cannot take over, so the key pauses if state would be lost. */
  REQUIRED;

  static ResultVersion selectFor(
      InvocationEnvironment environment, Application running, KeyId keyId, Invocation invocation) {
    Application current = environment.application();
    if (!(invocation.trigger() instanceof Trigger.AsyncResult)
        || running.version().equals(current.version())) {
      return CURRENT;
    }
    if (!invocation.calls().isEmpty() || !current.handlesCallResults(keyId.getKeyType())) {
      return REQUIRED;
    }
    return environment.withdrawnVersions().contains(running.version()) ? WITHDRAWN : REPLACED;
  }

  /** Returns whether the current version takes over if this run's does not fit the state. */
  boolean canChange() {
    return this == REPLACED || this == WITHDRAWN;
  }

  /** Returns whether the run continues with state that has fields which its classes lack. */
  boolean keepsAddedFields() {
    return this != REPLACED;
  }

  /**
   * Returns whether the run must not use {@code value}, which it has decoded from {@code stored}.
   */
  <T> boolean rejectsState(VersionedCodec<T> codec, T value, byte[] stored) {
    return switch (this) {
      case CURRENT -> false;
      case REPLACED -> codec.changesOnRewrite(value, stored, Limits.MAX_PAYLOAD_BYTES);
      case WITHDRAWN, REQUIRED -> codec.losesOnRewrite(value, stored, Limits.MAX_PAYLOAD_BYTES);
    };
  }
}
