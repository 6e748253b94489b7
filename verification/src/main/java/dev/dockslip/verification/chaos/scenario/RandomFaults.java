package dev.dockslip.verification.chaos.scenario;

import dev.dockslip.server.cluster.LocalNode;
import dev.dockslip.verification.chaos.history.Interval;
import dev.dockslip.verification.chaos.load.LoadGenerator;
import java.util.List;
import java.util.function.Consumer;

/** In each round, one fault of a node coincides with one of the environment. */
final class RandomFaults {
  private final ScenarioContext context;
  private final ProcessFaults processes;
  private final NetworkFaults network;
  private final DiskFaults disks;
  private final ClockFaults clocks;
  private final Overload overload;

  RandomFaults(ScenarioContext context) {
    this.context = context;
    processes = new ProcessFaults(context);
    network = new NetworkFaults(context);
    disks = new DiskFaults(context);
    clocks = new ClockFaults(context);
    overload = new Overload(context);
  }

  void runScenario() {
    new HotKeyLoad(context).startLoad();
    // Backlogs of one round last into the next, so the cluster is never known to be healthy.
    context.run().getRecorder().recordFault(Interval.ALL);
    for (int round = 0; round < context.chooseBySize(8, 2); round++) {
      Runnable nodeFault = chooseNodeFault(context.chooseNode());
      chooseEnvironmentFault(context.chooseNode()).accept(nodeFault);
    }
  }

  private Runnable chooseNodeFault(LocalNode node) {
    return context.chooseRandomly(
        List.of(
            () -> processes.killNode(node),
            () -> processes.killAllNodes(() -> context.sleepScaled(5)),
            () -> processes.pauseNode(node, context::holdFaultThroughFailover),
            () ->
                network.cutNode(node, context.chooseRandomly(List.of(NetworkFaults.Cut.values()))),
            () ->
                disks.damageDirectory(
                    node, context.chooseRandomly(List.of(DiskFaults.Damage.values()))),
            () -> disks.breakDisk(node, disks.chooseFaultyMode())));
  }

  /** Returns a fault that lasts while its argument runs. */
  private Consumer<Runnable> chooseEnvironmentFault(LocalNode node) {
    return context.chooseRandomly(
        List.of(
            action -> clocks.skewClock(node, clocks.getSmallOffset(), action),
            action -> clocks.skewClock(node, clocks.getSmallOffset().negated(), action),
            action -> new ServiceFaults(context).breakPayments(action),
            action ->
                context.injectFault(
                    "the consumer is stalled",
                    () -> context.workload().getConsumer().stallDuring(action)),
            this::restartClientsAround,
            this::addLoadDuring));
  }

  private void restartClientsAround(Runnable action) {
    context.workload().getLiveLoad().restartProducer();
    action.run();
    processes.restartClients();
  }

  private void addLoadDuring(Runnable action) {
    List<LoadGenerator> generators =
        overload.startLoads(2.0 * context.run().getSettings().eventsPerSecond(), 4 << 20);
    context.injectFault(
        "the load is tripled",
        () -> {
          action.run();
          generators.forEach(LoadGenerator::stop);
        });
  }
}
