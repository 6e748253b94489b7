package dev.dockslip.server.cli;

import picocli.CommandLine.Parameters;

/**
 * A command about one invocation. The operator names it, so that a repeated command cannot affect a
 * later one.
 */
abstract class InvocationCommand extends SingleKeyCommand {
  @Parameters(index = "2", paramLabel = "INVOCATION", description = "The invocation's id.")
  long invocationId;

  String describeInvocation() {
    return "invocation " + invocationId + " of " + describeKey();
  }
}
