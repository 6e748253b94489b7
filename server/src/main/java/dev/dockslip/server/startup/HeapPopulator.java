package dev.dockslip.server.startup;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.lang.management.ManagementFactory;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.management.JMException;
import javax.management.ObjectName;
import org.slf4j.LoggerFactory;

/**
 * Has the OS allocate the heap's pages while the node starts. The first access to a page is slow
 * enough on a virtual machine to stall a node under load, and {@code -XX:+AlwaysPreTouch} delays
 * the whole start by it.
 *
 * <p>One thread adds 0 to a word of each page, atomically, so no concurrent write is lost. {@code
 * madvise} would hold the lock of the address space, for which every {@code mmap} waits. See
 * journal/startup.md.
 */
public final class HeapPopulator {
  private static final String PROPERTY = "dockslip.populate-heap";

  /** The output of {@code GC.heap_info} for a G1 heap whose whole range is committed. */
  private static final Pattern COMMITTED_HEAP =
      Pattern.compile(
          "garbage-first heap +total reserved (\\d+)K, committed \\1K, used \\d+K"
              + " \\[0x(\\p{XDigit}+), 0x(\\p{XDigit}+)\\)");

  private static final VarHandle WORD = ValueLayout.JAVA_INT.varHandle();
  private static final long MIN_PAGE_BYTES = 4 << 10;

  /** A huge page, and a divisor of the size of a G1 heap. */
  private static final long CHUNK_BYTES = 2 << 20;

  private HeapPopulator() {}

  /** Starts in the background, if the system property is set. */
  public static void startIfRequested() {
    if (Boolean.getBoolean(PROPERTY)) {
      Thread.ofPlatform().name("heap-populator").daemon().start(HeapPopulator::populateHeap);
    }
  }

  /** Returns the heap of {@code heapInfo}, unless an access to some part of it would crash. */
  @SuppressWarnings("restricted")
  static Optional<MemorySegment> findCommittedHeap(String heapInfo) {
    Matcher match = COMMITTED_HEAP.matcher(heapInfo);
    if (!match.find()) {
      return Optional.empty();
    }
    long startAddress = Long.parseUnsignedLong(match.group(2), 16);
    long endAddress = Long.parseUnsignedLong(match.group(3), 16);
    return Optional.of(
        MemorySegment.ofAddress(startAddress).reinterpret(endAddress - startAddress));
  }

  static String readHeapInfo() {
    try {
      ObjectName commands = new ObjectName("com.sun.management:type=DiagnosticCommand");
      return (String)
          ManagementFactory.getPlatformMBeanServer().invoke(commands, "gcHeapInfo", null, null);
    } catch (JMException failure) {
      throw new IllegalStateException("the diagnostic command GC.heap_info failed", failure);
    }
  }

  /** G1 takes young regions from the heap's end, and old ones from its start. */
  static void touchPages(MemorySegment heap) {
    long chunkCount = heap.byteSize() / CHUNK_BYTES;
    for (long chunk = 0; chunk < chunkCount; chunk++) {
      long index = chunk % 2 == 0 ? chunkCount - 1 - chunk / 2 : chunk / 2;
      for (long offset = 0; offset < CHUNK_BYTES; offset += MIN_PAGE_BYTES) {
        var _ = (int) WORD.getAndAdd(heap, index * CHUNK_BYTES + offset, 0);
      }
    }
  }

  private static void populateHeap() {
    Optional<MemorySegment> heap =
        canHeapShrink() ? Optional.empty() : findCommittedHeap(readHeapInfo());
    heap.ifPresentOrElse(
        HeapPopulator::touchPages,
        () ->
            LoggerFactory.getLogger(HeapPopulator.class)
                .warn(
                    "Cannot populate the heap, because it is not a G1 heap of fixed size. Add the JVM option -XX:+AlwaysPreTouch"));
  }

  private static boolean canHeapShrink() {
    return !ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
        .getVMOption("MaxHeapFreeRatio")
        .getValue()
        .equals("100");
  }
}
