package dev.dockslip.protocol.message;

import dev.dockslip.protocol.message.JournalRecord.StateChange;
import java.util.Arrays;
import java.util.function.UnaryOperator;

/** Converts the state values of a response, which nodes send in their stored form. */
public final class StateValues {
  private StateValues() {}

  public static Response.KeyState convertValues(
      Response.KeyState state, UnaryOperator<byte[]> conversion) {
    return new Response.KeyState(
        state.values().stream()
            .map(value -> new Response.NamedValue(value.name(), conversion.apply(value.value())))
            .toList(),
        state.timers(),
        state.paused(),
        state.inboxSize(),
        state.openInvocationId(),
        state.openCallIds(),
        state.openCalls(),
        state.error(),
        state.openInvocation());
  }

  public static Response.JournalPage convertValues(
      Response.JournalPage page, UnaryOperator<byte[]> conversion) {
    return new Response.JournalPage(
        page.records().stream().map(record -> convertValues(record, conversion)).toList(),
        page.nextPageToken(),
        page.truncated());
  }

  /** Omits a change that only stored the same value in another form. */
  public static JournalRecord convertValues(
      JournalRecord record, UnaryOperator<byte[]> conversion) {
    return new JournalRecord(
        record.invocationId(),
        record.timeMillis(),
        record.trigger(),
        record.failedRunCount(),
        record.redriven(),
        record.error(),
        record.previousStateKnown(),
        record.stateChanges().stream()
            .map(change -> convertChange(change, conversion))
            .filter(
                change ->
                    change.value() == null
                        || !Arrays.equals(change.value(), change.previousValue()))
            .toList(),
        record.timerChanges(),
        record.emits(),
        record.messages(),
        record.calls(),
        record.reply(),
        record.traceId());
  }

  private static StateChange convertChange(StateChange change, UnaryOperator<byte[]> conversion) {
    return new StateChange(
        change.operation(),
        change.name(),
        change.entryKey(),
        change.previousValue() == null ? null : conversion.apply(change.previousValue()),
        change.value() == null ? null : conversion.apply(change.value()));
  }
}
