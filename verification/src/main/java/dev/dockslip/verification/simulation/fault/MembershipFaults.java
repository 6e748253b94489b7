package dev.dockslip.verification.simulation.fault;

import dev.dockslip.client.ClientSettings;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.protocol.Placement.MemberState;
import dev.dockslip.verification.simulation.kernel.SimulatedClient;
import dev.dockslip.verification.simulation.kernel.SimulatedCluster;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import dev.dockslip.verification.simulation.kernel.Simulator;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** An operator who drains, reactivates and removes nodes, through the production client. */
final class MembershipFaults {
  private static final double REMOVAL_PROBABILITY = 0.3;

  private final Simulator simulator;
  private final SimulatedClient process;
  private @Nullable DockslipClient client;

  MembershipFaults(SimulatedCluster cluster) {
    simulator = cluster.getSimulator();
    process = new SimulatedClient(cluster, "cluster-operator");
  }

  void connect() {
    process.connect(ClientSettings.DEFAULTS, connected -> client = connected);
  }

  /** Starts a drain, and returns the action that cancels it or tries to remove the node. */
  Runnable drainNode(SimulatedNode node) {
    setMemberState(node, MemberState.DRAINING);
    return simulator.drawChance(REMOVAL_PROBABILITY)
        ? () ->
            simulator.schedule(
                simulator.drawNanos(1_000, 10_000), () -> setMemberState(node, MemberState.REMOVED))
        : () -> setMemberState(node, MemberState.ACTIVE);
  }

  private void setMemberState(SimulatedNode node, MemberState state) {
    DockslipClient connected = client;
    if (connected != null) {
      process
          .getProcess()
          .execute(
              () ->
                  process.awaitResult(
                      connected.getClusterAdmin().setMemberState(node.getId(), state),
                      _ ->
                          simulator.incrementCounter(
                              "control.members_set_" + state.name().toLowerCase(Locale.ROOT)),
                      _ -> simulator.incrementCounter("control.commands_refused")));
    }
  }
}
