package dev.dockslip.server.cli;

import dev.dockslip.client.Admin;
import dev.dockslip.client.ClusterStatus;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;

/** Reports every partition, including those that do not answer. */
@Command(
    name = "status",
    description =
        "Show the nodes, each partition's leader, lag and backlog, and the hottest keys. Fails if a partition does not serve.")
final class StatusCommand extends AdminCommand {
  /**
   * A partition that answered has {@code leaderId} and {@code status}; any other has {@code error}.
   */
  record PartitionResult(
      int id,
      List<Integer> replicas,
      @Nullable Integer leaderId,
      Response.@Nullable PartitionStatus status,
      Response.@Nullable GroupStatus replication,
      @Nullable String error) {}

  record Result(
      UUID clusterId,
      boolean serving,
      long placementVersion,
      int controllerId,
      List<ClusterStatus.NodeState> nodes,
      List<PartitionResult> partitions,
      List<Integer> underReplicatedPartitions,
      List<Integer> movingPartitions,
      List<Integer> partitionsWithCallsSuspended,
      List<Response.HotKey> hotKeys,
      long oldestOverdueTimerMillis) {}

  private boolean isServing = true;

  @Override
  void execute(DockslipClient client) {
    ClusterStatus cluster = client.getClusterAdmin().getStatus().join();
    Placement placement = client.getPlacement();
    List<ClusterStatus.GroupState> groups =
        cluster.groups().subList(0, placement.partitions().size());
    List<CompletableFuture<PartitionResult>> reads =
        groups.stream().map(group -> readPartition(client.getAdmin(), group)).toList();
    List<PartitionResult> partitions = reads.stream().map(CompletableFuture::join).toList();
    isServing = partitions.stream().allMatch(partition -> partition.status() != null);
    Result result =
        new Result(
            placement.clusterId(),
            isServing,
            cluster.placementVersion(),
            cluster.groups().getLast().leaderId(),
            cluster.nodes(),
            partitions,
            listIds(groups, ClusterStatus.GroupState::underReplicated),
            listIds(groups, group -> group.assignment().isMoving()),
            listIds(groups, group -> group.status() != null && group.status().callsSuspended()),
            cluster.hotKeys(),
            partitions.stream()
                .mapToLong(
                    partition ->
                        partition.status() == null ? 0 : partition.status().timerLagMillis())
                .max()
                .orElse(0));
    output.printResult(result, formatResult(result, cluster.groups().getLast()));
  }

  private static List<Integer> listIds(
      List<ClusterStatus.GroupState> groups, Predicate<ClusterStatus.GroupState> filter) {
    return groups.stream().filter(filter).map(group -> group.assignment().id()).toList();
  }

  private static List<String> formatResult(Result result, ClusterStatus.GroupState controlGroup) {
    List<PartitionResult> partitions = result.partitions();
    long servingCount = partitions.stream().filter(partition -> partition.status() != null).count();
    List<String> lines = new ArrayList<>();
    lines.add(
        "Cluster %s: %d of %d partitions serve"
            .formatted(result.clusterId(), servingCount, partitions.size()));
    lines.addAll(
        OutputFormat.formatTable(
            List.of(
                "PARTITION",
                "REPLICAS",
                "LEADER",
                "INVOCATIONS",
                "BACKLOG BYTES",
                "TIMER LAG MS",
                "IN SYNC",
                "FOLLOWER LAG",
                "RUNS/S"),
            partitions.stream().map(StatusCommand::createRow).toList()));
    lines.addAll(
        OutputFormat.formatTable(
            List.of("NODE", "ZONE", "ADDRESS", "STATE", "REPLICAS", "LEADERS", "RUNS/S"),
            result.nodes().stream().map(StatusCommand::createNodeRow).toList()));
    lines.add(
        "Control group: nodes %s, leader %s, placement version %d"
            .formatted(
                controlGroup.assignment().replicas(),
                result.controllerId() == 0 ? "none" : result.controllerId(),
                result.placementVersion()));
    lines.add("Under-replicated partitions: " + result.underReplicatedPartitions());
    lines.add("Moving partitions: " + result.movingPartitions());
    if (!result.partitionsWithCallsSuspended().isEmpty()) {
      lines.add(
          "Partitions that make no calls until 'enable-calls': "
              + result.partitionsWithCallsSuspended());
    }
    lines.add("Oldest overdue timer: %d ms".formatted(result.oldestOverdueTimerMillis()));
    result
        .hotKeys()
        .forEach(
            key ->
                lines.add(
                    "Hot key %s/%s: about %d runs/s"
                        .formatted(key.keyType(), key.key(), key.runsPerSecond())));
    Map<String, Long> lagBySubscription = new TreeMap<>();
    for (PartitionResult partition : partitions) {
      if (partition.status() != null) {
        partition
            .status()
            .subscriptions()
            .forEach(
                lag ->
                    lagBySubscription.merge(describeSubscription(lag), lag.emitCount(), Long::sum));
      }
    }
    lagBySubscription.forEach(
        (name, emitCount) -> lines.add("%s: %d unacknowledged emits".formatted(name, emitCount)));
    return lines;
  }

  @Override
  public int getExitCode() {
    return isServing ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  private static CompletableFuture<PartitionResult> readPartition(
      Admin admin, ClusterStatus.GroupState group) {
    Placement.Partition partition = group.assignment();
    return admin
        .findLeaderId(partition.id())
        .thenCombine(
            admin.getPartitionStatus(partition.id()),
            (leaderId, status) ->
                new PartitionResult(
                    partition.id(), partition.replicas(), leaderId, status, group.status(), null))
        .exceptionally(
            failure ->
                new PartitionResult(
                    partition.id(),
                    partition.replicas(),
                    null,
                    null,
                    group.status(),
                    DockslipCommand.unwrapFailure(failure).getMessage()));
  }

  private static String describeSubscription(Response.SubscriptionLag lag) {
    return lag.subscription().isEmpty()
        ? "Output " + lag.output() + " (no subscription)"
        : "Subscription " + lag.output() + "/" + lag.subscription();
  }

  private static List<?> createRow(PartitionResult partition) {
    Response.PartitionStatus status = partition.status();
    Response.GroupStatus replication = partition.replication();
    return status == null
        ? List.of(partition.id(), partition.replicas(), "none", "-", "-", "-", "-", "-", "-")
        : List.of(
            partition.id(),
            partition.replicas(),
            String.valueOf(partition.leaderId()),
            status.invocationCount(),
            status.backlogBytes(),
            status.timerLagMillis(),
            replication == null ? "-" : replication.inSyncReplicas().size(),
            replication == null ? "-" : replication.maxLagEntries(),
            replication == null ? "-" : replication.runsPerSecond());
  }

  private static List<?> createNodeRow(ClusterStatus.NodeState node) {
    Placement.Member member = node.member();
    String state =
        member.state().name().toLowerCase(Locale.ROOT)
            + (member.dead() ? ", dead" : node.reachable() ? "" : ", unreachable");
    return List.of(
        member.id(),
        member.zone().isEmpty() ? "-" : member.zone(),
        member.clientAddress(),
        state,
        node.replicaCount(),
        node.leaderCount(),
        node.runsPerSecond());
  }
}
