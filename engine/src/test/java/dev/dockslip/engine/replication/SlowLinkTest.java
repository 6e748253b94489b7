package dev.dockslip.engine.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.testsupport.ExpectedFailure;
import org.junit.jupiter.api.Test;

/** Peer links that lose nothing, but have a low bandwidth or a high latency. */
final class SlowLinkTest extends ClusterScenario {
  @Test
  @ExpectedFailure(bugs = "HISTORY-F4", message = "leading term after the transfer")
  void largeEntryCommitsWithoutElectionAtLowBandwidth() {
    startCluster(3, 1);
    commitCommand(1, 10);
    RecordingListener leader = getNode(1).getListener();
    long term = leader.leadingTerm;
    // 50 Mbit/s.
    getNode(1).dialedConnections.forEach(connection -> connection.nanosPerByte = 160);

    leader.replica.propose(term, new byte[3_900_000]);
    clock.runFor(3_000);

    assertThat(leader.leadingTerm).as("leading term after the transfer").isEqualTo(term);
    assertThat(leader.getCommandIds()).containsExactly(1, 0);
  }

  @Test
  @ExpectedFailure(bugs = "HISTORY-F6", message = "the leader holds a lease")
  void someLeaderHoldsLeaseDespiteHighLatencyOfPreferredLeader() {
    startCluster(3, 1);
    commitCommand(1, 10);
    for (int step = 0; step < 30; step++) {
      getNode(1).dialedConnections.forEach(connection -> connection.latencyMillis += 10);
      clock.runFor(100);
    }

    clock.runFor(30_000);

    RecordingListener leader = findLeader().orElseThrow().getListener();
    assertThat(leader.replica.hasLease(leader.leadingTerm)).as("the leader holds a lease").isTrue();
  }
}
