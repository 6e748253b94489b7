package dev.dockslip.engine.invocation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * Finds the journaled ids of asynchronous calls without which a run cannot repeat its journaled
 * requests.
 */
final class RequiredCallIds {
  private static final Pattern CALL_ID =
      Pattern.compile("[0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12}");

  private final Predicate<Set<String>> runner;
  private Set<String> keptIds = Set.of();
  private boolean hasLastRunMatched;

  /**
   * @param runner runs the handler with the given journaled ids, and returns false if it diverges
   */
  RequiredCallIds(Predicate<Set<String>> runner) {
    this.runner = runner;
  }

  /** The last run keeps only the required ids, or diverges although it keeps all. */
  void runWithRequiredIds(Invocation invocation) {
    Set<String> literalIds = findLiteralIds(invocation.calls());
    if (!literalIds.isEmpty() && tryRun(literalIds)) {
      return;
    }
    // A request can also hold an id in another encoding, or a value derived from it.
    List<String> allIds = invocation.asyncCallIds().stream().map(AsyncCallId::callId).toList();
    List<String> otherIds = allIds.stream().filter(id -> !literalIds.contains(id)).toList();
    if (!otherIds.isEmpty() && tryRun(Set.copyOf(allIds))) {
      removeUnneededIds(otherIds);
      if (!hasLastRunMatched) {
        tryRun(keptIds);
      }
    }
  }

  /** Bisects {@code candidateIds}, of which at least one is required. */
  private void removeUnneededIds(List<String> candidateIds) {
    int count = candidateIds.size();
    if (count == 1) {
      return;
    }
    for (List<String> half :
        List.of(candidateIds.subList(0, count / 2), candidateIds.subList(count / 2, count))) {
      Set<String> remainingIds = new HashSet<>(keptIds);
      half.forEach(remainingIds::remove);
      if (!tryRun(remainingIds)) {
        removeUnneededIds(half);
      }
    }
  }

  private boolean tryRun(Set<String> ids) {
    hasLastRunMatched = runner.test(ids);
    if (hasLastRunMatched) {
      keptIds = ids;
    }
    return hasLastRunMatched;
  }

  private static Set<String> findLiteralIds(List<JournaledCall> calls) {
    Set<String> ids = new HashSet<>();
    for (JournaledCall call : calls) {
      String body = new String(call.request().body(), ISO_8859_1);
      CALL_ID.matcher(body).results().map(MatchResult::group).forEach(ids::add);
    }
    return ids;
  }
}
