package dev.dockslip.server.cli;

import dev.dockslip.client.DockslipClient;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.server.journal.JournalJson;
import dev.dockslip.server.journal.JournalText;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Prints the newest records of one key. */
@Command(name = "journal", description = "Show what a key's invocations consumed and changed.")
final class KeyJournalCommand extends SingleKeyCommand {
  @Option(
      names = "--limit",
      paramLabel = "COUNT",
      description = "The number of records, at most 1000 (default: ${DEFAULT-VALUE}).")
  int limit = 100;

  @Option(
      names = "--page-token",
      paramLabel = "TOKEN",
      description = "Continue with the records before an earlier page.")
  String pageToken = "";

  @Override
  void execute(DockslipClient client) {
    Response.JournalPage page =
        client
            .getJournalReader()
            .readJournal(keyType, key, JournalJson.parsePageToken(pageToken), limit)
            .join();
    List<String> lines = new ArrayList<>();
    if (page.nextPageToken().length > 0) {
      lines.add(
          "For older records, add --page-token="
              + JournalJson.formatPageToken(page.nextPageToken()));
    } else if (page.truncated()) {
      lines.add("Older records are no longer retained.");
    } else if (page.records().isEmpty()) {
      lines.add(describeKey() + " has no records: it has finished no invocation, or was deleted.");
    }
    page.records().reversed().forEach(record -> lines.addAll(JournalText.formatRecord(record)));
    output.printResult(JournalJson.convertPage(page), lines);
  }
}
