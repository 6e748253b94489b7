package dev.dockslip.verification.chaos.run;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Excerpts a failed run's files, because a CI machine discards its directory. */
public final class Diagnostics {
  /** Covers {@code Workload.PROGRESS_TIMEOUT} and the half minute before it. */
  private static final int TIMELINE_LINE_COUNT = 120;

  private static final int LOG_LINE_COUNT = 30;
  private static final int WARNING_LINE_COUNT = 5;
  private static final int MAX_LINE_LENGTH = 400;

  /** Captures the time of day and the message of a node's log record. */
  private static final Pattern WARNING_PATTERN =
      Pattern.compile("T([0-9:]{8}).*\"level\":\"(?:WARN|ERROR)\".*\"message\":(.*)");

  private Diagnostics() {}

  /**
   * Returns the last warnings of each log in {@code directory}, and the ends of the timeline and of
   * each log and text file. The warnings come first, because a CI service truncates long output.
   */
  public static String describeRun(Path directory) throws IOException {
    List<Path> textFiles;
    try (Stream<Path> files = Files.list(directory)) {
      textFiles =
          files
              .filter(file -> file.toString().endsWith(".log") || file.toString().endsWith(".txt"))
              .sorted()
              .toList();
    }
    StringBuilder text = new StringBuilder();
    for (Path file : textFiles) {
      List<String> warnings =
          readLines(file).stream()
              .map(WARNING_PATTERN::matcher)
              .filter(Matcher::find)
              // The scenarios pause keys on purpose, and far more often than a node warns
              // otherwise.
              .filter(warning -> !warning.group(2).startsWith("\"Paused key repair/"))
              .map(warning -> file.getFileName() + " " + warning.group(1) + " " + warning.group(2))
              .toList();
      appendLastLines(text, warnings, WARNING_LINE_COUNT);
    }
    Path timelineFile = directory.resolve(CheckedRun.TIMELINE_FILE);
    if (Files.exists(timelineFile)) {
      List<String> timeline = readLines(timelineFile);
      text.append(timeline.getFirst()).append('\n');
      appendLastLines(text, timeline.subList(1, timeline.size()), TIMELINE_LINE_COUNT);
    }
    for (Path file : textFiles) {
      text.append('\n').append(file).append(" ends with:\n");
      appendLastLines(text, readLines(file), LOG_LINE_COUNT);
    }
    return text.toString();
  }

  private static List<String> readLines(Path file) throws IOException {
    return new String(Files.readAllBytes(file), UTF_8).lines().toList();
  }

  private static void appendLastLines(StringBuilder text, List<String> lines, int lineCount) {
    for (String line : lines.subList(Math.max(0, lines.size() - lineCount), lines.size())) {
      text.append(line, 0, Math.min(line.length(), MAX_LINE_LENGTH)).append('\n');
    }
  }
}
