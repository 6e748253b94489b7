package dev.dockslip.server.api;

import static java.util.Objects.requireNonNull;

import dev.dockslip.client.Outcome;
import dev.dockslip.client.StagedInputs;
import dev.dockslip.client.Submission;
import dev.dockslip.protocol.Limits;
import dev.dockslip.protocol.transport.EventLoop;
import dev.dockslip.server.http.ApiResponse;
import dev.dockslip.server.http.MemoryReservation;
import dev.dockslip.server.http.Problem;
import dev.dockslip.server.http.ProblemType;
import dev.dockslip.server.ndjson.EventLineParser.Line;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Submits the validated lines of a batch as single events, and repeats refused ones in further
 * passes. Used on the HTTP loop only.
 *
 * <p>Each event names all earlier lines of its key that are not known to be stored. The previous
 * line alone would not do: another request may have stored it without the lines before it.
 *
 * <p>That limits the lines of a key per commit, so a long queue starts with <em>probes</em>, until
 * one finds a new line. A probe names itself as its predecessor. It therefore applies nothing,
 * needs no order, and gets the outcome of a line that an earlier attempt has stored.
 */
final class IdempotentBatchDelivery {
  /** How long lines wait for their processing, and how long refusals may last without progress. */
  private static final long TIMEOUT_NANOS = Duration.ofSeconds(10).toNanos();

  private static final long RETRY_DELAY_NANOS = Duration.ofMillis(100).toNanos();
  private static final int MAX_IN_FLIGHT_COUNT = 1024;
  private static final int MIN_IN_FLIGHT_COUNT = 16;

  /**
   * The accepted lines that may wait for their processing without holding up other keys' lines. A
   * node's batches share this limit, because each such line counts toward its client's limit on
   * requests.
   */
  static final int MAX_WAITING_COUNT = 8 * MAX_IN_FLIGHT_COUNT;

  private static final int MAX_LISTED_CONFLICT_COUNT = 1000;

  /** See {@link StagedInputs#submitEvent}. */
  interface Submitter {
    CompletableFuture<Outcome> submitEvent(
        int index,
        String idempotencyKey,
        List<String> previousKeys,
        Duration maxWait,
        Runnable onAcceptance);
  }

  private final Submitter submitter;
  private final EventLoop loop;
  private final Semaphore waitingPermits;
  private final List<Line> lines;
  private final boolean awaitsProcessing;
  private final BatchResults results;
  private final long startNanos;
  private final CompletableFuture<Void> completion = new CompletableFuture<>();

  /** The lines whose idempotency keys are stored, including the conflicting ones. */
  private final BitSet storedLineNumbers = new BitSet();

  private final BitSet conflictingLineNumbers = new BitSet();
  private final SequencedSet<KeyQueue> readyQueues = new LinkedHashSet<>();
  private final SequencedSet<KeyQueue> refusedQueues = new LinkedHashSet<>();
  private int maxInFlightCount = MAX_IN_FLIGHT_COUNT;

  /** The indexes of the unanswered lines that hold none of {@link #waitingPermits}. */
  private final Set<Integer> inFlightIndexes = new HashSet<>();

  private int unansweredCount;
  private boolean isRefusedSinceProgress;
  private long lastProgressNanos;
  private OptionalLong firstTimeoutNanos = OptionalLong.empty();
  private boolean hasRecurringTimeouts;
  private @Nullable Problem firstRefusal;
  private boolean mayBeApplied;

  IdempotentBatchDelivery(
      Submitter submitter,
      EventLoop loop,
      Semaphore waitingPermits,
      List<Line> lines,
      boolean awaitsProcessing,
      MemoryReservation memory) {
    this.submitter = submitter;
    this.loop = loop;
    this.waitingPermits = waitingPermits;
    this.lines = lines;
    this.awaitsProcessing = awaitsProcessing;
    results = new BatchResults(lines, awaitsProcessing, memory);
    startNanos = loop.getNanoTime();
    lastProgressNanos = startNanos;
    Map<List<String>, KeyQueue> queuesByKey = new HashMap<>();
    for (int index = 0; index < lines.size(); index++) {
      Submission event = lines.get(index).submission();
      KeyQueue queue =
          queuesByKey.computeIfAbsent(List.of(event.keyType(), event.key()), _ -> new KeyQueue());
      queue.lineIndexes.add(index);
      queue.isProbing = queue.lineIndexes.size() > MAX_IN_FLIGHT_COUNT;
      readyQueues.add(queue);
    }
  }

  CompletableFuture<ApiResponse> start() {
    submitLines();
    return completion.thenApply(_ -> createResponse());
  }

  /** Returns for how long refusals have kept every line from being stored. */
  long getStallNanos() {
    return isRefusedSinceProgress ? loop.getNanoTime() - lastProgressNanos : 0;
  }

  private void submitLines() {
    long nowNanos = loop.getNanoTime();
    boolean hasFailed =
        firstRefusal != null
            && (hasRecurringTimeouts || nowNanos - lastProgressNanos >= TIMEOUT_NANOS);
    Duration maxWait =
        Duration.ofNanos(awaitsProcessing ? Math.max(0, startNanos + TIMEOUT_NANOS - nowNanos) : 0);
    while (!hasFailed && inFlightIndexes.size() < maxInFlightCount && !readyQueues.isEmpty()) {
      KeyQueue queue = readyQueues.getFirst();
      if (queue.advanceToSendableLine()) {
        submitNextLine(queue, maxWait);
      } else {
        readyQueues.removeFirst();
      }
    }
    if (unansweredCount > 0) {
      return;
    }
    if (hasFailed || refusedQueues.isEmpty()) {
      completion.complete(null);
      return;
    }
    // The batch's own lines may have overloaded a partition.
    maxInFlightCount = Math.max(MIN_IN_FLIGHT_COUNT, maxInFlightCount / 4);
    loop.schedule(RETRY_DELAY_NANOS, this::startNextPass);
  }

  private void startNextPass() {
    refusedQueues.forEach(queue -> queue.nextIndex = queue.firstUnstoredIndex);
    readyQueues.addAll(refusedQueues);
    refusedQueues.clear();
    firstRefusal = null;
    submitLines();
  }

  private void submitNextLine(KeyQueue queue, Duration maxWait) {
    int index = queue.lineIndexes.get(queue.nextIndex);
    Line line = lines.get(index);
    boolean isProbe = queue.isProbing;
    List<String> previousKeys =
        isProbe ? List.of(requireNonNull(line.idempotencyKey())) : queue.listUnstoredPredecessors();
    queue.nextIndex++;
    queue.unansweredProbeCount += isProbe ? 1 : 0;
    CompletableFuture<Outcome> outcome;
    try {
      outcome =
          submitter.submitEvent(
              index,
              requireNonNull(line.idempotencyKey()),
              previousKeys,
              maxWait,
              () -> handleAcceptance(index));
    } catch (RuntimeException refusal) {
      outcome = CompletableFuture.failedFuture(refusal);
    }
    inFlightIndexes.add(index);
    unansweredCount++;
    var _ =
        outcome.whenCompleteAsync(
            (result, failure) -> {
              if (!inFlightIndexes.remove(index)) {
                waitingPermits.release();
              }
              unansweredCount--;
              queue.unansweredProbeCount -= isProbe ? 1 : 0;
              Problem problem = failure == null ? null : Problem.fromFailure(failure);
              boolean isNewLine =
                  isProbe
                      && problem != null
                      && problem.getType() == ProblemType.PREDECESSOR_MISSING;
              if (isNewLine) {
                queue.isProbing = false;
                queue.nextIndex = queue.firstUnstoredIndex;
              } else if (problem == null) {
                addOutcome(line, result);
              } else {
                addRefusal(line, problem);
              }
              if (!isNewLine && !storedLineNumbers.get(line.number())) {
                refusedQueues.add(queue);
                readyQueues.remove(queue);
              } else if (!refusedQueues.contains(queue)) {
                readyQueues.add(queue);
              }
              submitLines();
            },
            loop);
  }

  private void handleAcceptance(int index) {
    if (inFlightIndexes.contains(index) && waitingPermits.tryAcquire()) {
      inFlightIndexes.remove(index);
      submitLines();
    }
  }

  private void addOutcome(Line line, Outcome outcome) {
    switch (outcome.status()) {
      case NOT_APPLIED -> addTimeout(line, ProblemType.UNAVAILABLE, outcome);
      case UNKNOWN -> addTimeout(line, ProblemType.TIMEOUT, outcome);
      default -> {
        mayBeApplied = true;
        markStored(line);
        results.addNewOutcome(line, outcome);
      }
    }
  }

  private void markStored(Line line) {
    storedLineNumbers.set(line.number());
    lastProgressNanos = loop.getNanoTime();
    isRefusedSinceProgress = false;
  }

  /** The progress of other partitions must not prolong the wait for an unavailable one. */
  private void addTimeout(Line line, ProblemType type, Outcome outcome) {
    long nowNanos = loop.getNanoTime();
    firstTimeoutNanos = OptionalLong.of(firstTimeoutNanos.orElse(nowNanos));
    hasRecurringTimeouts = nowNanos - firstTimeoutNanos.getAsLong() >= TIMEOUT_NANOS;
    addRefusal(line, new Problem(type, requireNonNull(outcome.error())));
  }

  /** A missing predecessor follows from another line's refusal, or from a failover between them. */
  private void addRefusal(Line line, Problem problem) {
    mayBeApplied |= problem.getOutcome() != Outcome.Status.NOT_APPLIED;
    if (problem.getType() == ProblemType.CONFLICT) {
      conflictingLineNumbers.set(line.number());
      markStored(line);
      return;
    }
    isRefusedSinceProgress = true;
    if (firstRefusal == null) {
      ProblemType type =
          problem.getType() == ProblemType.PREDECESSOR_MISSING
              ? ProblemType.UNAVAILABLE
              : problem.getType();
      firstRefusal = new Problem(type, "line " + line.number() + ": " + problem.getMessage());
    }
  }

  private ApiResponse createResponse() {
    Problem problem = firstRefusal;
    if (problem == null && conflictingLineNumbers.isEmpty()) {
      return results.createResponseWithoutPositions();
    }
    if (problem == null) {
      problem =
          new Problem(
                  ProblemType.IDEMPOTENCY_KEY_REUSED,
                  "the idempotency keys of %d lines were used for other events; all other lines are durable"
                      .formatted(conflictingLineNumbers.cardinality()))
              .addMember("line", conflictingLineNumbers.nextSetBit(0))
              .addMember(
                  "conflicting_lines",
                  conflictingLineNumbers.stream().limit(MAX_LISTED_CONFLICT_COUNT).toArray());
    } else if (mayBeApplied && problem.getType() == ProblemType.UNAVAILABLE) {
      // Status 503 promises that nothing was applied.
      problem = new Problem(ProblemType.TIMEOUT, requireNonNull(problem.getMessage()));
    }
    // Without a refusal, every line has a final outcome, so a repetition would change nothing.
    Outcome.Status outcome = firstRefusal == null ? Outcome.Status.FAILED : Outcome.Status.UNKNOWN;
    throw mayBeApplied ? problem.addMember("outcome", outcome) : problem;
  }

  /** The lines of one key. */
  private final class KeyQueue {
    private final List<Integer> lineIndexes = new ArrayList<>(1);
    private int firstUnstoredIndex;
    private int nextIndex;
    private boolean isProbing;
    private int unansweredProbeCount;

    /** Skips stored lines, and returns whether the line at {@code nextIndex} can be sent now. */
    boolean advanceToSendableLine() {
      firstUnstoredIndex = skipStoredLines(firstUnstoredIndex);
      nextIndex = skipStoredLines(nextIndex);
      // The probes in flight double with each round trip, so a new batch costs only one.
      return nextIndex < lineIndexes.size()
          && (isProbing
              ? unansweredProbeCount <= firstUnstoredIndex
              : unansweredProbeCount == 0
                  && nextIndex - firstUnstoredIndex <= Limits.MAX_PREDECESSOR_COUNT);
    }

    List<String> listUnstoredPredecessors() {
      return lineIndexes.subList(firstUnstoredIndex, nextIndex).stream()
          .map(lines::get)
          .filter(line -> !storedLineNumbers.get(line.number()))
          .map(line -> requireNonNull(line.idempotencyKey()))
          .toList();
    }

    private int skipStoredLines(int startIndex) {
      int index = startIndex;
      while (index < lineIndexes.size()
          && storedLineNumbers.get(lines.get(lineIndexes.get(index)).number())) {
        index++;
      }
      return index;
    }
  }
}
