package dev.dockslip.server.cli;

import dev.dockslip.client.DockslipClient;
import dev.dockslip.protocol.Deployment;
import dev.dockslip.server.deployment.Deployer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** A command that changes the cluster's deployment, and waits until the nodes have followed. */
abstract class DeploymentCommand extends AdminCommand {
  @Option(
      names = "--step-timeout",
      paramLabel = "SECONDS",
      description =
          "How long the nodes may take to load, check or switch (default: ${DEFAULT-VALUE}).")
  int stepTimeoutSeconds = 300;

  abstract Deployer.Result changeDeployment(Deployer deployer) throws IOException;

  @Override
  final void execute(DockslipClient client) {
    if (stepTimeoutSeconds < 1) {
      throw new IllegalArgumentException(
          "--step-timeout " + stepTimeoutSeconds + " must be positive");
    }
    Deployer.Result result;
    try {
      result =
          changeDeployment(
              new Deployer(client, Duration.ofSeconds(stepTimeoutSeconds), output::printProgress));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    List<String> lines = new ArrayList<>(List.of(describeDeployment(result.deployment())));
    if (!result.unreachableNodes().isEmpty()) {
      lines.add(
          "Nodes %s did not answer, and will follow when they return"
              .formatted(result.unreachableNodes()));
    }
    output.printResult(result, lines);
  }

  static String describeDeployment(Deployment deployment) {
    return "Application: "
        + (deployment.activeVersion().isEmpty()
            ? "as configured on each node"
            : "version " + deployment.activeVersion())
        + (deployment.previousVersions().isEmpty()
            ? ""
            : ", previous " + deployment.previousVersions())
        + (deployment.withdrawnVersions().isEmpty()
            ? ""
            : ", rolled back " + deployment.withdrawnVersions())
        + (deployment.candidateVersion().isEmpty()
            ? ""
            : ", being deployed " + deployment.candidateVersion());
  }
}
