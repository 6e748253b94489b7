package dev.dockslip.engine.replay;

import dev.dockslip.engine.invocation.Invocation;
import dev.dockslip.engine.invocation.InvocationEnvironment;
import dev.dockslip.engine.journal.DecodedEntry;
import dev.dockslip.engine.journal.EntryCursor;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.PartitionHeader;
import dev.dockslip.engine.key.RowDictionary;
import dev.dockslip.engine.spi.HandlerRun;
import dev.dockslip.engine.spi.PartitionWorker;
import dev.dockslip.engine.spi.WorkerScheduler;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.storage.state.RowCache;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repeats a sample of the other nodes' invocations and drops the results, so that the JVM has
 * loaded and compiled the application's code before this node leads. See journal/startup.md.
 *
 * <p>An input that endangers a node does not spread: only successful invocations are repeated, on
 * the state that they had, under the usual guards, and on a node that leads nothing. They must also
 * be newer than the process, so a restart never meets the same one again. Thread-safe.
 */
public final class HandlerWarmUp implements PartitionWorker {
  private static final Logger LOGGER = LoggerFactory.getLogger(HandlerWarmUp.class);

  /** With less traffic than this, even interpreted code keeps up. */
  private static final int MIN_RECORD_COUNT = 10_000;

  /**
   * Reaches the optimizing compiler's threshold for the paths that a twentieth of the runs take.
   */
  private static final int MAX_RUN_COUNT = 100_000;

  private static final int MAX_QUEUED_RUN_COUNT = 512;
  private static final int MAX_VALUE_ROW_COUNT = 32;

  private final Supplier<@Nullable InvocationEnvironment> environmentSupplier;
  private final Queue<WarmUpRun> queuedRuns = new ArrayBlockingQueue<>(MAX_QUEUED_RUN_COUNT);

  /** What handlers have read after a main row's key. Applications do not declare their values. */
  private final List<byte[]> valueRowSuffixes = new CopyOnWriteArrayList<>();

  private final AtomicLong recordCount = new AtomicLong();
  private volatile Runnable wakeAction = () -> {};
  private volatile long startTime;
  private volatile boolean isActive;
  private boolean isRunOpen;
  private boolean isRunDetached;
  private int runCount;

  /** {@code environmentSupplier} returns null while the node cannot run the active application. */
  public HandlerWarmUp(Supplier<@Nullable InvocationEnvironment> environmentSupplier) {
    this.environmentSupplier = environmentSupplier;
  }

  /** Starts to repeat the invocations from {@code nowMillis} on. */
  public void start(WorkerScheduler scheduler, long nowMillis) {
    wakeAction = scheduler.register(this);
    startTime = nowMillis;
    isActive = true;
  }

  /** Ends the warm-up for good, so that it never competes with or endangers a leader. */
  public void onLeadership() {
    if (isActive) {
      stop("the node leads a partition");
    }
  }

  /** Takes samples from {@code entry}. {@code rows} must reflect exactly the preceding entries. */
  public void sampleEntry(DecodedEntry entry, RowCache rows) {
    InvocationEnvironment environment = isActive ? environmentSupplier.get() : null;
    if (environment == null || queuedRuns.size() > MAX_QUEUED_RUN_COUNT / 2) {
      return;
    }
    List<WarmUpRun.Sample> samples = selectSamples(entry);
    if (samples.isEmpty()) {
      return;
    }
    var partitionEnvironment =
        new InvocationEnvironment(
            environment.clusterId(),
            PartitionHeader.load(rows).firstInvocationTime,
            environment.application(),
            KeyReplay.NO_WATCHERS);
    RowDictionary dictionary = RowDictionary.load(rows);
    for (WarmUpRun.Sample sample : samples) {
      WarmUpRun run = new WarmUpRun(partitionEnvironment, dictionary, sample, () -> isActive);
      if (run.copyRows(rows, valueRowSuffixes) && !queuedRuns.offer(run)) {
        break;
      }
    }
    wakeAction.run();
  }

  @Override
  public synchronized @Nullable HandlerRun poll() {
    WarmUpRun run = isActive && !isRunOpen ? queuedRuns.poll() : null;
    isRunOpen |= run != null;
    return run;
  }

  @Override
  public synchronized void detach(HandlerRun run) {
    isRunDetached = isRunOpen;
  }

  @Override
  public synchronized void complete(HandlerRun run) {
    WarmUpRun warmUpRun = (WarmUpRun) run;
    byte[] suffix = warmUpRun.findMissingValueSuffix();
    if (suffix != null
        && valueRowSuffixes.size() < MAX_VALUE_ROW_COUNT
        && valueRowSuffixes.stream().noneMatch(known -> Arrays.equals(known, suffix))) {
      valueRowSuffixes.add(suffix);
    }
    runCount++;
    if (warmUpRun.hasViolation()) {
      stop("the handler of key type '%s' has violated a limit".formatted(run.getKeyType()));
    } else if (runCount == MAX_RUN_COUNT) {
      stop("it is complete");
    }
    isRunOpen = false;
    if (isRunDetached) {
      isRunDetached = false;
      wakeAction.run();
    }
  }

  @Override
  public boolean isReadingState(long threadId) {
    return false;
  }

  private synchronized void stop(String reason) {
    if (isActive && runCount > 0) {
      LOGGER.info("The warm-up of the handlers ends after {} runs, because {}", runCount, reason);
    }
    isActive = false;
    queuedRuns.clear();
  }

  /** Only a key's first record in an entry starts from the stored rows. */
  private List<WarmUpRun.Sample> selectSamples(DecodedEntry entry) {
    List<WarmUpRun.Sample> samples = new ArrayList<>();
    Set<KeyId> keyIds = new HashSet<>();
    for (EntryCursor cursor = entry.openCursor();
        samples.size() < MAX_QUEUED_RUN_COUNT / 2 && cursor.advance(); ) {
      if (!cursor.isRecordStart()) {
        continue;
      }
      ByteReader description = cursor.readValue();
      int startOffset = description.getOffset();
      KeyId keyId = KeyId.readFrom(description);
      description.readVarint(); // The index of the key's previous record.
      Invocation invocation = Invocation.readFrom(description);
      if (invocation.time() < startTime) {
        break;
      }
      boolean hasSucceeded = description.readString().isEmpty() && invocation.failureCount() == 0;
      if (keyIds.add(keyId)
          && recordCount.incrementAndGet() > MIN_RECORD_COUNT
          && hasSucceeded
          && !invocation.redriven()
          && description.getOffset() - startOffset <= WarmUpRun.MAX_BYTES) {
        samples.add(new WarmUpRun.Sample(keyId, invocation));
      }
    }
    return samples;
  }
}
