package dev.dockslip.benchmarks;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The result of running a command in this JVM. */
public record CommandRun(int exitStatus, String output, String errorOutput) {
  public static CommandRun execute(Object command, String... arguments) {
    StringWriter output = new StringWriter();
    StringWriter errorOutput = new StringWriter();
    int exitStatus =
        Commands.createCommandLine(command)
            .setOut(new PrintWriter(output, true))
            .setErr(new PrintWriter(errorOutput, true))
            .execute(arguments);
    return new CommandRun(exitStatus, output.toString(), errorOutput.toString());
  }

  public List<JsonNode> parseJsonLines() {
    return output
        .lines()
        .filter(line -> line.startsWith("{"))
        .map(JsonMapper.shared()::readTree)
        .toList();
  }
}
