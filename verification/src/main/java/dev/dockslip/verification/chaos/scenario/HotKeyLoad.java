package dev.dockslip.verification.chaos.scenario;

import dev.dockslip.examples.freight.mock.ServiceName;
import dev.dockslip.verification.chaos.application.Event;
import dev.dockslip.verification.chaos.application.Operation;
import dev.dockslip.verification.chaos.history.Interval;
import dev.dockslip.verification.chaos.load.EventMix;
import dev.dockslip.verification.chaos.load.Load;
import dev.dockslip.verification.chaos.load.LoadGenerator;
import dev.dockslip.verification.chaos.load.Workload;
import dev.dockslip.verification.chaos.run.Measurements;
import java.util.random.RandomGenerator;

/** Sends 5,000 events per second to one key with a large map, and kills its owner. */
final class HotKeyLoad {
  private static final String LOAD_NAME = "hot";
  private static final int CALL_INTERVAL = 1000;
  private static final int ASYNC_CALL_INTERVAL = 100;

  private final ScenarioContext context;
  private final Workload workload;
  private final int key;
  private final int entryCount;

  HotKeyLoad(ScenarioContext context) {
    this.context = context;
    workload = context.workload();
    key = workload.allocateKeys(1);
    entryCount = context.chooseBySize(200_000, 1000);
  }

  void runScenario() {
    EventMix fillMix =
        (inputId, sequence, _) -> Event.of(inputId, key, Operation.PUT_ENTRY, sequence);
    workload.awaitLoad(
        workload.startLoad(
            Load.of("fill", fillMix, context.chooseBySize(30_000, 2000))
                .withEventCount(entryCount)));
    startLoad();
    int partition = workload.findPartition(key);
    requireLatency(partition, context.sleepScaled(15));
    int ownerId = workload.getClient().getAdmin().findLeaderId(partition).join();
    context.requireFailover(
        new ProcessFaults(context).killNode(context.cluster().getNode(ownerId)));
    context.sleepScaled(5);
    requireLatency(partition, context.sleepScaled(15));
  }

  LoadGenerator startLoad() {
    return workload.startLoad(
        Load.of(LOAD_NAME, this::createEvent, context.chooseBySize(5000, 500)));
  }

  private Event createEvent(int inputId, int sequence, RandomGenerator random) {
    if (sequence % CALL_INTERVAL == 0) {
      return new Event(inputId, key, Operation.CALL, 1, 0, ServiceName.PAYMENTS);
    } else if (sequence % ASYNC_CALL_INTERVAL == 0) {
      return new Event(inputId, key, Operation.CALL_ASYNC, 0, 0, ServiceName.PAYMENTS);
    }
    return Event.of(inputId, key, Operation.PUT_ENTRY, random.nextInt(entryCount));
  }

  private void requireLatency(int partition, Interval interval) {
    Measurements measurements = context.getMeasurements();
    measurements.addFigure(
        "hot_key_p99_ms", statistics -> statistics.computeP99Ms(LOAD_NAME, interval));
    measurements.requireAtMost(
        "same_partition_p99_ms",
        ScenarioContext.MAX_P99_MS,
        statistics ->
            statistics.computeP99Ms(
                Workload.LIVE_LOAD, interval, candidate -> candidate == partition));
  }
}
