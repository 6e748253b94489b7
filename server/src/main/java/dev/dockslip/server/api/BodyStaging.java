package dev.dockslip.server.api;

import static java.util.Objects.requireNonNull;

import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.InputArrival;
import dev.dockslip.client.StagedInputs;
import dev.dockslip.client.Submission;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Makes timers wait for a request's events, from the arrival of its body until its response. */
final class BodyStaging {
  private @Nullable InputArrival arrival;
  private @Nullable StagedInputs staged;

  /** Fixes the submit time of a body that has yet to be decoded. */
  void announceInputs(DockslipClient client) {
    arrival = client.announceInputs();
  }

  void stageInputs(DockslipClient client, List<Submission> submissions, LongSupplier stallNanos) {
    staged =
        arrival == null
            ? client.stageInputs(submissions, stallNanos)
            : arrival.stageInputs(submissions, stallNanos);
    arrival = null;
  }

  /** Ends an announcement without making firings incomplete. */
  void rejectInputs() {
    if (arrival != null) {
      staged = arrival.stageInputs(List.of(), /* stallNanos= */ () -> 0);
      arrival = null;
    }
  }

  StagedInputs getInputs() {
    return requireNonNull(staged);
  }

  void releaseInputs() {
    if (arrival != null) {
      arrival.close();
    }
    if (staged != null) {
      staged.close();
    }
  }
}
