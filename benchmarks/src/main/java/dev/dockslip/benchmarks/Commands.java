package dev.dockslip.benchmarks;

import java.util.Objects;
import picocli.CommandLine;

/** How the benchmark and the demo parse arguments and report errors. */
public final class Commands {
  private Commands() {}

  /** Returns a command line that reports a failure as one message, with exit status 1. */
  public static CommandLine createCommandLine(Object command) {
    return new CommandLine(command)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExecutionExceptionHandler(
            (exception, commandLine, _) -> {
              commandLine
                  .getErr()
                  .println(
                      "error: "
                          + Objects.requireNonNullElse(
                              exception.getMessage(), exception.toString()));
              return 1;
            });
  }
}
