package dev.dockslip.benchmarks.overload;

import dev.dockslip.benchmarks.overload.OverloadApplication.Action;
import dev.dockslip.benchmarks.verify.Violations;
import dev.dockslip.client.Outcome;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/** One client's load. An event that is due while the client has no room is never submitted. */
final class Generator {
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final double MAX_CATCH_UP_SECONDS = 0.1;
  private static final int EVENTS_PER_TIMER = 10;
  private static final int MIN_ARGUMENT = 1000;
  private static final int MAX_ARGUMENT = 8000;

  final Channel channel;

  /** The sum of the submitted arguments, by key index. Complete once {@link #stop} returns. */
  final long[] expectedSums;

  private final SplittableRandom random;
  private final double skew;
  private final Violations violations;
  private final Thread thread;
  private final AtomicLong submittedCount = new AtomicLong();
  private final AtomicLong answeredCount = new AtomicLong();
  private volatile double eventsPerSecond;
  private volatile long maxPendingCount;

  Generator(
      Channel channel, int keyCount, double skew, SplittableRandom random, Violations violations) {
    this.channel = channel;
    this.skew = skew;
    this.random = random;
    this.violations = violations;
    expectedSums = new long[keyCount];
    thread = Thread.ofPlatform().name("generator").daemon().unstarted(this::submitEvents);
  }

  static String formatKey(int keyIndex) {
    return "key-" + keyIndex;
  }

  void start() {
    thread.start();
  }

  void setLoad(double newEventsPerSecond, long newMaxPendingCount) {
    eventsPerSecond = newEventsPerSecond;
    maxPendingCount = newMaxPendingCount;
  }

  long getAnsweredCount() {
    return answeredCount.get();
  }

  long getPendingCount() {
    return submittedCount.get() - answeredCount.get();
  }

  void stop() throws InterruptedException {
    thread.interrupt();
    thread.join();
  }

  private void submitEvents() {
    double dueCount = 0;
    for (long lastNanos = System.nanoTime(); !Thread.interrupted(); ) {
      LockSupport.parkNanos(INTERVAL_NANOS);
      long nowNanos = System.nanoTime();
      double rate = eventsPerSecond;
      dueCount =
          Math.min(dueCount + rate * (nowNanos - lastNanos) / 1e9, 1 + rate * MAX_CATCH_UP_SECONDS);
      lastNanos = nowNanos;
      while (dueCount >= 1
          && rate == eventsPerSecond
          && getPendingCount() < maxPendingCount
          && !thread.isInterrupted()
          && trySubmitEvent()) {
        dueCount--;
      }
    }
  }

  private boolean trySubmitEvent() {
    int keyIndex = (int) (expectedSums.length * Math.pow(random.nextDouble(), skew));
    int argument = random.nextInt(MIN_ARGUMENT, MAX_ARGUMENT);
    Action action = random.nextInt(EVENTS_PER_TIMER) == 0 ? Action.ADD_AND_REMIND : Action.ADD;
    var outcome = channel.trySubmit(action.createSubmission(formatKey(keyIndex), argument));
    if (outcome.isPresent()) {
      expectedSums[keyIndex] += argument;
      submittedCount.incrementAndGet();
      var _ = outcome.get().thenAccept(this::recordOutcome);
    }
    return outcome.isPresent();
  }

  private void recordOutcome(Outcome outcome) {
    if (outcome.status() != Outcome.Status.PROCESSED
        && outcome.status() != Outcome.Status.ACCEPTED) {
      violations.add("an event had the outcome " + outcome);
    }
    answeredCount.incrementAndGet();
  }
}
