package dev.dockslip.examples.freight.mock;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dockslip.api.Service;
import dev.dockslip.examples.freight.SnakeCaseJson;
import tools.jackson.databind.json.JsonMapper;

/**
 * One request that a mock service received.
 *
 * @param timeMs the time of arrival, in epoch milliseconds
 * @param id the {@code Idempotency-Key}; empty if the request had none
 * @param body for a REST request, its parameters as a JSON object
 * @param executed whether this attempt took effect, which at most one attempt per id does
 * @param status the HTTP status, or {@link #NO_RESPONSE}
 * @param response the result of the id's execution, even if it was dropped or replaced by a 500;
 *     empty if the attempt was rejected
 */
@SnakeCaseJson
public record Attempt(
    long timeMs,
    ServiceName service,
    String id,
    String body,
    boolean executed,
    int status,
    String response) {
  /** The status of an attempt whose connection was closed instead of answered. */
  public static final int NO_RESPONSE = 0;

  /** Decodes the request. */
  public <Q> Q decodeRequest(Service<Q, ?> definition) {
    return definition.requestCodec().decode(body.getBytes(UTF_8));
  }

  /** Returns a form field, JSON property or path parameter of a REST request. */
  public String getParameter(String name) {
    return JsonMapper.shared().readTree(body).required(name).asString();
  }

  /** Decodes the result of the execution. */
  public <R> R decodeResponse(Service<?, R> definition) {
    return definition.responseCodec().decode(response.getBytes(UTF_8));
  }
}
