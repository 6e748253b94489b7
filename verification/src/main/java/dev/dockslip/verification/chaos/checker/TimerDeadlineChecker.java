package dev.dockslip.verification.chaos.checker;

import dev.dockslip.verification.chaos.application.Invocation;
import dev.dockslip.verification.chaos.application.Invocation.Trigger;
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
import java.util.TreeSet;

/**
 * A timer fires within 5 s if the cluster is healthy meanwhile, counted from its due time or the
 * end of its wait for the key's earlier inputs. While the clients catch up, its receipt waits
 * behind their backlog, so the invocation's own time counts.
 */
final class TimerDeadlineChecker {
  static final long MAX_LATENESS_US = 5_000_000;
  private static final long PROGRESS_RESOLUTION_US = 100_000;

  private final HistoryIndex index;
  private final History history;
  private final FailedInputs failedInputs;

  /** The rounded times of each source's durable outcomes, which only a late timer needs. */
  private final Map<History.Source, TreeSet<Long>> progressTimesUs = new HashMap<>();

  private TimerDeadlineChecker(HistoryIndex index) {
    this.index = index;
    history = index.getHistory();
    failedInputs = new FailedInputs(index);
  }

  static void checkDeadlines(HistoryIndex index, Reporter reporter) {
    TimerDeadlineChecker checker = new TimerDeadlineChecker(index);
    index.forEachKey(deliveries -> checker.checkKey(deliveries, reporter));
  }

  private void checkKey(List<Delivery> deliveries, Reporter reporter) {
    long lastSubmitUs = Long.MAX_VALUE;
    long lastEventUs = 0;
    for (int position = 0; position < deliveries.size(); position++) {
      Delivery delivery = deliveries.get(position);
      Invocation invocation = delivery.getInvocation();
      if (invocation.trigger() == Trigger.EVENT) {
        lastSubmitUs = history.inputs().get(invocation.inputId()).submitUs();
        lastEventUs = invocation.nowMs() * 1000;
      } else if (invocation.trigger() == Trigger.TIMER) {
        long dueTimeUs = TimerCheckers.getDueTimeUs(invocation);
        long startUs =
            lastSubmitUs - TimerCheckers.CLOCK_UNCERTAINTY_US < dueTimeUs
                ? Math.max(dueTimeUs, lastEventUs)
                : dueTimeUs;
        if (isLate(delivery, startUs)
            && isLate(
                delivery,
                findWaitEndUs(deliveries.subList(position, deliveries.size()), dueTimeUs, startUs))
            && !failedInputs.mayHaveDelayed(
                delivery.receipt().key(), dueTimeUs, invocation.nowMs() * 1000 - MAX_LATENESS_US)) {
          reporter.report("a timer fired more than 5 s late", delivery);
        }
      }
    }
  }

  private boolean isLate(Delivery firing, long startUs) {
    Interval allowed = new Interval(startUs, startUs + MAX_LATENESS_US);
    return firing.timeUs() > allowed.endUs()
        && history.isHealthyDuring(allowed)
        && (firing.getInvocation().nowMs() * 1000 > allowed.endUs()
            || history.catchUps().stream().noneMatch(allowed::overlaps));
  }

  /**
   * Returns until when a timer may wait for the inputs that were buffered before its due time and
   * ran after it, in {@code laterDeliveries}: while their producers advance, and no later input of
   * the key has been accepted.
   */
  private long findWaitEndUs(List<Delivery> laterDeliveries, long dueTimeUs, long startUs) {
    long advancingUs = startUs;
    long laterInputUs = Long.MAX_VALUE;
    for (Delivery delivery : laterDeliveries) {
      int inputId = delivery.getInvocation().inputId();
      Acknowledgement outcome = index.findDurableAcknowledgement(inputId);
      if (delivery.getInvocation().trigger() == Trigger.EVENT && outcome != null) {
        Input input = history.inputs().get(inputId);
        if (outcome.bufferedUs() < dueTimeUs) {
          advancingUs = Math.max(advancingUs, findStallTimeUs(input.source(), startUs));
        } else if (input.submitUs() - TimerCheckers.CLOCK_UNCERTAINTY_US > dueTimeUs) {
          laterInputUs = Math.min(laterInputUs, outcome.timeUs());
        }
      }
    }
    return Math.max(startUs, Math.min(advancingUs, laterInputUs));
  }

  /**
   * Returns the first time from {@code startUs} on after which {@code source} got no durable
   * outcome for 5 s.
   */
  private synchronized long findStallTimeUs(History.Source source, long startUs) {
    if (progressTimesUs.isEmpty()) {
      for (Acknowledgement outcome : history.acknowledgements()) {
        if (outcome.isDurable()) {
          progressTimesUs
              .computeIfAbsent(
                  history.inputs().get(outcome.inputId()).source(), _ -> new TreeSet<>())
              .add(Math.ceilDiv(outcome.timeUs(), PROGRESS_RESOLUTION_US) * PROGRESS_RESOLUTION_US);
        }
      }
    }
    long stallTimeUs = startUs;
    for (long timeUs : progressTimesUs.getOrDefault(source, new TreeSet<>()).tailSet(startUs)) {
      if (timeUs - stallTimeUs > MAX_LATENESS_US) {
        break;
      }
      stallTimeUs = timeUs;
    }
    return stallTimeUs;
  }
}
