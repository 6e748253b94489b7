package dev.dockslip.testkit;

import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.leader.WholeLogReader;
import dev.dockslip.engine.replay.Aspect;
import dev.dockslip.protocol.message.Emit;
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
 * Everything that a finished scenario committed, as lines of text for each key and each output. It
 * leaves out what a crash may change in a correct application: attempt counts and previews.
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
    // An invocation that deletes its key has no record, but may emit.
    for (String output : cluster.getOutputNames()) {
      for (Emit emit : new TestRuntime(cluster).fetchEmits(output)) {
        history.addLine(
            "output " + output + " of key " + new KeyId(emit.keyType(), emit.key()),
            "emit" + Aspect.formatSuffix(emit.payload()));
      }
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

  private void addRecord(KeyId keyId, JournalRecord record) {
    String input = Aspect.describeTrigger(record.trigger());
    addLine("key " + keyId, input);
    for (Aspect aspect : Aspect.values()) {
      aspect
          .describeElements(record)
          .forEach(line -> addLine("key " + keyId, line + ", after " + input));
    }
  }

  private void addLine(String subject, String line) {
    linesBySubject.computeIfAbsent(subject, _ -> new ArrayList<>()).add(line);
  }

  private static String getLine(List<String> lines, int index) {
    return index < lines.size() ? lines.get(index) : NO_LINE;
  }
}
