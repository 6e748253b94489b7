package dev.dockslip.engine.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.Placement.MemberState;
import dev.dockslip.protocol.message.Response;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.IntBinaryOperator;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs the controller against modelled nodes, which finish each move by their next report unless a
 * receiver is low on disk space.
 */
final class ControllerTest {
  private static final long PARTITION_BYTES = 100;

  private final Set<Integer> runningIds = new TreeSet<>();

  /** For each node with a modelled disk, the size of its data at which it is low on space. */
  private final Map<Integer, Long> maxDataBytes = new HashMap<>();

  private final Set<Integer> lowDiskIds = new TreeSet<>();
  private IntPredicate isSlowLearner = _ -> false;
  private List<String> waitReasons = List.of();
  private IntToLongFunction partitionBytes = _ -> PARTITION_BYTES;
  private Placement placement;
  private Controller controller;
  private IntToLongFunction runsPerSecond = _ -> 0;
  private IntBinaryOperator commitLatencyMicros = (_, _) -> 6_000;
  private double busyShare;
  private long tickCount;
  private int maxJoiningCount;

  @Test
  void thousandNodesGrowAndAreRepairedAcrossControllerFailovers() {
    startCluster(801);
    Placement founding = placement;

    IntStream.rangeClosed(802, 1002).forEach(runningIds::add);
    runFor(Duration.ofSeconds(70));
    assertThat(placement.partitions()).anyMatch(Placement.Partition::isMoving);
    controller = new Controller(ClusterSettings.DEFAULT, placement);
    runFor(Duration.ofMinutes(5));

    assertThat(placement.members()).hasSize(1002);
    assertThat(placement.listGroups()).noneMatch(Placement.Partition::isMoving);
    assertThat(Placements.getMovedFraction(founding, placement)).isBetween(0.15, 0.2);
    assertThat(Placements.getMaxPeerCount(placement)).isEqualTo(2);
    assertThat(maxJoiningCount).isEqualTo(MoveScheduler.MAX_MOVES_PER_NODE);

    List<Integer> lostIds = List.of(1, 500, 999);
    lostIds.forEach(runningIds::remove);
    runFor(Duration.ofMinutes(7));

    assertThat(placement.listGroups())
        .allMatch(group -> !group.isMoving() && Collections.disjoint(group.replicas(), lostIds));
    assertThat(maxJoiningCount).isLessThanOrEqualTo(MoveScheduler.MAX_RECEIVED_REPAIRS);
    Placements.assertSpreadOverZones(placement);
  }

  @Test
  void rebuildThatFitsNowhereFillsOneDiskAndResumesOnceANodeHasSpace() {
    startCluster(15);
    runningIds.forEach(nodeId -> setAvailableBytes(nodeId, PARTITION_BYTES / 2));

    runningIds.remove(5);
    runFor(Duration.ofMinutes(4));
    assertThat(lowDiskIds).hasSize(1);
    controller = new Controller(ClusterSettings.DEFAULT, placement);
    runFor(Duration.ofMinutes(4));
    assertThat(lowDiskIds).hasSize(1);

    setAvailableBytes(1, 20 * PARTITION_BYTES);
    runFor(Duration.ofMinutes(1));
    assertThat(placement.listGroups(5)).isEmpty();
    // The move back to the zone of node 5 may also try one node without space.
    assertThat(lowDiskIds).hasSizeLessThanOrEqualTo(1);
  }

  @Test
  void rebuildIsSpreadOverNodesThatEachHaveSpaceForAPart() {
    startCluster(15);
    runningIds.forEach(nodeId -> setAvailableBytes(nodeId, 3 * PARTITION_BYTES));
    setAvailableBytes(1, -1);

    runningIds.remove(5);
    for (int second = 0; second < 240; second++) {
      runFor(Duration.ofSeconds(1));
      assertThat(lowDiskIds).containsExactly(1);
    }

    assertThat(placement.listGroups(5)).isEmpty();
  }

  @Test
  void partitionFarAboveTheAverageSizeFillsAtMostOneDisk() {
    startCluster(15);
    partitionBytes = partition -> partition == 3 ? 100 * PARTITION_BYTES : PARTITION_BYTES;
    runningIds.forEach(nodeId -> setAvailableBytes(nodeId, 90 * PARTITION_BYTES));

    runningIds.remove(5);
    runFor(Duration.ofMinutes(4));

    assertThat(lowDiskIds).as("low disks").hasSizeLessThanOrEqualTo(1);
    assertThat(placement.listGroups(5))
        .extracting(Placement.Partition::id)
        .contains(3)
        .hasSizeLessThanOrEqualTo(MoveScheduler.MAX_MOVES_PER_NODE);
  }

  @Test
  void rebuildLeavesASlowReceiverOnlyAfterItsCopyHasEnded() {
    startCluster(15);
    runningIds.forEach(nodeId -> setAvailableBytes(nodeId, 100 * PARTITION_BYTES));
    isSlowLearner = nodeId -> nodeId == 2;
    waitReasons = List.of("copying from the leader");

    runningIds.remove(5);
    runFor(Duration.ofMinutes(30));
    assertThat(placement.listGroups(5)).anyMatch(group -> group.joining().equals(List.of(2)));

    waitReasons = List.of();
    runFor(Duration.ofMinutes(1));
    assertThat(placement.listGroups(5)).isEmpty();
  }

  @Test
  void rebuildThatNoReceiverKeepsUpWithStopsCopyingAndResumesLater() {
    startCluster(15);
    runningIds.forEach(nodeId -> setAvailableBytes(nodeId, 100 * PARTITION_BYTES));
    isSlowLearner = _ -> true;

    runningIds.remove(5);
    runFor(Duration.ofMinutes(30));
    assertThat(placement.listGroups(5)).isNotEmpty().allMatch(group -> group.joining().size() <= 3);

    isSlowLearner = _ -> false;
    runFor(Duration.ofMinutes(1));
    assertThat(placement.listGroups(5)).isEmpty();
  }

  @Test
  void slowReceiverStopsNoOtherRebuildWithoutReportedSizes() {
    startCluster(15);
    isSlowLearner = nodeId -> nodeId == 2;
    runningIds.remove(5);
    runFor(Duration.ofMinutes(5));

    runningIds.remove(9);
    runFor(Duration.ofMinutes(5));

    assertThat(placement.listGroups(9)).as("replicas of the dead node").isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void formerlySlowReceiverGetsTheReplicasThatFitOnNoOtherNode(int slowNodeId) {
    startCluster(5);
    isSlowLearner = nodeId -> nodeId == slowNodeId;
    placement = Controller.setMemberState(placement, 5, Placement.MemberState.DRAINING);
    runFor(Duration.ofMinutes(1));

    isSlowLearner = _ -> false;
    runningIds.remove(4);
    runFor(ClusterSettings.DEFAULT.deadNodeTimeout().plusSeconds(20));

    assertThat(placement.listGroups(4)).as("replicas of the dead node").isEmpty();
    assertThat(placement.listGroups(5)).as("replicas of the drained node").isEmpty();
  }

  @Test
  void slowNewNodeDoesNotBlockARebuild() {
    startCluster(9);
    isSlowLearner = nodeId -> nodeId == 11;
    runningIds.add(11);
    runFor(Duration.ofMinutes(1));

    runningIds.remove(5);
    runFor(Duration.ofMinutes(10));

    assertThat(placement.listGroups(5)).as("replicas of the dead node").isEmpty();
  }

  @Test
  void severalPartitionsFarAboveTheAverageSizeFillAtMostOneDisk() {
    startCluster(15);
    List<Integer> largeIds =
        placement.listGroups(5).stream().map(Placement.Partition::id).limit(3).toList();
    partitionBytes = partition -> largeIds.contains(partition) ? 100 * PARTITION_BYTES : 0;
    runningIds.forEach(nodeId -> setAvailableBytes(nodeId, 90 * PARTITION_BYTES));

    runningIds.remove(5);
    runFor(Duration.ofMinutes(4));

    assertThat(lowDiskIds).as("low disks").hasSizeLessThanOrEqualTo(1);
  }

  @Test
  void averagePartitionThatHasFilledAReceiverIsRebuiltOnANodeWithSpace() {
    startCluster(15);
    runningIds.forEach(nodeId -> setAvailableBytes(nodeId, PARTITION_BYTES / 2));
    runningIds.remove(5);
    maxDataBytes.remove(5); // A dead node reports no size.
    runFor(Duration.ofMinutes(4));

    runningIds.stream()
        .filter(nodeId -> !lowDiskIds.contains(nodeId))
        .forEach(nodeId -> setAvailableBytes(nodeId, 5 * PARTITION_BYTES));
    runFor(Duration.ofMinutes(4));

    assertThat(placement.listGroups(5)).as("replicas of the dead node").isEmpty();
  }

  @Test
  void replacementOfADeadNodeReceivesFromBothPeersAtOnce() {
    startCluster(3);
    runningIds.remove(3);
    runFor(Duration.ofMinutes(3));

    runningIds.add(6);
    runFor(Duration.ofMinutes(1));

    assertThat(placement.listGroups(3)).isEmpty();
    assertThat(maxJoiningCount).isEqualTo(MoveScheduler.MAX_RECEIVED_REPAIRS);
  }

  @Test
  void noBalancingMoveStartsWhileRepairsRun() {
    startCluster(9);
    isSlowLearner = _ -> true;
    waitReasons = List.of("copying from the leader");
    runningIds.remove(5);
    runFor(Duration.ofMinutes(3));

    runningIds.addAll(List.of(10, 12, 13));
    runFor(Duration.ofMinutes(3));
    assertThat(placement.partitions())
        .filteredOn(Placement.Partition::isMoving)
        .isNotEmpty()
        .allMatch(partition -> partition.replicas().contains(5));

    isSlowLearner = _ -> false;
    runFor(Duration.ofMinutes(3));
    assertThat(placement.listGroups(5)).isEmpty();
    assertThat(IntStream.of(10, 12, 13).map(this::countPartitions)).doesNotContain(0);
  }

  @Test
  void saturatedCopysetGivesPartitionsAwayUntilItKeepsUp() {
    startCluster(9);
    busyShare = 0.5;
    commitLatencyMicros = (nodeId, _) -> nodeId <= 3 && countPartitions(1) > 10 ? 80_000 : 6_000;

    runFor(Duration.ofSeconds(70));
    assertThat(countPartitions(1)).isEqualTo(12);
    runFor(Duration.ofMinutes(10));

    assertThat(IntStream.of(1, 2, 3).map(this::countPartitions)).containsOnly(10);
    assertThat(Placements.getMaxPeerCount(placement)).isEqualTo(2);
    Placements.assertSpreadOverZones(placement);
  }

  @Test
  void copysetThatStaysSlowKeepsMostPartitionsAlsoAfterAControllerFailover() {
    startCluster(9);
    busyShare = 0.5;
    commitLatencyMicros = (nodeId, _) -> nodeId <= 3 ? 80_000 : 6_000;

    runFor(Duration.ofMinutes(20));
    assertThat(countPartitions(1)).isEqualTo(9);
    Placement balanced = placement;
    controller = new Controller(ClusterSettings.DEFAULT, placement);
    runFor(Duration.ofMinutes(10));

    assertThat(Placements.getMovedFraction(balanced, placement)).isZero();
  }

  @ParameterizedTest
  @CsvSource({"3, 0.01, 100", "2, 0.5, 100", "3, 0.5, 1"})
  void copysetMovesNothingWithoutLoadOrWithAFastNodeOrWithoutSpace(
      int slowNodeCount, double partitionBusyShare, int freePartitionCount) {
    startCluster(9);
    Placement founding = placement;
    busyShare = partitionBusyShare;
    commitLatencyMicros = (nodeId, _) -> nodeId <= slowNodeCount ? 80_000 : 6_000;
    runningIds.forEach(nodeId -> setAvailableBytes(nodeId, freePartitionCount * PARTITION_BYTES));

    runFor(Duration.ofMinutes(10));

    assertThat(Placements.getMovedFraction(founding, placement)).isZero();
  }

  @Test
  void onlySpareNodeGetsAllReplicasOnceItKeepsUp() {
    startCluster(4);
    isSlowLearner = _ -> true;
    runningIds.remove(4);
    runFor(Duration.ofMinutes(5));
    assertThat(placement.listGroups(4)).isNotEmpty();

    isSlowLearner = _ -> false;
    runFor(Duration.ofSeconds(20));

    assertThat(placement.listGroups(4)).isEmpty();
  }

  @Test
  void newNodesReceiveTheirFirstPartitionsOneAtATimeAndTheBusiestLast() {
    startCluster(12);
    runsPerSecond = partition -> 1_000 - partition;
    IntStream.rangeClosed(13, 15).forEach(runningIds::add);

    runFor(Duration.ofSeconds(20));
    List<Placement.Partition> first = placement.listGroups(13);
    runFor(Duration.ofSeconds(10));
    assertThat(placement.listGroups(13)).hasSize(2);
    runFor(Duration.ofSeconds(45));

    assertThat(first).hasSize(1);
    assertThat(placement.listGroups(13))
        .hasSize(9)
        .allMatch(group -> group.id() <= first.getFirst().id());
  }

  @Test
  void restartWithinTheTimeoutChangesNothing() {
    startCluster(6);

    runningIds.remove(4);
    runFor(Duration.ofSeconds(100));
    runningIds.add(4);
    runFor(Duration.ofMinutes(5));

    assertThat(placement.version()).isEqualTo(1);
  }

  @Test
  void nodeWithAHotPartitionTransfersItsOthersOnceDespiteNoise() {
    startCluster(3);
    SplittableRandom random = new SplittableRandom(1);
    runsPerSecond = partition -> (partition == 0 ? 6_000 : 600) * random.nextLong(70, 130) / 100;

    runFor(Duration.ofSeconds(85));
    long settledVersion = placement.version();
    runFor(Duration.ofHours(1));

    assertThat(listLedPartitions(1)).containsExactly(0);
    assertThat(placement.version()).isEqualTo(settledVersion);
  }

  @Test
  void evenLoadWithNoiseMovesNoLeader() {
    startCluster(3);
    SplittableRandom random = new SplittableRandom(1);
    runsPerSecond = _ -> random.nextLong(7_000, 13_000);

    runFor(Duration.ofHours(1));

    assertThat(placement.version()).isEqualTo(1);
  }

  @Test
  void nodesThatWarmUpAtDifferentSpeedsKeepTheirLeaders() {
    startCluster(3);

    runsPerSecond = partition -> partition % 3 == 0 ? 4_000 : 500;
    runFor(Duration.ofSeconds(45));
    runsPerSecond = _ -> 4_000;
    runFor(Duration.ofMinutes(5));

    assertThat(placement.version()).isEqualTo(1);
  }

  @Test
  void timerStormsOnOneNodeAfterAnotherMoveNoLeader() {
    startCluster(3);

    for (int storm = 0; storm < 12; storm++) {
      int nodeIndex = storm % 3;
      runsPerSecond = partition -> partition % 3 == nodeIndex ? 40_000 : 4_000;
      runFor(Duration.ofSeconds(30));
    }

    assertThat(placement.version()).isEqualTo(1);
  }

  @Test
  void hotKeyThatStallsAndCatchesUpSendsNoPartitionBack() {
    startCluster(3);
    runsPerSecond = partition -> partition == 0 ? 5_000 : 600;
    runFor(Duration.ofSeconds(85));
    assertThat(listLedPartitions(1)).containsExactly(0);
    long settledVersion = placement.version();

    for (int cycle = 0; cycle < 20; cycle++) {
      runsPerSecond = partition -> partition == 0 ? 100 : 600;
      runFor(Duration.ofSeconds(20));
      runsPerSecond = partition -> partition == 0 ? 10_000 : 600;
      runFor(Duration.ofSeconds(20));
    }

    assertThat(placement.version()).isEqualTo(settledVersion);
  }

  @Test
  void newNodesTakeTurnsAsLeadersAndAreNotBalancedWhileTheyFill() {
    startCluster(12);
    runsPerSecond = _ -> 600;
    runFor(Duration.ofMinutes(2));
    Map<Integer, Integer> firstLeaderIds = new HashMap<>();

    IntStream.rangeClosed(13, 15).forEach(runningIds::add);
    for (int second = 0; second < 180; second++) {
      runFor(Duration.ofSeconds(1));
      for (Placement.Partition partition : placement.listGroups(13)) {
        int leaderId = partition.replicas().getFirst();
        assertThat(firstLeaderIds.computeIfAbsent(partition.id(), _ -> leaderId))
            .isEqualTo(leaderId);
      }
    }

    assertThat(List.of(13, 14, 15)).allMatch(nodeId -> listLedPartitions(nodeId).size() == 3);
  }

  @Test
  void growthLeavesAHotPartitionWhereItIs() {
    startCluster(12);
    runsPerSecond = partition -> partition == 0 ? 5_600 : 600;

    IntStream.rangeClosed(13, 15).forEach(runningIds::add);
    runFor(Duration.ofMinutes(3));

    assertThat(placement.listGroups(13)).hasSize(9);
    assertThat(placement.getGroup(0).generation()).isZero();
  }

  @Test
  void restartedNodeReceivesLightPartitionsOneAtATimeInsteadOfItsHotOne() {
    startCluster(3);
    runsPerSecond = partition -> partition == 0 ? 5_600 : 600;
    runFor(Duration.ofMinutes(2));

    runningIds.remove(1);
    runFor(Duration.ofSeconds(3));
    runningIds.add(1);
    runFor(Duration.ofSeconds(10));
    assertThat(listLedPartitions(1)).hasSize(1).doesNotContain(0);

    runFor(Duration.ofMinutes(2));
    assertThat(listLedPartitions(2)).containsExactly(0);
  }

  @Test
  void saturatedNodeTransfersOnePartitionAndGetsOneBackLater() {
    startCluster(3);
    runsPerSecond = _ -> 7_000;
    commitLatencyMicros =
        (nodeId, _) -> nodeId == 1 && listLedPartitions(1).size() > 3 ? 400_000 : 15_000;

    runFor(Duration.ofSeconds(35));
    assertThat(listLedPartitions(1)).hasSize(3);
    runFor(Duration.ofMinutes(4));
    assertThat(placement.version()).isEqualTo(2);

    commitLatencyMicros = (_, _) -> 15_000;
    runFor(Duration.ofMinutes(2));
    assertThat(listLedPartitions(1)).hasSize(4);
  }

  @Test
  void slowPartitionAndShortLatencySpikesMoveNoLeader() {
    startCluster(3);
    runsPerSecond = _ -> 7_000;

    for (int cycle = 0; cycle < 10; cycle++) {
      commitLatencyMicros = (_, partition) -> partition == 0 ? 400_000 : 6_000;
      runFor(Duration.ofSeconds(33));
      commitLatencyMicros = (nodeId, _) -> nodeId == 1 ? 400_000 : 6_000;
      runFor(Duration.ofSeconds(16));
    }

    assertThat(placement.version()).isEqualTo(1);
  }

  @Test
  void refusesCommandsThatWouldLeaveTooFewNodes() {
    Placement three = Placements.createFounding(3);

    assertThatThrownBy(() -> Controller.setMemberState(three, 2, MemberState.DRAINING))
        .hasMessageContaining("2 active nodes would remain");
    assertThatThrownBy(() -> Controller.setMemberState(three, 2, MemberState.REMOVED))
        .hasMessageContaining("holds 13 replicas");
    assertThatThrownBy(() -> Controller.setMemberState(three, 9, MemberState.ACTIVE))
        .hasMessageContaining("node 9 is not a member");
  }

  private List<Integer> listLedPartitions(int nodeId) {
    return placement.partitions().stream()
        .filter(partition -> partition.replicas().getFirst() == nodeId)
        .map(Placement.Partition::id)
        .toList();
  }

  private int countPartitions(int nodeId) {
    return (int)
        placement.partitions().stream().filter(each -> each.replicas().contains(nodeId)).count();
  }

  private void startCluster(int nodeCount) {
    placement = Placements.createFounding(nodeCount);
    placement.members().forEach(member -> runningIds.add(member.id()));
    controller = new Controller(ClusterSettings.DEFAULT, placement);
  }

  private void runFor(Duration duration) {
    for (long count = duration.toNanos() / Controller.TICK_NANOS; count > 0; count--) {
      if (tickCount++ % (Controller.getReportIntervalNanos(placement) / Controller.TICK_NANOS)
          == 0) {
        sendReports();
      }
      Placement next = controller.decideNextPlacement(placement);
      if (next != null) {
        placement = next;
        Map<Integer, Integer> joiningCounts = new HashMap<>();
        next.listGroups()
            .forEach(
                group -> group.joining().forEach(id -> joiningCounts.merge(id, 1, Integer::sum)));
        maxJoiningCount = joiningCounts.values().stream().reduce(maxJoiningCount, Math::max);
      }
    }
  }

  private void sampleDisks() {
    lowDiskIds.clear();
    maxDataBytes.forEach(
        (nodeId, maxBytes) -> {
          long dataBytes = sumDataBytes(nodeId);
          controller.handleDiskUsage(
              nodeId, new Response.DiskUsage(Math.max(0, maxBytes - dataBytes), dataBytes));
          if (dataBytes > maxBytes) {
            lowDiskIds.add(nodeId);
          }
        });
    controller.setLowDiskIds(lowDiskIds);
  }

  private long sumDataBytes(int nodeId) {
    return placement.partitions().stream()
        .filter(partition -> partition.replicas().contains(nodeId))
        .mapToLong(partition -> partitionBytes.applyAsLong(partition.id()))
        .sum();
  }

  private void setAvailableBytes(int nodeId, long byteCount) {
    maxDataBytes.put(nodeId, sumDataBytes(nodeId) + byteCount);
  }

  private void sendReports() {
    sampleDisks();
    Map<Integer, List<Response.GroupStatus>> ledGroups = new HashMap<>();
    for (Placement.Partition group : placement.listGroups()) {
      int leaderId =
          group.replicas().stream()
              .filter(id -> runningIds.contains(id) && !group.joining().contains(id))
              .findFirst()
              .orElseThrow();
      ledGroups
          .computeIfAbsent(leaderId, _ -> new ArrayList<>())
          .add(
              new Response.GroupStatus(
                  group.id(),
                  1,
                  group.generation(),
                  group.getTarget().stream()
                      .filter(group.joining()::contains)
                      .noneMatch(id -> lowDiskIds.contains(id) || isSlowLearner.test(id)),
                  group.getTarget().stream()
                      .filter(runningIds::contains)
                      .filter(id -> !group.joining().contains(id) || !isSlowLearner.test(id))
                      .toList(),
                  0,
                  (double) runsPerSecond.applyAsLong(group.id()),
                  commitLatencyMicros.applyAsInt(leaderId, group.id()),
                  List.of(),
                  false,
                  false,
                  busyShare,
                  partitionBytes.applyAsLong(group.id()),
                  0));
    }
    for (int id : runningIds) {
      controller.handleReport(
          new Response.NodeStatus(
              Placements.createMember(id),
              placement.version(),
              placement.formatVersion(),
              0,
              ledGroups.getOrDefault(id, List.of()),
              waitReasons));
    }
  }
}
