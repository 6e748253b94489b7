package dev.dockslip.benchmarks.resources;

import java.nio.file.Path;

/**
 * A server on this machine, and the directory that holds its data.
 *
 * @param countsSystemCalls whether a measurement attaches {@code perf stat}
 */
public record ServerProcess(ProcessHandle process, Path dataDirectory, boolean countsSystemCalls) {
  public ServerProcess(ProcessHandle process, Path dataDirectory) {
    this(process, dataDirectory, false);
  }
}
