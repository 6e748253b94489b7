package dev.dockslip.verification.chaos.scenario;

/** Fails nodes while operators pause and repair keys. */
final class OperatorFaults {
  private final ScenarioContext context;
  private final ProcessFaults processes;
  private final NetworkFaults network;

  OperatorFaults(ScenarioContext context) {
    this.context = context;
    processes = new ProcessFaults(context);
    network = new NetworkFaults(context);
  }

  void runScenario() {
    network.cutNode(context.chooseNode(), NetworkFaults.Cut.SYMMETRIC);
    if (!context.run().getSettings().isShort()) {
      injectLongFaults();
    }
  }

  private void injectLongFaults() {
    // Only a healthy cluster must end its attempts within the idempotency window.
    context.sleepScaled(20);
    processes.pauseNode(context.chooseNode(), context::holdFaultThroughFailover);
    // A successor commits this leader's last entries, so clients repeat commands that took effect.
    network.cutNode(context.chooseNode(), NetworkFaults.Cut.INBOUND);
    processes.killNode(context.chooseNode());
    network.cutNode(context.chooseNode(), NetworkFaults.Cut.ALL);
    processes.restartClients();
    processes.killAllNodes(() -> context.sleepScaled(1));
  }
}
