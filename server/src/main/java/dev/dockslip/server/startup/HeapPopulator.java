package dev.dockslip.server.startup;

import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandleProxies;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.LoggerFactory;

/**
 * Has Linux allocate the heap's pages while the node starts. The first access to a page is slow
 * enough on a virtual machine to stall a node under load, and {@code -XX:+AlwaysPreTouch} delays
 * the whole start by it. See journal/startup.md.
 */
public final class HeapPopulator {
  private static final String PROPERTY = "dockslip.populate-heap";
  private static final Path MAPS_FILE = Path.of("/proc/self/maps");
  private static final Pattern ANONYMOUS_MAPPING =
      Pattern.compile("(\\p{XDigit}+)-(\\p{XDigit}+) rw-p 0+ 00:00 0 *");

  /** Faults pages in without changing their contents, so any address is safe. Linux 5.14. */
  private static final int MADV_POPULATE_WRITE = 23;

  /** A huge page. A longer call would block the other threads' changes of the address space. */
  private static final long CHUNK_BYTES = 2 << 20;

  /** The C function. */
  public interface Madvise {
    int advise(long address, long byteCount, int advice);
  }

  record Mapping(long startAddress, long endAddress) {
    long getByteCount() {
      return endAddress - startAddress;
    }
  }

  private HeapPopulator() {}

  /** Starts in the background, if the system property is set and this is Linux. */
  public static void startIfRequested() {
    if (Boolean.getBoolean(PROPERTY) && Files.exists(MAPS_FILE)) {
      startThread(HeapPopulator::populateHeap);
    }
  }

  /**
   * Returns the largest anonymous mapping of {@code lines}, unless it is too small for the heap.
   */
  static Optional<Mapping> findHeap(List<String> lines, long heapBytes) {
    return lines.stream()
        .map(ANONYMOUS_MAPPING::matcher)
        .filter(Matcher::matches)
        .map(
            match ->
                new Mapping(
                    Long.parseUnsignedLong(match.group(1), 16),
                    Long.parseUnsignedLong(match.group(2), 16)))
        .max(Comparator.comparingLong(Mapping::getByteCount))
        .filter(mapping -> mapping.getByteCount() >= heapBytes / 2);
  }

  private static void populateHeap() {
    try {
      List<String> lines = Files.readAllLines(MAPS_FILE, StandardCharsets.ISO_8859_1);
      Mapping heap =
          findHeap(lines, Runtime.getRuntime().totalMemory())
              .orElseThrow(() -> new IOException(MAPS_FILE + " does not show the heap"));
      Madvise madvise = linkMadvise();
      if (madvise.advise(heap.startAddress(), CHUNK_BYTES, MADV_POPULATE_WRITE) != 0) {
        throw new IOException("madvise failed; it needs Linux 5.14");
      }
      AtomicLong nextChunk = new AtomicLong();
      // The rest of a start is mostly serial, and other nodes may share the cores.
      int threadCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4);
      for (int count = 0; count < threadCount; count++) {
        startThread(() -> populateChunks(heap, nextChunk, madvise));
      }
    } catch (IOException failure) {
      LoggerFactory.getLogger(HeapPopulator.class)
          .warn(
              "Cannot populate the heap: {}. Add the JVM option -XX:+AlwaysPreTouch",
              failure.getMessage());
    }
  }

  /** G1 takes young regions from the heap's end, and old ones from its start. */
  private static void populateChunks(Mapping heap, AtomicLong nextChunk, Madvise madvise) {
    long chunkCount = heap.getByteCount() / CHUNK_BYTES;
    for (long chunk; (chunk = nextChunk.getAndIncrement()) < chunkCount; ) {
      long index = chunk % 2 == 0 ? chunkCount - 1 - chunk / 2 : chunk / 2;
      var _ =
          madvise.advise(
              heap.startAddress() + index * CHUNK_BYTES, CHUNK_BYTES, MADV_POPULATE_WRITE);
    }
  }

  @SuppressWarnings("restricted")
  private static Madvise linkMadvise() {
    Linker linker = Linker.nativeLinker();
    MethodHandle handle =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("madvise"),
            FunctionDescriptor.of(
                ValueLayout.JAVA_INT,
                ValueLayout.JAVA_LONG,
                ValueLayout.JAVA_LONG,
                ValueLayout.JAVA_INT));
    return MethodHandleProxies.asInterfaceInstance(Madvise.class, handle);
  }

  private static void startThread(Runnable task) {
    Thread.ofPlatform().name("heap-populator").daemon().start(task);
  }
}
