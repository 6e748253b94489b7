package dev.dockslip.verification.chaos.checker;

import dev.dockslip.verification.chaos.checker.Violations.Reporter;
import dev.dockslip.verification.chaos.history.HistoryIndex;
import java.util.Arrays;
import java.util.function.BiConsumer;

/** The promises that a history is checked against. docs/testing.md states each one. */
public enum Promise {
  DURABLE_ACKNOWLEDGEMENT(InputCheckers::checkDurableAcknowledgement),
  INPUT_AT_MOST_ONCE(InputCheckers::checkAtMostOnce),
  INPUT_ORDER(InputCheckers::checkOrder),
  COMMITTED_REPLY(InputCheckers::checkReplies),
  EMIT_EXACTLY_ONCE(StateCheckers::checkEmits),
  SINGLE_WRITER(StateCheckers::checkSingleWriter),
  ATOMIC_INVOCATION(StateCheckers::checkAtomicity),
  LINEARIZABLE_READ(ReadChecker::checkReads),
  MESSAGE_EXACTLY_ONCE(MessageChecker::checkMessages),
  STABLE_CALL_ID(CallCheckers::checkStableIds),
  COMMITTED_CALL(CallCheckers::checkCallsAreCommitted),
  JOURNALED_CALL_RESULT(CallCheckers::checkResults),
  TIMER_EXACTLY_ONCE(TimerCheckers::checkExactlyOnce),
  TIMER_NEVER_EARLY(TimerCheckers::checkNeverEarly),
  TIMER_ORDER(TimerCheckers::checkOrder),
  TIMER_DEADLINE(TimerDeadlineChecker::checkDeadlines),
  SAME_EMITS(InterfaceCheckers::checkSubscriptions),
  COMMITTED_JOURNAL(InterfaceCheckers::checkJournals),
  COMPLETE_RESPONSE(InterfaceCheckers::checkResponses),
  PAUSED_KEY(RepairIndex.checkEachKey(RepairOrderCheckers::checkPauses)),
  REPAIR_ORDER(RepairIndex.checkEachKey(RepairOrderCheckers::checkOrder)),
  DEAD_LETTER_OUTCOME(RepairIndex.checkEachKey(DeadLetterChecker::checkInputs)),
  RESOLVED_CALL(RepairIndex.checkEachKey(ResolvedCallChecker::checkCalls)),
  DELETED_KEY(RepairIndex.checkEachKey(DeletedKeyChecker::checkContents));

  @SuppressWarnings("ImmutableEnumChecker") // Checkers have no state.
  private final BiConsumer<HistoryIndex, Reporter> checker;

  Promise(BiConsumer<HistoryIndex, Reporter> checker) {
    this.checker = checker;
  }

  /** Adds the violations of every promise to {@code violations}. */
  public static void checkAll(HistoryIndex index, Violations violations) {
    Arrays.stream(values())
        .parallel()
        .forEach(
            promise -> promise.checker.accept(index, violations.createReporter(promise.name())));
  }
}
