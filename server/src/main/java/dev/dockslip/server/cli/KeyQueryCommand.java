package dev.dockslip.server.cli;

import dev.dockslip.client.KeyQuery;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A command that reads keys of one type. */
abstract class KeyQueryCommand extends AdminCommand {
  @Parameters(index = "0", paramLabel = "TYPE", description = "The key type.")
  String keyType = "";

  @Option(
      names = "--where",
      paramLabel = "FILTER",
      description = "Conditions on search attributes, such as 'status=overdue and weight>=100'.")
  List<String> filters = new ArrayList<>();

  KeyQuery createQuery() {
    KeyQuery query = KeyQuery.of(keyType);
    for (String filter : filters) {
      query = query.where(filter);
    }
    return query;
  }
}
