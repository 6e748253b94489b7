package dev.dockslip.verification.chaos.checker;

import dev.dockslip.verification.chaos.application.Invocation;
import dev.dockslip.verification.chaos.application.Invocation.Trigger;
import dev.dockslip.verification.chaos.history.History;
import dev.dockslip.verification.chaos.history.HistoryIndex;
import dev.dockslip.verification.chaos.history.Interval;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds late timers in a run without injected faults, on a machine that may stall. It takes the
 * cluster for healthy only while the load runs and every input is acknowledged promptly, so a stall
 * of any node or client excuses the timers that it overlaps.
 */
public final class ResponsiveLateness {
  /** A firing can need several round trips, which must fit its deadline with room to spare. */
  private static final long MAX_LATENCY_US = 500_000;

  private ResponsiveLateness() {}

  /** Counts the timers whose idle key did not run them within the deadline of a healthy cluster. */
  public static long countLateTimers(HistoryIndex index) {
    List<Interval> stalls = listStalls(index);
    long count = 0;
    for (List<History.Delivery> deliveries : index.getDeliveriesByKey().values()) {
      long idleSinceUs = 0;
      for (History.Delivery delivery : deliveries) {
        Invocation invocation = delivery.getInvocation();
        if (invocation.trigger() == Trigger.TIMER) {
          long startUs = Math.max(idleSinceUs, TimerCheckers.getDueTimeUs(invocation));
          Interval allowed = new Interval(startUs, startUs + TimerDeadlineChecker.MAX_LATENESS_US);
          if (invocation.nowMs() * 1000 > allowed.endUs()
              && stalls.stream().noneMatch(allowed::overlaps)) {
            count++;
          }
        }
        idleSinceUs = delivery.timeUs();
      }
    }
    return count;
  }

  /** Lists the waits of slow inputs, and the times without any input. */
  private static List<Interval> listStalls(HistoryIndex index) {
    List<Interval> stalls = new ArrayList<>();
    List<History.Input> inputs = index.getHistory().inputs();
    Map<Integer, Long> lastOutcomeTimesUs = new HashMap<>();
    index
        .getHistory()
        .acknowledgements()
        .forEach(outcome -> lastOutcomeTimesUs.put(outcome.inputId(), outcome.timeUs()));
    for (History.Input input : inputs) {
      History.Acknowledgement outcome = index.findDurableAcknowledgement(input.event().inputId());
      long endUs =
          outcome == null
              ? lastOutcomeTimesUs.getOrDefault(input.event().inputId(), Long.MAX_VALUE)
              : outcome.timeUs();
      if (endUs - input.submitUs() > MAX_LATENCY_US) {
        stalls.add(new Interval(input.submitUs(), endUs));
      }
    }
    long previousUs = 0;
    for (long submitUs : inputs.stream().mapToLong(History.Input::submitUs).sorted().toArray()) {
      if (submitUs - previousUs > MAX_LATENCY_US) {
        stalls.add(new Interval(previousUs, submitUs));
      }
      previousUs = submitUs;
    }
    stalls.add(new Interval(previousUs, Long.MAX_VALUE));
    return stalls;
  }
}
