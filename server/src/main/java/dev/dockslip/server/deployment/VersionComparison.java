package dev.dockslip.server.deployment;

import dev.dockslip.api.Application;
import dev.dockslip.engine.replay.Aspect;
import dev.dockslip.engine.replay.KeyReplay;
import dev.dockslip.engine.replay.ReplayResult;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.server.containment.GuardedThread;
import dev.dockslip.server.journal.ClusterReplay;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Replays recent invocations with a candidate version, on the calling thread of a node. */
record VersionComparison(ClusterReplay replay, Application current, Duration handlerTimeout) {
  private static final int RECORDS_PER_KEY = 50;
  private static final int MAX_EXAMPLE_COUNT = 3;
  private static final int MAX_LINE_LENGTH = 1000;

  Response.VersionCheck compareKeys(int keyCount) {
    int matchedCount = 0;
    List<String> failures = new ArrayList<>();
    List<String> differences = new ArrayList<>();
    for (Response.KeyName key : replay.sampleKeys(keyCount)) {
      KeyReplay.Journal journal = replay.readJournal(key, RECORDS_PER_KEY);
      KeyReplay.Comparison comparison;
      try (GuardedThread thread = GuardedThread.guardCurrentThread(handlerTimeout)) {
        thread.beginCallback();
        comparison = replay.compareVersions(current, journal);
      }
      matchedCount += comparison.matchedCount();
      for (ReplayResult.Difference difference : comparison.differences()) {
        boolean isFailure =
            difference.aspect() == Aspect.OUTCOME && difference.replayed().startsWith("failed");
        (isFailure ? failures : differences).add(describeDifference(key, difference));
      }
      if (failures.size() >= MAX_EXAMPLE_COUNT) {
        break; // Each further one may take a timeout.
      }
    }
    return new Response.VersionCheck(
        matchedCount,
        failures.size(),
        differences.size(),
        Stream.concat(failures.stream(), differences.stream()).limit(MAX_EXAMPLE_COUNT).toList());
  }

  private static String describeDifference(
      Response.KeyName key, ReplayResult.Difference difference) {
    List<String> lines =
        difference.formatLines().stream()
            .map(
                line ->
                    line.codePointCount(0, line.length()) <= MAX_LINE_LENGTH
                        ? line
                        : line.substring(0, line.offsetByCodePoints(0, MAX_LINE_LENGTH)) + "...")
            .toList();
    return key.keyType() + "/" + key.key() + ": " + String.join("\n", lines);
  }
}
