package dev.dockslip.verification.simulation.checker;

import dev.dockslip.verification.simulation.application.InvocationReport;
import dev.dockslip.verification.simulation.application.Step;

/** A step of a committed invocation, with the result that its report holds. */
record CommittedStep(CommittedInvocation invocation, String id, Step step, String result) {
  /** Returns the request of a call. */
  String getRequest() {
    return result.substring(0, result.indexOf(InvocationReport.CALL_SEPARATOR));
  }

  /** Returns the response or refusal of a synchronous call, or the id of an asynchronous one. */
  String getReturnValue() {
    return result.substring(getRequest().length() + InvocationReport.CALL_SEPARATOR.length());
  }

  @Override
  public String toString() {
    return step.kind() + " step " + id + " of " + invocation;
  }
}
