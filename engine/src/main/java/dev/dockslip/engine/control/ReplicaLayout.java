package dev.dockslip.engine.control;

import static java.util.Objects.requireNonNull;

import dev.dockslip.protocol.Placement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The target replicas of every group, with each node's replica count and replication peers. */
final class ReplicaLayout {
  private final Map<Integer, List<Integer>> targets = new HashMap<>();
  private final Map<Integer, Integer> replicaCounts = new HashMap<>();

  /** For each node and each of its peers, the number of groups that they share. */
  private final Map<Integer, Map<Integer, Integer>> sharedCounts = new HashMap<>();

  ReplicaLayout(Placement placement) {
    for (Placement.Partition group : placement.listGroups()) {
      targets.put(group.id(), new ArrayList<>(group.getTarget()));
      countGroup(group.id(), 1);
    }
  }

  List<Integer> getTarget(int group) {
    return requireNonNull(targets.get(group));
  }

  /** Returns the number of partitions on a node. The control group is too small to count. */
  int getReplicaCount(int nodeId) {
    return replicaCounts.getOrDefault(nodeId, 0);
  }

  boolean arePeers(int firstId, int secondId) {
    return sharedCounts.getOrDefault(firstId, Map.of()).containsKey(secondId);
  }

  /** Returns how many peers {@code receiverId} would gain by replacing {@code sourceId}. */
  int countNewPeers(int group, int sourceId, int receiverId) {
    int count = 0;
    for (int nodeId : getTarget(group)) {
      count += nodeId == sourceId || arePeers(receiverId, nodeId) ? 0 : 1;
    }
    return count;
  }

  void replaceReplica(int group, int sourceId, int receiverId) {
    countGroup(group, -1);
    Collections.replaceAll(getTarget(group), sourceId, receiverId);
    countGroup(group, 1);
  }

  private void countGroup(int group, int increment) {
    for (int nodeId : getTarget(group)) {
      replicaCounts.merge(
          nodeId, group == Placement.CONTROL_GROUP_ID ? 0 : increment, Integer::sum);
      Map<Integer, Integer> peers = sharedCounts.computeIfAbsent(nodeId, _ -> new HashMap<>());
      for (int peerId : getTarget(group)) {
        if (peerId != nodeId) {
          peers.merge(
              peerId, increment, (count, change) -> count + change == 0 ? null : count + change);
        }
      }
    }
  }
}
