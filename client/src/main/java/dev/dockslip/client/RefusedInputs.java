package dev.dockslip.client;

import org.jspecify.annotations.Nullable;

/**
 * A summary of inputs that were refused for a full inbox or a conflict, for one flush to report.
 */
final class RefusedInputs {
  private long count;
  private long minPosition = Long.MAX_VALUE;
  private long maxPosition;
  private @Nullable String firstError;
  private boolean hasConflict;

  void addInput(long position, Outcome outcome) {
    if (count++ == 0) {
      firstError = outcome.error();
      hasConflict = false;
    }
    hasConflict |= outcome.status() == Outcome.Status.CONFLICT;
    minPosition = Math.min(minPosition, position);
    maxPosition = Math.max(maxPosition, position);
  }

  boolean isEmpty() {
    return count == 0;
  }

  /**
   * Removes and returns the refusals up to {@code position}. If some are above it, which takes a
   * concurrent submission, both summaries report all of them.
   */
  RefusedInputs takeUpTo(long position) {
    RefusedInputs taken = new RefusedInputs();
    if (minPosition <= position) {
      taken.count = count;
      taken.firstError = firstError;
      taken.hasConflict = hasConflict;
    }
    if (maxPosition <= position) {
      count = 0;
      minPosition = Long.MAX_VALUE;
    }
    return taken;
  }

  DockslipException createException(String producerName) {
    return new DockslipException(
        hasConflict ? DockslipException.Reason.CONFLICT : DockslipException.Reason.OVERLOADED,
        "%d inputs of producer '%s' were not applied, the first because %s"
            .formatted(count, producerName, firstError));
  }
}
