package dev.dockslip.server.containment;

import java.lang.constant.ConstantDescs;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.invoke.SwitchPoint;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * Makes the polls of one thread throw. Only application classes poll, so the error never strikes
 * inside the runtime or the JDK. One thread submits and removes all requests.
 */
final class StopRequest {
  /** Valid until the first request, so that polls compile to nothing. */
  private static final SwitchPoint NO_REQUEST_YET = new SwitchPoint();

  static final MethodHandle POLL = createPoll();

  /** When the error is thrown again, if the thread continues to poll. */
  enum Repetition {
    AT_ONCE(0),

    /** Lets finally blocks release their resources. */
    AFTER_CLEANUP(10_000),

    NEVER(Long.MAX_VALUE);

    private final long skippedPollCount;

    Repetition(long skippedPollCount) {
      this.skippedPollCount = skippedPollCount;
    }
  }

  @SuppressWarnings("VolatileArrayField") // Copied on write.
  private static volatile StopRequest[] requests = {};

  private final long threadId;
  private final Error error;
  private final Repetition repetition;
  private final BooleanSupplier isValid;
  private long pollCount;

  StopRequest(long threadId, Error error, Repetition repetition, BooleanSupplier isValid) {
    this.threadId = threadId;
    this.error = error;
    this.repetition = repetition;
    this.isValid = isValid;
  }

  static void submitRequest(StopRequest request) {
    requests =
        Stream.concat(
                Stream.of(requests).filter(other -> other.threadId != request.threadId),
                Stream.of(request))
            .toArray(StopRequest[]::new);
    if (!NO_REQUEST_YET.hasBeenInvalidated()) {
      SwitchPoint.invalidateAll(new SwitchPoint[] {NO_REQUEST_YET});
    }
  }

  static void removeInvalidRequests() {
    if (requests.length > 0) {
      requests =
          Stream.of(requests)
              .filter(request -> request.isValid.getAsBoolean())
              .toArray(StopRequest[]::new);
    }
  }

  static void checkRequests() {
    for (StopRequest request : requests) {
      if (request.threadId == Thread.currentThread().threadId()) {
        request.throwIfDue();
      }
    }
  }

  private void throwIfDue() {
    if (pollCount > 0 && pollCount <= repetition.skippedPollCount) {
      pollCount++;
    } else if (isValid.getAsBoolean() && !isInitializingClass()) {
      if (pollCount++ == 0) {
        var _ = error.fillInStackTrace();
      }
      throw error;
    }
  }

  /** A class whose initializer has thrown is unusable for every key, until the JVM restarts. */
  static boolean isInitializingClass() {
    return StackWalker.getInstance()
        .walk(
            frames ->
                frames.anyMatch(
                    frame -> frame.getMethodName().equals(ConstantDescs.CLASS_INIT_NAME)));
  }

  private static MethodHandle createPoll() {
    MethodType type = MethodType.methodType(void.class);
    try {
      return NO_REQUEST_YET.guardWithTest(
          MethodHandles.empty(type),
          MethodHandles.lookup().findStatic(StopRequest.class, "checkRequests", type));
    } catch (ReflectiveOperationException exception) {
      throw new LinkageError("cannot link checkRequests", exception);
    }
  }
}
