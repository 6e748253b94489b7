package dev.dockslip.server.journal;

import dev.dockslip.api.CallResult;
import dev.dockslip.protocol.message.JournalRecord;
import dev.dockslip.protocol.message.Response;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** The JSON form of journals, which docs/journal.md describes. */
public final class JournalJson {
  private JournalJson() {}

  public static ObjectNode convertPage(Response.JournalPage page) {
    ObjectNode json = createObject();
    putArray(json, "records", page.records(), JournalJson::convertRecord);
    if (page.nextPageToken().length > 0) {
      json.put("next_page_token", formatPageToken(page.nextPageToken()));
    }
    return json.put("truncated", page.truncated());
  }

  public static String formatPageToken(byte[] token) {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(token);
  }

  /** Decodes a {@code next_page_token}, or the empty text for the first page. */
  public static byte[] parsePageToken(String text) {
    try {
      return Base64.getUrlDecoder().decode(text);
    } catch (IllegalArgumentException exception) {
      throw new IllegalArgumentException("'" + text + "' is not a page token", exception);
    }
  }

  public static ObjectNode convertRecord(JournalRecord record) {
    ObjectNode json =
        createObject()
            .put("invocation_id", record.invocationId())
            .put("time", formatTime(record.timeMillis()));
    json.set("input", convertTrigger(record.trigger()));
    json.put("failed_run_count", record.failedRunCount())
        .put("redriven", record.redriven())
        .put("previous_state_known", record.previousStateKnown());
    if (!record.traceId().isEmpty()) {
      json.put("trace_id", record.traceId());
    }
    if (!record.error().isEmpty()) {
      json.put("error", record.error());
    }
    putArray(json, "state_changes", record.stateChanges(), JournalJson::convertStateChange);
    putArray(json, "timer_changes", record.timerChanges(), JournalJson::convertTimerChange);
    putArray(json, "calls", record.calls(), JournalJson::convertCall);
    putArray(
        json,
        "emits",
        record.emits(),
        emit -> putPayload(createObject().put("output", emit.output()), "value", emit.payload()));
    putArray(json, "messages", record.messages(), JournalJson::convertMessage);
    return putPayload(json, "reply", record.reply());
  }

  static String formatTime(long epochMillis) {
    return Instant.ofEpochMilli(epochMillis).toString();
  }

  private static ObjectNode convertTrigger(JournalRecord.Trigger trigger) {
    ObjectNode json = createObject();
    switch (trigger) {
      case JournalRecord.Event event -> {
        switch (event.source()) {
          case PRODUCER ->
              json.put("type", "event")
                  .put("producer", event.sourceId())
                  .put("position", event.position());
          case SINGLE_EVENT -> json.put("type", "event").put("idempotency_key", event.sourceId());
          case MESSAGE ->
              json.put("type", "message")
                  .put("source_partition", Integer.parseInt(event.sourceId()));
        }
      }
      case JournalRecord.Timer timer ->
          json.put("type", "timer")
              .put("name", timer.name())
              .put("due_time", formatTime(timer.dueTimeMillis()))
              .put("input_watermark", formatTime(timer.inputWatermarkMillis()));
      case JournalRecord.CallResult result ->
          putRefusalStatus(
              json.put("type", "call_result")
                  .put("name", result.name())
                  .put("call_id", result.callId()),
              result.refusalStatus());
    }
    return trigger.payload().length == 0 ? json : putPayload(json, "payload", trigger.payload());
  }

  private static ObjectNode convertStateChange(JournalRecord.StateChange change) {
    ObjectNode json =
        createObject().put("operation", change.operation().name().toLowerCase(Locale.ROOT));
    if (!change.name().isEmpty()) {
      json.put("name", change.name());
    }
    if (!change.entryKey().isEmpty()) {
      json.put("entry_key", change.entryKey());
    }
    return putPayload(
        putPayload(json, "previous_value", change.previousValue()), "value", change.value());
  }

  private static ObjectNode convertTimerChange(JournalRecord.TimerChange change) {
    ObjectNode json =
        createObject()
            .put("operation", change.cancelled() ? "cancel" : "set")
            .put("name", change.name());
    if (!change.cancelled()) {
      json.put("due_time", formatTime(change.dueTimeMillis()));
    }
    return change.payload().length == 0 ? json : putPayload(json, "payload", change.payload());
  }

  private static ObjectNode convertCall(JournalRecord.Call call) {
    ObjectNode json =
        createObject()
            .put("call_id", call.callId())
            .put("name", call.name())
            .put("service", call.service())
            .put("asynchronous", call.result() == null);
    putRefusalStatus(putPayload(json, "request", call.request()), call.refusalStatus());
    return putPayload(json, "result", call.result());
  }

  private static ObjectNode convertMessage(JournalRecord.KeyMessage message) {
    return putPayload(
        createObject().put("key_type", message.keyType()).put("key", message.key()),
        "event",
        message.payload());
  }

  private static void putRefusalStatus(ObjectNode json, int refusalStatus) {
    if (refusalStatus == CallResult.UNKNOWN_OUTCOME) {
      json.put("outcome_unknown", true);
    } else if (refusalStatus != 0) {
      json.put("refusal_status", refusalStatus);
    }
  }

  private static ObjectNode putPayload(ObjectNode json, String field, byte @Nullable [] payload) {
    return payload == null ? json : json.set(field, PayloadJson.convertToJson(payload));
  }

  private static <T> void putArray(
      ObjectNode json, String field, List<T> elements, Function<T, ObjectNode> converter) {
    json.putArray(field).addAll(elements.stream().map(converter).toList());
  }

  private static ObjectNode createObject() {
    return JsonNodeFactory.instance.objectNode();
  }
}
