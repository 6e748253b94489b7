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
  private static final long MAX_HEALTHY_LATENESS_US = 5_000_000;

  /** How far the cluster's estimate of the time may trail the real time while it is healthy. */
  private static final long CLOCK_UNCERTAINTY_US = 100_000;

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

  /** A key runs timers by due time, after the inputs that arrived earlier and before the others. */
  static void checkOrder(HistoryIndex index, Reporter reporter) {
    index.forEachKey(deliveries -> checkKeyOrder(index, deliveries, reporter));
  }

  /**
   * A timer fires within 5 s of its due time if the cluster is healthy meanwhile. While the clients
   * catch up, its receipt waits behind their backlog, so the invocation's own time counts.
   */
  static void checkDeadlines(HistoryIndex index, Reporter reporter) {
    History history = index.getHistory();
    for (Delivery delivery : history.deliveries()) {
      long dueTimeUs = getDueTimeUs(delivery.getInvocation());
      Interval allowed = new Interval(dueTimeUs, dueTimeUs + MAX_HEALTHY_LATENESS_US);
      if (delivery.getInvocation().trigger() == Trigger.TIMER
          && delivery.timeUs() > allowed.endUs()
          && history.isHealthyDuring(allowed)
          && (delivery.getInvocation().nowMs() * 1000 > allowed.endUs()
              || history.catchUps().stream().noneMatch(allowed::overlaps))) {
        reporter.report("a timer fired more than 5 s late", delivery);
      }
    }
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
      HistoryIndex index, List<Delivery> deliveries, Reporter reporter) {
    History history = index.getHistory();
    ArmedTimers timers = new ArmedTimers();
    long lastFiredDueTimeUs = 0;
    for (Delivery delivery : deliveries) {
      Invocation invocation = delivery.getInvocation();
      Input input = history.inputs().get(invocation.inputId());
      long firstDueTimeUs = timers.findFirstDueTimeUs();
      if (invocation.trigger() == Trigger.TIMER) {
        lastFiredDueTimeUs = Math.max(lastFiredDueTimeUs, getDueTimeUs(invocation));
        if (firstDueTimeUs < getDueTimeUs(invocation)) {
          reporter.report("a timer overtook one that was due at " + firstDueTimeUs, delivery);
        }
      } else if (invocation.trigger() == Trigger.EVENT) {
        Acknowledgement acknowledgement = index.findDurableAcknowledgement(invocation.inputId());
        if (acknowledgement != null
            && acknowledgement.timeUs() + history.clockToleranceUs() < lastFiredDueTimeUs) {
          reporter.report(
              "an input ran after a timer that was due later, at " + lastFiredDueTimeUs,
              delivery,
              acknowledgement);
        }
        if (input.submitUs() - CLOCK_UNCERTAINTY_US > firstDueTimeUs
            && history.isHealthyDuring(new Interval(firstDueTimeUs, delivery.timeUs()))) {
          reporter.report(
              "an input overtook a timer that was due at " + firstDueTimeUs, delivery, input);
        }
      }
      timers.applyInvocation(invocation, input.event());
    }
  }

  private static long computeRequestedTimeUs(Input input) {
    long timeUs = input.event().timeMs() * 1000;
    return input.event().operation() == Operation.SET_TIMER ? input.submitUs() + timeUs : timeUs;
  }

  private static long getDueTimeUs(Invocation invocation) {
    return invocation.dueTimeMs() * 1000;
  }
}
