package dev.dockslip.server.containment;

import dev.dockslip.engine.spi.Violation;
import java.lang.reflect.Method;

/** The methods that {@link ClassRewriter} makes an application's classes call. */
public final class ApplicationHooks {
  private ApplicationHooks() {}

  /** Throws if the calling thread has been asked to stop. */
  public static void pollStopRequests() throws Throwable {
    StopRequest.POLL.invokeExact();
  }

  /** Also throws if the heap is exhausted, and the calling thread may be the cause. */
  public static void pollStopRequestsAndHeap() throws Throwable {
    StopRequest.POLL.invokeExact();
    if (HeapReserve.isHeapExhausted()) {
      stopIfAllocating();
    }
  }

  /** Replaces {@link System#exit}. */
  @SuppressWarnings("DoNotCallSuggester")
  public static void refuseExit(int status) {
    throw reportExit("with exit status " + status);
  }

  /** Replaces {@link Runtime#exit} and {@link Runtime#halt}. */
  public static void refuseExit(Runtime runtime, int status) {
    refuseExit(status);
  }

  /** Precedes {@link Method#invoke}. */
  public static void checkReflectiveCall(Method method) {
    if (method.getDeclaringClass().getClassLoader() == null
        && isExitMethod(method.getDeclaringClass().descriptorString(), method.getName())) {
      throw reportExit("through reflection");
    }
  }

  static boolean isExitMethod(String ownerDescriptor, String methodName) {
    return (methodName.equals("exit") || methodName.equals("halt"))
        && (ownerDescriptor.equals("Ljava/lang/System;")
            || ownerDescriptor.equals("Ljava/lang/Runtime;"));
  }

  private static void stopIfAllocating() {
    GuardedThread thread = GuardedThread.findCurrent();
    if ((thread == null || thread.mayHaveAllocated(HeapReserve.BYTE_COUNT / 4))
        && !StopRequest.isInitializingClass()) {
      Error error =
          new OutOfMemoryError("the application was stopped, because the heap is exhausted");
      throw reportViolation(new Violation(error, /* isConclusive= */ false));
    }
  }

  private static Error reportExit(String detail) {
    Error error = new Error("the application tried to stop the JVM " + detail);
    return reportViolation(new Violation(error, /* isConclusive= */ true));
  }

  private static Error reportViolation(Violation violation) {
    GuardedThread thread = GuardedThread.findCurrent();
    if (thread != null) {
      thread.reportViolation(thread.getCallbackId(), violation);
    }
    return violation.error();
  }
}
