package dev.dockslip.server.containment;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.invoke.SwitchPoint;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Makes the polls of one thread throw, or wait. Only application classes poll, so the error never
 * strikes inside the runtime or the JDK. One thread submits and removes all requests.
 */
final class StopRequest {
  /** Valid until the first request, so that polls compile to nothing. */
  private static final SwitchPoint NO_REQUEST_YET = new SwitchPoint();

  static final MethodHandle POLL = createPoll();

  private static final Map<Long, StopRequest> REQUESTS_BY_THREAD_ID = new ConcurrentHashMap<>();

  /** A monitor, because parking would consume a permit that is meant for the application. */
  private static final Object SUSPENSION_LOCK = new Object();

  private static volatile Set<Long> suspendedThreadIds = Set.of();
  private static volatile boolean hasRequests;

  private final StopPointSelector selector;
  private final BooleanSupplier isValid;
  private final Supplier<Error> errorSupplier;
  private volatile boolean hasPolled;

  /** Creates a request. The stopped thread calls {@code errorSupplier} for each error. */
  StopRequest(
      StopPointSelector.Trigger trigger, BooleanSupplier isValid, Supplier<Error> errorSupplier) {
    selector = new StopPointSelector(trigger);
    this.isValid = isValid;
    this.errorSupplier = errorSupplier;
  }

  static void submitRequest(long threadId, StopRequest request) {
    REQUESTS_BY_THREAD_ID.put(threadId, request);
    enablePolls();
  }

  static boolean hasRequest(long threadId) {
    return REQUESTS_BY_THREAD_ID.containsKey(threadId);
  }

  /** Returns whether the thread has a request, and has polled since the previous call. */
  static boolean checkAndClearPoll(long threadId) {
    StopRequest request = REQUESTS_BY_THREAD_ID.get(threadId);
    if (request == null || !request.hasPolled) {
      return false;
    }
    request.hasPolled = false;
    return true;
  }

  /** Makes exactly the threads with {@code threadIds} wait at their polls. */
  static void setSuspendedThreads(Set<Long> threadIds) {
    if (!threadIds.equals(suspendedThreadIds)) {
      synchronized (SUSPENSION_LOCK) {
        boolean resumesThread = !threadIds.containsAll(suspendedThreadIds);
        suspendedThreadIds = threadIds;
        if (resumesThread) {
          SUSPENSION_LOCK.notifyAll();
        }
      }
      enablePolls();
    }
  }

  static boolean isSuspended(long threadId) {
    return suspendedThreadIds.contains(threadId);
  }

  static void removeInvalidRequests() {
    if (hasRequests) {
      REQUESTS_BY_THREAD_ID.values().removeIf(request -> !request.isValid.getAsBoolean());
      hasRequests = !REQUESTS_BY_THREAD_ID.isEmpty() || !suspendedThreadIds.isEmpty();
    }
  }

  static void checkRequests() {
    if (hasRequests) {
      handleRequests(Thread.currentThread().threadId());
    }
  }

  private static void handleRequests(Long threadId) {
    if (suspendedThreadIds.contains(threadId)) {
      awaitResumption(threadId);
    }
    StopRequest request = REQUESTS_BY_THREAD_ID.get(threadId);
    if (request != null && request.isValid.getAsBoolean()) {
      request.hasPolled = true;
      if (request.selector.isStopPoint()) {
        throw request.errorSupplier.get();
      }
    }
  }

  private static void awaitResumption(Long threadId) {
    boolean wasInterrupted = false;
    synchronized (SUSPENSION_LOCK) {
      while (suspendedThreadIds.contains(threadId)) {
        try {
          SUSPENSION_LOCK.wait();
        } catch (InterruptedException _) {
          wasInterrupted = true;
        }
      }
    }
    if (wasInterrupted) {
      Thread.currentThread().interrupt();
    }
  }

  private static void enablePolls() {
    hasRequests = true;
    if (!NO_REQUEST_YET.hasBeenInvalidated()) {
      SwitchPoint.invalidateAll(new SwitchPoint[] {NO_REQUEST_YET});
    }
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
