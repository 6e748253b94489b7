package dev.dockslip.engine.invocation;

import dev.dockslip.api.codec.OriginScope;
import dev.dockslip.api.codec.ValueOrigin;
import java.util.IdentityHashMap;
import java.util.function.Supplier;

/** The payloads of one run that data format 1 may have stored. The handler decodes them itself. */
final class PayloadSources {
  private final IdentityHashMap<byte[], OriginScope.Source> sources = new IdentityHashMap<>(2);
  private final RunGuard guard;

  PayloadSources(RunGuard guard) {
    this.guard = guard;
  }

  RunResult runInScope(Supplier<RunResult> run) {
    return OriginScope.runWithSources(sources::get, run);
  }

  void addPayload(byte[] payload, ValueOrigin origin, boolean isInput) {
    if (origin != ValueOrigin.CURRENT) {
      sources.put(payload, new OriginScope.Source(origin, isInput, this::pauseKey));
    }
  }

  private void pauseKey(IllegalArgumentException ambiguity) {
    throw guard.abortWithPause("a payload cannot be decoded: " + ambiguity.getMessage(), ambiguity);
  }
}
