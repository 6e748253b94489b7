package dev.dockslip.server.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * A process whose output is appended to a log file. Unless it is detached, it is killed when this
 * JVM ends, even if this JVM is killed or the process is paused.
 */
public final class ChildProcess implements AutoCloseable {
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(30);
  private static final int LOG_TAIL_LINE_COUNT = 20;

  /** Kills process $1 once standard input, a pipe from this JVM, is closed. */
  private static final String REAPER_SCRIPT = "trap '' HUP INT TERM; read line; kill -KILL \"$1\"";

  private final Process process;
  private final Path logFile;

  private ChildProcess(Process process, Path logFile) {
    this.process = process;
    this.logFile = logFile;
  }

  /** Starts {@code command}, with {@code environment} added to this JVM's. */
  public static ChildProcess start(
      List<String> command, Map<String, String> environment, Path logFile) {
    ChildProcess child = spawn(command, environment, logFile);
    Process reaper =
        start(new ProcessBuilder("sh", "-c", REAPER_SCRIPT, "sh", Long.toString(child.getPid())));
    var _ = child.process.onExit().thenRun(reaper::destroyForcibly);
    return child;
  }

  /** Starts {@code command} so that it outlives this JVM and its terminal. */
  public static ChildProcess startDetached(
      List<String> command, Map<String, String> environment, Path logFile) {
    List<String> detachedCommand = new ArrayList<>(command);
    detachedCommand.addFirst(JavaCommand.IS_LINUX ? "setsid" : "nohup");
    return spawn(detachedCommand, environment, logFile);
  }

  private static ChildProcess spawn(
      List<String> command, Map<String, String> environment, Path logFile) {
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(logFile.toFile()));
    builder.environment().putAll(environment);
    return new ChildProcess(start(builder), logFile);
  }

  private static Process start(ProcessBuilder builder) {
    try {
      return builder.start();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception.getMessage(), exception);
    }
  }

  public long getPid() {
    return process.pid();
  }

  public boolean isAlive() {
    return process.isAlive();
  }

  /** Throws {@link IllegalStateException}, with the end of the log, if the process has exited. */
  public void checkAlive(String description) {
    if (!isAlive()) {
      throw new IllegalStateException(
          "%s exited with status %d; %s ends with:%n%s"
              .formatted(description, process.exitValue(), logFile, readLogTail()));
    }
  }

  private String readLogTail() {
    try {
      List<String> lines = new String(Files.readAllBytes(logFile), UTF_8).lines().toList();
      return String.join(
          "\n", lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINE_COUNT), lines.size()));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Waits until the process has exited by itself, and returns its exit status. */
  public int awaitExit() {
    return process.onExit().join().exitValue();
  }

  /** Sends SIGSTOP. */
  public void pause() {
    sendSignal("STOP");
  }

  /** Sends SIGCONT. */
  public void resume() {
    sendSignal("CONT");
  }

  private void sendSignal(String signal) {
    String script = "kill -" + signal + " " + getPid();
    if (!isAlive()
        || start(new ProcessBuilder("sh", "-c", script)).onExit().join().exitValue() != 0) {
      throw new IllegalStateException("cannot send SIG" + signal + " to process " + getPid());
    }
  }

  /** Sends SIGTERM, then SIGKILL after a timeout, and waits until the process has exited. */
  public void stop() {
    process.destroy();
    process
        .onExit()
        .completeOnTimeout(process, STOP_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .join();
    kill();
  }

  /** Sends SIGKILL, and waits until the process has exited. */
  public void kill() {
    process.destroyForcibly().onExit().join();
  }

  @Override
  public void close() {
    kill();
  }
}
