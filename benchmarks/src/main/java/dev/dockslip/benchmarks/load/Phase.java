package dev.dockslip.benchmarks.load;

import dev.dockslip.benchmarks.workload.Workload;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;
import org.HdrHistogram.AtomicHistogram;
import org.HdrHistogram.Histogram;

/**
 * A stretch of consecutive events on one schedule, and their latencies. Events that are due during
 * the warm-up are sent and verified but not measured. Thread-safe.
 */
final class Phase {
  static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_LATENCY_MICROS = TimeUnit.HOURS.toMicros(1);

  final int firstSequence;
  final Schedule schedule;
  final LongAdder acknowledgedCount = new LongAdder();
  final LongAdder emitCount = new LongAdder();

  /** The reminders of sent events that have not fired yet. */
  final LongAdder pendingReminderCount = new LongAdder();

  /** Commit latencies, by the window in which the event was due. */
  final List<Histogram> commitMicrosByWindow;

  final Histogram callFreeCommitMicros = createHistogram();

  /** The longest call-free latency, by the second in which the event was due. */
  final AtomicLongArray callFreeMaxMicrosBySecond;

  final Histogram hubCommitMicros = createHistogram();
  final Histogram emitMicros = createHistogram();
  final Histogram timerLatenessMicros = createHistogram();

  /** How late events reached the producer, through the generator's own delays or backpressure. */
  final Histogram sendDelayMicros = createHistogram();

  private final long warmUpNanos;
  private final long measuredNanos;
  private final long startNanos;

  Phase(int firstSequence, Schedule schedule, long warmUpNanos, long measuredNanos) {
    this.firstSequence = firstSequence;
    this.schedule = schedule;
    this.warmUpNanos = warmUpNanos;
    this.measuredNanos = measuredNanos;
    commitMicrosByWindow =
        Stream.generate(Phase::createHistogram)
            .limit(Math.ceilDiv(measuredNanos, WINDOW_NANOS))
            .toList();
    callFreeMaxMicrosBySecond =
        new AtomicLongArray((int) Math.ceilDiv(measuredNanos, SECOND_NANOS));
    startNanos = System.nanoTime();
  }

  long getElapsedNanos() {
    return System.nanoTime() - startNanos;
  }

  void recordSend(int sequence) {
    long dueNanos = getDueNanos(sequence);
    if (isMeasured(dueNanos)) {
      sendDelayMicros.recordValue(measureMicrosSince(dueNanos));
    }
  }

  void recordAcknowledgement(int sequence, boolean isCallFree, boolean isHub) {
    long dueNanos = getDueNanos(sequence);
    if (isMeasured(dueNanos)) {
      long micros = measureMicrosSince(dueNanos);
      commitMicrosByWindow
          .get((int) ((dueNanos - warmUpNanos - 1) / WINDOW_NANOS))
          .recordValue(micros);
      if (isHub) {
        hubCommitMicros.recordValue(micros);
      }
      if (isCallFree) {
        callFreeCommitMicros.recordValue(micros);
        int second = (int) ((dueNanos - warmUpNanos - 1) / SECOND_NANOS);
        if (micros > callFreeMaxMicrosBySecond.get(second)) {
          callFreeMaxMicrosBySecond.accumulateAndGet(second, micros, Math::max);
        }
      }
    }
    acknowledgedCount.increment();
  }

  void recordEmit(int sequence) {
    long dueNanos = getDueNanos(sequence);
    if (isMeasured(dueNanos)) {
      emitMicros.recordValue(measureMicrosSince(dueNanos));
    }
    emitCount.increment();
  }

  void recordReminder(int sequence) {
    long dueNanos = getDueNanos(sequence);
    if (isMeasured(dueNanos)) {
      timerLatenessMicros.recordValue(
          measureMicrosSince(dueNanos + Workload.REMINDER_DELAY.toNanos()));
    }
    pendingReminderCount.decrement();
  }

  void recordFiring(Duration lateness) {
    long dueNanos = getElapsedNanos() - lateness.toNanos();
    if (isMeasured(dueNanos) && dueNanos - warmUpNanos <= measuredNanos) {
      timerLatenessMicros.recordValue(measureMicrosSince(dueNanos));
    }
  }

  private long getDueNanos(int sequence) {
    return schedule.getDueNanos(sequence - firstSequence);
  }

  private boolean isMeasured(long dueNanos) {
    return dueNanos > warmUpNanos;
  }

  private long measureMicrosSince(long dueNanos) {
    return Math.clamp((getElapsedNanos() - dueNanos) / 1_000, 0, MAX_LATENCY_MICROS);
  }

  static Histogram createHistogram() {
    return new AtomicHistogram(MAX_LATENCY_MICROS, 3);
  }
}
