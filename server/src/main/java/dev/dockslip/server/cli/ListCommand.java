package dev.dockslip.server.cli;

import dev.dockslip.client.Admin;
import dev.dockslip.client.DockslipClient;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Option;

/** Lists entries up to a limit, and tells whether there are more. */
abstract class ListCommand<T> extends AdminCommand {
  static final int MAX_LIMIT = 1_000_000;

  record Result(List<?> entries, boolean hasMore) {}

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "The most entries to list (default: ${DEFAULT-VALUE}).")
  int limit = 100;

  abstract CompletableFuture<List<T>> listEntries(Admin admin, int maxCount);

  abstract List<String> formatEntries(List<T> entries);

  @Override
  final void execute(DockslipClient client) {
    if (limit < 1 || limit > MAX_LIMIT) {
      throw new IllegalArgumentException("--limit " + limit + " must be from 1 to " + MAX_LIMIT);
    }

    List<T> entries = listEntries(client.getAdmin(), limit + 1).join();
    boolean hasMore = entries.size() > limit;
    List<T> shownEntries = entries.stream().limit(limit).toList();

    List<String> lines = new ArrayList<>(formatEntries(shownEntries));
    if (hasMore) {
      lines.add("There are more; raise --limit.");
    }
    output.printResult(new Result(shownEntries, hasMore), lines);
  }
}
