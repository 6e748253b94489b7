package dev.dockslip.benchmarks.load;

import dev.dockslip.benchmarks.verify.Violations;
import dev.dockslip.benchmarks.workload.WorkloadApplication;
import dev.dockslip.client.ClientConfiguration;
import dev.dockslip.client.ConsumerSettings;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.Producer;
import dev.dockslip.client.ProducerSettings;
import java.time.Duration;
import java.util.BitSet;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/**
 * Makes one timer on each of many keys due in the same millisecond, and checks that each fires once
 * and none early.
 */
public final class TimerBurst implements AutoCloseable {
  private static final int MIN_TIMERS_SET_PER_SECOND = 100_000;
  private static final Duration FIRING_TIMEOUT = Duration.ofMinutes(2);

  private final DockslipClient client;
  private final int timerCount;
  private final Violations violations;
  private final BitSet firedIndexes = new BitSet();
  private final CountDownLatch unfiredCount;
  private volatile long dueTime;
  private volatile long lastReceiptTime;

  public TimerBurst(ClientConfiguration configuration, int timerCount, Violations violations) {
    client = DockslipClient.connect(configuration);
    this.timerCount = timerCount;
    this.violations = violations;
    unfiredCount = new CountDownLatch(timerCount);
  }

  /** Sets the timers, and returns when they are due in {@code delay}. */
  public void setTimers(Duration delay) throws InterruptedException {
    long returnTime =
        System.currentTimeMillis() + 1000L * timerCount / MIN_TIMERS_SET_PER_SECOND + 2000;
    dueTime = returnTime + delay.toMillis();
    var _ =
        client.subscribe(
            WorkloadApplication.FIRED_REMINDERS,
            ConsumerSettings.named(WorkloadApplication.SUBSCRIPTION),
            batch -> batch.emits().forEach(emit -> recordFiring(emit.value())));
    try (Producer producer = client.openProducer(ProducerSettings.named("bench-reminders"))) {
      for (int index = 0; index < timerCount; index++) {
        var _ = producer.submit(WorkloadApplication.REMINDERS, Integer.toString(index), dueTime);
      }
    }
    long remainingMillis = returnTime - System.currentTimeMillis();
    if (remainingMillis < 0) {
      throw new IllegalStateException("setting the timers ended " + -remainingMillis + " ms late");
    }
    Thread.sleep(remainingMillis);
  }

  /** Waits for the last timer's emit, and returns how long after the due time it arrived. */
  public Duration awaitDrain() throws InterruptedException {
    if (!unfiredCount.await(FIRING_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)) {
      throw new IllegalStateException(unfiredCount.getCount() + " timers have not fired");
    }
    return Duration.ofMillis(lastReceiptTime - dueTime);
  }

  @Override
  public void close() {
    client.close();
  }

  private synchronized void recordFiring(int index) {
    lastReceiptTime = System.currentTimeMillis();
    if (lastReceiptTime < dueTime) {
      violations.add("timer " + index + " fired " + (dueTime - lastReceiptTime) + " ms early");
    }
    if (firedIndexes.get(index)) {
      violations.add("timer " + index + " fired twice");
    } else {
      firedIndexes.set(index);
      unfiredCount.countDown();
    }
  }
}
