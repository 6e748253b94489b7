package dev.dockslip.server.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.Arrays;
import tools.jackson.databind.JsonNode;

/** What one run of the command line printed and returned. */
record CommandResult(int exitStatus, String output, String errorOutput) {
  static CommandResult runCommand(Object... arguments) {
    StringWriter output = new StringWriter();
    StringWriter errorOutput = new StringWriter();
    int exitStatus =
        DockslipCommand.createCommandLine()
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(errorOutput))
            .execute(Arrays.stream(arguments).map(String::valueOf).toArray(String[]::new));
    return new CommandResult(exitStatus, output.toString(), errorOutput.toString());
  }

  String expectSuccess() {
    assertThat(exitStatus).as(errorOutput).isZero();
    return output;
  }

  JsonNode expectJson() {
    return OutputFormat.JSON.readTree(expectSuccess().lines().toList().getLast());
  }

  void expectError(String... messageParts) {
    assertThat(exitStatus).isNotZero();
    assertThat(errorOutput).contains(messageParts).doesNotContain("\tat ");
  }
}
