package dev.dockslip.server.cli;

import static java.util.Objects.requireNonNull;

import dev.dockslip.protocol.Placement;
import dev.dockslip.server.config.ArchiveSettings;
import dev.dockslip.server.config.ServerConfiguration;
import dev.dockslip.server.config.SettingsFile;
import dev.dockslip.server.security.TokenTable;
import dev.dockslip.server.setup.ChartValues;
import dev.dockslip.server.setup.NodeAddress;
import dev.dockslip.server.setup.SetupDirectory;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The commands that write a secured cluster's files. None connects to a node. */
final class SetupCommands {
  private SetupCommands() {}

  abstract static class SetupCommand implements Callable<Integer> {
    @Option(
        names = "--directory",
        required = true,
        paramLabel = "DIR",
        description = "The cluster's configuration files, certificates and tokens.")
    Path directory = Path.of("");

    @Spec @Nullable CommandSpec spec;

    abstract void run(SetupDirectory setup, PrintWriter output) throws IOException;

    @Override
    public Integer call() throws IOException {
      PrintWriter output = requireNonNull(spec).commandLine().getOut();
      run(new SetupDirectory(directory), output);
      output.flush();
      return 0;
    }
  }

  abstract static class CertificateCommand extends SetupCommand {
    @Option(
        names = "--extra-host-name",
        paramLabel = "NAME",
        description = "A further name in every certificate, such as a load balancer's. Repeatable.")
    List<String> extraHostNames = new ArrayList<>();
  }

  abstract static class NodeListCommand extends CertificateCommand {
    static final int DEFAULT_BASE_PORT = 7400;

    @Parameters(
        arity = "1..*",
        split = ",",
        paramLabel = "HOST[:PORT][/ZONE]",
        description = "One per node. A node uses three ports: client, HTTP and peer.")
    List<String> hosts = new ArrayList<>();

    @Option(
        names = "--base-port",
        paramLabel = "PORT",
        description =
            "The first port of a host that names none (default: that of the first node, or "
                + DEFAULT_BASE_PORT
                + ").")
    @Nullable Integer basePort;

    @Option(
        names = "--zones",
        split = ",",
        paramLabel = "ZONE",
        description = "Assigned in turn to the hosts that name no zone.")
    List<String> zones = new ArrayList<>();

    SetupDirectory.Nodes getNodes(int defaultBasePort) {
      return new SetupDirectory.Nodes(
          hosts, basePort == null ? defaultBasePort : basePort, zones, extraHostNames);
    }
  }

  @Command(
      name = "init",
      description = "Write the configuration files, certificates and tokens of a new cluster.")
  static final class Init extends NodeListCommand {
    @Option(
        names = "--app",
        paramLabel = "JAR",
        description = "The application's path on the nodes.")
    @Nullable Path jar;

    @Option(
        names = "--data-directory",
        paramLabel = "DIR",
        description =
            "On the nodes, the parent of the data directory node-ID (default: ${DEFAULT-VALUE}).")
    Path dataDirectory = Path.of("/var/lib/dockslip");

    @Option(
        names = "--archive",
        paramLabel = "URI",
        description =
            "Where the nodes upload the backup: s3://BUCKET/PREFIX, or a directory that all of them share.")
    @Nullable String archive;

    @Option(
        names = "--restore-from",
        paramLabel = "URI",
        description =
            "Give the cluster the id and partitions of the one in this archive, for 'restore'. Needs --archive.")
    @Nullable String restoreSource;

    @Option(
        names = "--setting",
        paramLabel = "NAME=VALUE",
        description = "A further setting of every node. Repeatable.")
    Map<String, String> settings = new TreeMap<>();

    @Option(
        names = "--cores",
        paramLabel = "N",
        description =
            "The cores of each node. The cluster gets a partition per core, and at least the default number.")
    @Nullable Integer coreCount;

    @Override
    void run(SetupDirectory setup, PrintWriter output) throws IOException {
      if (coreCount != null) {
        applyCoreCount(coreCount);
      }
      if (jar != null) {
        settings.put("application.jar", jar.toAbsolutePath().toString());
      }
      if (archive != null) {
        settings.put("archive.uri", ArchiveSettings.parseLocation(archive, Path.of("")));
      }
      String firstCommand = "bootstrap --config node-ID/node.properties   # once";
      if (restoreSource != null) {
        settings.putAll(RestoreCommand.findClusterSettings(restoreSource, settings));
        firstCommand =
            "restore --config node-ID/node.properties --from %s   # on one node; it prints the command for the others"
                .formatted(ArchiveSettings.parseLocation(restoreSource, Path.of("")));
      }
      setup.createCluster(getNodes(DEFAULT_BASE_PORT), dataDirectory.toAbsolutePath(), settings);
      output.printf(
          """
          Wrote the files of %d nodes to %s. Keep the subdirectory authority off the nodes.
          Copy each subdirectory node-ID to its host, and run there:
            dockslip %s
            dockslip server --config node-ID/node.properties
          Then:
            dockslip status --client-config %s
          """,
          hosts.size(), directory, firstCommand, setup.getClientFile("admin"));
      if (!settings.containsKey("archive.uri")) {
        output.println(
            "NO BACKUP: the nodes have no archive.uri, which --archive sets. See docs/backup.md.");
      }
    }

    /** Every founder needs the same count, so a node cannot derive it from its own cores. */
    private void applyCoreCount(int count) {
      if (count < 1) {
        throw new IllegalArgumentException("--cores is " + count + "; expected at least 1");
      }
      if (restoreSource != null || settings.containsKey("cluster.partitions")) {
        throw new IllegalArgumentException(
            "--cores excludes --restore-from and the setting cluster.partitions");
      }
      long partitionCount = Math.min((long) count * hosts.size(), Placement.MAX_PARTITION_COUNT);
      if (partitionCount > ServerConfiguration.computeDefaultPartitionCount(hosts.size())) {
        settings.put("cluster.partitions", Long.toString(partitionCount));
      }
    }
  }

  @Command(
      name = "init-nodes",
      description =
          "Write the files of nodes that join a cluster from 'init'. Start them without 'bootstrap'.")
  static final class InitNodes extends NodeListCommand {
    @Override
    void run(SetupDirectory setup, PrintWriter output) throws IOException {
      NodeAddress firstNode = setup.readAddresses().firstEntry().getValue();
      List<Integer> nodeIds = setup.addNodes(getNodes(firstNode.port()));
      nodeIds.forEach(nodeId -> output.println(setup.getNodeFile(nodeId)));
      setup
          .readAddresses()
          .forEach(
              (nodeId, address) -> {
                if (nodeIds.contains(nodeId)
                    && address.zone().isEmpty()
                    && !firstNode.zone().isEmpty()) {
                  output.printf(
                      "NO ZONE: the cluster has zones, but node %d has none. Set member.%d.zone in its file.%n",
                      nodeId, nodeId);
                }
              });
    }
  }

  @Command(
      name = "create-token",
      description =
          "Write a client file with a new token, and print the settings that the nodes need for it.")
  static final class CreateToken extends SetupCommand {
    @Option(
        names = "--name",
        required = true,
        description = "Identifies the token in files and messages.")
    String name = "";

    @Option(
        names = "--roles",
        required = true,
        description = "A list of produce, consume, metrics and admin.")
    String roles = "";

    @Override
    void run(SetupDirectory setup, PrintWriter output) throws IOException {
      Map<String, String> settings = setup.createToken(name, TokenTable.parseRoles(roles));
      output.println("# The token is in " + setup.getClientFile(name));
      output.print(SettingsFile.format(settings));
    }
  }

  @Command(
      name = "renew-certificates",
      description = "Write a new key and certificate for every node.")
  static final class RenewCertificates extends CertificateCommand {
    @Option(
        names = "--output-directory",
        required = true,
        paramLabel = "DIR",
        description = "Receives node-ID/node.crt and node-ID/node.key.")
    Path outputDirectory = Path.of("");

    @Override
    void run(SetupDirectory setup, PrintWriter output) throws IOException {
      setup.renewCertificates(outputDirectory, extraHostNames);
      output.println("Wrote the keys and certificates to " + outputDirectory);
    }
  }

  @Command(
      name = "helm-values",
      description =
          "Print the Helm chart's values, which include the nodes' keys and the admin token.")
  static final class HelmValues extends SetupCommand {
    @Override
    void run(SetupDirectory setup, PrintWriter output) throws IOException {
      output.println(ChartValues.formatValues(setup));
    }
  }
}
