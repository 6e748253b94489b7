package dev.dockslip.engine.crash;

import dev.dockslip.protocol.message.Crash;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What a list of crashes shows about each input. Immutable. */
final class CrashIndex {
  // Kills and power losses hit innocent runs, so more of them are needed.
  private static final int SELF_INFLICTED_WEIGHT = 3;
  private static final int KILL_WEIGHT = 2;
  private static final int SUSPECT_WEIGHT = 2 * SELF_INFLICTED_WEIGHT;
  private static final int CULPRIT_TRIAL_WEIGHT = SELF_INFLICTED_WEIGHT;

  /** A crash, and when this node learned of it. */
  record KnownCrash(Crash crash, long receiptNanos) {}

  private record Occurrence(KnownCrash known, int runIndex) {
    Crash.Run getRun() {
      return known.crash().inputs().get(runIndex);
    }

    int getWeight() {
      return known.crash().isSelfInflicted() ? SELF_INFLICTED_WEIGHT : KILL_WEIGHT;
    }
  }

  /**
   * The evidence against one input.
   *
   * @param isSelfInflicted whether any of the crashes is
   * @param weight the sum over the crashes during its runs
   * @param trialWeight the part of {@code weight} from its trials
   * @param minRunIndex the fewest runs that have started after it before a crash
   * @param lastReceiptNanos when the latest of the crashes became known
   */
  record Evidence(
      int crashCount,
      boolean isSelfInflicted,
      int weight,
      int trialWeight,
      int minRunIndex,
      long lastReceiptNanos) {
    /** The likeliest cause comes first, but a further trial waits for the others' first ones. */
    static final Comparator<Evidence> TRIAL_ORDER =
        Comparator.comparingInt(Evidence::trialWeight)
            .thenComparingInt(evidence -> -evidence.weight())
            .thenComparingInt(Evidence::minRunIndex);

    boolean isSuspect() {
      return weight >= SUSPECT_WEIGHT || trialWeight > 0;
    }

    /** Returns whether another node may be about to report the crash that makes it a suspect. */
    boolean isNearlySuspect() {
      return isSuspect() || isSelfInflicted;
    }
  }

  /** By input id and by content id. */
  private final Map<Long, List<Occurrence>> occurrencesById = new HashMap<>();

  private final boolean hasSuspicion;

  CrashIndex(Iterable<KnownCrash> crashes) {
    for (KnownCrash known : crashes) {
      for (int index = 0; index < known.crash().inputs().size(); index++) {
        Occurrence occurrence = new Occurrence(known, index);
        for (long id : List.of(occurrence.getRun().inputId(), occurrence.getRun().contentId())) {
          if (id != 0) {
            occurrencesById.computeIfAbsent(id, _ -> new ArrayList<>()).add(occurrence);
          }
        }
      }
    }
    hasSuspicion =
        occurrencesById.keySet().stream().anyMatch(id -> sumEvidence(id, 0).isNearlySuspect());
  }

  boolean isListed(long inputId, long contentId) {
    return !occurrencesById.isEmpty()
        && (occurrencesById.containsKey(inputId) || occurrencesById.containsKey(contentId));
  }

  /** Returns false if every input may run, which spares the lookups after a mere kill. */
  boolean hasSuspicion() {
    return hasSuspicion;
  }

  Evidence sumEvidence(long inputId, long contentId) {
    List<Occurrence> candidates = new ArrayList<>(listOccurrences(inputId));
    // A busy key can have equal payloads in any one crash.
    if (listOccurrences(contentId).size() > 1) {
      candidates.addAll(listOccurrences(contentId));
    }
    int weight = 0;
    int trialWeight = 0;
    int minRunIndex = Integer.MAX_VALUE;
    long lastReceiptNanos = candidates.isEmpty() ? 0 : candidates.getFirst().known().receiptNanos();
    List<KnownCrash> counted = new ArrayList<>();
    for (Occurrence occurrence : candidates) {
      if (counted.stream().noneMatch(known -> isSameCrash(known, occurrence.known()))) {
        counted.add(occurrence.known());
        weight += occurrence.getWeight();
        trialWeight += isTrialOf(occurrence, inputId) ? occurrence.getWeight() : 0;
        minRunIndex = Math.min(minRunIndex, occurrence.runIndex());
        if (occurrence.known().receiptNanos() - lastReceiptNanos > 0) {
          lastReceiptNanos = occurrence.known().receiptNanos();
        }
      }
    }
    return new Evidence(
        counted.size(),
        counted.stream().anyMatch(known -> known.crash().isSelfInflicted()),
        weight,
        trialWeight,
        minRunIndex,
        lastReceiptNanos);
  }

  /** Returns whether trials of the input have ended in crashes that no other input explains. */
  boolean isCulprit(long inputId) {
    return listOccurrences(inputId).stream()
            .filter(occurrence -> isTrialOf(occurrence, inputId) && isOnlySuspect(occurrence))
            .mapToInt(Occurrence::getWeight)
            .sum()
        >= CULPRIT_TRIAL_WEIGHT;
  }

  private boolean isOnlySuspect(Occurrence trial) {
    return trial.known().crash().inputs().stream()
        .filter(run -> run.inputId() != trial.getRun().inputId())
        .noneMatch(
            run -> run.isTrial() || sumEvidence(run.inputId(), run.contentId()).crashCount() > 1);
  }

  private List<Occurrence> listOccurrences(long id) {
    return occurrencesById.getOrDefault(id, List.of());
  }

  private static boolean isTrialOf(Occurrence occurrence, long inputId) {
    return occurrence.getRun().isTrial() && occurrence.getRun().inputId() == inputId;
  }

  private static boolean isSameCrash(KnownCrash first, KnownCrash second) {
    return first.crash().nodeId() == second.crash().nodeId()
        && first.crash().restartTime() == second.crash().restartTime();
  }
}
