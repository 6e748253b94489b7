package dev.dockslip.benchmarks;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.regex.Pattern;

/**
 * A new directory for the nodes' data and the logs of one run. It is deleted when the run ends or
 * the JVM is terminated, except that a run which did not succeed keeps its logs.
 */
public final class RunDirectory implements AutoCloseable {
  private static final Pattern LOG_FILE_NAME =
      Pattern.compile("(node-\\d+|broker|connectors)\\.log|.*\\.jsonl");

  private final Path path;
  private final Thread shutdownHook = new Thread(this::abortRun, "run-cleanup");
  private boolean keepsLogs = true;

  /** Creates the directory in {@code parent}. */
  public RunDirectory(Path parent, String prefix) throws IOException {
    path = Files.createTempDirectory(Files.createDirectories(parent), prefix).toAbsolutePath();
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  public Path getClusterDirectory() {
    return path.resolve("cluster");
  }

  public Path getServiceLogDirectory() {
    return path.resolve("services");
  }

  public Path getKafkaDirectory() {
    return path.resolve("kafka");
  }

  /** Lets {@link #close} delete the logs too. */
  public synchronized void markSuccessful() {
    keepsLogs = false;
  }

  /** Deletes the files. The processes that use them must have ended. */
  @Override
  public synchronized void close() {
    deleteRecursively(path.toFile());
    if (Files.exists(path)) {
      System.err.println("The logs of this run are in " + path);
    }
    try {
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
    } catch (IllegalStateException _) {
      // The JVM is shutting down, and the hook is running already.
    }
  }

  private synchronized void abortRun() {
    ProcessHandle.current()
        .children()
        .toList()
        .forEach(
            child -> {
              child.destroyForcibly();
              child.onExit().join();
            });
    keepsLogs = false;
    deleteRecursively(path.toFile());
  }

  private void deleteRecursively(File file) {
    File[] children = file.listFiles();
    if (children != null) {
      Arrays.stream(children).forEach(this::deleteRecursively);
    }
    if (!keepsLogs || !LOG_FILE_NAME.matcher(file.getName()).matches()) {
      // Fails, as intended, for a directory that still holds a log.
      file.delete();
    }
  }
}
