package dev.dockslip.engine.replication;

import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.raft.BlockingVoters;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Tells an operator what the replicas of a node wait for, and what would end the wait. */
final class WaitReasons {
  private final HostContext host;
  private final SeedRotation seedRotation;

  WaitReasons(HostContext host, SeedRotation seedRotation) {
    this.host = host;
    this.seedRotation = seedRotation;
  }

  /**
   * Returns the cause of a data loss, if any, and then each reason with the groups that have it.
   */
  List<String> listReasons() {
    List<String> reasons = new ArrayList<>();
    DataLossCause cause = host.metadata.getLossCause();
    if (cause != DataLossCause.NONE) {
      reasons.add(cause.description);
    }
    if (host.foundingQuorum != null) {
      reasons.add(host.foundingQuorum.describeWait());
    } else if (host.placement.version() == 0) {
      reasons.add(
          "it needs the placement from one of %s; a new cluster needs 'dockslip bootstrap' on empty directories first"
              .formatted(seedRotation.listAddresses()));
    }
    if (host.isDiskSpaceLow) {
      reasons.add(Response.NodeStatus.LOW_DISK_REASON);
    }
    if (host.isCertificateExpired) {
      reasons.add("its certificate has expired; run 'dockslip renew-certificates'");
    }
    reasons.addAll(listDiskStalls(host));
    if (host.slowNodeDetector.isImpaired()) {
      reasons.add(ReplicationHost.SLOW_NODE_REASON);
    }
    if (host.retainedCopies.values().stream().anyMatch(RetainedCopy::hasDiverged)) {
      reasons.add(ReplicationHost.DIVERGED_COPY_REASON);
    }
    Map<String, List<Integer>> groupsByReason = new LinkedHashMap<>();
    for (Placement.Partition group : host.localGroups) {
      String reason = findReason(group);
      if (reason != null) {
        groupsByReason.computeIfAbsent(reason, _ -> new ArrayList<>()).add(group.id());
      }
    }
    host.retainedCopies.forEach(
        (group, copy) ->
            groupsByReason.computeIfAbsent(copy.describeWait(), _ -> new ArrayList<>()).add(group));
    groupsByReason.forEach((reason, groups) -> reasons.add(formatGroups(groups) + ": " + reason));
    return reasons;
  }

  static List<String> listDiskStalls(HostContext host) {
    List<String> stalls = new ArrayList<>();
    if (host.diskMonitor.isStalled()) {
      stalls.add(ReplicationHost.LOG_STALL_REASON);
    }
    if (host.logReadMonitor.isStalled()) {
      stalls.add("a read of its log does not complete");
    }
    if (host.stateReadMonitor.isStalled()) {
      stalls.add("a read of its state store does not complete");
    }
    return stalls;
  }

  private @Nullable String findReason(Placement.Partition group) {
    PartitionReplica replica = host.replicas.get(group.id());
    if (replica == null) {
      return host.retainedCopies.containsKey(group.id()) ? null : "opening the state store";
    }
    String regrowthWait = replica.findRegrowthWait();
    if (regrowthWait != null) {
      return regrowthWait;
    }
    BlockingVoters voters = replica.findBlockingVoters();
    if (voters != null && (replica.isRecovering() || replica.getLeaderId() == 0)) {
      // An empty or restored replica polls voters that a move may have replaced.
      if (group.replicas().containsAll(voters.nodeIds())) {
        return describeVoters(voters);
      }
    }
    String archiveWait = replica.getArchiveCheck().describeWait();
    if (archiveWait != null && replica.getLeaderId() == 0 && !replica.isRecovering()) {
      return archiveWait;
    }
    if (replica.getLeaderId() == 0) {
      List<Integer> unreachableIds =
          group.replicas().stream().filter(id -> !host.isConnected(id)).sorted().toList();
      return "no leader; an election needs a majority of intact replicas"
          + (unreachableIds.isEmpty() ? "" : ", and nodes " + unreachableIds + " are unreachable")
          + (voters == null && unreachableIds.isEmpty()
              ? ""
              : "; if a majority has lost its data, run 'dockslip recover'");
    }
    if (replica.isRecovering()) {
      return "copying from the leader";
    }
    if (!replica.isCaughtUp()) {
      return "catching up with the leader";
    }
    return replica.hasReplayedLog()
        ? host.clockEstimator.describeDisagreement(group.replicas(), host.loop.getNanoTime())
        : "replaying the log";
  }

  private static String describeVoters(BlockingVoters voters) {
    return "nodes "
        + voters.nodeIds()
        + switch (voters.reason()) {
          case NO_RESPONSE ->
              " do not respond, and may hold newer data; start them, with empty directories if their data is lost, or else run 'dockslip recover'";
          case RECOVERING -> " are a majority and may all have lost data; run 'dockslip recover'";
        };
  }

  static String formatGroups(List<Integer> groups) {
    List<Integer> partitions =
        groups.stream().filter(id -> id != Placement.CONTROL_GROUP_ID).toList();
    if (partitions.isEmpty()) {
      return "the control group";
    }
    return "partitions "
        + partitions
        + (partitions.size() < groups.size() ? " and the control group" : "");
  }
}
