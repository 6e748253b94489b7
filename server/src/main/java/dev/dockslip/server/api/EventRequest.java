package dev.dockslip.server.api;

import static java.util.Objects.requireNonNull;

import dev.dockslip.client.Outcome;
import dev.dockslip.client.Submission;
import dev.dockslip.server.http.ApiRequest;
import dev.dockslip.server.http.ApiResponse;
import dev.dockslip.server.http.BodyHandler;
import dev.dockslip.server.http.Json;
import dev.dockslip.server.http.MemoryReservation;
import dev.dockslip.server.http.Problem;
import dev.dockslip.server.http.ProblemType;
import dev.dockslip.server.journal.PayloadJson;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One event with an idempotency key. */
final class EventRequest implements BodyHandler {
  private static final String IDEMPOTENCY_KEY_HEADER = "Idempotency-Key";
  static final String PREVIOUS_KEY_HEADER = "Previous-Idempotency-Key";

  /** A string of RFC 8941. */
  private static final Pattern QUOTED_STRING =
      Pattern.compile("\"(?:[ !#-\\[\\]-~]|\\\\[\"\\\\])*+\"");

  private static final int MAX_ASCII_CHARACTER = 0x7f;
  private static final Duration DEFAULT_WAIT = Duration.ofSeconds(10);

  private record EventResult(Outcome.Status outcome, @Nullable Object reply) {}

  /** The answer to most events. */
  private static final ApiResponse PROCESSED_WITHOUT_REPLY =
      ApiResponse.ofJson(new EventResult(Outcome.Status.PROCESSED, null));

  private record Upload(ApiRequest request, ByteArrayOutputStream chunks) {}

  private final ApiContext context;

  /** Null once the body is complete, so that the collector need not copy a waiting event's head. */
  private @Nullable Upload upload;

  private String key = "";
  private @Nullable String previousKey;
  private Duration maxWait = DEFAULT_WAIT;

  private final BodyStaging staging = new BodyStaging();

  EventRequest(ApiContext context, ApiRequest request) {
    this.context = context;
    upload = new Upload(request, new ByteArrayOutputStream(0));
  }

  @Override
  public void addChunk(ByteBuf chunk) {
    requireNonNull(upload).chunks().writeBytes(ByteBufUtil.getBytes(chunk));
  }

  @Override
  public void announceBody() {
    staging.announceInputs(context.getClient());
  }

  @Override
  public void rejectBody() {
    staging.rejectInputs();
  }

  @Override
  public void finishBody(LongSupplier stallNanos) {
    ApiRequest request = requireNonNull(upload).request();
    byte[] body = upload.chunks().toByteArray();
    upload = null;
    Submission submission =
        Submission.ofBytes(
                context.getKeyType(request), request.getParameter("key"), readEvent(request, body))
            .withTraceContext(request.findTraceContext());
    key = getIdempotencyKey(request);
    String namedPreviousKey = findKeyHeader(request, PREVIOUS_KEY_HEADER);
    // HTTP gives other bytes no encoding, so the same key would differ between clients. Earlier
    // releases stored them as Latin-1. An event that follows itself can only be a repeat of those.
    previousKey = isAscii(key) ? namedPreviousKey : key;
    maxWait = ApiContext.getWait(request, DEFAULT_WAIT);
    staging.stageInputs(context.getClient(), List.of(submission), stallNanos);
  }

  @Override
  public CompletableFuture<ApiResponse> finishRequest(MemoryReservation memory) {
    List<String> previousKeys = previousKey == null ? List.of() : List.of(previousKey);
    return staging
        .getInputs()
        .submitEvent(0, key, previousKeys, maxWait, () -> {})
        .exceptionally(
            failure -> {
              Problem problem = Problem.fromFailure(failure);
              throw problem.getType() == ProblemType.PREDECESSOR_MISSING
                      && !isAscii(requireNonNull(previousKey))
                  ? describeEncodingError(
                      isAscii(key) ? PREVIOUS_KEY_HEADER : IDEMPOTENCY_KEY_HEADER)
                  : problem;
            })
        .handle(EventRequest::describeOutcome);
  }

  @Override
  public void releaseBody() {
    staging.releaseInputs();
  }

  private static boolean isAscii(String text) {
    for (int index = 0; index < text.length(); index++) {
      if (text.charAt(index) > MAX_ASCII_CHARACTER) {
        return false;
      }
    }
    return true;
  }

  private static Problem describeEncodingError(String header) {
    return new Problem(
        ProblemType.INVALID_REQUEST,
        "header "
            + header
            + " has a character outside ASCII, and names no stored event; percent-encode the key, in every client that sends it");
  }

  private static byte[] readEvent(ApiRequest request, byte[] body) {
    if (body.length == 0) {
      throw new IllegalArgumentException("the body is empty; expected an event");
    }
    if (!request.mediaType().equals(Json.MEDIA_TYPE)) {
      return body;
    }
    byte[] event = Json.removeByteOrderMark(body);
    String error = Json.findSyntaxError(event);
    if (error != null) {
      throw new IllegalArgumentException("the body is not JSON in UTF-8: " + error);
    }
    return event;
  }

  private static String getIdempotencyKey(ApiRequest request) {
    String value = findKeyHeader(request, IDEMPOTENCY_KEY_HEADER);
    if (value == null) {
      throw new Problem(
          ProblemType.IDEMPOTENCY_KEY_MISSING,
          "send a unique value, such as the event's id, in header Idempotency-Key, and the same value with every retry");
    }
    return value;
  }

  /** The header is defined as a quoted string. Most clients send it bare, which means the same. */
  private static @Nullable String findKeyHeader(ApiRequest request, String name) {
    List<String> values = request.headers().getAll(name);
    if (values.isEmpty()) {
      return null;
    }
    if (values.size() > 1) {
      throw new IllegalArgumentException("header " + name + " is repeated: " + values);
    }
    String value = values.getFirst();
    if (!value.startsWith("\"")) {
      return value;
    }
    if (!QUOTED_STRING.matcher(value).matches()) {
      throw new IllegalArgumentException(
          "header "
              + name
              + " starts with a quote, but is not one quoted ASCII string whose only escapes are \\\" and \\\\: "
              + value);
    }
    return value.substring(1, value.length() - 1).translateEscapes();
  }

  private static ApiResponse describeOutcome(
      @Nullable Outcome outcome, @Nullable Throwable failure) {
    if (outcome == null) {
      Problem problem = Problem.fromFailure(requireNonNull(failure));
      throw problem.getType() == ProblemType.CONFLICT
          ? new Problem(ProblemType.IDEMPOTENCY_KEY_REUSED, requireNonNull(problem.getMessage()))
          : problem;
    }
    byte[] reply = outcome.reply();
    return switch (outcome.status()) {
      case PROCESSED ->
          reply == null
              ? PROCESSED_WITHOUT_REPLY
              : ApiResponse.ofJson(
                  new EventResult(outcome.status(), PayloadJson.convertToJson(reply)));
      case ACCEPTED -> ApiResponse.ofJson(202, new EventResult(outcome.status(), null));
      case FAILED -> throw new Problem(ProblemType.EVENT_FAILED, requireNonNull(outcome.error()));
      case NOT_APPLIED ->
          throw new Problem(ProblemType.UNAVAILABLE, requireNonNull(outcome.error()));
      case UNKNOWN -> throw new Problem(ProblemType.TIMEOUT, requireNonNull(outcome.error()));
      case CONFLICT, POSITION_USED ->
          throw new IllegalStateException("a single event has outcome " + outcome);
    };
  }
}
