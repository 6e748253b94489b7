package dev.dockslip.server.cli;

import dev.dockslip.client.Admin;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.protocol.message.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Option;

/** Lists paused keys or dead letters. */
abstract class FailureListCommand extends AdminCommand {
  static final int MAX_LIMIT = 1_000_000;

  record Result(List<Response.FailedInvocation> entries, boolean hasMore) {}

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "The most entries to list (default: ${DEFAULT-VALUE}).")
  int limit = 100;

  abstract CompletableFuture<List<Response.FailedInvocation>> listFailures(
      Admin admin, int maxCount);

  @Override
  final void execute(DockslipClient client) {
    if (limit < 1 || limit > MAX_LIMIT) {
      throw new IllegalArgumentException("--limit " + limit + " must be from 1 to " + MAX_LIMIT);
    }
    List<Response.FailedInvocation> failures = listFailures(client.getAdmin(), limit + 1).join();
    Result result = new Result(failures.stream().limit(limit).toList(), failures.size() > limit);
    List<String> lines = new ArrayList<>(formatFailures(result.entries()));
    if (result.hasMore()) {
      lines.add("There are more; raise --limit.");
    }
    output.printResult(result, lines);
  }

  static List<String> formatFailures(List<Response.FailedInvocation> failures) {
    return OutputFormat.formatTable(
        List.of("TYPE", "KEY", "INVOCATION", "ERROR"),
        failures.stream()
            .map(
                entry -> List.of(entry.keyType(), entry.key(), entry.invocationId(), entry.error()))
            .toList());
  }
}
