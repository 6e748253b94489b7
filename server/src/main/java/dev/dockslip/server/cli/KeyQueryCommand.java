package dev.dockslip.server.cli;

import dev.dockslip.client.KeyQuery;
import picocli.CommandLine.Parameters;

/** A command that reads keys of one type. */
abstract class KeyQueryCommand extends AdminCommand {
  @Parameters(index = "0", paramLabel = "TYPE", description = "The key type.")
  String keyType = "";

  KeyQuery createQuery() {
    return KeyQuery.of(keyType);
  }
}
