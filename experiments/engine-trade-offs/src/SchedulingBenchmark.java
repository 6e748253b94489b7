package dev.dockslip.experiments;

import dev.dockslip.benchmarks.workload.Workload;
import dev.dockslip.protocol.message.Input;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Measures one {@link KeyScheduler}: process CPU per event, and heap per waiting key. */
public final class SchedulingBenchmark {
  private static final int EVENT_COUNT = 256_000;
  private static final int WAITING_KEY_COUNT = 100_000;
  private static final int LARGE_BATCH_SIZE = 256;

  /** The argument is {@code inline}, {@code virtual} or {@code virtual-one-carrier}. */
  public static void main(String[] arguments) {
    String name = arguments[0];
    if (name.equals("virtual-one-carrier")) {
      System.setProperty("jdk.virtualThreadScheduler.parallelism", "1");
    }
    Supplier<KeyScheduler> factory =
        name.equals("inline") ? KeyScheduler.Inline::new : KeyScheduler.VirtualThreads::new;
    for (int round = 0; round < 2; round++) {
      measureCpu(factory.get(), LARGE_BATCH_SIZE, "--always-call");
      measureCpu(factory.get(), LARGE_BATCH_SIZE);
    }
    System.out.printf(
        "%s cpu_us: batch_4=%.2f batch_32=%.2f batch_256=%.2f always_call_256=%.2f"
            + " bytes_per_waiting_key=%d%n",
        name,
        measureCpu(factory.get(), 4),
        measureCpu(factory.get(), 32),
        measureCpu(factory.get(), LARGE_BATCH_SIZE),
        measureCpu(factory.get(), LARGE_BATCH_SIZE, "--always-call"),
        measureWaitingBytes(factory.get()));
  }

  private static double measureCpu(KeyScheduler scheduler, int batchSize, String... variation) {
    PartitionEvents events = new PartitionEvents(variation);
    runInputs(scheduler, events.takeInputs(events.getKeyCount()), LARGE_BATCH_SIZE);
    List<Input> inputs = events.takeInputs(EVENT_COUNT);
    System.gc();
    long startNanos = ProcessCpu.readNanos();
    runInputs(scheduler, inputs, batchSize);
    long cpuNanos = ProcessCpu.readNanos() - startNanos;
    events.verifyStates(scheduler::readState);
    return cpuNanos / 1e3 / EVENT_COUNT;
  }

  private static void runInputs(KeyScheduler scheduler, List<Input> inputs, int batchSize) {
    for (int start = 0; start < inputs.size(); start += batchSize) {
      List<Input> batch = inputs.subList(start, Math.min(start + batchSize, inputs.size()));
      scheduler.runRound(batch, PartitionEvents.getArrivalNanos(batch.getLast()));
    }
    scheduler.drainCalls();
  }

  /** Returns the heap that a key holds while its call is open, beyond what it holds when idle. */
  private static long measureWaitingBytes(KeyScheduler scheduler) {
    PartitionEvents events = new PartitionEvents("--always-call");
    events.takeInputs(events.getKeyCount());
    byte[] payload = events.takeInputs(1).getFirst().payload();
    callFromEveryKey(scheduler, payload);
    scheduler.drainCalls();
    long idleBytes = measureLiveHeap();
    callFromEveryKey(scheduler, payload);
    long waitingBytes = measureLiveHeap();
    if (scheduler.getWaitingKeyCount() != WAITING_KEY_COUNT) {
      throw new IllegalStateException(
          scheduler.getWaitingKeyCount() + " keys wait, expected " + WAITING_KEY_COUNT);
    }
    return (waitingBytes - idleBytes) / WAITING_KEY_COUNT;
  }

  /** Time stands still, so no call completes. */
  private static void callFromEveryKey(KeyScheduler scheduler, byte[] payload) {
    List<Input> batch = new ArrayList<>();
    for (int index = 0; index < WAITING_KEY_COUNT; index++) {
      String key = Workload.formatKey(Workload.HUB_KEY_COUNT + index);
      batch.add(new Input(index + 1, "shipment", key, payload.clone()));
      if (batch.size() == LARGE_BATCH_SIZE || index == WAITING_KEY_COUNT - 1) {
        scheduler.runRound(batch, 0);
        batch.clear();
      }
    }
  }

  private static long measureLiveHeap() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
