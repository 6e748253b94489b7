package dev.dockslip.engine.partition;

import dev.dockslip.engine.scheduler.CreditIssuer;
import dev.dockslip.engine.spi.HandlerRun;
import dev.dockslip.protocol.message.Response;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Counts a partition's handler runs, and estimates its hottest keys from a sample, which thins from
 * every run to one in about 32 as the rate grows. Keys are counted by the Misra-Gries algorithm, in
 * bounded space. It also averages the commit latency, and samples whether a worker thread runs the
 * partition.
 */
public final class LoadSampler {
  private static final int MEAN_STRIDE = 32;
  private static final int RUNS_PER_STRIDE_INCREMENT = 64;
  private static final int MAX_COUNTED_KEYS = 128;
  private static final int MAX_HOT_KEYS = 3;

  /** Fewer samples of a key are likely to be chance. */
  private static final int MIN_HOT_KEY_SAMPLES = 4;

  private static final int MIN_HOT_KEY_RUNS = 16;

  /** The latency of fewer runs is mostly noise, unless it is that of a saturated partition. */
  private static final int MIN_LATENCY_RUN_COUNT = 100;

  private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** The load during the last complete window. */
  public record Load(
      double runsPerSecond,
      long commitLatencyMicros,
      List<Response.HotKey> hotKeys,
      double busyShare) {
    public static final Load NONE = new Load(0, 0, List.of(), 0);
  }

  /** Varies the stride, so that a periodic order of keys does not bias the sample. */
  private final SplittableRandom random = new SplittableRandom(0);

  private final Map<List<String>, Integer> sampleCounts = new LinkedHashMap<>();
  private final AtomicLong totalRunCount = new AtomicLong();
  private int runsUntilSample = 1;
  private long lastSampleRunCount;
  private long windowStartRunCount;
  private long previousWindowRunCount;
  private long commitCount;
  private long totalCommitNanos;
  private int tickCount;
  private int busyTickCount;
  private long windowStartNanos;
  private Load load = Load.NONE;

  LoadSampler(long nowNanos) {
    windowStartNanos = nowNanos;
  }

  /** Counts a run. Called by one worker thread at a time. */
  void countRun(HandlerRun run) {
    totalRunCount.setRelease(totalRunCount.getPlain() + 1);
    if (--runsUntilSample == 0) {
      addSample(List.of(run.getKeyType(), run.getKey()));
    }
  }

  synchronized void addCommitLatency(long nanos) {
    commitCount++;
    totalCommitNanos += nanos;
  }

  /** Ends the window if that is due. Called on the event loop. */
  void tick(long nowNanos, boolean isBusy) {
    tickCount++;
    busyTickCount += isBusy ? 1 : 0;
    if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
      endWindow((nowNanos - windowStartNanos) / 1e9);
      windowStartNanos = nowNanos;
    }
  }

  /** Called on the event loop. */
  Load getLoad() {
    return load;
  }

  private synchronized void addSample(List<String> key) {
    runsUntilSample = random.nextInt(1, 2 * getMeanStride());
    // A sample stands for the window's runs since the previous one, so no key exceeds the total.
    long runCount = totalRunCount.get();
    int weight = (int) (runCount - Math.max(lastSampleRunCount, windowStartRunCount));
    lastSampleRunCount = runCount;
    sampleCounts.merge(key, weight, Integer::sum);
    if (sampleCounts.size() > MAX_COUNTED_KEYS) {
      sampleCounts.replaceAll((_, count) -> count - weight);
      sampleCounts.values().removeIf(count -> count <= 0);
    }
  }

  private int getMeanStride() {
    long runCount = Math.max(totalRunCount.get() - windowStartRunCount, previousWindowRunCount);
    return Math.clamp(runCount / RUNS_PER_STRIDE_INCREMENT, 1, MEAN_STRIDE);
  }

  private synchronized void endWindow(double seconds) {
    int minRunCount = Math.max(MIN_HOT_KEY_RUNS, MIN_HOT_KEY_SAMPLES * getMeanStride());
    List<Response.HotKey> hotKeys =
        sampleCounts.entrySet().stream()
            .filter(entry -> entry.getValue() >= minRunCount)
            .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
            .limit(MAX_HOT_KEYS)
            .map(
                entry ->
                    new Response.HotKey(
                        entry.getKey().getFirst(),
                        entry.getKey().getLast(),
                        Math.round(entry.getValue() / seconds)))
            .toList();
    long runCount = totalRunCount.get() - windowStartRunCount;
    long meanCommitNanos = commitCount == 0 ? 0 : totalCommitNanos / commitCount;
    long commitLatencyMicros =
        runCount < MIN_LATENCY_RUN_COUNT && meanCommitNanos < CreditIssuer.SATURATED_LATENCY_NANOS
            ? 0
            : TimeUnit.NANOSECONDS.toMicros(meanCommitNanos);
    load =
        new Load(
            (double) runCount / seconds,
            commitLatencyMicros,
            hotKeys,
            (double) busyTickCount / tickCount);
    tickCount = 0;
    busyTickCount = 0;
    commitCount = 0;
    totalCommitNanos = 0;
    previousWindowRunCount = runCount;
    windowStartRunCount += runCount;
    sampleCounts.clear();
  }
}
