package dev.dockslip.server.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.server.containment.HeapShare;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RunAdmissionTest {
  @Test
  void keyTypeWaitsWhileItsAbandonedRunsKeepTooManyThreads() {
    RunAdmission admission = new RunAdmission(/* maxAbandonedRunCount= */ 32);
    FakeRun run = new FakeRun("blocked", "key", () -> {});
    FakeRun otherRun = new FakeRun("other", "key", () -> {});
    List<HeapShare.Lease> leases = new ArrayList<>();
    admission.addAbandonedRuns(run, 31);
    admission.addAbandonedRuns(otherRun, 1);

    assertThat(admission.isRestricted(run)).isTrue();
    assertThat(admission.isRestricted(otherRun)).isFalse();
    assertThat(admission.tryAdmit(run, leases::add)).isNull();
    admission.admitWaitingRuns();
    assertThat(leases).isEmpty();

    admission.addAbandonedRuns(run, -1);
    admission.admitWaitingRuns();

    assertThat(leases).hasSize(1);
    assertThat(admission.hasWaitingRuns()).isFalse();
    leases.getFirst().close();
  }
}
