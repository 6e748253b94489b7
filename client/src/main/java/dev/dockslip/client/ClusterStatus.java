package dev.dockslip.client;

import static java.util.Objects.requireNonNull;

import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.Response;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The state of a cluster's nodes and Raft groups, put together from the nodes' own reports.
 *
 * @param formatVersion see {@link Placement#formatVersion}
 * @param nodes every member that has not been removed
 * @param groups the partitions, and then the control group
 * @param hotKeys the keys with the most handler runs, the hottest first
 * @param pendingPartitions the children of splits that are still copying their rows
 * @param pendingGroups the state of those children. It is empty if no node with format 5 has
 *     answered
 */
public record ClusterStatus(
    long placementVersion,
    int formatVersion,
    List<NodeState> nodes,
    List<GroupState> groups,
    List<Response.HotKey> hotKeys,
    List<Integer> pendingPartitions,
    List<GroupState> pendingGroups) {
  private static final int MAX_HOT_KEY_COUNT = 10;

  /** Creates a status without the state of pending children. */
  public ClusterStatus(
      long placementVersion,
      int formatVersion,
      List<NodeState> nodes,
      List<GroupState> groups,
      List<Response.HotKey> hotKeys,
      List<Integer> pendingPartitions) {
    this(placementVersion, formatVersion, nodes, groups, hotKeys, pendingPartitions, List.of());
  }

  /**
   * One node.
   *
   * @param reachable whether the node answered
   * @param maxFormatVersion the newest format that the node supports, or 0 if it did not answer
   * @param replicaCount its replicas of partitions, including pending ones
   * @param runsPerSecond the handler runs of the partitions that it leads
   * @param waitReasons what the node's replicas wait for, or why the node did not answer
   */
  public record NodeState(
      Placement.Member member,
      boolean reachable,
      int maxFormatVersion,
      int replicaCount,
      int leaderCount,
      long runsPerSecond,
      List<String> waitReasons) {}

  /**
   * One Raft group.
   *
   * @param leaderId 0 if no node that answered leads the group
   * @param status the leader's report, or null without a leader
   * @param underReplicated whether a replica is not in sync, other than one that a move removes
   */
  public record GroupState(
      Placement.Partition assignment,
      int leaderId,
      Response.@Nullable GroupStatus status,
      boolean underReplicated) {}

  static ClusterStatus create(
      Placement placement,
      Map<Integer, Response.NodeStatus> reports,
      IntFunction<String> linkStates) {
    List<GroupState> groups = new ArrayList<>();
    Map<Integer, GroupState> ledGroups = new HashMap<>();
    Set<Integer> pendingIds = new TreeSet<>();
    reports.forEach(
        (nodeId, report) -> {
          for (Response.GroupStatus status : report.ledGroups()) {
            if (status.group() != Placement.CONTROL_GROUP_ID
                && placement.findPartitionById(status.group()) == null) {
              pendingIds.add(status.group());
              continue;
            }
            Placement.Partition assignment = placement.getGroup(status.group());
            ledGroups.merge(
                status.group(),
                new GroupState(
                    assignment,
                    nodeId,
                    status,
                    !status.inSyncReplicas().containsAll(assignment.getTarget())),
                (first, second) ->
                    requireNonNull(first.status()).term() > status.term() ? first : second);
          }
        });
    placement
        .listGroups()
        .forEach(
            group ->
                groups.add(
                    ledGroups.getOrDefault(group.id(), new GroupState(group, 0, null, true))));
    List<GroupState> partitions = groups.subList(0, placement.partitions().size());
    List<GroupState> pendingGroups =
        partitions.stream().filter(group -> group.assignment().isPending()).toList();
    pendingGroups.forEach(group -> pendingIds.add(group.assignment().id()));
    return new ClusterStatus(
        placement.version(),
        placement.formatVersion(),
        placement.members().stream()
            .filter(member -> member.state() != Placement.MemberState.REMOVED)
            .map(
                member -> createNodeState(member, reports.get(member.id()), partitions, linkStates))
            .toList(),
        groups.stream().filter(group -> !group.assignment().isPending()).toList(),
        ledGroups.values().stream()
            .flatMap(group -> requireNonNull(group.status()).hotKeys().stream())
            .sorted(Comparator.comparingLong(Response.HotKey::runsPerSecond).reversed())
            .limit(MAX_HOT_KEY_COUNT)
            .toList(),
        List.copyOf(pendingIds),
        pendingGroups);
  }

  /** Returns {@link #groups}, and then {@link #pendingGroups}. */
  public List<GroupState> listAllGroups() {
    return Stream.concat(groups.stream(), pendingGroups.stream()).toList();
  }

  /**
   * Returns the number of groups that have a replica on {@code nodeId}, including pending children.
   */
  public long countReplicas(int nodeId) {
    return listAllGroups().stream()
        .filter(group -> group.assignment().replicas().contains(nodeId))
        .count();
  }

  /**
   * Returns whether {@code nodeId} holds no replica and is given none. That takes the report of the
   * controller, whose placement is current, and the replicas of every pending child.
   */
  public boolean isDrained(int nodeId) {
    return countReplicas(nodeId) == 0
        && pendingGroups.size() == pendingPartitions.size()
        && groups.get(groups.size() - 1).leaderId() != 0
        && nodes.stream()
            .noneMatch(
                node ->
                    node.member().id() == nodeId
                        && node.member().state() == Placement.MemberState.ACTIVE);
  }

  /**
   * Returns whether every group has a leader and all its replicas, and no move or split is in
   * progress.
   */
  public boolean hasConverged() {
    return pendingPartitions.isEmpty()
        && groups.stream()
            .noneMatch(group -> group.underReplicated() || group.assignment().isMoving());
  }

  private static NodeState createNodeState(
      Placement.Member member,
      Response.@Nullable NodeStatus report,
      List<GroupState> partitions,
      IntFunction<String> linkStates) {
    List<GroupState> led =
        partitions.stream().filter(partition -> partition.leaderId() == member.id()).toList();
    return new NodeState(
        member,
        report != null,
        report == null ? 0 : report.maxFormatVersion(),
        (int)
            partitions.stream()
                .filter(partition -> partition.assignment().replicas().contains(member.id()))
                .count(),
        led.size(),
        Math.round(
            led.stream()
                .mapToDouble(partition -> requireNonNull(partition.status()).runsPerSecond())
                .sum()),
        report == null ? List.of(linkStates.apply(member.id())) : report.waitReasons());
  }
}
