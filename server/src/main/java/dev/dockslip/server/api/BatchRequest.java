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
import dev.dockslip.server.http.Problem;
import dev.dockslip.server.http.ProblemType;
import dev.dockslip.server.journal.PayloadJson;
import dev.dockslip.server.ndjson.EventLineParser.Line;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One NDJSON batch. Nothing is submitted until every line is valid. The producer's resume position
 * is stored before the response, so the next batch, or a retry, may go to any node.
 */
final class BatchRequest implements BodyHandler {
  private static final Duration DELIVERY_TIMEOUT = Duration.ofSeconds(10);
  private static final long DENSE_POSITIONS = -1;

  /** {@code results} omits duplicates, and events that reached the requested outcome silently. */
  private record BatchResult(
      Outcome.Status outcome,
      int eventCount,
      int duplicateCount,
      int failedCount,
      long resumePosition,
      List<LineResult> results) {}

  private record LineResult(
      int line,
      long position,
      Outcome.Status outcome,
      @Nullable Object reply,
      @Nullable String error) {}

  private final DockslipClient client;
  private final OpenProducers producers;
  private final ProducerSettings settings;
  private final long previousPosition;
  private final BatchParser parser;
  private final @Nullable TraceContext traceContext;

  /** Whether a failed attempt may have applied events. */
  private boolean mayBeApplied;

  BatchRequest(ApiContext context, OpenProducers producers, ApiRequest request) {
    this.producers = producers;
    client = context.getClient();
    // The size limit of the batch bounds the producer's buffer, so no submission blocks.
    settings =
        ProducerSettings.named(request.getParameter("producer"))
            .withAcknowledgement(
                parseAcknowledgement(request.getParameter("acknowledgement", "processed")))
            .withDeliveryTimeout(DELIVERY_TIMEOUT)
            .withMaxBufferedBytes(Long.MAX_VALUE);
    previousPosition = request.getNumber("previous_position", 0, Long.MAX_VALUE, DENSE_POSITIONS);
    traceContext = request.findTraceContext();
    parser = new BatchParser(context.application().keyTypes().keySet());
  }

  @Override
  public void addChunk(ByteBuf chunk) {
    parser.addChunk(chunk);
  }

  @Override
  public CompletableFuture<ApiResponse> finishRequest() {
    List<Line> lines = parser.finishBatch();
    return submitBatch(lines, /* mayRetry= */ true)
        .exceptionally(
            failure -> {
              Problem problem = Problem.fromFailure(failure);
              throw mayBeApplied ? describeUnknownOutcome(problem) : describeRefusal(problem);
            });
  }

  private CompletableFuture<ApiResponse> submitBatch(List<Line> lines, boolean mayRetry) {
    long requiredPosition = getRequiredPosition(lines);
    OpenProducers.Instance joined =
        !lines.isEmpty() && lines.getFirst().submission().position() > requiredPosition
            ? producers.findInstance(settings, requiredPosition)
            : null;
    OpenProducers.Instance instance =
        joined != null ? joined : producers.openInstance(client, settings);
    long joinedPosition = joined != null ? requiredPosition : 0;
    List<CompletableFuture<Outcome>> outcomes = new ArrayList<>(lines.size());
    return instance
        .submitInOrder(
            getLastPosition(lines),
            producer ->
                submitLines(
                    producer,
                    Math.max(producer.getResumePosition(), joinedPosition),
                    lines,
                    outcomes))
        .exceptionallyCompose(
            failure -> {
              instance.close();
              mayBeApplied |=
                  outcomes.stream()
                      .anyMatch(
                          outcome ->
                              !outcome.isDone()
                                  || outcome.resultNow().status() != Outcome.Status.NOT_APPLIED);
              // A joined instance may have been fenced long before this request.
              return mayRetry && joined != null && isFenced(failure)
                  ? submitBatch(lines, /* mayRetry= */ false)
                  : CompletableFuture.failedFuture(failure);
            });
  }

  /**
   * Adds the future of each line to {@code outcomes}, and answers once the last position is stored.
   */
  private CompletableFuture<ApiResponse> submitLines(
      Producer producer,
      long resumePosition,
      List<Line> lines,
      List<CompletableFuture<Outcome>> outcomes) {
    checkNoGap(getRequiredPosition(lines), resumePosition);
    lines.forEach(
        line -> outcomes.add(producer.submit(line.submission().withTraceContext(traceContext))));
    CompletableFuture<Void> stored =
        getLastPosition(lines) > resumePosition
            ? producer.advancePosition(getLastPosition(lines))
            : CompletableFuture.completedFuture(null);
    return stored.thenApply(
        _ ->
            describeSuccess(
                lines,
                outcomes.stream().map(CompletableFuture::resultNow).toList(),
                resumePosition));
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

  private ApiResponse describeSuccess(
      List<Line> lines, List<Outcome> outcomes, long resumePosition) {
    boolean awaitsProcessing =
        settings.acknowledgement() == ProducerSettings.Acknowledgement.PROCESSED;
    List<LineResult> results = new ArrayList<>();
    int duplicateCount = 0;
    int failedCount = 0;
    boolean isProcessed = true;
    long lastPosition = resumePosition;
    for (int index = 0; index < lines.size(); index++) {
      Line line = lines.get(index);
      Outcome outcome = outcomes.get(index);
      long position = line.submission().position();
      boolean isWaiting = outcome.status() == Outcome.Status.ACCEPTED;
      isProcessed &= !isWaiting && outcome.isDurable();
      if (position <= resumePosition) {
        duplicateCount++;
        continue;
      }
      lastPosition = position;
      failedCount += outcome.status() == Outcome.Status.FAILED ? 1 : 0;
      byte[] reply = outcome.reply();
      if (reply != null || outcome.error() != null || (isWaiting && awaitsProcessing)) {
        results.add(
            new LineResult(
                line.number(),
                position,
                outcome.status(),
                reply == null ? null : PayloadJson.convertToJson(reply),
                outcome.error()));
      }
    }
    return ApiResponse.ofJson(
        new BatchResult(
            isProcessed ? Outcome.Status.PROCESSED : Outcome.Status.ACCEPTED,
            lines.size(),
            duplicateCount,
            failedCount,
            lastPosition,
            results));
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

  private static ProducerSettings.Acknowledgement parseAcknowledgement(String text) {
    return switch (text) {
      case "processed" -> ProducerSettings.Acknowledgement.PROCESSED;
      case "accepted" -> ProducerSettings.Acknowledgement.ACCEPTED;
      default ->
          throw new IllegalArgumentException(
              "parameter 'acknowledgement' is '" + text + "'; expected processed or accepted");
    };
  }
}
