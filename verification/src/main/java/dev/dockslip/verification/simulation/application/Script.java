package dev.dockslip.verification.simulation.application;

import java.util.List;

/**
 * What the handler does for one input.
 *
 * @param isDecodable if false, the event codec rejects the input and no step runs
 */
public record Script(boolean isDecodable, List<Step> steps) {
  public boolean hasStep(Step.Kind kind) {
    return steps.stream().anyMatch(step -> step.kind() == kind);
  }

  /** Returns whether a step throws on purpose, so that an operator may redrive the input. */
  public boolean hasInjectedFailure() {
    return hasStep(Step.Kind.FAIL) || hasStep(Step.Kind.FAIL_TERMINALLY);
  }

  /** Returns whether the invocation leaves no trace of its key. */
  public boolean endsWithDeletion() {
    return !steps.isEmpty() && steps.getLast().kind() == Step.Kind.DELETE_KEY;
  }
}
