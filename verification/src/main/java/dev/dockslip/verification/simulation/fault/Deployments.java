package dev.dockslip.verification.simulation.fault;

import dev.dockslip.api.Application;
import dev.dockslip.verification.simulation.kernel.SimulatedCluster;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import dev.dockslip.verification.simulation.kernel.Simulator;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;

/** Rolls application versions out and back. Every node keeps all versions for its open calls. */
public final class Deployments {
  private static final List<String> VERSIONS = List.of("v1", "v2", "v3");

  private final List<Application> applications;

  public Deployments(Function<String, Application> applicationFactory) {
    List<Application> versions =
        VERSIONS.stream().map(name -> applicationFactory.apply(name).withVersion(name)).toList();
    applications =
        versions.stream()
            .map(current -> versions.stream().reduce(current, Application::withOtherVersion))
            .toList();
  }

  public Application getFirstApplication() {
    return applications.getFirst();
  }

  /** Returns the action that ends the rollout, which may leave nodes on different versions. */
  public Runnable startRollout(SimulatedCluster cluster) {
    Simulator simulator = cluster.getSimulator();
    List<SimulatedNode> nodes = new ArrayList<>(cluster.getNodes());
    Collections.shuffle(nodes, simulator.getRandom());
    Rollout rollout = new Rollout(simulator, simulator.drawElement(applications), nodes);
    rollout.stopNextNode();
    return rollout::cancel;
  }

  /** The first of {@code remainingNodes} is handing over its leadership. */
  private record Rollout(
      Simulator simulator, Application application, List<SimulatedNode> remainingNodes) {
    void stopNextNode() {
      if (!remainingNodes.isEmpty()) {
        remainingNodes.getFirst().startHandover();
        simulator.schedule(
            simulator.drawNanos(100, 1_500),
            () -> {
              restartStoppingNode();
              stopNextNode();
            });
      }
    }

    void cancel() {
      restartStoppingNode();
      remainingNodes.clear();
    }

    private void restartStoppingNode() {
      if (!remainingNodes.isEmpty()) {
        SimulatedNode node = remainingNodes.removeFirst();
        node.setApplication(application);
        node.kill();
        node.start();
      }
    }
  }
}
