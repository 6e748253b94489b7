package dev.dockslip.server.journal;

import dev.dockslip.protocol.message.Response;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import tools.jackson.databind.JsonNode;

/**
 * A {@link Response.OpenCall} as the HTTP API and the command line show it.
 *
 * @param state in lower case
 */
public record OpenCallJson(
    String keyType,
    String key,
    String callId,
    String name,
    String service,
    JsonNode request,
    String state,
    boolean awaited,
    Instant startTime,
    long attemptCount,
    String lastError) {

  /** The age from which a listing includes a call, unless it is given another. */
  public static final long DEFAULT_MIN_AGE_SECONDS = 10;

  public static List<OpenCallJson> convertCalls(List<Response.OpenCall> calls) {
    return calls.stream().map(OpenCallJson::convertCall).toList();
  }

  private static OpenCallJson convertCall(Response.OpenCall call) {
    return new OpenCallJson(
        call.keyType(),
        call.key(),
        call.callId(),
        call.name(),
        call.service(),
        PayloadJson.convertToJson(call.request()),
        call.state().name().toLowerCase(Locale.ROOT),
        call.awaited(),
        Instant.ofEpochMilli(call.startTimeMillis()),
        call.attemptCount(),
        call.lastError());
  }
}
