package dev.dockslip.verification.chaos.scenario;

import dev.dockslip.examples.freight.mock.Behavior;
import dev.dockslip.examples.freight.mock.MockServer;
import dev.dockslip.examples.freight.mock.ServiceName;
import dev.dockslip.verification.chaos.application.Event;
import dev.dockslip.verification.chaos.application.Operation;
import dev.dockslip.verification.chaos.history.Interval;
import dev.dockslip.verification.chaos.load.EventMix;
import dev.dockslip.verification.chaos.load.Load;
import dev.dockslip.verification.chaos.load.LoadGenerator;
import dev.dockslip.verification.chaos.load.Workload;
import dev.dockslip.verification.chaos.run.CheckedRun;
import java.util.List;

/** Makes a service slow, unreachable or unreliable. */
final class ServiceFaults {
  private static final String LOAD_NAME = "waiting";

  /** Answers a third of the attempts with 409 or 5xx, or drops their responses. */
  private static final Behavior UNRELIABLE = CheckedRun.NORMAL_SERVICE.withFaults(0.05, 0.1, 0.2);

  private static final Behavior SLOW = Behavior.HEALTHY.withLatencyMs(3000);

  private final ScenarioContext context;

  ServiceFaults(ScenarioContext context) {
    this.context = context;
  }

  /** Breaks the docks service, which the live load does not call. */
  void runScenario() {
    int keyCount = context.chooseBySize(100_000, 1000);
    MockServer services = context.run().getServices();
    services.setBehavior(ServiceName.DOCKS, Behavior.HOLD_RESPONSES);
    LoadGenerator waitingLoad = startWaitingLoad(keyCount);
    // Longer than the service's timeout.
    requireLiveLatency(context.holdFault(15));

    services.setBehavior(ServiceName.DOCKS, Behavior.DOWN);
    Interval down = context.holdFault(10);
    requireLiveLatency(down);
    context.requireFailover(new ProcessFaults(context).killNode(context.chooseNode()));
    context.sleepScaled(5);

    for (Behavior behavior : List.of(SLOW, UNRELIABLE)) {
      services.setBehavior(ServiceName.DOCKS, behavior);
      requireLiveLatency(context.holdFault(10));
    }
    services.setBehavior(ServiceName.DOCKS, CheckedRun.NORMAL_SERVICE);
    Interval drain = Interval.measureAction(() -> context.workload().awaitLoad(waitingLoad));
    context.getMeasurements().addFigure("drain_ms", _ -> (drain.endUs() - drain.startUs()) / 1000);
  }

  /** Gives the live load's service a random faulty behavior during {@code action}. */
  void breakPayments(Runnable action) {
    Behavior behavior =
        context.chooseRandomly(List.of(UNRELIABLE, SLOW, Behavior.DOWN, Behavior.HOLD_RESPONSES));
    context.injectFault(
        "the payment service has " + behavior,
        () -> {
          context.run().getServices().setBehavior(ServiceName.PAYMENTS, behavior);
          action.run();
          context.run().getServices().setBehavior(ServiceName.PAYMENTS, CheckedRun.NORMAL_SERVICE);
        });
  }

  /** Sends each of {@code keyCount} new keys a call, and then an event that waits behind it. */
  private LoadGenerator startWaitingLoad(int keyCount) {
    int firstKey = context.workload().allocateKeys(keyCount);
    EventMix mix =
        (inputId, sequence, _) ->
            sequence < keyCount
                ? new Event(inputId, firstKey + sequence, Operation.CALL, 1, 0, ServiceName.DOCKS)
                : Event.of(inputId, firstKey + sequence - keyCount, Operation.COUNT, 0);
    return context
        .workload()
        .startLoad(
            Load.of(LOAD_NAME, mix, context.chooseBySize(25_000, 2000))
                .withEventCount(2 * keyCount));
  }

  private void requireLiveLatency(Interval interval) {
    context
        .getMeasurements()
        .requireAtMost(
            "live_p99_ms",
            ScenarioContext.MAX_P99_MS,
            statistics -> statistics.computeP99Ms(Workload.LIVE_LOAD, interval));
  }
}
