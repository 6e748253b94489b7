package dev.dockslip.server.cli;

import dev.dockslip.client.DockslipClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** The {@code subscription} commands. */
@Command(
    name = "subscription",
    description = "Manage the subscriptions of outputs.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = SubscriptionCommands.Delete.class)
final class SubscriptionCommands {
  private SubscriptionCommands() {}

  @Command(
      name = "delete",
      description =
          "Delete a subscription. Stop its consumers first. After an output's last subscription, its emits stay until 'output discard'.")
  static final class Delete extends AdminCommand {
    @Parameters(index = "0", paramLabel = "OUTPUT", description = "The output's name.")
    String outputName = "";

    @Parameters(index = "1", paramLabel = "SUBSCRIPTION", description = "The subscription's name.")
    String subscription = "";

    @Override
    void execute(DockslipClient client) {
      awaitCommand(
          client.getAdmin().deleteSubscription(outputName, subscription),
          "Deleted subscription " + subscription + " of output " + outputName);
    }
  }
}
