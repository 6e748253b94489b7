package dev.dockslip.server.http;

import dev.dockslip.protocol.TraceContext;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The head of a request that has matched a route. Invalid values throw {@link
 * IllegalArgumentException}, which becomes status 400.
 *
 * @param parameters the decoded parameters of the path and the query
 * @param mediaType one of the route's, or empty if the request has no body
 */
public record ApiRequest(Map<String, String> parameters, HttpHeaders headers, String mediaType) {
  public String getParameter(String name) {
    String value = parameters.get(name);
    if (value == null) {
      throw new IllegalArgumentException("parameter '" + name + "' is missing");
    }
    return value;
  }

  public String getParameter(String name, String defaultValue) {
    return parameters.getOrDefault(name, defaultValue);
  }

  /** Returns the boolean parameter {@code name}, which is false if it is absent. */
  public boolean getFlag(String name) {
    String text = getParameter(name, "false");
    if (!text.equals("true") && !text.equals("false")) {
      throw new IllegalArgumentException(
          "parameter '%s' is '%s'; expected true or false".formatted(name, text));
    }
    return text.equals("true");
  }

  /** Returns the request's trace context, or null if it has no valid one. */
  public @Nullable TraceContext findTraceContext() {
    List<String> parents = headers.getAll(TraceContext.TRACEPARENT_HEADER);
    return parents.size() != 1
        ? null
        : TraceContext.parseHeaders(
            parents.getFirst(), String.join(",", headers.getAll(TraceContext.TRACESTATE_HEADER)));
  }

  /** Returns the integer parameter {@code name}, which must be from {@code min} to {@code max}. */
  public long getNumber(String name, long min, long max) {
    String text = getParameter(name);
    long value;
    try {
      value = Long.parseLong(text);
    } catch (NumberFormatException exception) {
      throw new IllegalArgumentException(
          "parameter '%s' is '%s'; expected an integer".formatted(name, text), exception);
    }
    if (value < min || value > max) {
      throw new IllegalArgumentException(
          "parameter '%s' is %d; expected %d to %d".formatted(name, value, min, max));
    }
    return value;
  }

  public long getNumber(String name, long min, long max, long defaultValue) {
    return parameters.containsKey(name) ? getNumber(name, min, max) : defaultValue;
  }
}
