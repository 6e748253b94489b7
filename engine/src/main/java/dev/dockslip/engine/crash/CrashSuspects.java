package dev.dockslip.engine.crash;

import dev.dockslip.engine.crash.CrashIndex.Evidence;
import dev.dockslip.engine.spi.Violation;
import dev.dockslip.protocol.message.Crash;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a node may run an input that was running when nodes crashed. Thread-safe.
 *
 * <p>Repeated crashes only make an input a <em>suspect</em>. Suspects take turns on each node, in
 * <em>trials</em>. A run that ends clears its input, and a crash during a trial quarantines it.
 */
public final class CrashSuspects {
  /** For hosts whose process cannot crash. Nothing may be merged into it. */
  public static final CrashSuspects NONE = new CrashSuspects();

  /** How soon the caller must ask again after {@link Verdict#HOLD}. */
  public static final Duration RECHECK_DELAY = Duration.ofMillis(100);

  /** Outlasts several restarts at the longest backoff of Kubernetes, which is 5 minutes. */
  static final Duration CRASH_LIFETIME = Duration.ofMinutes(30);

  /** Lets the other nodes that an input has stopped report, and catch up before a trial. */
  private static final long SETTLING_NANOS = Duration.ofSeconds(5).toNanos();

  /** Lets the peers learn of a trial before it can end this process. */
  private static final long ANNOUNCEMENT_NANOS = Duration.ofMillis(300).toNanos();

  /** A suspect that is not asked for again within this time has lost its leader. */
  private static final long REQUEST_LIFETIME_NANOS = Duration.ofSeconds(2).toNanos();

  /** How long a trial without a result, as on a node that stays down, holds back the next one. */
  private static final long TRIAL_LIFETIME_NANOS = Duration.ofMinutes(6).toNanos();

  /** Each so many passed trials allow one more at a time, which bounds the delay of the last. */
  private static final int PASSED_COUNT_PER_ADDED_TRIAL = 4;

  /** What happens to an input that is about to run. */
  public enum Verdict {
    RUN,
    HOLD,
    /** It runs between {@link #beginTrial} and {@link #endRun}. */
    TRIAL,
    QUARANTINE
  }

  private record Request(Evidence evidence, long firstNanos, long lastNanos) {}

  private record Trial(long grantNanos, @Nullable BooleanSupplier isAbandoned) {
    boolean hasBegun() {
      return isAbandoned != null;
    }

    boolean isOver(long nowNanos) {
      return isAbandoned == null
          ? nowNanos - grantNanos >= REQUEST_LIFETIME_NANOS
          : isAbandoned.getAsBoolean() || nowNanos - grantNanos >= TRIAL_LIFETIME_NANOS;
    }
  }

  private record PeerTrials(List<Long> inputIds, long receiptNanos) {}

  private final CrashHistory history = new CrashHistory();
  private final Map<Long, Request> requestsByInput = new LinkedHashMap<>();
  private final Map<Long, Trial> trialsByInput = new LinkedHashMap<>();
  private final Map<Integer, PeerTrials> trialsByPeer = new HashMap<>();

  /** Removed from {@link #history} in one step per tick. */
  private final Set<Long> clearedIds = new HashSet<>();

  private int passedTrialCount;

  public Verdict judgeInput(long inputId, long contentId, long nowNanos) {
    CrashIndex index = history.getIndex();
    if (!index.hasSuspicion() || !index.isListed(inputId, contentId)) {
      return Verdict.RUN;
    }
    Evidence evidence = index.sumEvidence(inputId, contentId);
    if (evidence.isNearlySuspect() && nowNanos - evidence.lastReceiptNanos() < SETTLING_NANOS) {
      return Verdict.HOLD;
    }
    return evidence.isSuspect() ? judgeSuspect(inputId, evidence, nowNanos) : Verdict.RUN;
  }

  /** Returns the reason for {@link Verdict#QUARANTINE}. */
  public Violation createViolation(long inputId, long contentId) {
    Error error =
        new Error(
            "nodes stopped %d times while they ran this input, the last time with no other suspect"
                .formatted(history.getIndex().sumEvidence(inputId, contentId).crashCount()));
    error.setStackTrace(new StackTraceElement[0]);
    return new Violation(error, /* isConclusive= */ true);
  }

  /** Begins a trial, which lasts until {@link #endRun} or until {@code isAbandoned} is true. */
  public synchronized void beginTrial(long inputId, BooleanSupplier isAbandoned, long nowNanos) {
    trialsByInput.put(inputId, new Trial(nowNanos, isAbandoned));
  }

  /**
   * Ends the trial of an input, if it has one.
   *
   * @param wasHarmless whether the run has returned without a violation, which clears the input
   */
  public void endRun(long inputId, long contentId, boolean isTrial, boolean wasHarmless) {
    if (!isTrial && !(wasHarmless && history.getIndex().isListed(inputId, contentId))) {
      return;
    }
    synchronized (this) {
      if (trialsByInput.remove(inputId) != null && wasHarmless) {
        passedTrialCount++;
      }
      if (wasHarmless) {
        clearedIds.addAll(List.of(inputId, contentId));
      }
    }
  }

  /** Returns whether a trial runs on this node, or is about to. */
  public synchronized boolean hasTrial() {
    return !trialsByInput.isEmpty();
  }

  /** Gives a quarantined input another trial, because an operator has asked to run it again. */
  public synchronized void allowRetry(long inputId) {
    if (history.getIndex().isListed(inputId, 0)) {
      history.removeTrials(inputId);
    }
  }

  /** Returns what remains of {@code crash} after the merge with this node's knowledge. */
  public synchronized Crash mergeCrash(Crash crash, long nowNanos) {
    if (!history.isKnown(crash)) {
      passedTrialCount = 0;
    }
    return history.mergeCrash(crash, nowNanos);
  }

  /** Applies the results of runs, expires what is old, and grants trials. */
  public synchronized void tick(long nowNanos) {
    if (!clearedIds.isEmpty()) {
      history.removeInputs(clearedIds);
      requestsByInput.keySet().removeAll(clearedIds);
      clearedIds.clear();
    }
    history.removeCrashes(known -> nowNanos - known.receiptNanos() >= CRASH_LIFETIME.toNanos());
    trialsByPeer.values().removeIf(peer -> nowNanos - peer.receiptNanos() >= TRIAL_LIFETIME_NANOS);
    requestsByInput
        .values()
        .removeIf(request -> nowNanos - request.lastNanos() >= REQUEST_LIFETIME_NANOS);
    trialsByInput.values().removeIf(trial -> trial.isOver(nowNanos));
    int freeCount = 1 + passedTrialCount / PASSED_COUNT_PER_ADDED_TRIAL - trialsByInput.size();
    if (freeCount > 0 && !requestsByInput.isEmpty()) {
      grantTrials(freeCount, nowNanos);
    }
  }

  synchronized boolean isKnown(Crash crash) {
    return history.isKnown(crash);
  }

  synchronized List<Crash> listCrashes(int nodeId) {
    return history.listCrashes(nodeId);
  }

  synchronized List<Long> listTrialIds() {
    return List.copyOf(trialsByInput.keySet());
  }

  synchronized void setPeerTrials(int peerId, List<Long> inputIds, long nowNanos) {
    trialsByPeer.put(peerId, new PeerTrials(inputIds, nowNanos));
  }

  private synchronized Verdict judgeSuspect(long inputId, Evidence evidence, long nowNanos) {
    if (history.getIndex().isCulprit(inputId)) {
      history.attributeCrashes(inputId);
      return Verdict.QUARANTINE;
    }
    if (trialsByPeer.values().stream().anyMatch(peer -> peer.inputIds().contains(inputId))) {
      return Verdict.HOLD;
    }
    Trial trial = trialsByInput.get(inputId);
    if (trial == null) {
      Request previous = requestsByInput.get(inputId);
      requestsByInput.put(
          inputId,
          new Request(evidence, previous == null ? nowNanos : previous.firstNanos(), nowNanos));
    }
    return trial != null && !trial.hasBegun() && nowNanos - trial.grantNanos() >= ANNOUNCEMENT_NANOS
        ? Verdict.TRIAL
        : Verdict.HOLD;
  }

  private void grantTrials(int count, long nowNanos) {
    // All suspects ask within two delays, and the likeliest cause must not be overtaken.
    if (requestsByInput.values().stream()
        .allMatch(request -> nowNanos - request.firstNanos() < 2 * RECHECK_DELAY.toNanos())) {
      return;
    }
    List<Long> inputIds =
        requestsByInput.entrySet().stream()
            .sorted(
                Map.Entry.comparingByValue(
                    Comparator.comparing(Request::evidence, Evidence.TRIAL_ORDER)))
            .limit(count)
            .map(Map.Entry::getKey)
            .toList();
    for (Long inputId : inputIds) {
      requestsByInput.remove(inputId);
      trialsByInput.put(inputId, new Trial(nowNanos, /* isAbandoned= */ null));
    }
  }
}
