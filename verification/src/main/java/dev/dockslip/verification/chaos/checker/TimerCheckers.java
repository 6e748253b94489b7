package dev.dockslip.verification.chaos.checker;

import dev.dockslip.verification.chaos.application.Event;
import dev.dockslip.verification.chaos.application.Invocation;
import dev.dockslip.verification.chaos.application.Invocation.Trigger;
import dev.dockslip.verification.chaos.application.Operation;
import dev.dockslip.verification.chaos.checker.Violations.Reporter;
import dev.dockslip.verification.chaos.history.History;
import dev.dockslip.verification.chaos.history.History.Acknowledgement;
import dev.dockslip.verification.chaos.history.History.Delivery;
import dev.dockslip.verification.chaos.history.History.Input;
import dev.dockslip.verification.chaos.history.HistoryIndex;
import dev.dockslip.verification.chaos.history.Interval;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Replays each key's timer operations on a model, and compares the firings with it. */
final class TimerCheckers {
  /** How far the cluster's estimate of the time may trail the real time while it is healthy. */
  static final long CLOCK_UNCERTAINTY_US = 100_000;

  /**
   * The same during and after faults, when round trips to a node that has just started are slow.
   */
  private static final long FAULT_CLOCK_UNCERTAINTY_US = 1_000_000;

  /** The documented error of a watermark. */
  private static final long WATERMARK_TOLERANCE_US = 50_000;

  /** The timers of one key, as the invocations that set them. */
  private static final class ArmedTimers {
    final Map<Integer, Invocation> byName = new HashMap<>();

    void applyInvocation(Invocation invocation, Event event) {
      if (invocation.trigger() == Trigger.TIMER || event.operation() == Operation.CANCEL_TIMER) {
        byName.remove(event.operand());
      } else if (event.operation().setsTimer()) {
        byName.put(event.operand(), invocation);
      }
    }

    long findFirstDueTimeUs() {
      long firstUs = Long.MAX_VALUE;
      for (Invocation invocation : byName.values()) {
        firstUs = Math.min(firstUs, getDueTimeUs(invocation));
      }
      return firstUs;
    }
  }

  private TimerCheckers() {}

  /** Exactly the timers that were neither cancelled nor replaced fire, once each. */
  static void checkExactlyOnce(HistoryIndex index, Reporter reporter) {
    index.forEachKey(deliveries -> checkFirings(index, deliveries, reporter));
  }

  /** No effect of a timer is visible before the time that its event asked for. */
  static void checkNeverEarly(HistoryIndex index, Reporter reporter) {
    History history = index.getHistory();
    for (Delivery delivery : history.deliveries()) {
      Invocation invocation = delivery.getInvocation();
      if (invocation.trigger() == Trigger.TIMER) {
        Input input = history.inputs().get(invocation.inputId());
        long earliestUs = Math.max(getDueTimeUs(invocation), computeRequestedTimeUs(input));
        if (invocation.nowMs() < invocation.dueTimeMs()
            || delivery.timeUs() + history.clockToleranceUs() < earliestUs) {
          reporter.report("a timer fired before " + earliestUs, delivery, input);
        }
      }
    }
    for (History.CallAttempt attempt : history.callAttempts()) {
      Input input = history.inputs().get(attempt.request().inputId());
      // Services log whole milliseconds.
      if (input.event().operation().setsTimer()
          && attempt.timeUs() + 1000 + history.clockToleranceUs() < computeRequestedTimeUs(input)) {
        reporter.report("a timer called a service early", attempt, input);
      }
    }
  }

  /**
   * A key runs timers by due time, after the inputs that were submitted earlier and before the
   * others. A fault or another sender's input may let a timer fire first, which its watermark then
   * shows.
   */
  static void checkOrder(HistoryIndex index, Reporter reporter) {
    FailedInputs failedInputs = new FailedInputs(index);
    index.forEachKey(deliveries -> checkKeyOrder(index, deliveries, failedInputs, reporter));
  }

  private static void checkFirings(
      HistoryIndex index, List<Delivery> deliveries, Reporter reporter) {
    ArmedTimers timers = new ArmedTimers();
    for (Delivery delivery : deliveries) {
      Invocation invocation = delivery.getInvocation();
      Event event = index.getHistory().getEvent(invocation.inputId());
      Invocation armed = timers.byName.get(event.operand());
      if (invocation.trigger() == Trigger.TIMER
          && (armed == null
              || armed.inputId() != invocation.inputId()
              || armed.dueTimeMs() != invocation.dueTimeMs())) {
        reporter.report("a timer fired that was not set", delivery, armed);
      }
      timers.applyInvocation(invocation, event);
    }
    timers
        .byName
        .values()
        .forEach(
            armed ->
                reporter.report(
                    "a timer never fired", armed, index.getHistory().getEvent(armed.inputId())));
  }

  private static void checkKeyOrder(
      HistoryIndex index, List<Delivery> deliveries, FailedInputs failedInputs, Reporter reporter) {
    History history = index.getHistory();
    ArmedTimers timers = new ArmedTimers();
    long lastFiredDueTimeUs = 0;
    long watermarkUs = 0;
    // The due time of the latest firing after which only lastSource's events have run.
    long unforcedDueTimeUs = 0;
    History.Source lastSource = null;
    for (Delivery delivery : deliveries) {
      Invocation invocation = delivery.getInvocation();
      Input input = history.inputs().get(invocation.inputId());
      long firstDueTimeUs = timers.findFirstDueTimeUs();
      if (invocation.trigger() == Trigger.TIMER) {
        lastFiredDueTimeUs = Math.max(lastFiredDueTimeUs, getDueTimeUs(invocation));
        watermarkUs = Math.max(watermarkUs, invocation.watermarkMs() * 1000);
        unforcedDueTimeUs = getDueTimeUs(invocation);
        lastSource = null;
        if (firstDueTimeUs < getDueTimeUs(invocation)) {
          reporter.report("a timer overtook one that was due at " + firstDueTimeUs, delivery);
        }
      } else if (invocation.trigger() == Trigger.MESSAGE) {
        unforcedDueTimeUs = 0;
      } else if (invocation.trigger() == Trigger.EVENT) {
        if (lastSource != null && !lastSource.equals(input.source())) {
          unforcedDueTimeUs = 0;
        }
        lastSource = input.source();
        Acknowledgement acknowledgement = index.findDurableAcknowledgement(invocation.inputId());
        if (acknowledgement != null) {
          long bufferedUs = acknowledgement.bufferedUs();
          if (acknowledgement.timeUs() + history.clockToleranceUs() < lastFiredDueTimeUs
              || (bufferedUs < unforcedDueTimeUs - CLOCK_UNCERTAINTY_US
                  && history.isHealthyDuring(new Interval(bufferedUs, delivery.timeUs()))
                  && !failedInputs.mayHaveFired(delivery, unforcedDueTimeUs))) {
            reporter.report(
                "an input ran after a timer that was due later, at " + lastFiredDueTimeUs,
                delivery,
                acknowledgement);
          } else if (bufferedUs
              < watermarkUs - WATERMARK_TOLERANCE_US - history.clockToleranceUs()) {
            reporter.report(
                "an input ran after a firing with the watermark " + watermarkUs,
                delivery,
                acknowledgement);
          }
        }
        if (isLate(history, delivery, firstDueTimeUs)) {
          reporter.report(
              "an input overtook a timer that was due at " + firstDueTimeUs, delivery, input);
        }
      }
      timers.applyInvocation(invocation, input.event());
    }
  }

  /** During a fault, a wrong clock may keep the cluster's own time before the due time. */
  private static boolean isLate(History history, Delivery event, long dueTimeUs) {
    long submitUs = history.inputs().get(event.getInvocation().inputId()).submitUs();
    long nowUs = event.getInvocation().nowMs() * 1000;
    return submitUs - CLOCK_UNCERTAINTY_US > dueTimeUs
        && (Math.min(
                        submitUs
                            - findClockErrorUs(history, new Interval(submitUs, event.timeUs())),
                        nowUs)
                    - FAULT_CLOCK_UNCERTAINTY_US
                > dueTimeUs
            || history.isHealthyDuring(new Interval(dueTimeUs, event.timeUs())));
  }

  private static long findClockErrorUs(History history, Interval interval) {
    return history.clockErrors().stream()
        .filter(error -> error.interval().overlaps(interval))
        .mapToLong(History.ClockError::offsetUs)
        .max()
        .orElse(0);
  }

  private static long computeRequestedTimeUs(Input input) {
    long timeUs = input.event().timeMs() * 1000;
    return input.event().operation() == Operation.SET_TIMER ? input.submitUs() + timeUs : timeUs;
  }

  static long getDueTimeUs(Invocation invocation) {
    return invocation.dueTimeMs() * 1000;
  }
}
