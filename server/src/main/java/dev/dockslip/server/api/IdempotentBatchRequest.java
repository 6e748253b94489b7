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
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * One NDJSON batch whose lines have idempotency keys instead of a producer's positions. Each line
 * is a single event that names the previous line of its key, so no refusal reorders a key's events.
 */
final class IdempotentBatchRequest implements BodyHandler {
  /** How long lines wait for their processing, and how long others start after a refusal. */
  private static final Duration MAX_WAIT = Duration.ofSeconds(10);

  private static final int MAX_IN_FLIGHT_COUNT = 1024;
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
        new Delivery(lines.iterator(), new BatchResults(lines, awaitsProcessing, memory));
    delivery.submitLines();
    return delivery.completion.thenApply(_ -> delivery.createResponse());
  }

  /** The submission of the validated lines. Used on the HTTP loop only. */
  private final class Delivery {
    private final Iterator<Line> remainingLines;
    private final BatchResults results;
    private final CompletableFuture<Void> completion = new CompletableFuture<>();
    private final long deadlineNanos = System.nanoTime() + MAX_WAIT.toNanos();
    private final Map<List<String>, String> lastIdempotencyKeys = new HashMap<>();
    private final Set<List<String>> submittedEvents = new HashSet<>();
    private final BitSet conflictingLineNumbers = new BitSet();
    private int inFlightCount;
    private @Nullable Problem firstRefusal;
    private boolean mayBeApplied;

    Delivery(Iterator<Line> remainingLines, BatchResults results) {
      this.remainingLines = remainingLines;
      this.results = results;
    }

    void submitLines() {
      long remainingNanos = Math.max(0, deadlineNanos - System.nanoTime());
      while (inFlightCount < MAX_IN_FLIGHT_COUNT
          && remainingLines.hasNext()
          && (firstRefusal == null || remainingNanos > 0)) {
        submitLine(remainingLines.next(), Duration.ofNanos(awaitsProcessing ? remainingNanos : 0));
      }
      if (inFlightCount == 0) {
        completion.complete(null);
      }
    }

    private void submitLine(Line line, Duration maxWait) {
      Submission submission = line.submission().withTraceContext(traceContext);
      String idempotencyKey = requireNonNull(line.idempotencyKey());
      // A repeated line must not become a predecessor, since it succeeds whatever came between.
      String previousKey =
          submittedEvents.add(List.of(submission.keyType(), submission.key(), idempotencyKey))
              ? lastIdempotencyKeys.put(
                  List.of(submission.keyType(), submission.key()), idempotencyKey)
              : idempotencyKey;
      CompletableFuture<Outcome> outcome;
      try {
        outcome = client.submitEvent(submission, idempotencyKey, previousKey, maxWait);
      } catch (RuntimeException refusal) {
        outcome = CompletableFuture.failedFuture(refusal);
      }
      inFlightCount++;
      var _ =
          outcome.whenCompleteAsync(
              (result, failure) -> {
                inFlightCount--;
                if (failure == null) {
                  addOutcome(line, result);
                } else {
                  addRefusal(line, Problem.fromFailure(failure));
                }
                submitLines();
              },
              loop);
    }

    private void addOutcome(Line line, Outcome outcome) {
      switch (outcome.status()) {
        case NOT_APPLIED ->
            addRefusal(line, new Problem(ProblemType.UNAVAILABLE, requireNonNull(outcome.error())));
        case UNKNOWN ->
            addRefusal(line, new Problem(ProblemType.TIMEOUT, requireNonNull(outcome.error())));
        default -> {
          mayBeApplied = true;
          results.addNewOutcome(line, outcome);
        }
      }
    }

    /**
     * A missing predecessor follows from another line's refusal, or from a failover between them.
     */
    private void addRefusal(Line line, Problem problem) {
      mayBeApplied |= problem.getOutcome() != Outcome.Status.NOT_APPLIED;
      if (problem.getType() == ProblemType.CONFLICT) {
        conflictingLineNumbers.set(line.number());
      } else if (firstRefusal == null) {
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
