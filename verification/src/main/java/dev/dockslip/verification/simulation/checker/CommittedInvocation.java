package dev.dockslip.verification.simulation.checker;

import dev.dockslip.api.DeadLetter;
import dev.dockslip.protocol.TraceContext;
import dev.dockslip.verification.simulation.application.Command;
import dev.dockslip.verification.simulation.application.InvocationReport;
import dev.dockslip.verification.simulation.application.KeyId;
import dev.dockslip.verification.simulation.history.History;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One element of a key's committed history: a report, or else a dead letter.
 *
 * @param isRedriven whether the same input has an earlier dead letter
 * @param deliveryNanos when the audit consumer received it
 */
record CommittedInvocation(
    KeyId key,
    long invocationId,
    InvocationReport.Trigger trigger,
    Command command,
    boolean isRedriven,
    @Nullable InvocationReport report,
    @Nullable DeadLetter deadLetter,
    long deliveryNanos,
    @Nullable TraceContext traceContext) {
  private static final String TIMER_PREFIX = "timer ";
  private static final String CALL_RESULT_PREFIX = "result of call ";

  static CommittedInvocation fromReport(
      History.Delivery<InvocationReport> delivery, boolean isRedriven) {
    InvocationReport report = delivery.value();
    return new CommittedInvocation(
        delivery.key(),
        report.invocationId(),
        report.trigger(),
        report.command(),
        isRedriven,
        report,
        null,
        delivery.timeNanos(),
        delivery.traceContext());
  }

  /**
   * Converts a dead letter. {@code failedIds} holds the ids of earlier ones, and gains this one.
   */
  static CommittedInvocation fromDeadLetter(
      History.Delivery<DeadLetter> delivery, Set<String> failedIds) {
    DeadLetter letter = delivery.value();
    InvocationReport.Trigger trigger = InvocationReport.Trigger.EVENT;
    Command command;
    if (letter.input().startsWith(CALL_RESULT_PREFIX)) {
      trigger = InvocationReport.Trigger.CALL_RESULT;
      command = new Command(letter.input().substring(CALL_RESULT_PREFIX.length()), 0);
    } else {
      if (letter.input().startsWith(TIMER_PREFIX)) {
        trigger = InvocationReport.Trigger.TIMER;
      }
      // A timer without a payload is named by its command. An empty event is no command at all.
      command =
          letter.payload().length == 0
              ? new Command(letter.input().replaceFirst(TIMER_PREFIX, ""), 0)
              : Command.CODEC.decode(letter.payload());
    }
    return new CommittedInvocation(
        delivery.key(),
        letter.invocationId(),
        trigger,
        command,
        !failedIds.add(command.id()),
        null,
        letter,
        delivery.timeNanos(),
        delivery.traceContext());
  }

  /** Returns whether this invocation consumed a timer of its key. */
  boolean firesTimer() {
    return trigger == InvocationReport.Trigger.TIMER && !isRedriven;
  }

  @Override
  public String toString() {
    return "%s %d of %s (%s %s)"
        .formatted(
            report == null ? "dead letter" : "invocation",
            invocationId,
            key,
            trigger,
            command.id());
  }
}
