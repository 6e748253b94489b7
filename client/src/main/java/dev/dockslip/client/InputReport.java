package dev.dockslip.client;

import dev.dockslip.protocol.message.BufferedKey;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Collects a client's answer to one {@link Response.InputQuery}. */
final class InputReport {
  final Response.InputQuery query;
  final long reportNanos;
  private final Map<Long, BufferedKey> keysByHash = new LinkedHashMap<>();
  private long bufferedNanos;
  private long delayedNanos;
  private long sourceTimeMillis = Long.MAX_VALUE;

  InputReport(Response.InputQuery query, long nowNanos) {
    this.query = query;
    reportNanos = nowNanos;
    bufferedNanos = nowNanos;
    delayedNanos = nowNanos;
  }

  /** Returns the submit time of the oldest input that has been added, or else the report's time. */
  long getOldestNanos() {
    return Math.min(bufferedNanos, delayedNanos);
  }

  /** Adds inputs for which timers wait: the oldest one's time, and each key's first. */
  void addBufferedInputs(long oldestNanos, Function<Long, @Nullable BufferedKey> keyFinder) {
    bufferedNanos = Math.min(bufferedNanos, oldestNanos);
    for (Long keyHash : query.keyHashes()) {
      BufferedKey key = keyFinder.apply(keyHash);
      if (key != null) {
        keysByHash.merge(
            keyHash, key, (one, other) -> one.submitNanos() < other.submitNanos() ? one : other);
      }
    }
  }

  /** Adds inputs from {@code oldestNanos} on for which no timer waits. */
  void addDelayedInputs(long oldestNanos) {
    delayedNanos = Math.min(delayedNanos, oldestNanos);
  }

  void addSourceTime(long timeMillis) {
    sourceTimeMillis = Math.min(sourceTimeMillis, timeMillis);
  }

  Request.ReportInputs createRequest(long clientId) {
    return new Request.ReportInputs(
        query.partition(),
        clientId,
        query.queryNanos(),
        reportNanos,
        bufferedNanos,
        delayedNanos,
        sourceTimeMillis,
        List.copyOf(keysByHash.values()));
  }
}
