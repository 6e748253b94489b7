package dev.dockslip.server.logging;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dockslip.engine.spi.HandlerRun;
import dev.dockslip.protocol.TraceContext;
import dev.dockslip.server.scheduling.ThreadedWorkerScheduler;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Marker;
import org.slf4j.event.KeyValuePair;
import org.slf4j.event.Level;
import org.slf4j.event.LoggingEvent;
import org.slf4j.helpers.LegacyAbstractLogger;
import org.slf4j.helpers.MessageFormatter;
import org.slf4j.spi.LoggingEventAware;
import org.slf4j.spi.MDCAdapter;
import tools.jackson.databind.json.JsonMapper;

/**
 * Writes each event as one line of JSON. A line that a handler logs gets the handler's key and
 * invocation, which are looked up only then, so handlers that log nothing pay nothing.
 */
final class JsonLogger extends LegacyAbstractLogger implements LoggingEventAware {
  private static final long serialVersionUID = 1;
  private static final JsonMapper MAPPER = new JsonMapper();

  private final Level minLevel;
  private final transient MDCAdapter diagnosticContext;
  private final transient PrintStream output;

  JsonLogger(String name, Level minLevel, MDCAdapter diagnosticContext, PrintStream output) {
    this.name = name;
    this.minLevel = minLevel;
    this.diagnosticContext = diagnosticContext;
    this.output = output;
  }

  @Override
  public boolean isTraceEnabled() {
    return isEnabled(Level.TRACE);
  }

  @Override
  public boolean isDebugEnabled() {
    return isEnabled(Level.DEBUG);
  }

  @Override
  public boolean isInfoEnabled() {
    return isEnabled(Level.INFO);
  }

  @Override
  public boolean isWarnEnabled() {
    return isEnabled(Level.WARN);
  }

  @Override
  public boolean isErrorEnabled() {
    return isEnabled(Level.ERROR);
  }

  @Override
  public void log(LoggingEvent event) {
    var formatted = MessageFormatter.arrayFormat(event.getMessage(), event.getArgumentArray());
    writeLine(
        event.getLevel(),
        formatted.getMessage(),
        Objects.requireNonNullElse(event.getKeyValuePairs(), List.of()),
        event.getThrowable() != null ? event.getThrowable() : formatted.getThrowable());
  }

  @Override
  protected void handleNormalizedLoggingCall(
      Level level,
      @Nullable Marker marker,
      String pattern,
      Object @Nullable [] arguments,
      @Nullable Throwable failure) {
    writeLine(level, MessageFormatter.basicArrayFormat(pattern, arguments), List.of(), failure);
  }

  @Override
  protected String getFullyQualifiedCallerName() {
    return JsonLogger.class.getName();
  }

  private boolean isEnabled(Level level) {
    return level.toInt() >= minLevel.toInt();
  }

  /** A field of the caller never replaces one of the runtime. */
  private void writeLine(
      Level level,
      @Nullable String message,
      List<KeyValuePair> pairs,
      @Nullable Throwable failure) {
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("time", Instant.now().toString());
    fields.put("level", level.name());
    fields.put("logger", name);
    fields.put("thread", Thread.currentThread().getName());
    fields.put("message", String.valueOf(message));
    HandlerRun run = ThreadedWorkerScheduler.findCurrentRun();
    if (run != null) {
      addRunFields(run, fields);
    }
    if (failure != null) {
      StringWriter stackTrace = new StringWriter();
      failure.printStackTrace(new PrintWriter(stackTrace));
      fields.put("exception", stackTrace.toString());
    }
    pairs.forEach(pair -> addCallerField(pair.key, pair.value, fields));
    Map<String, String> context = diagnosticContext.getCopyOfContextMap();
    if (context != null) {
      context.forEach((key, value) -> addCallerField(key, value, fields));
    }
    output.writeBytes((MAPPER.writeValueAsString(fields) + "\n").getBytes(UTF_8));
  }

  private static void addRunFields(HandlerRun run, Map<String, Object> fields) {
    fields.put("key_type", run.getKeyType());
    fields.put("key", run.getKey());
    fields.put("invocation_id", run.getInvocationId());
    TraceContext traceContext = run.getTraceContext();
    if (traceContext != null) {
      fields.put("trace_id", traceContext.extractTraceId());
    }
  }

  private static void addCallerField(
      @Nullable String key, @Nullable Object value, Map<String, Object> fields) {
    fields.putIfAbsent(
        String.valueOf(key),
        value instanceof Number || value instanceof Boolean ? value : String.valueOf(value));
  }
}
