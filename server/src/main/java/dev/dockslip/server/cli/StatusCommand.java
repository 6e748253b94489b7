package dev.dockslip.server.cli;

import dev.dockslip.client.Admin;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.IExitCodeGenerator;

/** Reports every partition, including those that do not answer. */
@Command(
    name = "status",
    description = "Show each partition's leader and backlog. Fails if a partition does not serve.")
final class StatusCommand extends AdminCommand implements IExitCodeGenerator {
  /**
   * A partition that answered has {@code leaderId} and {@code status}; any other has {@code error}.
   */
  record PartitionResult(
      int id,
      List<Integer> replicas,
      @Nullable Integer leaderId,
      Response.@Nullable PartitionStatus status,
      @Nullable String error) {}

  record Result(
      UUID clusterId,
      boolean serving,
      List<Placement.Member> nodes,
      List<PartitionResult> partitions) {}

  private boolean isServing = true;

  @Override
  void execute(DockslipClient client) {
    Placement placement = client.getPlacement();
    List<CompletableFuture<PartitionResult>> reads =
        placement.partitions().stream()
            .map(partition -> readPartition(client.getAdmin(), partition))
            .toList();
    List<PartitionResult> partitions = reads.stream().map(CompletableFuture::join).toList();
    long servingCount = partitions.stream().filter(partition -> partition.status() != null).count();
    isServing = servingCount == partitions.size();

    List<String> lines = new ArrayList<>();
    lines.add(
        "Cluster %s: %d of %d partitions serve"
            .formatted(placement.clusterId(), servingCount, partitions.size()));
    lines.addAll(
        OutputFormat.formatTable(
            List.of(
                "PARTITION", "REPLICAS", "LEADER", "INVOCATIONS", "BACKLOG BYTES", "TIMER LAG MS"),
            partitions.stream().map(StatusCommand::createRow).toList()));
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
    output.printResult(
        new Result(placement.clusterId(), isServing, placement.members(), partitions), lines);
  }

  @Override
  public int getExitCode() {
    return isServing ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  private static CompletableFuture<PartitionResult> readPartition(
      Admin admin, Placement.Partition partition) {
    return admin
        .findLeaderId(partition.id())
        .thenCombine(
            admin.getPartitionStatus(partition.id()),
            (leaderId, status) ->
                new PartitionResult(partition.id(), partition.replicas(), leaderId, status, null))
        .exceptionally(
            failure ->
                new PartitionResult(
                    partition.id(),
                    partition.replicas(),
                    null,
                    null,
                    DockslipCommand.unwrapFailure(failure).getMessage()));
  }

  private static String describeSubscription(Response.SubscriptionLag lag) {
    return lag.subscription().isEmpty()
        ? "Output " + lag.output() + " (no subscription)"
        : "Subscription " + lag.output() + "/" + lag.subscription();
  }

  private static List<?> createRow(PartitionResult partition) {
    Response.PartitionStatus status = partition.status();
    return status == null
        ? List.of(partition.id(), partition.replicas(), "none", "-", "-", "-")
        : List.of(
            partition.id(),
            partition.replicas(),
            String.valueOf(partition.leaderId()),
            status.invocationCount(),
            status.backlogBytes(),
            status.timerLagMillis());
  }
}
