package dev.dockslip.server.cli;

import dev.dockslip.client.Admin;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.protocol.message.Response.FailedInvocation;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A command about the paused keys or dead letters that match its filters. */
abstract class FailureSelectionCommand extends AdminCommand {
  /** The matches among the first {@link ListCommand#MAX_LIMIT} entries. */
  record Selection(List<FailedInvocation> entries, boolean hasMore) {}

  @Option(names = "--key-type", paramLabel = "TYPE", description = "Only this key type.")
  @Nullable String keyType;

  @Option(
      names = "--error-contains",
      paramLabel = "TEXT",
      description = "Only entries whose error has this text.")
  String errorText = "";

  @Option(names = "--dry-run", description = "List the selected entries, and change nothing.")
  boolean isDryRun;

  abstract List<FailedInvocation> listFailures(Admin admin, int maxCount);

  abstract void applyCommand(Admin admin);

  @Override
  final void execute(DockslipClient client) {
    if (keyType != null) {
      client.checkKeyType(keyType);
    }

    if (isDryRun) {
      Selection selection = selectFailures(client.getAdmin());
      output.printResult(selection, FailureListCommand.formatFailures(selection.entries()));
    } else {
      applyCommand(client.getAdmin());
    }
  }

  final Selection selectFailures(Admin admin) {
    List<FailedInvocation> failures = listFailures(admin, ListCommand.MAX_LIMIT + 1);
    return new Selection(
        failures.stream().limit(ListCommand.MAX_LIMIT).filter(this::isSelected).toList(),
        failures.size() > ListCommand.MAX_LIMIT);
  }

  boolean isSelected(FailedInvocation failure) {
    return (keyType == null || keyType.equals(failure.keyType()))
        && failure.error().contains(errorText);
  }
}
