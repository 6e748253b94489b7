package dev.dockslip.verification.simulation.checker;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Checks one promise against the history of a run that has healed and drained. */
public interface Checker {
  /** All checkers. Each is reported under its class's simple name. */
  List<Checker> ALL =
      List.of(
          new AcknowledgedInputsDurable(),
          new RefusedInputsNotApplied(),
          new InputsExactlyOnce(),
          new InputsInOrder(),
          new MessagesExactlyOnce(),
          new EmitsExactlyOnce(),
          new SerialKeyHistory(),
          new OneIdPerCall(),
          new CallsHaveCommittedInvocation(),
          new CallResultsStable(),
          new CallsAbandonedExplicitly(),
          new CallsAtMostOnce(),
          new CallsWithinIdempotencyWindow(),
          new TimersExactlyOnce(),
          new TimersNeverEarly(),
          new TimersTimely(),
          new TimersOrderedWithInputs(),
          new LinearizableReads(),
          new FailuresHaveCause());

  /** Passes a description of each violation in {@code run} to {@code violations}. */
  void check(CompletedRun run, Consumer<String> violations);

  /** Returns the violations that all checkers find in {@code run}. */
  static List<Violation> findViolations(CompletedRun run) {
    List<Violation> violations = new ArrayList<>();
    for (Checker checker : ALL) {
      String name = checker.getClass().getSimpleName();
      checker.check(run, description -> violations.add(new Violation(name, description)));
    }
    return violations;
  }
}
