package dev.dockslip.verification.simulation.checker;

import dev.dockslip.verification.simulation.application.InvocationReport;
import dev.dockslip.verification.simulation.application.KeyId;
import dev.dockslip.verification.simulation.history.History;
import dev.dockslip.verification.simulation.history.SubmittedEvent;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * A read returns the state after a prefix of its key's history. That prefix holds every invocation
 * that was acknowledged, delivered or read before the read began, and none that started after it
 * ended.
 */
final class LinearizableReads implements Checker {
  /** By {@code timeNanos}, some client knew that {@code prefixLength} invocations had committed. */
  private record Knowledge(long timeNanos, int prefixLength) {}

  @Override
  public void check(CompletedRun run, Consumer<String> violations) {
    Map<String, Long> acknowledgementNanos = new HashMap<>();
    for (SubmittedEvent submission : run.getHistory().submissions) {
      if (submission.getOutcome() == SubmittedEvent.Outcome.PROCESSED
          || submission.getOutcome() == SubmittedEvent.Outcome.FAILED) {
        acknowledgementNanos.merge(
            submission.getCommand().id(), submission.getOutcomeNanos(), Math::min);
      }
    }
    Map<KeyId, List<History.Read>> readsByKey = new LinkedHashMap<>();
    run.getHistory().reads.forEach(read -> CompletedRun.append(readsByKey, read.key(), read));
    readsByKey.forEach(
        (key, reads) -> {
          List<CommittedInvocation> keyHistory = run.getKeyHistories().getOrDefault(key, List.of());
          checkKey(run, keyHistory, reads, acknowledgementNanos, violations);
        });
  }

  /** Gives each read, in order of completion, the shortest prefix that explains it. */
  private static void checkKey(
      CompletedRun run,
      List<CommittedInvocation> keyHistory,
      List<History.Read> reads,
      Map<String, Long> acknowledgementNanos,
      Consumer<String> violations) {
    List<Knowledge> knowledge = new ArrayList<>();
    for (CommittedInvocation invocation : keyHistory) {
      long knownNanos = invocation.deliveryNanos();
      if (!invocation.isRedriven()) {
        knownNanos =
            Math.min(
                knownNanos,
                acknowledgementNanos.getOrDefault(invocation.command().id(), knownNanos));
      }
      knowledge.add(new Knowledge(knownNanos, knowledge.size() + 1));
    }
    Map<String, List<String>> contentsByMap = new HashMap<>();
    for (History.Read read : reads) {
      List<String> contents =
          contentsByMap.computeIfAbsent(
              read.mapName(), name -> formatPrefixes(run, keyHistory, name));
      int minLength =
          knowledge.stream()
              .filter(known -> known.timeNanos() < read.startNanos())
              .mapToInt(Knowledge::prefixLength)
              .max()
              .orElse(0);
      int offset = contents.subList(minLength, contents.size()).indexOf(read.content());
      if (offset < 0) {
        violations.accept(
            "%s is the state after %d invocations (-1: none), expected %d or more, such as %s"
                .formatted(
                    read,
                    contents.lastIndexOf(read.content()),
                    minLength,
                    contents.get(minLength)));
        continue;
      }
      int length = minLength + offset;
      InvocationReport last = length == 0 ? null : keyHistory.get(length - 1).report();
      if (last != null && last.runNanos() > read.endNanos()) {
        violations.accept(read + " saw the later run of " + keyHistory.get(length - 1));
      }
      knowledge.add(new Knowledge(read.endNanos(), length));
    }
  }

  /** Returns what a read of {@code mapName} returns after each prefix of {@code keyHistory}. */
  private static List<String> formatPrefixes(
      CompletedRun run, List<CommittedInvocation> keyHistory, String mapName) {
    KeyModel model = new KeyModel();
    List<String> contents = new ArrayList<>(List.of(model.formatRead(mapName)));
    for (CommittedInvocation invocation : keyHistory) {
      model.apply(run, invocation);
      contents.add(model.formatRead(mapName));
    }
    return contents;
  }
}
