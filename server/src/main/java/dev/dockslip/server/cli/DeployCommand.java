package dev.dockslip.server.cli;

import dev.dockslip.server.deployment.Deployer;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;

/** Replaces the application of a running cluster. */
@Command(
    name = "deploy",
    description = "Copy a jar to all nodes, check it against recent invocations, and activate it.",
    subcommands = {DeployCommand.Rollback.class, DeployCommand.Retire.class})
final class DeployCommand extends DeploymentCommand {
  @Parameters(
      arity = "0..1",
      paramLabel = "JAR",
      description = "The application's jar, or a directory of jars.")
  @Nullable Path jar;

  @Option(
      names = "--sample",
      paramLabel = "COUNT",
      description =
          "The recently invoked keys to replay; 0 skips the check (default: ${DEFAULT-VALUE}).")
  int keyCount = 200;

  @Option(
      names = "--accept-differences",
      description =
          "Activate the jar although its calls, state, timers or emits differ from the recorded ones.")
  boolean acceptsDifferences;

  @Override
  Deployer.Result changeDeployment(Deployer deployer) throws IOException {
    if (jar == null || keyCount < 0) {
      throw new ParameterException(
          output.command.commandLine(),
          "Expected a JAR or a command, and a --sample of at least 0");
    }
    return deployer.deployJar(jar, new Deployer.CheckOptions(keyCount, acceptsDifferences));
  }

  @Command(name = "rollback", description = "Activate the previous version, without a check.")
  static final class Rollback extends DeploymentCommand {
    @Override
    Deployer.Result changeDeployment(Deployer deployer) {
      return deployer.rollBack();
    }
  }

  @Command(
      name = "retire",
      description = "Unload an inactive version. The active one takes over its open calls.")
  static final class Retire extends DeploymentCommand {
    @Parameters(paramLabel = "VERSION", description = "A version that 'status' shows.")
    String version = "";

    @Override
    Deployer.Result changeDeployment(Deployer deployer) {
      return deployer.retireVersion(version);
    }
  }
}
