package dev.dockslip.server.journal;

import dev.dockslip.engine.replay.Aspect;
import dev.dockslip.protocol.message.JournalRecord;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** The form of a record that people read. */
public final class JournalText {
  private JournalText() {}

  /** Returns a line for the input, and an indented one for each effect. */
  public static List<String> formatRecord(JournalRecord record) {
    List<String> details = new ArrayList<>();
    if (!record.traceId().isEmpty()) {
      details.add("trace " + record.traceId());
    }
    if (record.redriven()) {
      details.add("redriven from the dead letters");
    }
    if (record.failedRunCount() > 0) {
      details.add("earlier failed runs: " + record.failedRunCount());
    }
    if (record.trigger() instanceof JournalRecord.Timer timer
        && timer.inputWatermarkMillis() < timer.dueTimeMillis()) {
      details.add(
          "the inputs were complete only until "
              + JournalJson.formatTime(timer.inputWatermarkMillis()));
    }
    if (!record.previousStateKnown()) {
      details.add("the previous state is unknown, so unchanged values and timers are listed too");
    }
    for (Aspect aspect : Aspect.values()) {
      details.addAll(
          aspect == Aspect.STATE
              ? record.stateChanges().stream().map(JournalText::formatStateChange).toList()
              : aspect.describeElements(record));
    }
    List<String> lines = new ArrayList<>();
    lines.add(
        "%s #%d %s"
            .formatted(
                JournalJson.formatTime(record.timeMillis()),
                record.invocationId(),
                Aspect.describeTrigger(record.trigger())));
    details.forEach(detail -> lines.add("  " + detail));
    return lines;
  }

  /** Shows only the changed fields of a JSON object. */
  private static String formatStateChange(JournalRecord.StateChange change) {
    if (change.previousValue() == null || change.value() == null) {
      return Aspect.describeStateChange(change);
    }
    Map<String, String> previous = PayloadJson.splitProperties(change.previousValue());
    Map<String, String> current = PayloadJson.splitProperties(change.value());
    if (previous == null || current == null) {
      return "change %s: %s -> %s"
          .formatted(
              change.name(),
              PayloadJson.convertToJson(change.previousValue()),
              PayloadJson.convertToJson(change.value()));
    }
    Set<String> fields = new LinkedHashSet<>(previous.keySet());
    fields.addAll(current.keySet());
    List<String> differences =
        fields.stream()
            .filter(field -> !Objects.equals(previous.get(field), current.get(field)))
            .map(field -> "%s %s -> %s".formatted(field, previous.get(field), current.get(field)))
            .toList();
    return "change " + change.name() + ": " + String.join(", ", differences);
  }
}
