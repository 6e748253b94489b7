package dev.dockslip.server.containment;

import dev.dockslip.engine.spi.Violation;
import java.lang.foreign.Arena;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Member;
import java.lang.reflect.Method;
import java.net.http.HttpResponse.BodyHandler;
import java.nio.ByteBuffer;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinWorkerThread;

/** The methods that {@link ClassRewriter} makes an application's classes call. */
public final class ApplicationHooks {
  private static final StackWalker CALLER_WALKER =
      StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

  private ApplicationHooks() {}

  /** Throws if the calling thread has been asked to stop. */
  public static void pollStopRequests() throws Throwable {
    StopRequest.POLL.invokeExact();
  }

  /** Also throws if the heap is exhausted, and the calling thread may be the cause. */
  public static void pollStopRequestsAndHeap() throws Throwable {
    StopRequest.POLL.invokeExact();
    if (HeapReserve.isHeapExhausted()) {
      ExhaustionStop.stopIfAllocating();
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

  /** Replaces {@link ByteBuffer#allocateDirect}. */
  public static ByteBuffer allocateDirectBuffer(int capacity) {
    return DirectMemoryLimit.allocateMemory(capacity, () -> ByteBuffer.allocateDirect(capacity));
  }

  /** Replaces {@link Arena#ofAuto}. */
  public static Arena createAutoArena() {
    return DirectMemoryLimit.createAutoArena();
  }

  /** Replaces the body handler of a request of the JDK's HTTP client. */
  public static <T> BodyHandler<T> guardBodyHandler(BodyHandler<T> handler) {
    return GuardedBodySubscriber.wrapHandler(handler);
  }

  /** Precedes {@link Method#invoke}. */
  public static void checkReflectiveCall(Method method) {
    if (isExitMethod(method)) {
      throw reportExit("through reflection");
    }
  }

  /** Follows each method of {@link MethodHandles.Lookup} that can return a direct handle. */
  public static MethodHandle replaceExitHandle(MethodHandle handle) {
    MethodType type = handle.type();
    if (!type.equals(MethodType.methodType(void.class, int.class))
        && !type.equals(MethodType.methodType(void.class, Runtime.class, int.class))) {
      return handle;
    }
    try {
      return MethodHandles.reflectAs(Member.class, handle) instanceof Method method
              && isExitMethod(method)
          ? MethodHandles.lookup().findStatic(ApplicationHooks.class, "refuseExit", type)
          : handle;
    } catch (IllegalArgumentException _) {
      return handle; // It is not direct.
    } catch (ReflectiveOperationException exception) {
      throw new LinkageError("cannot link refuseExit", exception);
    }
  }

  /** Replaces {@link MethodHandles.Lookup#bind}, whose result does not reveal its method. */
  public static MethodHandle bindMethod(
      MethodHandles.Lookup lookup, Object receiver, String name, MethodType type)
      throws ReflectiveOperationException {
    return receiver instanceof Runtime && isExitMethod(Runtime.class.descriptorString(), name)
        ? replaceExitHandle(lookup.findVirtual(Runtime.class, name, type)).bindTo(receiver)
        : lookup.bind(receiver, name, type);
  }

  /**
   * Precedes a call that may use the context class loader. The threads of a {@link ForkJoinPool},
   * which run parallel streams, start with the server's, and can serve several versions.
   */
  public static void adoptContextLoader() {
    if (Thread.currentThread() instanceof ForkJoinWorkerThread thread) {
      ClassLoader loader = CALLER_WALKER.getCallerClass().getClassLoader();
      ClassLoader current = thread.getContextClassLoader();
      if (current != null
          && (current.equals(ClassLoader.getSystemClassLoader())
              || current.getClass() == loader.getClass())) {
        thread.setContextClassLoader(loader);
      }
    }
  }

  private static boolean isExitMethod(Method method) {
    return method.getDeclaringClass().getClassLoader() == null
        && isExitMethod(method.getDeclaringClass().descriptorString(), method.getName());
  }

  static boolean isExitMethod(String ownerDescriptor, String methodName) {
    return (methodName.equals("exit") || methodName.equals("halt"))
        && (ownerDescriptor.equals("Ljava/lang/System;")
            || ownerDescriptor.equals("Ljava/lang/Runtime;"));
  }

  private static Error reportExit(String detail) {
    Error error = new Error("the application tried to stop the JVM " + detail);
    GuardedThread thread = GuardedThread.findCurrent();
    if (thread != null) {
      thread.reportViolation(
          thread.getCallbackId(), new Violation(error, /* isConclusive= */ true));
    }
    return error;
  }
}
