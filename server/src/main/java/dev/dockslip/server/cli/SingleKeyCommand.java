package dev.dockslip.server.cli;

import picocli.CommandLine.Parameters;

/** A command about one key. */
abstract class SingleKeyCommand extends AdminCommand {
  @Parameters(index = "0", paramLabel = "TYPE", description = "The key type.")
  String keyType = "";

  @Parameters(index = "1", paramLabel = "KEY", description = "The key.")
  String key = "";

  String describeKey() {
    return keyType + "/" + key;
  }
}
