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
    if (!(invocation.trigger() instanceof Trigger.AsyncResult result)
        || running.version().equals(current.version())) {
      return CURRENT;
    }
    if (!invocation.calls().isEmpty() || !canHandleResult(current, keyId, result)) {
      return REQUIRED;
    }
    return environment.withdrawnVersions().contains(running.version()) ? WITHDRAWN : REPLACED;
  }

  /**
   * Returns whether {@code version} can know {@code result}. An override in a version without the
   * call's service is one for other calls.
   */
  static boolean canHandleResult(Application version, KeyId keyId, Trigger.AsyncResult result) {
    return version.handlesCallResults(keyId.getKeyType())
        && (result.service().isEmpty() || declaresService(version, result.service()));
  }

  /** The current version also has the bindings of the others. An alias shares its key types too. */
  @SuppressWarnings("ReferenceEquality")
  private static boolean declaresService(Application version, String service) {
    Application.ServiceBinding binding = version.services().get(service);
    return binding != null
        && version.otherVersions().values().stream()
            .noneMatch(
                other ->
                    other.services().get(service) == binding
                        && other.keyTypes() != version.keyTypes());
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
