package dev.dockslip.server.cli;

import static java.util.Objects.requireNonNull;

import dev.dockslip.client.ClusterStatus;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.server.status.ClusterReport;
import dev.dockslip.server.status.ClusterReport.PartitionReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;

/** Reports every partition, including those that do not answer. */
@Command(
    name = "status",
    description =
        "Show the nodes, each partition's leader, lag and backlog, and the hottest keys. Fails if a partition does not serve.")
final class StatusCommand extends AdminCommand {
  private boolean isServing = true;

  @Override
  void execute(DockslipClient client) {
    ClusterReport report = ClusterReport.readReport(client).join();
    isServing = report.serving();
    output.printResult(report, formatResult(report));
  }

  private static List<String> formatResult(ClusterReport result) {
    List<PartitionReport> partitions = result.partitions();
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
            List.of(
                "NODE",
                "ZONE",
                "ADDRESS",
                "STATE",
                "REPLICAS",
                "LEADERS",
                "RUNS/S",
                "MAX FORMAT",
                "APPLICATION"),
            result.nodes().stream()
                .map(node -> createNodeRow(node, result.applications().get(node.member().id())))
                .toList()));
    for (ClusterStatus.NodeState node : result.nodes()) {
      node.waitReasons().forEach(reason -> lines.add("Node " + node.member().id() + ": " + reason));
    }
    lines.add(DeploymentCommand.describeDeployment(result.deployment()));
    lines.add(
        "Control group: nodes %s, leader %s, placement version %d, format version %d"
            .formatted(
                result.controlGroup(),
                result.controllerId() == 0 ? "none" : result.controllerId(),
                result.placementVersion(),
                result.formatVersion()));
    List<Integer> underReplicatedIds = new ArrayList<>(result.underReplicatedPartitions());
    boolean hasControlGroup = underReplicatedIds.removeIf(id -> id == Placement.CONTROL_GROUP_ID);
    lines.add(
        "Under-replicated partitions: "
            + underReplicatedIds
            + (hasControlGroup ? " and the control group" : ""));
    lines.add("Moving partitions: " + result.movingPartitions());
    if (!result.pendingPartitions().isEmpty()) {
      lines.add("Partitions being split off: " + result.pendingPartitions());
    }
    if (!result.partitionsWithCallsSuspended().isEmpty()) {
      lines.add(
          "Partitions that make no calls until 'enable-calls': "
              + result.partitionsWithCallsSuspended());
    }
    for (PartitionReport partition : partitions) {
      if (partition.status() != null && !partition.status().inputRefusal().isEmpty()) {
        lines.add("Input is refused: " + partition.status().inputRefusal());
      }
    }
    result.services().stream()
        .filter(service -> service.isFailing() || service.isCircuitOpen())
        .forEach(
            service ->
                lines.add(
                    "Service %s is failing: %d calls in flight, at least %d waiting"
                        .formatted(
                            service.service(), service.inFlightCount(), service.waitingCount())));
    if (!result.serving()) {
      lines.add("Totals omit the partitions that do not serve.");
    }
    lines.add(
        "Paused keys: %d%s"
            .formatted(
                result.pausedKeyCount(),
                result.pausedKeyCount() == 0 ? "" : "; see 'key list-paused'"));
    lines.addAll(describeArchive(partitions));
    lines.add("Oldest overdue timer: %d ms".formatted(result.oldestOverdueTimerMillis()));
    result
        .hotKeys()
        .forEach(
            key ->
                lines.add(
                    "Hot key %s/%s: about %d runs/s"
                        .formatted(key.keyType(), key.key(), key.runsPerSecond())));
    Map<String, Long> lagBySubscription = new TreeMap<>();
    for (PartitionReport partition : partitions) {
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

  private static List<String> describeArchive(List<PartitionReport> partitions) {
    Map<Integer, Response.ArchiveStatus> statuses = new TreeMap<>();
    for (PartitionReport partition : partitions) {
      if (partition.status() != null) {
        statuses.put(partition.id(), partition.status().archive());
      }
    }
    List<Integer> disabledIds =
        statuses.keySet().stream()
            .filter(id -> !requireNonNull(statuses.get(id)).enabled())
            .toList();
    List<String> lines = new ArrayList<>();
    if (!disabledIds.isEmpty()) {
      lines.add(
          disabledIds.size() == statuses.size()
              ? "NO BACKUP: the nodes have no archive.uri"
              : "NO BACKUP of partitions %s: their leaders have no archive.uri"
                  .formatted(disabledIds));
    }
    statuses.values().stream()
        .filter(Response.ArchiveStatus::enabled)
        .mapToLong(Response.ArchiveStatus::lagMillis)
        .max()
        .ifPresent(lagMillis -> lines.add("Archive lag: %d ms".formatted(lagMillis)));
    statuses.forEach(
        (id, status) -> {
          if (!status.problem().isEmpty()) {
            lines.add("Partition %d is not being archived: %s".formatted(id, status.problem()));
          }
        });
    return lines;
  }

  private static String describeSubscription(Response.SubscriptionLag lag) {
    return lag.subscription().isEmpty()
        ? "Output " + lag.output() + " (no subscription)"
        : "Subscription " + lag.output() + "/" + lag.subscription();
  }

  private static List<?> createRow(PartitionReport partition) {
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
            replication == null ? "-" : Math.round(replication.runsPerSecond()));
  }

  private static List<?> createNodeRow(
      ClusterStatus.NodeState node, Response.@Nullable ApplicationStatus application) {
    Placement.Member member = node.member();
    String state =
        member.state().name().toLowerCase(Locale.ROOT)
            + (member.dead() ? ", dead" : node.reachable() ? "" : ", unreachable")
            + (node.reachable() && !node.waitReasons().isEmpty() ? ", waiting" : "");
    return List.of(
        member.id(),
        member.zone().isEmpty() ? "-" : member.zone(),
        member.clientAddress(),
        state,
        node.replicaCount(),
        node.leaderCount(),
        node.runsPerSecond(),
        node.reachable() ? node.maxFormatVersion() : "-",
        application == null ? "-" : describeApplication(application));
  }

  private static String describeApplication(Response.ApplicationStatus status) {
    String activeVersion = status.deployment().activeVersion();
    if (status.runningVersion().isEmpty()) {
      return (status.failedVersions().contains(activeVersion) ? "cannot load " : "fetching ")
          + activeVersion;
    }
    return (status.isSettled() ? "" : "switching to ") + status.runningVersion();
  }
}
