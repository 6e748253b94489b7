package dev.dockslip.verification.chaos.fault;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;

/** Runs a program to its end. */
final class ShellCommand {
  private ShellCommand() {}

  /** Returns the program's output, or throws {@link IllegalStateException} with it on failure. */
  static String runCommand(Object... words) {
    List<String> command = Arrays.stream(words).map(String::valueOf).toList();
    try {
      Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
      String output = new String(process.getInputStream().readAllBytes(), UTF_8);
      if (process.onExit().join().exitValue() != 0) {
        throw new IllegalStateException(command + " failed: " + output);
      }
      return output;
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot run " + command, exception);
    }
  }
}
