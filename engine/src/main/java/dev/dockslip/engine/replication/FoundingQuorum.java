package dev.dockslip.engine.replication;

import dev.dockslip.protocol.Placement;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Keeps founders with different settings from serving. Each derives placement version 1 from its
 * own configuration, and uses it only once a majority of the founders has proposed the same, or a
 * node that already uses it has sent it.
 */
final class FoundingQuorum {
  final Placement proposal;
  private final int nodeId;
  private final Map<Integer, Boolean> agreementsByNodeId = new TreeMap<>();

  FoundingQuorum(int nodeId, Placement proposal) {
    this.nodeId = nodeId;
    this.proposal = proposal;
    agreementsByNodeId.put(nodeId, true);
  }

  /** Returns whether {@code stored} is a founding placement under which no replica has run. */
  static boolean isUnused(int nodeId, Placement stored, NodeMetadata metadata) {
    return stored.version() == 1
        && stored.members().size() > 1
        && stored.listGroups(nodeId).stream()
            .map(group -> metadata.getHardState(group.id()))
            .allMatch(state -> state.term() == 0 && !state.recovering());
  }

  /**
   * Checks that {@code offered} derives from the same settings as the founding placement {@code
   * own}.
   *
   * @throws IllegalStateException if it does not
   */
  static void checkSettings(int nodeId, Placement own, Placement offered) {
    if (!haveSameFounders(own, offered)) {
      throw new IllegalStateException(
          "the founders' settings differ: node %d has cluster.partitions = %d, cluster.replicas = %d and founders %s, and the cluster has %d, %d and %s; these settings, the members and their zones must be equal on all founders. Correct the file, and start the node with an empty data directory"
              .formatted(
                  nodeId,
                  own.partitions().size(),
                  own.getReplicaCount(),
                  listFounderIds(own),
                  offered.listFoundingPartitions().size(),
                  offered.getReplicaCount(),
                  listFounderIds(offered)));
    }
  }

  /**
   * Returns whether two placements in use have one cluster id, but differ in their founding. A
   * restore may have any founders, and supersedes every earlier timeline.
   */
  static boolean areFoundedSeparately(Placement own, Placement offered) {
    return own.version() > 0
        && offered.version() > 0
        && own.clusterId().equals(offered.clusterId())
        && !haveSameFounders(own, offered)
        && !isRestoredAfter(own, offered)
        && !isRestoredAfter(offered, own);
  }

  /** Only a restore gives the control group a recovery without a source in a later timeline. */
  private static boolean isRestoredAfter(Placement later, Placement earlier) {
    int lastRecoveryId =
        Math.max(
            Placement.getRecoveryId(earlier.timelineId()),
            earlier.controlGroup().getLastRecoveryId());
    return later.timelineId() > earlier.timelineId()
        && later.controlGroup().recoveries().stream()
            .anyMatch(recovery -> recovery.sourceId() == 0 && recovery.id() > lastRecoveryId);
  }

  static String describeConflict(int nodeId, Placement own, Placement offered) {
    return "two clusters have cluster.id = %s: that of node %d was founded by nodes %s, and a peer's by nodes %s. The data of both is unchanged. Choose the cluster to keep, correct the files of the other one's nodes, and start those with empty data directories"
        .formatted(own.clusterId(), nodeId, listFounderIds(own), listFounderIds(offered));
  }

  /** Records the proposal of {@code senderId}, and returns whether a majority agrees now. */
  boolean addProposal(int senderId, Placement other) {
    if (proposal.findMember(senderId) != null) {
      agreementsByNodeId.put(senderId, haveSameFounders(proposal, other));
    }
    return 2 * listNodeIds(true).size() > proposal.members().size();
  }

  String describeWait() {
    List<Integer> differingIds = listNodeIds(false);
    return "node %d waits for a majority of the %d founders to start with its settings"
            .formatted(nodeId, proposal.members().size())
        + (differingIds.isEmpty()
            ? ""
            : "; the cluster.* or member.* settings differ on nodes " + differingIds);
  }

  private List<Integer> listNodeIds(boolean isAgreeing) {
    return agreementsByNodeId.entrySet().stream()
        .filter(entry -> entry.getValue() == isAgreeing)
        .map(Map.Entry::getKey)
        .toList();
  }

  private static boolean haveSameFounders(Placement first, Placement second) {
    return listFounders(first).equals(listFounders(second));
  }

  private static List<Integer> listFounderIds(Placement placement) {
    return listFounders(placement).stream().flatMap(Set::stream).distinct().sorted().toList();
  }

  private static List<Set<Integer>> listFounders(Placement placement) {
    return placement.listGroups().stream()
        .filter(group -> group.origin() == null)
        .map(group -> Set.copyOf(group.founders()))
        .toList();
  }
}
