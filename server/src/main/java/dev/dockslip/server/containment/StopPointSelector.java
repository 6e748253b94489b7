package dev.dockslip.server.containment;

import static dev.dockslip.server.containment.ResourceGuard.THREADS;

import java.lang.StackWalker.StackFrame;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Chooses the poll at which a thread gets its error. It prefers the outermost poll that recurs,
 * which is between two iterations of the loop at fault, where no resource is half acquired or half
 * released. A thread that only cleans up and returns gets no error. Used by the stopped thread.
 */
final class StopPointSelector {
  // A thread has made one unit of progress once it reaches any of these amounts.
  private static final int UNIT_POLL_COUNT = 1000;
  private static final int UNIT_BYTES = 256 << 10;
  private static final long UNIT_CPU_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** The units after which any poll is used, as in a recursion or an inner loop without an end. */
  private static final int MAX_UNIT_COUNT = 16;

  /** How much further a thread may progress while a method {@code close} is on its stack. */
  private static final int CLOSE_FACTOR = 16;

  private static final long NO_THREAD = 0;
  private static final Set<String> CLOSE_METHOD_NAMES = Set.of("close", "unlock", "release");
  private static final StackWalker WALKER =
      StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

  /** What counts as progress. */
  enum Trigger {
    /** Polls, CPU time and allocation. */
    ANY_WORK,

    ALLOCATION,

    /** Allocation, but a first poll at the end of a loop is used at once. */
    FIRST_LOOP
  }

  private record Site(int depth, Class<?> type, String methodName, int bytecodeIndex) {}

  private final Trigger trigger;

  /** The {@link #stopCount} at the first poll of each site at {@link #minDepth}. */
  private final Map<Site, Integer> outermostSites = new HashMap<>();

  private final Set<Site> usedSites = new HashSet<>();
  private int minDepth = Integer.MAX_VALUE;
  private int stopCount;

  /** The platform thread whose counters are those of the stopped thread, if there is one. */
  private long meteredThreadId = NO_THREAD;

  // Since the first poll after the previous stop.
  private int pollCount;
  private long startCpuNanos;
  private long allocatedBytes;
  private long bytesAfterPoll;

  StopPointSelector(Trigger trigger) {
    this.trigger = trigger;
  }

  /** Returns whether the poll that calls this must throw. */
  boolean isStopPoint() {
    if (pollCount++ == 0) {
      meteredThreadId = findMeteredThreadId();
      startCpuNanos = readCpuNanos();
      allocatedBytes = 0;
    } else {
      allocatedBytes += readAllocatedBytes() - bytesAfterPoll;
    }
    boolean isStopPoint =
        selectSite(WALKER.walk(frames -> frames.dropWhile(StopPointSelector::isHook).toList()));
    if (isStopPoint) {
      stopCount++;
      pollCount = 0;
    }
    bytesAfterPoll = readAllocatedBytes(); // Omits what the stack walk has allocated.
    return isStopPoint;
  }

  private boolean selectSite(List<StackFrame> frames) {
    // A class whose initializer has thrown is unusable for every key, until the JVM restarts.
    if (frames.stream().anyMatch(ClassInitializers::isProtectedInitializer)) {
      return false;
    }
    StackFrame top = frames.getFirst();
    Site site =
        new Site(
            frames.size(), top.getDeclaringClass(), top.getMethodName(), top.getByteCodeIndex());
    if (site.depth() < minDepth) {
      minDepth = site.depth();
      outermostSites.clear();
    }
    Integer firstStopCount =
        site.depth() == minDepth ? outermostSites.putIfAbsent(site, stopCount) : null;
    boolean isClosing =
        frames.stream().anyMatch(frame -> CLOSE_METHOD_NAMES.contains(frame.getMethodName()));
    long unitCount = countProgressUnits() / (isClosing ? CLOSE_FACTOR : 1);
    boolean hasCaughtError =
        usedSites.contains(site) || (firstStopCount != null && firstStopCount < stopCount);
    boolean isFirstLoop = stopCount == 0 && site.bytecodeIndex() > 0 && !isClosing;
    if (hasCaughtError
        || (trigger == Trigger.FIRST_LOOP && isFirstLoop)
        || unitCount >= (firstStopCount != null ? 1 : MAX_UNIT_COUNT)) {
      usedSites.add(site);
      return true;
    }
    return false;
  }

  private long countProgressUnits() {
    long unitCount = allocatedBytes / UNIT_BYTES;
    if (meteredThreadId == NO_THREAD && allocatedBytes < HeapReserve.BYTE_COUNT / 2) {
      // The bytes may be those of other threads, so the thread must also keep polling.
      unitCount = Math.min(unitCount, pollCount / MAX_UNIT_COUNT);
    }
    if (trigger != Trigger.ANY_WORK) {
      return unitCount;
    }
    long cpuNanos = readCpuNanos() - startCpuNanos;
    return Math.max(unitCount, Math.max(pollCount / UNIT_POLL_COUNT, cpuNanos / UNIT_CPU_NANOS));
  }

  private static long findMeteredThreadId() {
    GuardedThread guarded = GuardedThread.findCurrent();
    if (guarded != null) {
      return guarded.meteredThreadId;
    }
    return Thread.currentThread().isVirtual() ? NO_THREAD : Thread.currentThread().threadId();
  }

  private long readCpuNanos() {
    return meteredThreadId == NO_THREAD ? 0 : THREADS.getThreadCpuTime(meteredThreadId);
  }

  /** The JVM does not count the bytes of a virtual thread, so those of all threads bound them. */
  private long readAllocatedBytes() {
    return meteredThreadId == NO_THREAD
        ? THREADS.getTotalThreadAllocatedBytes()
        : THREADS.getThreadAllocatedBytes(meteredThreadId);
  }

  private static boolean isHook(StackFrame frame) {
    Class<?> type = frame.getDeclaringClass();
    return type == StopPointSelector.class
        || type == StopRequest.class
        || type == ExhaustionStop.class
        || type == ApplicationHooks.class;
  }
}
