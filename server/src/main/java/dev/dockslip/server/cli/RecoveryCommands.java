package dev.dockslip.server.cli;

import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.LossReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The commands for partitions that have lost a majority of their replicas for good. */
final class RecoveryCommands {
  private RecoveryCommands() {}

  @Command(
      name = "skip-archive-check",
      description = {
        "Let restarted nodes serve although the archive cannot be read. It applies to the running nodes, until they restart.",
        "Use it only if no disk was restored or rolled back. It does not override an archive that was found to be newer."
      })
  static final class SkipArchiveCheck extends AdminCommand {
    @Override
    void execute(DockslipClient client) {
      Set<Integer> nodeIds = client.getClusterAdmin().skipArchiveCheck().join();
      output.printResult(
          Map.of("node_ids", nodeIds),
          List.of("Nodes " + nodeIds + " no longer wait for an unreachable archive"));
    }
  }

  @Command(
      name = "enable-calls",
      description = {
        "Print what 'recover' or 'restore' has lost. With --accept-loss, let the partitions make outside calls and send messages again.",
        "A lost event may have made a call. If it is submitted again, it calls under a new id, which the service cannot deduplicate."
      })
  static final class EnableCalls extends AdminCommand {
    @Option(names = "--accept-loss", description = "Accept the printed loss.")
    boolean acceptsLoss;

    @Override
    void execute(DockslipClient client) {
      LossReport report = client.getAdmin().getLossReport().join();
      List<String> lines = new ArrayList<>();
      for (LossReport.PartitionLoss loss : report.partitions()) {
        lines.add(
            "Partition %d has lost what it did between %s and %s. Messages to it that are lost: %d. Messages from it that may be repeated: %d."
                .formatted(
                    loss.partition(),
                    loss.lostAfter(),
                    loss.recoveredAt(),
                    loss.lostMessageCount(),
                    loss.repeatableMessageCount()));
        if (loss.maxLostChildMessageCount() > 0) {
          lines.add(
              "Partition %d has also lost a split whose child has kept its keys. Up to %d further messages, which those keys had sent before the split, are lost, and resent events do not send them again. Nor do they repeat those keys' lost emits."
                  .formatted(loss.partition(), loss.maxLostChildMessageCount()));
        }
      }
      String error = null;
      if (!report.unavailablePartitions().isEmpty()) {
        error =
            "partitions %s do not answer; their messages are not counted, and their calls are not enabled"
                .formatted(report.unavailablePartitions());
      }
      if (report.partitions().isEmpty()) {
        lines.add("No partition that answers has suspended calls.");
      } else if (acceptsLoss) {
        client.getAdmin().enableCalls(report).join();
        List<Integer> unsearchedIds = client.getAdmin().listUnsearchedPartitions(report).join();
        lines.add(
            "Calls are enabled on these partitions. "
                + (unsearchedIds.isEmpty()
                    ? "Keys with recorded lost calls stay paused; 'key retry-all --lost-calls --dry-run' lists them."
                    : "Partitions %s do not confirm a search for lost calls, which needs a readable archive and format 5. Their keys may repeat calls without a pause; 'key retry-all --lost-calls --dry-run' lists the keys that are paused."
                        .formatted(unsearchedIds)));
      } else {
        error =
            (error == null ? "" : error + "; ")
                + "calls stay suspended. Compare the services' records of those intervals with the keys' state, and then add --accept-loss";
      }
      printOutcome(report, lines, error);
    }
  }
}
