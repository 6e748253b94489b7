package dev.dockslip.engine.key;

import dev.dockslip.engine.invocation.Invocation;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.protocol.TraceContext;
import org.slf4j.spi.LoggingEventBuilder;

/** The fields that tie a log line to a key and an invocation. */
public final class KeyLogging {
  private KeyLogging() {}

  public static LoggingEventBuilder addKey(LoggingEventBuilder line, KeyId keyId) {
    return line.addKeyValue("key_type", keyId.getKeyType()).addKeyValue("key", keyId.getKey());
  }

  public static LoggingEventBuilder addInvocation(
      LoggingEventBuilder line, KeyId keyId, Invocation invocation) {
    LoggingEventBuilder described =
        addKey(line, keyId).addKeyValue("invocation_id", invocation.id());
    TraceContext traceContext = invocation.trigger().traceContext();
    return traceContext == null
        ? described
        : described.addKeyValue("trace_id", traceContext.extractTraceId());
  }
}
