package dev.dockslip.server.cli;

import static java.util.Objects.requireNonNullElse;

import dev.dockslip.client.Admin;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.protocol.message.Response;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;

/** The {@code dead-letter} commands. */
@Command(
    name = "dead-letter",
    description = "List, redrive and discard inputs that failed.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      DeadLetterCommands.ListAll.class,
      DeadLetterCommands.Redrive.class,
      DeadLetterCommands.RedriveAll.class,
      DeadLetterCommands.Discard.class,
      DeadLetterCommands.DiscardAll.class
    })
final class DeadLetterCommands {
  private DeadLetterCommands() {}

  @Command(name = "list", description = "List the dead letters and their errors.")
  static final class ListAll extends FailureListCommand {
    @Override
    CompletableFuture<List<Response.FailedInvocation>> listEntries(Admin admin, int maxCount) {
      return admin.listDeadLetters(maxCount);
    }
  }

  @Command(
      name = "redrive",
      description = "Run a dead letter again, with its original call ids and results.")
  static final class Redrive extends InvocationCommand {
    @Override
    void execute(DockslipClient client) {
      awaitCommand(
          client.getAdmin().redriveDeadLetter(keyType, key, invocationId),
          "Queued " + describeInvocation());
    }
  }

  @Command(
      name = "redrive-all",
      description = "Run dead letters again, each key's in their original order.")
  static final class RedriveAll extends BulkRepairCommand {
    @Override
    List<Response.FailedInvocation> listFailures(Admin admin, int maxCount) {
      return admin.listDeadLetters(maxCount).join();
    }

    @Override
    CompletableFuture<Void> repairFailure(Admin admin, Response.FailedInvocation failure) {
      return admin.redriveDeadLetter(failure.keyType(), failure.key(), failure.invocationId());
    }
  }

  @Command(name = "discard", description = "Delete a dead letter for good.")
  static final class Discard extends InvocationCommand {
    @Override
    void execute(DockslipClient client) {
      awaitCommand(
          client.getAdmin().discardDeadLetter(keyType, key, invocationId),
          "Discarded " + describeInvocation());
    }
  }

  @Command(name = "discard-all", description = "Delete dead letters for good.")
  static final class DiscardAll extends FailureSelectionCommand {
    @Override
    List<Response.FailedInvocation> listFailures(Admin admin, int maxCount) {
      return admin.listDeadLetters(maxCount).join();
    }

    @Override
    void applyCommand(Admin admin) {
      awaitDeletion(
          admin.discardDeadLetters(requireNonNullElse(keyType, ""), errorText), "dead letters");
    }
  }
}
