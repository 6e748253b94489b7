package dev.dockslip.server.containment;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/**
 * Keeps a quarter of the JVM's direct memory from the application, for the node's sockets and log.
 */
final class DirectMemoryLimit {
  /** How long the buffers that a collection has found unreachable may take to be freed. */
  private static final long CLEANUP_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** Other threads can use up what the first collection has freed. */
  private static final int MAX_COLLECTION_COUNT = 2;

  private static final BufferPoolMXBean POOL =
      ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
          .filter(pool -> pool.getName().equals("direct"))
          .findFirst()
          .orElseThrow();
  private static final long MAX_BYTES = readJvmLimitBytes() / 4 * 3;

  private DirectMemoryLimit() {}

  /**
   * Runs {@code allocator} once {@code byteCount} fits, if need be after a collection.
   *
   * @throws OutOfMemoryError if it does not fit
   */
  static <T> T allocateMemory(long byteCount, Supplier<T> allocator) {
    Optional<T> memory = tryAllocate(byteCount, allocator);
    for (int count = 0; memory.isEmpty() && count < MAX_COLLECTION_COUNT; count++) {
      System.gc();
      long deadlineNanos = System.nanoTime() + CLEANUP_TIMEOUT_NANOS;
      do {
        LockSupport.parkNanos(POLL_INTERVAL_NANOS);
        memory = tryAllocate(byteCount, allocator);
      } while (memory.isEmpty() && System.nanoTime() - deadlineNanos < 0);
    }
    return memory.orElseThrow(
        () ->
            new OutOfMemoryError(
                "%d further bytes of direct memory would exceed %d bytes; the rest of -XX:MaxDirectMemorySize is reserved for the node"
                    .formatted(byteCount, MAX_BYTES)));
  }

  /** Only automatic arenas count towards the JVM's limit. */
  static Arena createAutoArena() {
    Arena arena = Arena.ofAuto();
    return new Arena() {
      @Override
      public MemorySegment allocate(long byteCount, long alignmentBytes) {
        return allocateMemory(byteCount, () -> arena.allocate(byteCount, alignmentBytes));
      }

      @Override
      public MemorySegment.Scope scope() {
        return arena.scope();
      }

      @Override
      public void close() {
        arena.close();
      }
    };
  }

  /** Synchronized, so that concurrent allocations cannot exceed the limit together. */
  private static synchronized <T> Optional<T> tryAllocate(long byteCount, Supplier<T> allocator) {
    return byteCount <= Math.max(0, MAX_BYTES - POOL.getTotalCapacity())
        ? Optional.of(allocator.get())
        : Optional.empty();
  }

  private static long readJvmLimitBytes() {
    long configuredBytes =
        Long.parseLong(
            ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption("MaxDirectMemorySize")
                .getValue());
    return configuredBytes == 0 ? Runtime.getRuntime().maxMemory() : configuredBytes;
  }
}
