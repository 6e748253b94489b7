package dev.dockslip.engine.call;

import dev.dockslip.engine.spi.AttemptResult;
import java.util.function.Function;

/** Reaches the package-private fields of {@link PendingCall}. */
public final class PendingCalls {
  private PendingCalls() {}

  /** Completes {@code call} with the response that {@code service} gives for its id. */
  public static void completeCall(PendingCall call, Function<String, byte[]> service) {
    call.callback.accept(new AttemptResult.Definite(0, service.apply(call.request.callId())));
  }
}
