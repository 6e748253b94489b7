package dev.dockslip.verification.chaos.checker;

import dev.dockslip.client.Outcome;
import dev.dockslip.verification.chaos.history.History;
import dev.dockslip.verification.chaos.history.History.Acknowledgement;
import dev.dockslip.verification.chaos.history.History.Delivery;
import dev.dockslip.verification.chaos.history.History.Input;
import dev.dockslip.verification.chaos.history.HistoryIndex;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The dead letters, which take part in their keys' order without leaving a receipt. */
final class FailedInputs {
  /** {@code input} was buffered by {@code bufferedUs}, and had failed by {@code endUs}. */
  private record Failure(Input input, long bufferedUs, long endUs) {}

  private final History history;
  private final Map<Integer, List<Failure>> failuresByKey = new HashMap<>();

  FailedInputs(HistoryIndex index) {
    history = index.getHistory();
    for (History.DeadLetterDelivery letter : history.deadLetters()) {
      Input input = history.inputs().get(letter.inputId());
      Acknowledgement outcome = index.findDurableAcknowledgement(letter.inputId());
      long endUs =
          outcome != null && outcome.status() == Outcome.Status.FAILED
              ? Math.min(outcome.timeUs(), letter.timeUs())
              : letter.timeUs();
      long bufferedUs = outcome == null ? endUs : Math.min(outcome.bufferedUs(), endUs);
      failuresByKey
          .computeIfAbsent(input.event().key(), _ -> new ArrayList<>())
          .add(new Failure(input, bufferedUs, endUs));
    }
  }

  /**
   * Returns whether one from before {@code dueTimeUs} may have run at {@code minTimeUs} or later.
   */
  boolean mayHaveDelayed(int key, long dueTimeUs, long minTimeUs) {
    return findFailures(key, minTimeUs).anyMatch(failure -> failure.input().submitUs() < dueTimeUs);
  }

  /**
   * Returns whether another source's one from after the due time may have run before {@code event}.
   */
  boolean mayHaveFired(Delivery event, long dueTimeUs) {
    History.Source source = history.inputs().get(event.getInvocation().inputId()).source();
    return findFailures(event.receipt().key(), dueTimeUs)
        .filter(failure -> !failure.input().source().equals(source))
        .filter(failure -> failure.bufferedUs() + TimerCheckers.CLOCK_UNCERTAINTY_US >= dueTimeUs)
        .anyMatch(failure -> failure.input().submitUs() < event.timeUs());
  }

  private Stream<Failure> findFailures(int key, long minEndUs) {
    return failuresByKey.getOrDefault(key, List.of()).stream()
        .filter(failure -> failure.endUs() >= minEndUs);
  }
}
