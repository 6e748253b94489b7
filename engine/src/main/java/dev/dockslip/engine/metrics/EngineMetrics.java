package dev.dockslip.engine.metrics;

import dev.dockslip.protocol.message.ErrorCode;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.LongConsumer;

/** What the partitions of one node have done since it started. Thread-safe. */
public final class EngineMetrics {
  private final AtomicLongArray invocationCounts =
      new AtomicLongArray(InvocationKind.values().length);
  private final AtomicLongArray refusalCounts = new AtomicLongArray(ErrorCode.values().length);
  private final AtomicLong deadLetterCount = new AtomicLong();
  private final AtomicLong failedRunCount = new AtomicLong();
  private final Map<Integer, LeaderSample> leaderSamples = new ConcurrentHashMap<>();
  private volatile LongConsumer commitLatencyListener = _ -> {};

  /** Sets what receives the nanoseconds of each {@link #recordCommitLatency}. It must not block. */
  public void setCommitLatencyListener(LongConsumer listener) {
    commitLatencyListener = listener;
  }

  /** Records the time from the arrival of a batch or single event until it was durable. */
  public void recordCommitLatency(long nanos) {
    commitLatencyListener.accept(nanos);
  }

  public void addInvocations(InvocationKind kind, long count) {
    invocationCounts.addAndGet(kind.ordinal(), count);
  }

  /** Returns the committed invocation records, including failure records. */
  public long getInvocationCount(InvocationKind kind) {
    return invocationCounts.get(kind.ordinal());
  }

  public void countRefusal(ErrorCode code) {
    refusalCounts.incrementAndGet(code.ordinal());
  }

  public long getRefusalCount(ErrorCode code) {
    return refusalCounts.get(code.ordinal());
  }

  public void countDeadLetter() {
    deadLetterCount.incrementAndGet();
  }

  public long getDeadLetterCount() {
    return deadLetterCount.get();
  }

  public void countFailedRun() {
    failedRunCount.incrementAndGet();
  }

  /** Returns the runs of handlers that threw or timed out, whether or not a retry succeeded. */
  public long getFailedRunCount() {
    return failedRunCount.get();
  }

  public void putLeaderSample(LeaderSample sample) {
    leaderSamples.put(sample.partition(), sample);
  }

  public void removeLeaderSample(int partition) {
    leaderSamples.remove(partition);
  }

  /** Returns one sample for each partition that this node leads. */
  public List<LeaderSample> getLeaderSamples() {
    return List.copyOf(leaderSamples.values());
  }
}
