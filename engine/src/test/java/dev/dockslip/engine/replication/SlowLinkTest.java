package dev.dockslip.engine.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.testsupport.ExpectedFailure;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Peer links that lose nothing, but have a low bandwidth or a high latency. */
final class SlowLinkTest extends ClusterScenario {

  @Test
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

  @ParameterizedTest
  @CsvSource({"1600, 3900000, 1", "160, 3900000, 10", "80, 500000, 40"})
  void slowTransferCausesNoElectionInAnyGroup(long nanosPerByte, int byteCount, int commandCount) {
    startCluster(3, 3);
    clock.runFor(1_000);
    List<Long> terms = listTerms();
    nodes.forEach(node -> setBandwidth(node, nanosPerByte));

    for (int count = 0; count < commandCount; count++) {
      proposeCommand(getNode(1), byteCount);
    }
    clock.runFor(10_000);

    assertThat(listTerms()).isEqualTo(terms);
    assertThat(getNode(1).getListener().getCommandIds()).hasSize(commandCount);
  }

  @Test
  void leaderThatFallsSilentDuringATransferIsReplaced() {
    startSlowTransfer(1_600);
    clock.runFor(1_000);
    assertThat(hasLease(getNode(1))).as("progress renews the lease").isFalse();

    isolateLeader();

    clock.runUntil("another node leads", 1_000, this::hasSuccessor);
  }

  @Test
  void leaderWhoseLinksAloneAreVerySlowIsReplaced() {
    startSlowTransfer(100_000);

    clock.runUntil("another node leads", 13_000, this::hasSuccessor);
  }

  @Test
  void leaderWhoseLinksAreAlwaysBusyIsReplacedForAMinute() {
    startCluster(3, 1);
    setBandwidth(getNode(1), 2_000);

    for (int count = 0; count < 7; count++) {
      proposeCommand(getNode(1), 950_000);
      clock.runFor(2_000);
    }

    assertThat(hasSuccessor()).as("another node leads").isTrue();
    clock.runFor(40_000);
    assertThat(hasSuccessor()).as("another node still leads").isTrue();
    clock.runUntil("node 1 leads again", 40_000, () -> hasLease(getNode(1)));
  }

  @Test
  void leaderWhoseLinksAreAlwaysBusyIsReplacedWithinTheDeadlineOfTimers() {
    startCluster(3, 1);
    setBandwidth(getNode(1), 2_000);

    for (int count = 0; count < 5; count++) {
      proposeCommand(getNode(1), 950_000);
      clock.runFor(1_000);
    }

    assertThat(hasSuccessor()).as("another node leads").isTrue();
  }

  @Test
  @ExpectedFailure(bugs = "LEASE-F3", message = "another node leads")
  void leaderWithAQuarterOfItsPeersBandwidthIsReplacedWithinTheDeadlineOfTimers() {
    startCluster(3, 1);
    nodes.forEach(node -> setBandwidth(node, 500));
    setBandwidth(getNode(1), 2_000);

    for (int count = 0; count < 5; count++) {
      proposeCommand(getNode(1), 950_000);
      clock.runFor(1_000);
    }

    assertThat(hasSuccessor()).as("another node leads").isTrue();
  }

  @Test
  void leaderThatExceededTheQueueingLimitGetsItsPartitionsBackOneAtATime() {
    startCluster(3, 9);
    clock.runFor(4_000);
    setBandwidth(getNode(1), 100_000);
    proposeCommand(getNode(1), 3_900_000);
    clock.runFor(15_000);
    assertThat(countLedPartitions(getNode(1))).isZero();
    setBandwidth(getNode(1), 0);
    getNode(1).crash();
    getNode(1).start();

    clock.runUntil("node 1 leads again", 90_000, () -> countLedPartitions(getNode(1)) > 0);
    clock.runFor(1_000);

    assertThat(countLedPartitions(getNode(1))).isOne();
    clock.runUntil("node 1 has its share", 10_000, () -> countLedPartitions(getNode(1)) == 3);
  }

  @Test
  void leaderWhoseLinksCarryLessThanBeforeIsReplacedWithinTheDeadlineOfTimers() {
    startCluster(3, 1);
    for (int count = 0; count < 4; count++) {
      proposeCommand(getNode(1), 950_000);
      clock.runFor(1_000);
    }
    setBandwidth(getNode(1), 2_000);

    for (int count = 0; count < 5; count++) {
      proposeCommand(getNode(1), 950_000);
      clock.runFor(1_000);
    }

    assertThat(hasSuccessor()).as("another node leads").isTrue();
  }

  @Test
  void entryCommitsIfItExceedsTheQueueingLimitOnAllLinks() {
    startCluster(3, 1);
    nodes.forEach(node -> setBandwidth(node, 8_000));
    Set<Long> terms = new HashSet<>();

    for (int second = 0;
        second < 180 && getNode(1).getListener().getCommandIds().isEmpty();
        second++) {
      for (TestNode node : nodes) {
        if (node.getListener().leadingTerm != 0 && terms.add(node.getListener().leadingTerm)) {
          proposeCommand(node, 3_900_000);
        }
      }
      clock.runFor(1_000);
    }

    assertThat(getNode(1).getListener().getCommandIds()).isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {260, 600, 1_000})
  void leaseIsContinuousAndFailoverWorksIfAllLinksHaveAHighLatency(int roundTripMillis) {
    startCluster(3, 1);
    raiseRoundTrip(nodes, roundTripMillis);
    for (int step = 0; step < 2_000; step++) {
      clock.runFor(10);
      assertThat(hasLease(getNode(1))).as("lease at step %d", step).isTrue();
    }

    getNode(1).crash();

    clock.runUntil(
        "a successor has a lease", 10_000, () -> hasLease(getNode(2)) || hasLease(getNode(3)));
  }

  @Test
  void leaderThatIsTooDistantForAnyLeaseIsReplaced() {
    startCluster(3, 1);
    raiseRoundTrip(List.of(getNode(1)), 1_800);

    clock.runUntil("another node leads", 20_000, this::hasSuccessor);
    clock.runFor(5_000);
    List<Long> terms = listTerms();
    clock.runFor(30_000);

    assertThat(listTerms()).isEqualTo(terms);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void extendedLeaseEndsBeforeASuccessorLeads(boolean restartsFollowers) {
    startCluster(3, 1);
    raiseRoundTrip(List.of(getNode(1)), 1_100);
    // Only pongs stay slow, so heartbeats earn the whole extension without spending it in transit.
    nodes.forEach(
        node -> node.dialedConnections.forEach(connection -> connection.latencyMillis = 1));
    clock.runFor(200);

    isolateLeader();
    for (TestNode node : restartsFollowers ? nodes.subList(1, 3) : List.<TestNode>of()) {
      node.crash();
      node.start();
    }
    clock.runFor(950);
    assertThat(hasLease(getNode(1))).as("the lease is extended").isTrue();
    assertThat(hasSuccessor()).as("another node leads").isFalse();
    clock.runUntil("another node leads", 5_000, this::hasSuccessor);

    assertThat(hasLease(getNode(1))).isFalse();
  }

  private void startSlowTransfer(long nanosPerByte) {
    startCluster(3, 1);
    commitCommand(1, 10);
    setBandwidth(getNode(1), nanosPerByte);
    proposeCommand(getNode(1), 3_900_000);
  }

  private void isolateLeader() {
    getNode(1).isIsolated = true;
    getNode(1).dialedConnections.forEach(FakeConnection::silence);
  }

  /** Delays the connections of {@code slowNodes} in steps that cause no election. */
  private void raiseRoundTrip(List<TestNode> slowNodes, int roundTripMillis) {
    for (int latencyMillis = 10; latencyMillis <= roundTripMillis; latencyMillis += 10) {
      for (TestNode node : nodes) {
        for (FakeConnection connection : node.dialedConnections) {
          if (slowNodes.stream()
              .anyMatch(slow -> connection.hasEndpoint(slow.host.getPeerListener()))) {
            connection.setRoundTrip(latencyMillis);
          }
        }
      }
      clock.runFor(100);
    }
    clock.runFor(3_000);
  }

  private static long countLedPartitions(TestNode node) {
    return node.host.getStatus().stream().filter(status -> status.leaderId() == node.id).count();
  }

  private boolean hasSuccessor() {
    return getNode(2).getListener().leadingTerm != 0 || getNode(3).getListener().leadingTerm != 0;
  }

  private List<Long> listTerms() {
    return nodes.stream()
        .flatMap(node -> node.host.getStatus().stream())
        .map(PartitionStatus::term)
        .toList();
  }

  private static void setBandwidth(TestNode node, long nanosPerByte) {
    node.nanosPerByte = nanosPerByte;
    node.dialedConnections.forEach(connection -> connection.nanosPerByte = nanosPerByte);
  }

  private static void proposeCommand(TestNode node, int byteCount) {
    node.getListener().replica.propose(node.getListener().leadingTerm, new byte[byteCount]);
  }

  private static boolean hasLease(TestNode node) {
    return node.getListener().replica.hasLease(node.getListener().leadingTerm);
  }
}
