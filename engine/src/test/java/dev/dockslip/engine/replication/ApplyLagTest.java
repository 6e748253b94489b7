package dev.dockslip.engine.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.raft.Health;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ApplyLagTest extends ClusterScenario {
  @Test
  void replicaThatAlwaysAppliesSecondsLateLagsUntilItHasCaughtUp() {
    List<Health> samples = sampleHealthUnderLoad(/* applyDelayMillis= */ 2_000);

    assertThat(samples.subList(samples.indexOf(Health.LAGGING), samples.size()))
        .as("health of the late replica")
        .containsOnly(Health.LAGGING);
    clock.runFor(200);
    RecordingListener follower = getNode(2).getListener();
    follower.replica.acknowledgeApplied(follower.deliveredIndex);
    clock.runFor(100);
    assertThat(getFollowerHealth()).isEqualTo(Health.HEALTHY);
  }

  @Test
  void replicaThatAppliesWithinTheLimitIsAlwaysHealthy() {
    assertThat(sampleHealthUnderLoad(/* applyDelayMillis= */ 400)).containsOnly(Health.HEALTHY);
  }

  private List<Health> sampleHealthUnderLoad(long applyDelayMillis) {
    startCluster(3, 1);
    RecordingListener follower = getNode(2).getListener();
    follower.isAcknowledging = false;
    List<Health> samples = new ArrayList<>();
    for (int id = 0; id < 120; id++) {
      commitCommand(id, 10);
      clock.runFor(50);
      long index = follower.deliveredIndex;
      clock.schedule(
          applyDelayMillis * FakeClock.MILLISECOND,
          () -> follower.replica.acknowledgeApplied(index));
      samples.add(getFollowerHealth());
    }
    return samples;
  }

  private Health getFollowerHealth() {
    return getNode(2).host.getStatus().getFirst().health();
  }
}
