package dev.dockslip.verification.chaos.load.http;

import dev.dockslip.api.Codec;
import dev.dockslip.client.Outcome;
import dev.dockslip.client.Outcome.Status;
import dev.dockslip.verification.chaos.application.ChaosApplication;
import dev.dockslip.verification.chaos.application.Receipt;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A response, or the lack of one. */
record HttpAnswer(int status, JsonNode body) {
  static final HttpAnswer NONE =
      new HttpAnswer(0, JsonMapper.shared().createObjectNode().put("outcome", "unknown"));

  private static final String PROBLEM_PREFIX = "urn:dockslip:problem:";

  static HttpAnswer parseResponse(@Nullable HttpResponse<byte[]> response) {
    return response == null ? NONE : parseResponse(response.statusCode(), response.body());
  }

  static HttpAnswer parseResponse(int status, byte[] body) {
    return new HttpAnswer(status, JsonMapper.shared().readTree(body));
  }

  /** Returns whether the documented reaction is to repeat the request. */
  boolean isTransient() {
    return status == NONE.status || status == 429 || status == 503 || status == 504;
  }

  boolean hasProblem(String type) {
    return body.path("type").asString("").equals(PROBLEM_PREFIX + type);
  }

  /**
   * Returns whether the status is 200.
   *
   * @throws IllegalStateException if it is neither that nor transient
   */
  boolean checkSuccess() {
    if (status != 200 && !isTransient()) {
      throw new IllegalStateException("expected status 200, 429, 503 or 504, but got " + this);
    }
    return status == 200;
  }

  /**
   * Returns the outcome of a single event, or of a batch that did not succeed.
   *
   * @param mayLackPredecessor whether the request follows one that is not known to be durable
   * @throws IllegalStateException if the status and the outcome contradict each other
   */
  Outcome parseOutcome(boolean mayLackPredecessor) {
    Outcome outcome = parseOutcome(body);
    boolean isConflict =
        hasProblem("fenced")
            || hasProblem("position-conflict")
            || (mayLackPredecessor
                && (hasProblem("position-gap") || hasProblem("predecessor-missing")));
    boolean isDocumented =
        switch (outcome.status()) {
          case PROCESSED -> status == 200;
          case ACCEPTED -> status == 202;
          case FAILED -> status == 422;
          case NOT_APPLIED -> status == 429 || status == 503 || isConflict;
          case UNKNOWN -> (isTransient() && status != 503) || isConflict;
          case CONFLICT, POSITION_USED -> false;
        };
    if (!isDocumented) {
      throw new IllegalStateException("the status does not fit the outcome in " + this);
    }
    return outcome;
  }

  /**
   * Checks the answer to a batch in which exactly {@code replacedLines} hold other events under
   * used positions.
   *
   * @throws IllegalStateException if it accepts such a line, or reports a conflict for any other
   */
  void checkConflicts(Set<Integer> replacedLines) {
    List<Integer> conflictingLines =
        body.path("conflicting_lines").valueStream().map(JsonNode::asInt).toList();
    if ((status == 200 && !replacedLines.isEmpty())
        || hasProblem("position-conflict") == conflictingLines.isEmpty()
        || !replacedLines.containsAll(conflictingLines)) {
      throw new IllegalStateException(
          "the lines %s reuse positions, and the answer is %s".formatted(replacedLines, this));
    }
  }

  static <T> T decodeValue(JsonNode value, Codec<T> codec) {
    return codec.decode(JsonMapper.shared().writeValueAsBytes(value));
  }

  /** Returns the values of the {@code emits} of a journal record. */
  static List<Receipt> decodeReceipts(JsonNode parent) {
    return parent
        .required("emits")
        .valueStream()
        .map(emit -> decodeValue(emit.required("value"), ChaosApplication.RECEIPTS.codec()))
        .toList();
  }

  /** Returns the members {@code outcome} and {@code reply} of {@code result}. */
  static Outcome parseOutcome(JsonNode result) {
    return new Outcome(
        Status.valueOf(result.required("outcome").asString().toUpperCase(Locale.ROOT)),
        result.has("reply") ? JsonMapper.shared().writeValueAsBytes(result.get("reply")) : null,
        null);
  }
}
