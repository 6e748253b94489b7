package dev.dockslip.server.api;

import static java.util.Objects.requireNonNull;

import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.Outcome;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.client.Submission;
import dev.dockslip.protocol.TraceContext;
import dev.dockslip.server.http.ApiRequest;
import dev.dockslip.server.http.ApiResponse;
import dev.dockslip.server.http.BodyHandler;
import dev.dockslip.server.http.MemoryReservation;
import dev.dockslip.server.http.Problem;
import dev.dockslip.server.http.ProblemType;
import dev.dockslip.server.ndjson.EventLineParser.Line;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One NDJSON batch whose lines have idempotency keys instead of a producer's positions. Each line
 * is a single event that names the previous line of its key, so no refusal reorders a key's events.
 */
final class IdempotentBatchRequest implements BodyHandler {
  /** How long lines wait for their processing, and how long refused ones are repeated. */
  private static final Duration MAX_WAIT = Duration.ofSeconds(10);

  private static final int MAX_IN_FLIGHT_COUNT = 1024;
  private static final int MIN_IN_FLIGHT_COUNT = 16;
  private static final long RETRY_DELAY_MILLIS = 100;
  private static final int MAX_LISTED_CONFLICT_COUNT = 1000;

  private final DockslipClient client;
  private final Executor loop;
  private final BatchParser parser;
  private final boolean awaitsProcessing;
  private final @Nullable TraceContext traceContext;

  IdempotentBatchRequest(ApiContext context, Executor loop, ApiRequest request) {
    if (request.parameters().containsKey("previous_position")) {
      throw new IllegalArgumentException(
          "parameter 'previous_position' needs parameter 'producer'");
    }
    client = context.getClient();
    this.loop = loop;
    parser = new BatchParser(context.application().keyTypes().keySet(), /* hasProducer= */ false);
    awaitsProcessing =
        BatchRequest.parseAcknowledgement(request) == ProducerSettings.Acknowledgement.PROCESSED;
    traceContext = request.findTraceContext();
  }

  @Override
  public void addChunk(ByteBuf chunk) {
    parser.addChunk(chunk);
  }

  @Override
  public CompletableFuture<ApiResponse> finishRequest(MemoryReservation memory) {
    List<Line> lines = parser.finishBatch();
    Delivery delivery =
        new Delivery(
            linkLines(lines).iterator(), new BatchResults(lines, awaitsProcessing, memory));
    delivery.submitLines();
    return delivery.completion.thenApply(_ -> delivery.createResponse());
  }

  /** A repeated line follows itself, and precedes none: it succeeds whatever came between. */
  private static List<LinkedLine> linkLines(List<Line> lines) {
    Map<List<String>, String> lastKeys = new HashMap<>();
    Set<List<String>> events = new HashSet<>();
    List<LinkedLine> linked = new ArrayList<>();
    for (Line line : lines) {
      Submission event = line.submission();
      String idempotencyKey = requireNonNull(line.idempotencyKey());
      boolean isFirst = events.add(List.of(event.keyType(), event.key(), idempotencyKey));
      linked.add(
          new LinkedLine(
              line,
              isFirst
                  ? lastKeys.put(List.of(event.keyType(), event.key()), idempotencyKey)
                  : idempotencyKey));
    }
    return linked;
  }

  private record LinkedLine(Line line, @Nullable String previousKey) {}

  /** The submission of the validated lines. Used on the HTTP loop only. */
  private final class Delivery {
    private final BatchResults results;
    private final CompletableFuture<Void> completion = new CompletableFuture<>();
    private final long deadlineNanos = System.nanoTime() + MAX_WAIT.toNanos();
    private final BitSet conflictingLineNumbers = new BitSet();
    private Iterator<LinkedLine> remainingLines;
    private SortedMap<Integer, LinkedLine> refusedLines = new TreeMap<>();
    private int maxInFlightCount = MAX_IN_FLIGHT_COUNT;
    private int inFlightCount;
    private @Nullable Problem firstRefusal;
    private boolean mayBeApplied;

    Delivery(Iterator<LinkedLine> remainingLines, BatchResults results) {
      this.remainingLines = remainingLines;
      this.results = results;
    }

    void submitLines() {
      long remainingNanos = Math.max(0, deadlineNanos - System.nanoTime());
      while (inFlightCount < maxInFlightCount
          && remainingLines.hasNext()
          && (firstRefusal == null || remainingNanos > 0)) {
        submitLine(remainingLines.next(), Duration.ofNanos(awaitsProcessing ? remainingNanos : 0));
      }
      if (inFlightCount > 0) {
        return;
      }
      if (refusedLines.isEmpty() || remainingNanos == 0) {
        completion.complete(null);
        return;
      }
      // The batch's own lines may have overloaded a partition, so the next pass sends fewer at
      // once.
      maxInFlightCount = Math.max(MIN_IN_FLIGHT_COUNT, maxInFlightCount / 4);
      CompletableFuture.delayedExecutor(RETRY_DELAY_MILLIS, TimeUnit.MILLISECONDS, loop)
          .execute(this::startNextPass);
    }

    private void startNextPass() {
      remainingLines = refusedLines.values().iterator();
      refusedLines = new TreeMap<>();
      firstRefusal = null;
      submitLines();
    }

    private void submitLine(LinkedLine linked, Duration maxWait) {
      Submission submission = linked.line().submission().withTraceContext(traceContext);
      String idempotencyKey = requireNonNull(linked.line().idempotencyKey());
      CompletableFuture<Outcome> outcome;
      try {
        outcome = client.submitEvent(submission, idempotencyKey, linked.previousKey(), maxWait);
      } catch (RuntimeException refusal) {
        outcome = CompletableFuture.failedFuture(refusal);
      }
      inFlightCount++;
      var _ =
          outcome.whenCompleteAsync(
              (result, failure) -> {
                inFlightCount--;
                if (failure == null) {
                  addOutcome(linked, result);
                } else {
                  addRefusal(linked, Problem.fromFailure(failure));
                }
                submitLines();
              },
              loop);
    }

    private void addOutcome(LinkedLine linked, Outcome outcome) {
      switch (outcome.status()) {
        case NOT_APPLIED ->
            addRefusal(
                linked, new Problem(ProblemType.UNAVAILABLE, requireNonNull(outcome.error())));
        case UNKNOWN ->
            addRefusal(linked, new Problem(ProblemType.TIMEOUT, requireNonNull(outcome.error())));
        default -> {
          mayBeApplied = true;
          results.addNewOutcome(linked.line(), outcome);
        }
      }
    }

    /**
     * A missing predecessor follows from another line's refusal, or from a failover between them.
     */
    private void addRefusal(LinkedLine linked, Problem problem) {
      Line line = linked.line();
      mayBeApplied |= problem.getOutcome() != Outcome.Status.NOT_APPLIED;
      if (problem.getType() == ProblemType.CONFLICT) {
        conflictingLineNumbers.set(line.number());
        return;
      }
      refusedLines.put(line.number(), linked);
      if (firstRefusal == null) {
        ProblemType type =
            problem.getType() == ProblemType.PREDECESSOR_MISSING
                ? ProblemType.UNAVAILABLE
                : problem.getType();
        firstRefusal = new Problem(type, "line " + line.number() + ": " + problem.getMessage());
      }
    }

    ApiResponse createResponse() {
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
      throw mayBeApplied ? problem.addMember("outcome", Outcome.Status.UNKNOWN) : problem;
    }
  }
}
