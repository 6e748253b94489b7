package dev.dockslip.server.api;

import static java.util.Objects.requireNonNull;

import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.Outcome;
import dev.dockslip.client.Producer;
import dev.dockslip.client.ProducerSettings;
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
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One NDJSON batch. Nothing is submitted until every line is valid. The producer's resume position
 * is stored before the response, so the next batch, or a retry, may go to any node.
 */
final class BatchRequest implements BodyHandler {
  private static final Duration DELIVERY_TIMEOUT = Duration.ofSeconds(10);
  private static final long DENSE_POSITIONS = -1;

  /** The approximate heap size of a named producer's sender, and of its opening request. */
  private static final int PRODUCER_BYTES_PER_PARTITION = 1 << 10;

  private final DockslipClient client;
  private final OpenProducers producers;
  private final ProducerSettings settings;
  private final long previousPosition;
  private final BatchParser parser;
  private final @Nullable TraceContext traceContext;

  private List<Line> batchLines = List.of();

  private final BodyStaging staging = new BodyStaging();

  /** Whether a failed attempt may have applied events. */
  private boolean mayBeApplied;

  BatchRequest(ApiContext context, OpenProducers producers, ApiRequest request) {
    this.producers = producers;
    client = context.getClient();
    // The size limit of the batch bounds the producer's buffer, so no submission blocks.
    settings =
        ProducerSettings.named(request.getParameter("producer"))
            .withAcknowledgement(parseAcknowledgement(request))
            .withDeliveryTimeout(DELIVERY_TIMEOUT)
            .withRetainedReplies()
            .withJsonComparison()
            .withMaxBufferedBytes(Long.MAX_VALUE);
    previousPosition = request.getNumber("previous_position", 0, Long.MAX_VALUE, DENSE_POSITIONS);
    traceContext = request.findTraceContext();
    parser = new BatchParser(context.application().keyTypes().keySet(), /* hasProducer= */ true);
  }

  @Override
  public void addChunk(ByteBuf chunk) {
    parser.addChunk(chunk);
  }

  @Override
  public int estimateObjectBytes() {
    return parser.estimateObjectBytes();
  }

  @Override
  public void announceBody() {
    staging.announceInputs(client);
  }

  @Override
  public void rejectBody() {
    staging.rejectInputs();
  }

  @Override
  public void finishBody(LongSupplier stallNanos) {
    batchLines = parser.finishBatch();
    stageLines(stallNanos);
  }

  @Override
  public void releaseBody() {
    staging.releaseInputs();
  }

  private void stageLines(LongSupplier stallNanos) {
    staging.stageInputs(client, BatchParser.listSubmissions(batchLines, traceContext), stallNanos);
  }

  @Override
  public CompletableFuture<ApiResponse> finishRequest(MemoryReservation memory) {
    return submitBatch(batchLines, memory, /* mayRetry= */ true)
        .exceptionally(
            failure -> {
              Problem problem = Problem.fromFailure(failure);
              throw mayBeApplied ? describeUnknownOutcome(problem) : describeRefusal(problem);
            });
  }

  private CompletableFuture<ApiResponse> submitBatch(
      List<Line> lines, MemoryReservation memory, boolean mayRetry) {
    long requiredPosition = getRequiredPosition(lines);
    OpenProducers.Instance joined =
        !lines.isEmpty() && lines.getFirst().submission().position() > requiredPosition
            ? producers.findInstance(settings, requiredPosition)
            : null;
    OpenProducers.Instance instance = joined != null ? joined : openInstance(memory);
    long joinedPosition = joined != null ? requiredPosition : 0;
    List<CompletableFuture<Outcome.Status>> outcomes = new ArrayList<>(lines.size());
    BatchResults results =
        new BatchResults(
            lines,
            settings.acknowledgement() == ProducerSettings.Acknowledgement.PROCESSED,
            memory);
    return instance
        .submitInOrder(
            getLastPosition(lines),
            producer -> {
              results.setResumePosition(Math.max(producer.getResumePosition(), joinedPosition));
              return checkUsedPositions(producer, lines, results);
            },
            producer -> submitNewLines(producer, lines, results, outcomes))
        .exceptionallyCompose(
            failure -> {
              instance.close();
              mayBeApplied |=
                  outcomes.stream()
                      .anyMatch(
                          outcome ->
                              !outcome.isDone()
                                  || outcome.resultNow() != Outcome.Status.NOT_APPLIED);
              // A joined instance may have been fenced long before this request.
              if (mayRetry && joined != null && isFenced(failure)) {
                releaseBody();
                stageLines(/* stallNanos= */ () -> 0);
                return submitBatch(lines, memory, /* mayRetry= */ false);
              }
              return CompletableFuture.failedFuture(failure);
            });
  }

  /** Compares the lines up to the resume position, so that a conflict applies no other line. */
  private CompletableFuture<Void> checkUsedPositions(
      Producer producer, List<Line> lines, BatchResults results) {
    checkNoGap(getRequiredPosition(lines), results.getResumePosition());
    return CompletableFuture.allOf(
            IntStream.range(0, lines.size())
                .takeWhile(index -> results.isDuplicate(lines.get(index)))
                .mapToObj(index -> submitLine(producer, index, results))
                .toArray(CompletableFuture<?>[]::new))
        .thenRun(results::checkNoConflict);
  }

  /**
   * Adds the future of each line after the resume position to {@code outcomes}, and answers once
   * the last position is stored.
   */
  private CompletableFuture<ApiResponse> submitNewLines(
      Producer producer,
      List<Line> lines,
      BatchResults results,
      List<CompletableFuture<Outcome.Status>> outcomes) {
    for (int index = 0; index < lines.size(); index++) {
      if (!results.isDuplicate(lines.get(index))) {
        outcomes.add(submitLine(producer, index, results));
      }
    }
    // The flush fails if the producer has, even if no line is new.
    CompletableFuture<Void> stored =
        outcomes.isEmpty()
            ? producer.flushAsync()
            : producer.advancePosition(getLastPosition(lines));
    return stored
        .exceptionallyCompose(
            failure -> {
              results.checkNoConflict();
              return CompletableFuture.failedFuture(failure);
            })
        .thenCompose(_ -> readEarlierOutcomes(producer, lines, results))
        .thenApply(
            _ -> {
              outcomes.forEach(CompletableFuture::resultNow);
              return results.createResponse();
            });
  }

  /** The returned future outlives the reply, which only {@code results} may keep. */
  private CompletableFuture<Outcome.Status> submitLine(
      Producer producer, int index, BatchResults results) {
    Line line = batchLines.get(index);
    return staging
        .getInputs()
        .submit(index, producer)
        .thenApply(
            outcome -> {
              results.addOutcome(line, outcome);
              return outcome.status();
            });
  }

  private static CompletableFuture<Void> readEarlierOutcomes(
      Producer producer, List<Line> lines, BatchResults results) {
    if (lines.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    long firstPosition = lines.getFirst().submission().position();
    return producer
        .readRetainedOutcomes(
            firstPosition,
            getLastPosition(lines),
            results::getMaxReplyBytes,
            results::addEarlierOutcome)
        .thenCompose(_ -> producer.readEarlierFailures(firstPosition, results::addEarlierOutcome));
  }

  private OpenProducers.Instance openInstance(MemoryReservation memory) {
    int byteCount = client.getPlacement().partitions().size() * PRODUCER_BYTES_PER_PARTITION;
    if (!memory.tryReserveBytes(byteCount)) {
      throw new Problem(
          ProblemType.OVERLOADED,
          "the node's memory for HTTP requests has no capacity for the %d bytes of producer '%s'"
              .formatted(byteCount, settings.name()));
    }
    return producers.openInstance(client, settings);
  }

  private static long getLastPosition(List<Line> lines) {
    return lines.isEmpty() ? 0 : lines.getLast().submission().position();
  }

  /** Returns the position that the batch follows. */
  private long getRequiredPosition(List<Line> lines) {
    if (lines.isEmpty()) {
      return 0;
    }
    return previousPosition == DENSE_POSITIONS
        ? lines.getFirst().submission().position() - 1
        : previousPosition;
  }

  private static boolean isFenced(Throwable failure) {
    return Problem.fromFailure(failure).getType() == ProblemType.FENCED;
  }

  /** Once a later position is accepted, the missing events would be dropped as duplicates. */
  private void checkNoGap(long requiredPosition, long resumePosition) {
    if (requiredPosition > resumePosition) {
      throw new Problem(
              ProblemType.POSITION_GAP,
              "the batch follows position %d, but producer '%s' is complete only up to position %d; resend the events after that one, or set previous_position=%d if there are none"
                  .formatted(requiredPosition, settings.name(), resumePosition, resumePosition))
          .addMember("resume_position", resumePosition);
    }
  }

  /** Status 503 promises that nothing was applied. */
  private static Problem describeUnknownOutcome(Problem problem) {
    return problem.getType() == ProblemType.UNAVAILABLE
        ? new Problem(ProblemType.TIMEOUT, requireNonNull(problem.getMessage()))
        : problem.addMember("outcome", Outcome.Status.UNKNOWN);
  }

  /** Describes a failure after which no event of this request can be applied. */
  private static Problem describeRefusal(Problem problem) {
    return problem.getType() == ProblemType.TIMEOUT
        ? new Problem(ProblemType.UNAVAILABLE, requireNonNull(problem.getMessage()))
        : problem.addMember("outcome", Outcome.Status.NOT_APPLIED);
  }

  static ProducerSettings.Acknowledgement parseAcknowledgement(ApiRequest request) {
    String text = request.getParameter("acknowledgement", "processed");
    return switch (text) {
      case "processed" -> ProducerSettings.Acknowledgement.PROCESSED;
      case "accepted" -> ProducerSettings.Acknowledgement.ACCEPTED;
      default ->
          throw new IllegalArgumentException(
              "parameter 'acknowledgement' is '" + text + "'; expected processed or accepted");
    };
  }
}
