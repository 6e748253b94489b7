package dev.dockslip.verification.chaos.scenario;

import dev.dockslip.server.cluster.LocalNode;
import dev.dockslip.verification.chaos.fault.PeerNetwork;
import dev.dockslip.verification.chaos.history.Interval;
import java.util.List;
import java.util.Locale;

/** Cuts links between nodes. Clients still reach every node. */
final class NetworkFaults {
  /** Which traffic of a node is cut. */
  enum Cut {
    SYMMETRIC,
    INBOUND,
    OUTBOUND,
    /** The link to one peer. The third node reaches both. */
    PARTIAL,
    /** Every link of the cluster, so that no quorum remains. */
    ALL
  }

  private final ScenarioContext context;
  private final PeerNetwork network;

  NetworkFaults(ScenarioContext context) {
    this.context = context;
    network = context.cluster().getNetwork();
  }

  void runScenario() {
    for (Cut cut : Cut.values()) {
      cutNode(context.chooseNode(), cut);
    }
  }

  void cutNode(LocalNode node, Cut cut) {
    context.injectFault(
        "cut " + cut + " at node " + node.getId(),
        () -> {
          context.runWithPinnedClient(node, () -> holdCut(node, cut));
          context.recoverCluster();
        });
  }

  private void holdCut(LocalNode node, Cut cut) {
    List<LocalNode> peers = context.cluster().getPeers(node);
    switch (cut) {
      case SYMMETRIC -> peers.forEach(peer -> network.cutLink(node, peer));
      case INBOUND -> peers.forEach(peer -> network.cutDirection(peer, node));
      case OUTBOUND -> peers.forEach(peer -> network.cutDirection(node, peer));
      case PARTIAL -> network.cutLink(node, context.chooseRandomly(peers));
      case ALL -> {
        peers.forEach(peer -> network.cutLink(node, peer));
        network.cutLink(peers.getFirst(), peers.getLast());
      }
    }
    Interval interval =
        cut == Cut.ALL ? context.sleepThroughFailover() : context.holdFaultThroughFailover();
    network.healLinks();
    if (cut == Cut.ALL) {
      context.requireNoAcknowledgement(interval);
    } else {
      context
          .getMeasurements()
          .addFigure(
              cut.name().toLowerCase(Locale.ROOT) + "_cut_unavailable_ms",
              statistics -> statistics.computeMaxUnavailableMs(interval));
    }
  }
}
