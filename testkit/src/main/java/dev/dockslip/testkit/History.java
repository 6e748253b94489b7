package dev.dockslip.testkit;

import dev.dockslip.engine.history.WholeLogReader;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.replay.Aspect;
import dev.dockslip.protocol.message.JournalRecord;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Everything that a finished scenario committed, as lines of text for each key. It leaves out what
 * a crash may change in a correct application: attempt counts and previews.
 */
record History(SortedMap<String, List<String>> linesBySubject) {
  static final String PAUSE_PREFIX = "paused: ";

  private static final String NO_LINE = "(nothing)";

  static History capture(VirtualCluster cluster) {
    History history = new History(new TreeMap<>());
    WholeLogReader.visitRecords(cluster.getLog(), history::addRecord);
    Request.ListFailures listing =
        new Request.ListFailures(
            VirtualNode.PARTITION, Request.FailureKind.PAUSED_KEY, new byte[0]);
    for (Response.FailedInvocation paused :
        cluster.runRequest(listing, Response.Failures.class).failures()) {
      history.addLine(
          "key " + new KeyId(paused.keyType(), paused.key()), PAUSE_PREFIX + paused.error());
    }
    return history;
  }

  /** Describes the first line in which {@code actual} differs, or returns null if none does. */
  @Nullable String describeDifference(History actual) {
    Set<String> subjects = new TreeSet<>(linesBySubject.keySet());
    subjects.addAll(actual.linesBySubject.keySet());
    for (String subject : subjects) {
      List<String> expectedLines = linesBySubject.getOrDefault(subject, List.of());
      List<String> actualLines = actual.linesBySubject.getOrDefault(subject, List.of());
      int index = Arrays.mismatch(expectedLines.toArray(), actualLines.toArray());
      if (index >= 0) {
        return "%s differs%n  expected: %s%n  actual:   %s"
            .formatted(subject, getLine(expectedLines, index), getLine(actualLines, index));
      }
    }
    return null;
  }

  /** Returns this history as far as {@code other}, which may have ended early, has come. */
  History truncateTo(History other) {
    History prefix = new History(new TreeMap<>());
    linesBySubject.forEach(
        (subject, lines) -> {
          int lineCount = other.linesBySubject.getOrDefault(subject, List.of()).size();
          prefix.linesBySubject.put(subject, lines.stream().limit(lineCount).toList());
        });
    return prefix;
  }

  private void addRecord(KeyId keyId, JournalRecord record) {
    String input = Aspect.describeTrigger(record.trigger());
    addLine("key " + keyId, input);
    for (Aspect aspect : Aspect.values()) {
      aspect
          .describeElements(record)
          .forEach(line -> addLine("key " + keyId, line + ", after " + input));
    }
    // Keeps a record that lacks its last effect from being a prefix of the complete one.
    addLine("key " + keyId, "nothing more, after " + input);
  }

  private void addLine(String subject, String line) {
    linesBySubject.computeIfAbsent(subject, _ -> new ArrayList<>()).add(line);
  }

  private static String getLine(List<String> lines, int index) {
    return index < lines.size() ? lines.get(index) : NO_LINE;
  }
}
