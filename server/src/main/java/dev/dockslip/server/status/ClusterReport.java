package dev.dockslip.server.status;

import static java.util.Objects.requireNonNull;

import dev.dockslip.client.Admin;
import dev.dockslip.client.ClusterStatus;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.protocol.Deployment;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.protocol.message.ServiceSample;
import dev.dockslip.server.deployment.Deployer;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The state of every node and partition, including those that do not answer.
 *
 * @param applications by the id of each node that has answered
 * @param underReplicatedPartitions can include {@link Placement#CONTROL_GROUP_ID}
 * @param pendingPartitions the children of splits that are still copying their rows
 * @param pausedKeyCount of the partitions that serve
 */
public record ClusterReport(
    UUID clusterId,
    boolean serving,
    long placementVersion,
    int formatVersion,
    int controllerId,
    List<Integer> controlGroup,
    List<ClusterStatus.NodeState> nodes,
    Deployment deployment,
    Map<Integer, Response.ApplicationStatus> applications,
    List<PartitionReport> partitions,
    List<Integer> underReplicatedPartitions,
    List<Integer> movingPartitions,
    List<Integer> pendingPartitions,
    List<Integer> partitionsWithCallsSuspended,
    List<Response.HotKey> hotKeys,
    List<ServiceSample> services,
    long pausedKeyCount,
    long oldestOverdueTimerMillis) {
  /** How long a report waits for a partition that had no leader when the nodes answered. */
  private static final int ELECTION_TIMEOUT_SECONDS = 5;

  /**
   * A partition that answered has {@code leaderId} and {@code status}; any other has {@code error}.
   */
  public record PartitionReport(
      int id,
      List<Integer> replicas,
      @Nullable Integer leaderId,
      Response.@Nullable PartitionStatus status,
      Response.@Nullable GroupStatus replication,
      @Nullable String error) {}

  /** Asks every node, and then every partition's leader. */
  public static CompletableFuture<ClusterReport> readReport(DockslipClient client) {
    CompletableFuture<List<ServiceSample>> services = client.getClusterAdmin().listServices();
    var applications = client.getClusterAdmin().getDeploymentAdmin().getStatuses();
    return client
        .getClusterAdmin()
        .getStatus()
        .thenCompose(
            cluster -> {
              List<CompletableFuture<PartitionReport>> reads =
                  listPartitionGroups(cluster).stream()
                      .map(group -> readPartition(client.getAdmin(), cluster, group))
                      .toList();
              return CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new))
                  .thenCombine(
                      CompletableFuture.allOf(services, applications),
                      (_, _) ->
                          createReport(
                              client.getPlacement().clusterId(),
                              cluster,
                              services.resultNow(),
                              applications.resultNow(),
                              reads.stream().map(CompletableFuture::resultNow).toList()));
            });
  }

  private static ClusterReport createReport(
      UUID clusterId,
      ClusterStatus cluster,
      List<ServiceSample> services,
      Map<Integer, Response.ApplicationStatus> applications,
      List<PartitionReport> partitions) {
    ClusterStatus.GroupState controlGroup = cluster.groups().getLast();
    return new ClusterReport(
        clusterId,
        partitions.stream().allMatch(partition -> partition.status() != null),
        cluster.placementVersion(),
        cluster.formatVersion(),
        controlGroup.leaderId(),
        controlGroup.assignment().replicas(),
        cluster.nodes(),
        Deployer.findLatest(applications),
        applications,
        partitions,
        cluster.listAllGroups().stream()
            .filter(ClusterStatus.GroupState::underReplicated)
            .map(group -> group.assignment().id())
            .toList(),
        listIds(cluster, group -> group.assignment().isMoving()),
        cluster.pendingPartitions(),
        listIds(cluster, group -> group.status() != null && group.status().callsSuspended()),
        cluster.hotKeys(),
        services,
        partitions.stream()
            .mapToLong(
                partition -> partition.status() == null ? 0 : partition.status().pausedKeyCount())
            .sum(),
        partitions.stream()
            .mapToLong(
                partition -> partition.status() == null ? 0 : partition.status().timerLagMillis())
            .max()
            .orElse(0));
  }

  private static List<ClusterStatus.GroupState> listPartitionGroups(ClusterStatus cluster) {
    return cluster.groups().subList(0, cluster.groups().size() - 1);
  }

  private static List<Integer> listIds(
      ClusterStatus cluster, Predicate<ClusterStatus.GroupState> filter) {
    return Stream.concat(listPartitionGroups(cluster).stream(), cluster.pendingGroups().stream())
        .filter(filter)
        .map(group -> group.assignment().id())
        .toList();
  }

  private static CompletableFuture<PartitionReport> readPartition(
      Admin admin, ClusterStatus cluster, ClusterStatus.GroupState group) {
    Placement.Partition partition = group.assignment();
    Function<String, PartitionReport> createFailedReport =
        error ->
            new PartitionReport(
                partition.id(), partition.replicas(), null, null, group.status(), error);
    PartitionReport leaderless =
        createFailedReport.apply("partition " + partition.id() + " has no leader");
    long reachableCount =
        cluster.nodes().stream()
            .filter(node -> node.reachable() && partition.replicas().contains(node.member().id()))
            .count();
    if (group.leaderId() == 0 && 2 * reachableCount < partition.replicas().size()) {
      return CompletableFuture.completedFuture(leaderless);
    }
    CompletableFuture<PartitionReport> report =
        admin
            .findLeaderId(partition.id())
            .thenCombine(
                admin.getPartitionStatus(partition.id()),
                (leaderId, status) ->
                    new PartitionReport(
                        partition.id(),
                        partition.replicas(),
                        leaderId,
                        status,
                        group.status(),
                        null))
            .exceptionally(
                failure ->
                    createFailedReport.apply(
                        String.valueOf(requireNonNull(failure.getCause()).getMessage())));
    return group.leaderId() != 0
        ? report
        : report.completeOnTimeout(leaderless, ELECTION_TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }
}
