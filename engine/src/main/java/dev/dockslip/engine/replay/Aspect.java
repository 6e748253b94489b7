package dev.dockslip.engine.replay;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dockslip.api.CallResult;
import dev.dockslip.protocol.message.JournalRecord;
import java.time.Instant;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The parts of a record that a replay compares, in that order. */
public enum Aspect {
  /** Whether the handler returned or failed. */
  OUTCOME,
  CALLS,
  STATE,
  TIMERS,
  EMITS,
  MESSAGES,
  REPLY;

  /** One call, change or output of a record. */
  record Element(String label, byte @Nullable [] payload) {
    String formatLine() {
      return label + formatSuffix(payload);
    }
  }

  /** Returns one line per element of this part of {@code record}. Equal lines mean equal bytes. */
  public List<String> describeElements(JournalRecord record) {
    return streamElements(record).map(Element::formatLine).toList();
  }

  Stream<Element> streamElements(JournalRecord record) {
    return switch (this) {
      case OUTCOME ->
          record.error().isEmpty()
              ? Stream.empty()
              : Stream.of(new Element("failed: " + record.error(), null));
      case CALLS -> record.calls().stream().map(Aspect::convertCall);
      case STATE -> record.stateChanges().stream().map(Aspect::convertStateChange);
      case TIMERS -> record.timerChanges().stream().map(Aspect::convertTimerChange);
      case EMITS ->
          record.emits().stream()
              .map(emit -> new Element("emit to " + emit.output(), emit.payload()));
      case MESSAGES ->
          record.messages().stream()
              .map(
                  message ->
                      new Element(
                          "send to " + message.keyType() + "/" + message.key(), message.payload()));
      case REPLY -> Stream.ofNullable(record.reply()).map(reply -> new Element("reply", reply));
    };
  }

  /** Describes the input of an invocation. */
  public static String describeTrigger(JournalRecord.Trigger trigger) {
    String source =
        switch (trigger) {
          case JournalRecord.Event event ->
              event.source() == JournalRecord.EventSource.MESSAGE ? "message" : "event";
          case JournalRecord.Timer timer -> "timer " + timer.name();
          case JournalRecord.CallResult result ->
              "%s of call %s (%s)"
                  .formatted(
                      describeResult(result.refusalStatus()), result.name(), result.callId());
        };
    return source + formatSuffix(trigger.payload());
  }

  public static String describeStateChange(JournalRecord.StateChange change) {
    return convertStateChange(change).formatLine();
  }

  private static Element convertStateChange(JournalRecord.StateChange change) {
    String entry = change.name() + "[" + change.entryKey() + "]";
    String action =
        switch (change.operation()) {
          case SET_VALUE -> "set " + change.name();
          case CLEAR_VALUE -> "clear " + change.name();
          case PUT_ENTRY -> "put " + entry;
          case REMOVE_ENTRY -> "remove " + entry;
          case CLEAR_MAP -> "clear map " + change.name();
          case DELETE_KEY -> "delete key";
        };
    return new Element(action, change.value());
  }

  static String describeRequest(
      String callId, String name, String service, byte @Nullable [] request) {
    return "call %s to %s (%s)%s".formatted(name, service, callId, formatSuffix(request));
  }

  private static Element convertCall(JournalRecord.Call call) {
    return call.result() == null
        ? new Element(
            "asynchronous " + describeRequest(call.callId(), call.name(), call.service(), null),
            call.request())
        : new Element(
            describeRequest(call.callId(), call.name(), call.service(), call.request())
                + " -> "
                + describeResult(call.refusalStatus()),
            call.result());
  }

  private static String describeResult(int refusalStatus) {
    return switch (refusalStatus) {
      case 0 -> "result";
      case CallResult.UNKNOWN_OUTCOME -> "unknown outcome";
      default -> "refusal " + refusalStatus;
    };
  }

  private static Element convertTimerChange(JournalRecord.TimerChange change) {
    return change.cancelled()
        ? new Element("cancel timer " + change.name(), null)
        : new Element(
            "set timer %s to %s"
                .formatted(change.name(), Instant.ofEpochMilli(change.dueTimeMillis())),
            change.payload());
  }

  /** Returns a separator and {@code payload} as text, or nothing if it is absent or empty. */
  public static String formatSuffix(byte @Nullable [] payload) {
    if (payload == null || payload.length == 0) {
      return "";
    }
    String text = new String(payload, UTF_8);
    return Arrays.equals(text.getBytes(UTF_8), payload)
        ? ": " + text
        : " in base64: " + Base64.getEncoder().encodeToString(payload);
  }
}
