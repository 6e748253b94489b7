package dev.dockslip.benchmarks.resources;

import java.nio.file.Path;

/** A server on this machine, and the directory that holds its data. */
public record ServerProcess(ProcessHandle process, Path dataDirectory) {}
