package dev.dockslip.verification.simulation.fault;

import dev.dockslip.verification.simulation.kernel.SimulatedCluster;
import dev.dockslip.verification.simulation.kernel.SimulatedConnection;
import dev.dockslip.verification.simulation.kernel.SimulatedNetwork;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import dev.dockslip.verification.simulation.kernel.Simulator;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;

/** Faults of the network. Each method starts one, and returns the action that ends it. */
final class NetworkFaults {
  private final Simulator simulator;
  private final SimulatedNetwork network;
  private final List<String> nodeHosts;
  private final List<String> hosts;

  NetworkFaults(SimulatedCluster cluster, List<String> clientHosts) {
    simulator = cluster.getSimulator();
    network = cluster.getNetwork();
    nodeHosts = cluster.getNodes().stream().map(SimulatedNode::getHost).toList();
    hosts = new ArrayList<>(nodeHosts);
    hosts.addAll(clientHosts);
  }

  Runnable resetConnections() {
    drawConnections().forEach(connection -> connection.abort(simulator.drawChance(0.7)));
    return () -> {};
  }

  Runnable stallConnections(long durationNanos) {
    List<SimulatedConnection> connections = drawConnections();
    connections.forEach(connection -> connection.stall(durationNanos));
    return () -> {};
  }

  Runnable splitHosts() {
    List<String> side = hosts.stream().filter(_ -> simulator.drawChance(0.5)).toList();
    return blockLinks((source, target) -> side.contains(source) != side.contains(target));
  }

  Runnable isolateFromPeers(SimulatedNode node) {
    return blockLinks(
        (source, target) ->
            (source.equals(node.getHost()) && nodeHosts.contains(target))
                || (target.equals(node.getHost()) && nodeHosts.contains(source)));
  }

  Runnable refuseConnections(SimulatedNode node) {
    return network.refuseConnections(node.getHost(), nodeHosts);
  }

  Runnable blockOneDirection(SimulatedNode node) {
    boolean blocksOutput = simulator.drawChance(0.5);
    return blockLinks((source, target) -> node.getHost().equals(blocksOutput ? source : target));
  }

  Runnable blockRandomLinks() {
    return blockLinks((_, _) -> simulator.drawChance(0.2));
  }

  private List<SimulatedConnection> drawConnections() {
    double probability = simulator.getRandom().nextDouble(0.5);
    return network.getOpenConnections().stream()
        .filter(_ -> simulator.drawChance(probability))
        .toList();
  }

  private Runnable blockLinks(BiPredicate<String, String> isBlocked) {
    List<Runnable> repairs = new ArrayList<>();
    for (String source : hosts) {
      for (String target : hosts) {
        if (isBlocked.test(source, target)) {
          network.blockLink(source, target);
          repairs.add(() -> network.unblockLink(source, target));
        }
      }
    }
    return () -> repairs.forEach(Runnable::run);
  }
}
