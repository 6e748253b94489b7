package dev.dockslip.benchmarks.resources;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;

/** Runs the operating system's programs. */
public final class Tools {
  private Tools() {}

  /** Returns the output of {@code command}, which must succeed. */
  public static String runTool(String... command) throws IOException, InterruptedException {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8).strip();
    if (process.waitFor() != 0) {
      throw new IOException("'" + String.join(" ", command) + "' failed: " + output);
    }
    return output;
  }
}
