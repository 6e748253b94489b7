package dev.dockslip.server.http;

import static java.util.Objects.requireNonNull;

import dev.dockslip.client.DockslipException;
import dev.dockslip.client.Outcome;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ends a request with an RFC 9457 problem document. */
public final class Problem extends RuntimeException {
  private static final long serialVersionUID = 1;
  private static final Logger LOGGER = LoggerFactory.getLogger(Problem.class);
  private static final String RETRY_AFTER_SECONDS = "1";

  private final ProblemType type;
  private final transient Map<String, Object> members = new LinkedHashMap<>();
  private final transient Map<String, String> headers = new LinkedHashMap<>();

  public Problem(ProblemType type, String detail) {
    super(detail, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
    this.type = type;
    members.put("type", type.getUri());
    members.put("title", type.getTitle());
    members.put("status", type.getStatus());
    members.put("detail", detail);
    members.put("outcome", type.getOutcome());
    if (type.isTransient()) {
      headers.put("retry-after", RETRY_AFTER_SECONDS);
    }
  }

  /** Describes what a route threw, or what its future failed with. */
  public static Problem fromFailure(Throwable failure) {
    String detail = String.valueOf(failure.getMessage());
    return switch (failure) {
      case Problem problem -> problem;
      case CompletionException wrapper -> fromFailure(requireNonNull(wrapper.getCause()));
      case IllegalArgumentException _ -> new Problem(ProblemType.INVALID_REQUEST, detail);
      case DockslipException exception when exception.hasUnansweredAttempt() ->
          new Problem(classifyReason(exception.getReason()), detail)
              .addMember("outcome", Outcome.Status.UNKNOWN);
      case DockslipException exception ->
          new Problem(classifyReason(exception.getReason()), detail);
      default -> {
        LOGGER.error("An HTTP request failed", failure);
        yield new Problem(ProblemType.INTERNAL_ERROR, "the cause is in the node's log");
      }
    };
  }

  public ProblemType getType() {
    return type;
  }

  /** Returns what is known of the request's effect. */
  public Outcome.Status getOutcome() {
    return (Outcome.Status) requireNonNull(members.get("outcome"));
  }

  /** Adds an extension member to the document. */
  public Problem addMember(String name, Object value) {
    members.put(name, value);
    return this;
  }

  /** Adds a header to the response. */
  public Problem addHeader(String name, String value) {
    headers.put(name, value);
    return this;
  }

  ApiResponse.Content toResponse() {
    return new ApiResponse.Content(
        type.getStatus(), "application/problem+json", headers, Json.encode(members));
  }

  private static ProblemType classifyReason(DockslipException.Reason reason) {
    return switch (reason) {
      case INVALID_REQUEST -> ProblemType.INVALID_REQUEST;
      case CONFLICT -> ProblemType.CONFLICT;
      case OUTDATED_CONDITION -> ProblemType.PRECONDITION_FAILED;
      case PREDECESSOR_MISSING -> ProblemType.PREDECESSOR_MISSING;
      case FENCED -> ProblemType.FENCED;
      case OVERLOADED -> ProblemType.OVERLOADED;
      case TIMEOUT, CLOSED -> ProblemType.TIMEOUT;
      default -> ProblemType.INTERNAL_ERROR;
    };
  }
}
