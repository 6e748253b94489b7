package dev.dockslip.server.cli;

import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.KeyPage;
import dev.dockslip.client.KeyReader;
import dev.dockslip.client.ListedKey;
import dev.dockslip.server.journal.KeyJson;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Prints a type's keys as it reads them, or with {@code --json} one page of them. */
@Command(name = "list", description = "List the keys of a type, one per line.")
final class KeyListCommand extends KeyQueryCommand {
  @Option(
      names = "--limit",
      paramLabel = "N",
      description =
          "The most keys to list (default: all, or " + KeyReader.MAX_PAGE_SIZE + " with --json).")
  @Nullable Long limit;

  @Option(names = "--cursor", paramLabel = "CURSOR", description = "Continue an earlier listing.")
  @Nullable String cursor;

  @Override
  void execute(DockslipClient client) {
    long maxLimit = output.isJson ? KeyReader.MAX_PAGE_SIZE : Long.MAX_VALUE;
    long remainingCount = limit == null ? maxLimit : limit;
    if (remainingCount < 1 || remainingCount > maxLimit) {
      throw new IllegalArgumentException("--limit " + limit + " must be from 1 to " + maxLimit);
    }
    KeyPage page;
    do {
      int pageSize = (int) Math.min(remainingCount, KeyReader.MAX_PAGE_SIZE);
      page = client.getKeyReader().listKeys(createQuery(), cursor, pageSize).join();
      output.printResult(
          KeyJson.convertPage(page), page.keys().stream().map(ListedKey::getKey).toList());
      remainingCount -= page.keys().size();
      cursor = page.nextCursor();
    } while (cursor != null && remainingCount > 0 && !output.isJson && !System.out.checkError());
    if (cursor != null && remainingCount == 0 && !output.isJson) {
      output.printProgress("There may be more; continue with --cursor " + cursor);
    }
  }
}
