package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.engine.control.ClusterSettings;
import dev.dockslip.protocol.Placement.MemberState;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Elections and moves while one node's disk is slow or low on space. */
class DegradedDiskTest extends SimulatedScenario {
  private static final Duration CONVERGENCE_TIME = Duration.ofSeconds(30);
  private static final Duration FAST_WRITE_LATENCY = Duration.ofMillis(10);

  /** A write of the log takes three fsyncs, here of 700 ms each. */
  private static final Duration SLOW_WRITE_LATENCY = Duration.ofMillis(2_100);

  @Test
  void rebuildWithEnoughSpaceLeavesOtherPartitionsAvailable() {
    assertRebuildRefusesNoInput(/* copyFillsDisk= */ false);
  }

  @Test
  void rebuildThatFillsItsReceiverLeavesOtherPartitionsAvailable() {
    assertRebuildRefusesNoInput(/* copyFillsDisk= */ true);
  }

  @Test
  void drainSurvivesTheLossOfItsZone() {
    assertDrainSurvivesZoneLoss(/* isDiskSpaceLow= */ false);
  }

  @Test
  void drainBesideALowDiskSurvivesTheLossOfItsZone() {
    assertDrainSurvivesZoneLoss(/* isDiskSpaceLow= */ true);
  }

  @Test
  void leavingReplicaOfAWaitingMoveCanBeTheOnlySurvivor() {
    foundingNodeCount = 4;
    startCluster();
    getNode(3).kill();
    submitEventsFor(Duration.ofSeconds(3));
    startDrain(2);
    submitEventsFor(CONVERGENCE_TIME);
    List.of(1, 2, 4).forEach(nodeId -> getNode(nodeId).kill());

    getNode(2).start();
    recoverCluster(1, 3, 4);

    assertThat(cluster.findLeader(0)).contains(getNode(2));
  }

  @Test
  void rebuildOnAFastReceiverCompletes() {
    assertRebuildCompletes(FAST_WRITE_LATENCY);
  }

  @Test
  void rebuildLeavesASlowReceiver() {
    assertRebuildCompletes(SLOW_WRITE_LATENCY);
  }

  @Test
  void failoverWithAFastVoterCompletes() {
    assertFailoverCompletes(FAST_WRITE_LATENCY);
  }

  @Test
  void failoverWithASlowVoterCompletes() {
    assertFailoverCompletes(SLOW_WRITE_LATENCY);
  }

  /** Partition 0 is on nodes 1 to 3, and partition 3 on nodes 4 to 6. */
  private void assertRebuildRefusesNoInput(boolean copyFillsDisk) {
    foundingNodeCount = 6;
    partitionCount = 6;
    startCluster();

    getNode(5).kill();
    Duration interval = Duration.ofMillis(100);
    Duration duration = ClusterSettings.DEFAULT.deadNodeTimeout().plus(CONVERGENCE_TIME);
    for (long step = 0; step < duration.dividedBy(interval); step++) {
      runFor(interval);
      List<Integer> replicaIds = cluster.findNewestPlacement().getGroup(3).replicas();
      for (SimulatedNode node : cluster.getNodes().subList(0, 3)) {
        node.setDiskSpaceLow(copyFillsDisk && replicaIds.contains(node.getId()));
      }
    }

    assertThat(readPartitionStatus().inputRefusal())
        .as("input refusal of partition 0")
        .isNullOrEmpty();
  }

  /** Nodes 1 and 4 model the leader's zone, because a drain replaces a replica within its zone. */
  private void assertDrainSurvivesZoneLoss(boolean isDiskSpaceLow) {
    foundingNodeCount = 4;
    startCluster();
    getNode(3).setDiskSpaceLow(isDiskSpaceLow);
    submitEventsFor(Duration.ofSeconds(3));
    startDrain(1);
    submitEventsFor(CONVERGENCE_TIME);

    getNode(1).kill();
    getNode(4).kill();
    runFor(CONVERGENCE_TIME);

    assertThat(cluster.findLeader(0)).as("the partition has a leader").isPresent();
  }

  private void assertRebuildCompletes(Duration writeLatency) {
    foundingNodeCount = 5;
    startCluster();
    getNode(3).kill();
    startDrain(3);
    waitUntil("a move starts", () -> cluster.findNewestPlacement().getGroup(0).isMoving());

    delayWrites(cluster.findNewestPlacement().getGroup(0).joining().getFirst(), writeLatency);
    submitEventsFor(Duration.ofMinutes(2));

    assertThat(cluster.findNewestPlacement().getGroup(0).replicas())
        .as("replicas after the rebuild")
        .doesNotContain(3);
  }

  private void assertFailoverCompletes(Duration writeLatency) {
    partitionCount = 8;
    startCluster();
    delayWrites(3, writeLatency);
    reportSyncProgress(3, writeLatency.dividedBy(3));
    submitEventsFor(Duration.ofSeconds(6));

    getNode(1).kill();
    submitEventsFor(CONVERGENCE_TIME);

    assertThat(cluster.getPlacement().partitions())
        .filteredOn(partition -> cluster.findLeader(partition.id()).isEmpty())
        .as("partitions without a leader")
        .isEmpty();
  }

  private void delayWrites(int nodeId, Duration writeLatency) {
    getNode(nodeId).stallDisk(writeLatency.toNanos());
    simulator.schedule(FAST_WRITE_LATENCY.toNanos(), () -> delayWrites(nodeId, writeLatency));
  }

  /** Without progress, a write of over a second counts as a stalled disk. */
  private void reportSyncProgress(int nodeId, Duration syncLatency) {
    getNode(nodeId).reportSyncProgress();
    simulator.schedule(syncLatency.toNanos(), () -> reportSyncProgress(nodeId, syncLatency));
  }

  private void submitEventsFor(Duration duration) {
    Duration interval = Duration.ofMillis(50);
    for (String key : createNames("key", (int) duration.dividedBy(interval))) {
      var _ = submitEvent(key, "event");
      runFor(interval);
    }
  }

  private void startDrain(int nodeId) {
    awaitResult(client.getClusterAdmin().setMemberState(nodeId, MemberState.DRAINING));
  }

  private SimulatedNode getNode(int nodeId) {
    return cluster.getNodes().get(nodeId - 1);
  }
}
