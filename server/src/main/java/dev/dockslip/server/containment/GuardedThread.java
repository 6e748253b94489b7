package dev.dockslip.server.containment;

import dev.dockslip.engine.spi.Violation;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A thread that runs an application's callbacks, one at a time, where {@link ResourceGuard} sees
 * them. A callback costs two ordered stores and three loads.
 */
public final class GuardedThread implements AutoCloseable {
  static final long NO_CALLBACK = 0;

  // Static, because all nodes of a JVM share its heap.
  private static final Map<Long, GuardedThread> THREADS_BY_ID = new ConcurrentHashMap<>();
  private static final ResourceGuard GUARD = ResourceGuard.startGuard(THREADS_BY_ID);

  private record Report(long callbackId, Violation violation) {}

  final Thread thread = Thread.currentThread();
  final Duration timeout;

  /** The platform thread whose CPU time and allocation count: {@link #thread}, or its carrier. */
  final long meteredThreadId;

  /** Used by the guard's thread only. */
  @Nullable ObservedCallback observedCallback;

  /** How much the heap has grown during the observed callback. */
  volatile long heapGrowthBytes;

  /** Whether another thread calls {@link #requestSample} while a callback runs. */
  final boolean isMonitored;

  private final Consumer<Violation> violationListener;
  private final AtomicLong callbackId = new AtomicLong(NO_CALLBACK);
  private final long startAllocatedBytes;
  private long callbackCount;
  private volatile @Nullable Report report;
  private volatile @Nullable ResponseReservation responseReservation;

  /** What the latest callback with a reservation has needed. */
  private volatile long responseBytes;

  private volatile long timeoutExtensionNanos;

  private GuardedThread(
      long meteredThreadId,
      Duration timeout,
      Consumer<Violation> violationListener,
      boolean isMonitored) {
    this.isMonitored = isMonitored;
    this.meteredThreadId = meteredThreadId;
    startAllocatedBytes = ResourceGuard.THREADS.getThreadAllocatedBytes(meteredThreadId);
    this.violationListener = violationListener;
    this.timeout = timeout;
  }

  /**
   * Guards the calling platform thread until the result is closed.
   *
   * @param timeout the time after which a callback that keeps computing is stopped
   */
  public static GuardedThread guardCurrentThread(Duration timeout) {
    return guardCurrentThread(timeout, _ -> {});
  }

  /**
   * Also passes each conclusive violation to {@code violationListener}, at once and on any thread.
   */
  public static GuardedThread guardCurrentThread(
      Duration timeout, Consumer<Violation> violationListener) {
    return guardCurrentThread(Thread.currentThread().threadId(), timeout, violationListener);
  }

  /** Also suits a virtual thread, if it has the carrier {@code meteredThreadId} for itself. */
  public static GuardedThread guardCurrentThread(
      long meteredThreadId, Duration timeout, Consumer<Violation> violationListener) {
    GuardedThread guarded =
        new GuardedThread(meteredThreadId, timeout, violationListener, /* isMonitored= */ false);
    THREADS_BY_ID.put(guarded.thread.threadId(), guarded);
    GUARD.resumeTicks();
    return guarded;
  }

  /**
   * Like {@link #guardCurrentThread(Duration)}, but wakes no thread. The caller must sample this
   * thread every 4 ms anyway, and call {@link #requestSample} whenever it finds a callback.
   */
  public static GuardedThread guardMonitoredThread(Duration timeout) {
    long threadId = Thread.currentThread().threadId();
    GuardedThread guarded = new GuardedThread(threadId, timeout, _ -> {}, /* isMonitored= */ true);
    THREADS_BY_ID.put(threadId, guarded);
    return guarded;
  }

  /** Has an idle guard take a sample at once. It continues for as long as it finds a callback. */
  public static void requestSample() {
    GUARD.wakeIfIdle();
  }

  static @Nullable GuardedThread findCurrent() {
    return THREADS_BY_ID.get(Thread.currentThread().threadId());
  }

  public void beginCallback() {
    callbackId.setRelease(++callbackCount);
  }

  /** Returns the callback's violation, which stands whatever the callback has caught, or null. */
  public @Nullable Violation endCallback() {
    callbackId.setRelease(NO_CALLBACK);
    releaseResponseReservation();
    return findViolation(callbackCount);
  }

  /** Returns the violation of the callback in progress, or null. Thread-safe. */
  public @Nullable Violation findCurrentViolation() {
    return findViolation(getCallbackId());
  }

  @Override
  public void close() {
    callbackId.setRelease(NO_CALLBACK);
    releaseResponseReservation();
    THREADS_BY_ID.remove(thread.threadId());
  }

  /** Returns the reservation of the callback in progress, which ends with it. */
  ResponseReservation openResponseReservation() {
    ResponseReservation reservation = responseReservation;
    if (reservation == null) {
      reservation = new ResponseReservation();
      responseReservation = reservation;
    }
    return reservation;
  }

  @Nullable ResponseReservation findResponseReservation() {
    return responseReservation;
  }

  long getResponseBytes() {
    return responseBytes;
  }

  private void releaseResponseReservation() {
    ResponseReservation reservation = responseReservation;
    if (reservation != null) {
      responseReservation = null;
      responseBytes = reservation.getNeededBytes();
      reservation.releaseBytes();
    }
  }

  /** Returns whether the thread has to wait for a garbage collection. Thread-safe. */
  public boolean isSuspended() {
    return StopRequest.isSuspended(thread.threadId());
  }

  /** Makes the timeout longer by {@code nanos}, for this and all later callbacks. Thread-safe. */
  public void setTimeoutExtension(long nanos) {
    timeoutExtensionNanos = nanos;
  }

  long getTimeoutExtensionNanos() {
    return timeoutExtensionNanos;
  }

  /** Returns the bytes that the thread has allocated while it was guarded. Thread-safe. */
  long getAllocatedBytes() {
    return ResourceGuard.THREADS.getThreadAllocatedBytes(meteredThreadId) - startAllocatedBytes;
  }

  /**
   * Returns {@code allocatedBytes}. Those beyond a limit are taken for garbage, unless the heap has
   * grown by as much. Thread-safe.
   */
  long estimateRetainedBytes(long allocatedBytes) {
    return Math.clamp(
        allocatedBytes, 0, Math.max(AllocationWindow.MIN_LIMIT_BYTES, heapGrowthBytes));
  }

  long getCallbackId() {
    return callbackId.get();
  }

  /** Keeps the violation of the latest callback, and of those the most serious one. */
  synchronized void reportViolation(long id, Violation violation) {
    Report previous = report;
    if (previous == null
        || id > previous.callbackId()
        || (id == previous.callbackId()
            && !previous.violation().isConclusive()
            && !violation.isContention())) {
      report = new Report(id, violation);
      if (violation.isConclusive()) {
        violationListener.accept(violation);
      }
    }
  }

  private @Nullable Violation findViolation(long id) {
    Report latest = report;
    return latest != null && latest.callbackId() == id ? latest.violation() : null;
  }
}
