package dev.dockslip.server.containment;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The file in which this JVM describes its own crash, such as one in a native library. The other
 * threads continue until the command of {@code -XX:OnError} has ended, which is time enough to
 * quarantine the input of the crashed thread.
 */
final class CrashReport {
  private static final Logger LOGGER = LoggerFactory.getLogger(CrashReport.class);
  private static final Pattern CRASHED_THREAD =
      Pattern.compile("Current thread \\(\\w+\\): +JavaThread \"([^\"]+)\"");

  /** The native frames and the Java frames, which a blank line terminates. */
  private static final Pattern STACK_TRACE =
      Pattern.compile("(Native frames:.*?)\\n\\r?\\n", Pattern.DOTALL);

  private final List<Path> candidateFiles = listCandidateFiles();

  /** A file that exists at the start is from an earlier process with the same id. */
  private final long startMillis = System.currentTimeMillis();

  private boolean hasLoggedStackTrace;

  Optional<String> findCrashedThreadName() {
    return findFile().flatMap(file -> readFirstGroup(file, CRASHED_THREAD));
  }

  /**
   * Logs the crashed thread's frames once, as soon as the JVM has written all of them. {@link
   * Thread#getStackTrace} could block forever, because that thread may never reach a safepoint.
   */
  void logStackTraceIfWritten() {
    Path file = findFile().orElse(null);
    if (hasLoggedStackTrace || file == null) {
      return;
    }
    readFirstGroup(file, STACK_TRACE)
        .ifPresent(
            frames -> {
              hasLoggedStackTrace = true;
              LOGGER.error("The JVM has crashed, and writes its report to {}\n{}", file, frames);
            });
  }

  private Optional<Path> findFile() {
    return candidateFiles.stream()
        .filter(file -> file.toFile().lastModified() >= startMillis)
        .findFirst();
  }

  private static Optional<String> readFirstGroup(Path file, Pattern pattern) {
    try {
      return pattern
          .matcher(Files.readString(file, ISO_8859_1))
          .results()
          .findFirst()
          .map(match -> match.group(1));
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  /** HotSpot writes the first of these files that it can create. */
  private static List<Path> listCandidateFiles() {
    String pid = Long.toString(ProcessHandle.current().pid());
    String defaultName = "hs_err_pid" + pid + ".log";
    String option =
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
            .getVMOption("ErrorFile")
            .getValue();
    return List.of(
        Path.of(option.isEmpty() ? defaultName : option.replace("%p", pid)),
        Path.of("/tmp", defaultName));
  }
}
