package dev.dockslip.server.cli;

import dev.dockslip.server.cluster.LocalCluster;
import dev.dockslip.server.config.ServerConfiguration;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Starts and stops a cluster on this machine. */
@Command(
    name = "cluster",
    description = "Start or stop a cluster of processes on this machine.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = ClusterUpCommand.class)
final class ClusterCommand {
  static final String DEFAULT_DIRECTORY = "data";

  record DownResult(List<Long> stoppedPids) {}

  @Command(
      name = "down",
      description = "Stop the processes that 'cluster up' started. The data remains.")
  void stopCluster(
      @Option(
              names = "--data-directory",
              paramLabel = "DIR",
              defaultValue = DEFAULT_DIRECTORY,
              description = "The cluster's directory (default: ${DEFAULT-VALUE}).")
          Path directory,
      @Mixin OutputFormat output) {
    var _ = loadConfiguration(directory);
    List<Long> stoppedPids = ProcessRegistry.stopProcesses(directory);
    output.printResult(
        new DownResult(stoppedPids), List.of("Stopped " + stoppedPids.size() + " processes."));
  }

  /** Returns the configuration of node 1 of the local cluster in {@code directory}. */
  static ServerConfiguration loadConfiguration(Path directory) {
    return LocalCluster.findConfiguration(directory)
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "directory "
                        + directory.toAbsolutePath()
                        + " holds no cluster; check --data-directory"));
  }
}
