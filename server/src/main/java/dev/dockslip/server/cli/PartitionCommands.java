package dev.dockslip.server.cli;

import dev.dockslip.client.ClusterAdmin;
import dev.dockslip.client.DockslipClient;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code partition} commands. */
@Command(
    name = "partition",
    description = "Manage the partitions of a running cluster.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = PartitionCommands.Split.class)
final class PartitionCommands {
  private PartitionCommands() {}

  @Command(
      name = "split",
      description =
          "Give the upper half of a partition's keys to a new partition, and wait until that owns them.")
  static final class Split extends AdminCommand {
    /** The split continues if the command is interrupted. */
    private static final Duration NO_TIMEOUT = Duration.ofNanos(Long.MAX_VALUE);

    @Parameters(paramLabel = "PARTITION", description = "The partition's id.")
    int partition;

    @Option(names = "--no-wait", description = "Return as soon as the split has started.")
    boolean isAsynchronous;

    @Override
    void execute(DockslipClient client) {
      ClusterAdmin admin = client.getClusterAdmin();
      long firstHash = admin.findMiddleHash(partition);
      if (isAsynchronous) {
        awaitCommand(admin.startSplit(firstHash), "Partition " + partition + " is being split");
        return;
      }
      admin.startSplit(firstHash).join();
      output.printProgress("Partition " + partition + " is copying its rows");
      int child = admin.waitForSplit(firstHash, NO_TIMEOUT).join();
      output.printResult(
          Map.of("partition", partition, "child", child),
          List.of("Split partition %d off partition %d".formatted(child, partition)));
    }
  }
}
