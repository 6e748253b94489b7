package dev.dockslip.server.cli;

import dev.dockslip.client.DockslipClient;
import java.util.List;
import java.util.Map;
import java.util.Set;
import picocli.CommandLine.Command;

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
      description = "Let partitions make outside calls again after 'recover' or 'restore'.")
  static final class EnableCalls extends AdminCommand {
    @Override
    void execute(DockslipClient client) {
      awaitCommand(client.getAdmin().enableCalls(), "Calls are enabled on every partition");
    }
  }
}
