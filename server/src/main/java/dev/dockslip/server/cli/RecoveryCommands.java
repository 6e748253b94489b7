package dev.dockslip.server.cli;

import dev.dockslip.client.DockslipClient;
import dev.dockslip.engine.replication.ForcedRecovery;
import dev.dockslip.protocol.Placement;
import dev.dockslip.server.DockslipServer;
import dev.dockslip.server.config.ServerConfiguration;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The commands for partitions that have lost a majority of their replicas for good. */
final class RecoveryCommands {
  private RecoveryCommands() {}

  @Command(
      name = "force-recover",
      description = {
        "Restart, from a stopped node's replicas, the partitions that have lost their majority for good. Run it on every surviving replica of them.",
        "Events that only the lost nodes held are gone. The lost nodes must never start again with their old data.",
        "The recovered partitions make no outside calls until 'enable-calls'."
      })
  static final class ForceRecover extends NodeCommands.NodeCommand {
    @Option(
        names = "--lost-nodes",
        required = true,
        split = ",",
        paramLabel = "NODE_ID",
        description = "The nodes whose data is lost.")
    Set<Integer> lostIds = new TreeSet<>();

    @Override
    void run(ServerConfiguration configuration) throws IOException {
      ForcedRecovery.Result result = DockslipServer.forceRecover(configuration, lostIds);
      output.printResult(
          result,
          List.of(
              "Partitions that continue from their newest survivor: " + result.recoveredGroups(),
              "Partition %d is the control group. Start the node, check the outside services, and then run 'dockslip enable-calls'."
                  .formatted(Placement.CONTROL_GROUP_ID)));
    }
  }

  @Command(
      name = "enable-calls",
      description =
          "Let partitions make outside calls again after 'force-recover' or 'trust-data-directory'.")
  static final class EnableCalls extends AdminCommand {
    @Override
    void execute(DockslipClient client) {
      awaitCommand(client.getAdmin().enableCalls(), "Calls are enabled on every partition");
    }
  }
}
