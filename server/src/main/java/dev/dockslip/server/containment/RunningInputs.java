package dev.dockslip.server.containment;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.dockslip.protocol.message.Crash;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;

/**
 * A memory-mapped file with the hashes of the inputs that the node's threads are running. It
 * outlasts the process, and is never synced: a power loss is no input's fault.
 *
 * <p>It consists of 64-byte lines of native longs. The first has the format's magic number, the
 * {@link Cause}, and the time at which the C library's {@code exit()} ran. Each further one is a
 * {@link Slot}: input id or 0, content id, trial flag, and the monotonic time of its acquisition.
 */
public final class RunningInputs {
  /** Records nothing. */
  public static final RunningInputs DISABLED = new RunningInputs(MemorySegment.NULL);

  private static final long MAGIC = 0x4453_5255_4E53_0001L;
  private static final int CAUSE_INDEX = 1;
  private static final int EXIT_TIME_INDEX = 2;

  /** A cache line, so that threads share none. */
  private static final int LINE_BYTES = 64;

  private static final int SLOT_BYTES = 4 * Long.BYTES;

  /** Above the scheduler's limits on running and abandoned runs. */
  private static final int LINE_COUNT = 16 << 10;

  private static final int MAX_REPORTED_RUN_COUNT = 2048;
  private static final int MAX_CAUSE_DEPTH = 8;

  @SuppressWarnings("restricted")
  private static final MethodHandle MEMCPY =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("memcpy"),
              FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, JAVA_LONG));

  private static volatile RunningInputs latestOpened = DISABLED;

  /** Why the process ends. Stored by ordinal. */
  public enum Cause {
    UNKNOWN,
    /** A planned stop, or a failure that no input causes. */
    UNRELATED,
    /** An exhausted heap, or an exit that the node has not asked for. */
    SELF_INFLICTED
  }

  private final MemorySegment file;
  private final Deque<Slot> freeSlots = new ConcurrentLinkedDeque<>();
  private final AtomicInteger usedLineCount = new AtomicInteger(1);
  private Optional<Crash> previousCrash = Optional.empty();

  /** Keeps the runs in the file that the end of the process interrupts. */
  private volatile boolean isFrozen;

  private RunningInputs(MemorySegment file) {
    this.file = file;
  }

  /** Reads and empties {@code path}. The caller must hold the lock of the data directory. */
  public static RunningInputs openFile(Path path, int nodeId, long nowMillis) throws IOException {
    try (FileChannel channel = FileChannel.open(path, CREATE, READ, WRITE)) {
      int byteCount = LINE_COUNT * LINE_BYTES;
      // Allocates the blocks. A store into a hole would be fatal on a full disk.
      while (channel.size() < byteCount) {
        channel.write(ByteBuffer.allocate(byteCount - (int) channel.size()), channel.size());
      }
      // Never unmapped, because the exit handler cannot be removed.
      MemorySegment file =
          channel.map(FileChannel.MapMode.READ_WRITE, 0, byteCount, Arena.global());
      RunningInputs inputs = new RunningInputs(file);
      inputs.previousCrash = readCrash(file, nodeId, nowMillis);
      file.fill((byte) 0);
      file.setAtIndex(JAVA_LONG, 0, MAGIC);
      // Links the code now, because that needs heap.
      file.setAtIndex(JAVA_LONG, CAUSE_INDEX, Cause.UNKNOWN.ordinal());
      registerExitHandler(file.asSlice((long) EXIT_TIME_INDEX * Long.BYTES, Long.BYTES));
      latestOpened = inputs;
      return inputs;
    }
  }

  /** Returns that of the node which this process has started last. */
  public static RunningInputs getLatestOpened() {
    return latestOpened;
  }

  /** Returns the end of the previous process, if it was unplanned and inputs were running. */
  public Optional<Crash> getPreviousCrash() {
    return previousCrash;
  }

  /** Records why the process is about to end, unless a cause is known. Needs no heap. */
  public synchronized void recordCause(Cause cause) {
    if (!isFrozen && file.byteSize() > 0) {
      isFrozen = true;
      file.setAtIndex(JAVA_LONG, CAUSE_INDEX, cause.ordinal());
    }
  }

  /** Records that the node halts because of {@code failure}. */
  public void recordFailure(Throwable failure) {
    Throwable cause = failure;
    // Bounded, because causes can form a cycle.
    for (int depth = 0;
        depth < MAX_CAUSE_DEPTH && cause != null;
        depth++, cause = cause.getCause()) {
      if (cause instanceof OutOfMemoryError) {
        recordCause(Cause.SELF_INFLICTED);
      }
    }
    recordCause(Cause.UNRELATED);
  }

  /** Returns whether the file lists a run. */
  public boolean hasRun() {
    return LongStream.range(1, Math.min(usedLineCount.get(), file.byteSize() / LINE_BYTES))
        .anyMatch(line -> file.get(JAVA_LONG, line * LINE_BYTES) != 0);
  }

  /** Returns a slot for the calling thread's runs. If none is free, it records nothing. */
  public Slot acquireSlot() {
    Slot slot = freeSlots.pollFirst();
    if (slot == null) {
      long line = usedLineCount.getAndUpdate(count -> Math.min(count + 1, LINE_COUNT));
      slot = new Slot(line * LINE_BYTES < file.byteSize() ? file.address() + line * LINE_BYTES : 0);
    }
    slot.buffer.setAtIndex(JAVA_LONG, 3, System.nanoTime());
    return slot;
  }

  private static Optional<Crash> readCrash(MemorySegment file, int nodeId, long nowMillis) {
    long cause = file.getAtIndex(JAVA_LONG, CAUSE_INDEX);
    if (file.getAtIndex(JAVA_LONG, 0) != MAGIC || cause == Cause.UNRELATED.ordinal()) {
      return Optional.empty();
    }
    boolean isSelfInflicted =
        cause == Cause.SELF_INFLICTED.ordinal() || file.getAtIndex(JAVA_LONG, EXIT_TIME_INDEX) != 0;
    Set<Long> inputIds = new HashSet<>();
    List<Crash.Run> runs =
        file.asSlice(LINE_BYTES)
            .elements(MemoryLayout.sequenceLayout(LINE_BYTES / Long.BYTES, JAVA_LONG))
            .filter(line -> line.getAtIndex(JAVA_LONG, 0) != 0)
            .sorted(
                Comparator.<MemorySegment>comparingLong(line -> line.getAtIndex(JAVA_LONG, 2))
                    .thenComparingLong(line -> line.getAtIndex(JAVA_LONG, 3))
                    .reversed())
            .map(
                line ->
                    new Crash.Run(
                        line.getAtIndex(JAVA_LONG, 0),
                        isSelfInflicted ? line.getAtIndex(JAVA_LONG, 1) : 0,
                        line.getAtIndex(JAVA_LONG, 2) != 0))
            .filter(run -> inputIds.add(run.inputId()))
            .limit(MAX_REPORTED_RUN_COUNT)
            .toList();
    return runs.isEmpty()
        ? Optional.empty()
        : Optional.of(new Crash(nodeId, nowMillis, isSelfInflicted, runs));
  }

  /** Has {@code exit()} call {@code time(exitTime)}, since no Java code may run at that point. */
  @SuppressWarnings("restricted")
  private static void registerExitHandler(MemorySegment exitTime) {
    Linker linker = Linker.nativeLinker();
    MemorySegment register = linker.defaultLookup().find("__cxa_atexit").orElse(null);
    if (register == null) {
      return;
    }
    try {
      var _ =
          (int)
              linker
                  .downcallHandle(
                      register, FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS, ADDRESS))
                  .invokeExact(
                      linker.defaultLookup().findOrThrow("time"), exitTime, MemorySegment.NULL);
    } catch (Throwable failure) {
      throw new LinkageError("cannot call __cxa_atexit", failure);
    }
  }

  /** One line of the file, which one thread uses at a time. */
  public final class Slot implements AutoCloseable {
    private final long address;
    private final MemorySegment buffer = Arena.ofAuto().allocate(LINE_BYTES, LINE_BYTES);

    private Slot(long address) {
      this.address = address;
    }

    public void beginRun(long inputId, long contentId, boolean isTrial) {
      buffer.setAtIndex(JAVA_LONG, 0, inputId);
      buffer.setAtIndex(JAVA_LONG, 1, contentId);
      buffer.setAtIndex(JAVA_LONG, 2, isTrial ? 1 : 0);
      copyBuffer();
    }

    public void endRun() {
      beginRun(0, 0, /* isTrial= */ false);
    }

    @Override
    public void close() {
      if (buffer.getAtIndex(JAVA_LONG, 0) != 0) {
        endRun();
      }
      if (address != 0) {
        freeSlots.addFirst(this);
      }
    }

    /**
     * The first store after a writeback can wait for the file system. In Java code, that would
     * delay a safepoint, and so every thread.
     */
    private void copyBuffer() {
      if (address == 0 || isFrozen) {
        return;
      }
      try {
        MEMCPY.invokeExact(address, buffer.address(), (long) SLOT_BYTES);
      } catch (RuntimeException | Error failure) {
        throw failure;
      } catch (Throwable failure) {
        throw new LinkageError("cannot call memcpy", failure);
      }
    }
  }
}
