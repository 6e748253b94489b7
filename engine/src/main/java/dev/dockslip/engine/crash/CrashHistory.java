package dev.dockslip.engine.crash;

import dev.dockslip.engine.crash.CrashIndex.KnownCrash;
import dev.dockslip.protocol.message.Crash;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The recent crashes that a node knows of. The evidence of a crash only ever shrinks, so that nodes
 * agree in whatever order they merge their copies. Not thread-safe.
 */
final class CrashHistory {
  private record CrashId(int nodeId, long restartTime) {}

  private final Map<CrashId, KnownCrash> crashes = new LinkedHashMap<>();
  private volatile CrashIndex index = new CrashIndex(List.of());

  /** Thread-safe. */
  CrashIndex getIndex() {
    return index;
  }

  List<Crash> listCrashes(int nodeId) {
    return crashes.values().stream()
        .map(KnownCrash::crash)
        .filter(crash -> crash.nodeId() == nodeId)
        .toList();
  }

  boolean isKnown(Crash crash) {
    return crashes.containsKey(new CrashId(crash.nodeId(), crash.restartTime()));
  }

  /** Adds {@code crash}, or keeps what it has in common with the known copy. Returns the result. */
  Crash mergeCrash(Crash crash, long nowNanos) {
    CrashId id = new CrashId(crash.nodeId(), crash.restartTime());
    KnownCrash known = crashes.get(id);
    Crash merged = known == null ? crash : intersectCopies(known.crash(), crash);
    if (known != null && known.crash().equals(merged)) {
      return merged;
    }
    crashes.put(id, new KnownCrash(merged, known == null ? nowNanos : known.receiptNanos()));
    index = new CrashIndex(crashes.values());
    return merged;
  }

  void removeCrashes(Predicate<KnownCrash> isExpired) {
    if (crashes.values().removeIf(isExpired)) {
      index = new CrashIndex(crashes.values());
    }
  }

  /** Removes the input ids and content ids {@code ids}, whose runs have ended without harm. */
  void removeInputs(Set<Long> ids) {
    editCrashes(
        crash ->
            editRuns(
                crash,
                run ->
                    ids.contains(run.inputId())
                        ? null
                        : new Crash.Run(
                            run.inputId(),
                            ids.contains(run.contentId()) ? 0 : run.contentId(),
                            run.isTrial())));
  }

  /** Removes the other inputs from the crashes during which {@code culpritId} ran. */
  void attributeCrashes(long culpritId) {
    editCrashes(
        crash ->
            crash.inputs().stream().anyMatch(run -> run.inputId() == culpritId)
                ? editRuns(crash, run -> run.inputId() == culpritId ? run : null)
                : crash);
  }

  /** Makes the trials of {@code inputId} count as ordinary runs. */
  void removeTrials(long inputId) {
    editCrashes(
        crash ->
            editRuns(
                crash,
                run ->
                    run.inputId() == inputId
                        ? new Crash.Run(inputId, run.contentId(), /* isTrial= */ false)
                        : run));
  }

  private void editCrashes(UnaryOperator<Crash> editor) {
    crashes.replaceAll(
        (_, known) -> new KnownCrash(editor.apply(known.crash()), known.receiptNanos()));
    index = new CrashIndex(crashes.values());
  }

  private static Crash intersectCopies(Crash first, Crash second) {
    Map<Long, Crash.Run> secondRuns = new HashMap<>();
    second.inputs().forEach(run -> secondRuns.put(run.inputId(), run));
    return editRuns(
        first,
        run -> {
          Crash.Run other = secondRuns.get(run.inputId());
          return other == null
              ? null
              : new Crash.Run(
                  run.inputId(),
                  other.contentId() == 0 ? 0 : run.contentId(),
                  run.isTrial() && other.isTrial());
        });
  }

  private static Crash editRuns(Crash crash, Function<Crash.Run, Crash.@Nullable Run> editor) {
    return crash.withInputs(crash.inputs().stream().map(editor).filter(Objects::nonNull).toList());
  }
}
