package dev.dockslip.server.scheduling;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** A platform thread as the kernel sees it. The JVM reports all native code as runnable. */
final class KernelThread {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final ThreadLocal<KernelThread> CURRENT =
      ThreadLocal.withInitial(KernelThread::new);

  private final Thread thread = Thread.currentThread();
  private final @Nullable Path statFile = findStatFile();

  /** The CPU time at which the thread was last found blocked in native code. */
  private volatile long blockedCpuNanos = Long.MIN_VALUE;

  private KernelThread() {}

  static KernelThread getCurrent() {
    return CURRENT.get();
  }

  long getCpuNanos() {
    return THREADS.getThreadCpuTime(thread.threadId());
  }

  /**
   * Returns whether the thread needs no core. Without procfs, all native code counts as blocked.
   */
  boolean isBlocked() {
    if (thread.getState() != Thread.State.RUNNABLE) {
      return true;
    }
    long cpuNanos = getCpuNanos();
    if (cpuNanos != blockedCpuNanos) {
      ThreadInfo info = THREADS.getThreadInfo(thread.threadId());
      if (info == null || !info.isInNative() || isRunnableInKernel()) {
        return false;
      }
      blockedCpuNanos = cpuNanos;
    }
    return true;
  }

  private boolean isRunnableInKernel() {
    if (statFile == null) {
      return false;
    }
    try {
      String fields = Files.readString(statFile, ISO_8859_1);
      // The state follows the thread's name, which is in parentheses.
      return fields.startsWith(") R", fields.lastIndexOf(')'));
    } catch (IOException _) {
      return false;
    }
  }

  private static @Nullable Path findStatFile() {
    try {
      return Path.of("/proc/thread-self/stat").toRealPath();
    } catch (IOException _) {
      return null;
    }
  }
}
