package dev.dockslip.server.cli;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** The {@code --json} option, and the printing of a command's result. */
final class OutputFormat {
  static final String JSON_OPTION = "--json";
  static final JsonMapper JSON =
      JsonMapper.builder().propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE).build();

  private static final Pattern CONTROL_CHARACTER = Pattern.compile("\\p{Cc}");

  @Spec(Spec.Target.MIXEE)
  CommandSpec command = CommandSpec.create();

  @Option(names = JSON_OPTION, description = "Print the result as one JSON object.")
  boolean isJson;

  /** Prints {@code result} as JSON, or else {@code lines}, with control characters escaped. */
  void printResult(Object result, List<String> lines) {
    if (isJson) {
      printJson(command.commandLine(), result);
    } else {
      lines.forEach(line -> command.commandLine().getOut().println(escapeControlCharacters(line)));
    }
  }

  /** Prints {@code line} to standard error, with control characters escaped. */
  void printProgress(String line) {
    command.commandLine().getErr().println(escapeControlCharacters(line));
  }

  static void printJson(CommandLine command, Object result) {
    command.getOut().println(JSON.writeValueAsString(result));
  }

  /** Returns one line for {@code header} and for each row, with aligned columns. */
  static List<String> formatTable(List<String> header, List<? extends List<?>> rows) {
    List<List<?>> allRows = new ArrayList<>(List.of(header));
    allRows.addAll(rows);
    StringBuilder format = new StringBuilder();
    for (int column = 0; column < header.size() - 1; column++) {
      int width = 0;
      for (List<?> row : allRows) {
        width = Math.max(width, String.valueOf(row.get(column)).length());
      }
      format.append("%-").append(width + 2).append('s');
    }
    return allRows.stream().map(row -> (format + "%s").formatted(row.toArray())).toList();
  }

  static String escapeControlCharacters(String line) {
    return CONTROL_CHARACTER
        .matcher(line)
        .replaceAll(match -> "\\\\u%04x".formatted((int) match.group().charAt(0)));
  }
}
