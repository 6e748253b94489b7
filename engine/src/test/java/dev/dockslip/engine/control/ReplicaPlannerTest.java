package dev.dockslip.engine.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.Placement.MemberState;
import dev.dockslip.testsupport.ExpectedFailure;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ReplicaPlannerTest {
  @ParameterizedTest
  @CsvSource({"3", "6", "60", "999"})
  void foundingPlacementHasTwoPeersPerNodeAndNeedsNoMoves(int nodeCount) {
    Placement placement = Placements.createFounding(nodeCount);

    assertThat(planMoves(placement)).isEmpty();
    assertThat(Placements.getMaxPeerCount(placement)).isEqualTo(2);
    Placements.assertSpreadOverZones(placement);
  }

  @ParameterizedTest
  @CsvSource({"3, 6, 2", "60, 75, 2", "60, 63, 2", "60, 61, 10", "60, 62, 12", "801, 999, 2"})
  void growthMovesNoMoreThanTheNewNodesShare(int nodeCount, int newNodeCount, int maxPeerCount) {
    Placement before = Placements.addNodes(Placements.createFounding(nodeCount), newNodeCount);

    Placement after = applyPlan(before);

    double share = 1 - (double) nodeCount / newNodeCount;
    assertThat(Placements.getMovedFraction(before, after)).isBetween(0.85 * share, share + 1e-9);
    assertThat(Placements.getMaxPeerCount(after)).isLessThanOrEqualTo(maxPeerCount);
    Placements.assertSpreadOverZones(after);
  }

  @Test
  void deadNodeIsReplacedByFewNodesOfItsZoneAndGetsItsReplicasBack() {
    Placement founding = Placements.createFounding(60);

    Placement repaired = applyPlan(setState(founding, 1, MemberState.ACTIVE, true));

    assertThat(repaired.listGroups(1)).isEmpty();
    assertThat(Placements.getMovedFraction(founding, repaired)).isEqualTo(1.0 / 60);
    assertThat(Placements.getMaxPeerCount(repaired)).isLessThanOrEqualTo(5);
    Placements.assertSpreadOverZones(repaired);
    assertThat(
            Placements.getMovedFraction(
                founding, applyPlan(setState(repaired, 1, MemberState.ACTIVE, false))))
        .isZero();
  }

  @Test
  void lostZoneIsReplacedInTheOthersAndUsedAgainOnItsReturn() {
    Placement placement = Placements.createFounding(30);
    List<Integer> zoneIds = IntStream.rangeClosed(1, 30).filter(id -> id % 3 == 0).boxed().toList();

    for (int nodeId : zoneIds) {
      placement = setState(placement, nodeId, MemberState.ACTIVE, true);
    }
    placement = applyPlan(placement);
    for (int nodeId : zoneIds) {
      assertThat(placement.listGroups(nodeId)).isEmpty();
      placement = setState(placement, nodeId, MemberState.ACTIVE, false);
    }

    Placements.assertSpreadOverZones(applyPlan(placement));
  }

  @ParameterizedTest
  @CsvSource({"6", "12", "60"})
  @ExpectedFailure(bugs = "J29", message = "replica counts")
  void lostZoneIsDividedEvenlyAndNeedsNoLaterBalancing(int nodeCount) {
    Placement placement = Placements.createFounding(nodeCount);
    long foundingCount = countPartitions(placement, 1);
    for (int nodeId = 3; nodeId <= nodeCount; nodeId += 3) {
      placement = setState(placement, nodeId, MemberState.ACTIVE, true);
    }

    Placement repaired = applyMoves(placement, planMoves(placement, /* isBalancing= */ false));

    assertThat(repaired.members())
        .filteredOn(Placement.Member::isEligible)
        .extracting(member -> countPartitions(repaired, member.id()))
        .as("replica counts")
        .allMatch(count -> count <= foundingCount * 3 / 2 + 1);
    assertThat(planMoves(repaired)).isEmpty();
  }

  @Test
  void nothingMovesWithoutASpareNode() {
    assertThat(planMoves(setState(Placements.createFounding(3), 2, MemberState.ACTIVE, true)))
        .isEmpty();
  }

  @Test
  void randomChangesAlwaysSettleOnEligibleNodes() {
    SplittableRandom random = new SplittableRandom(1);
    for (int run = 0; run < 100; run++) {
      Placement placement = Placements.createFounding(random.nextInt(9, 40));
      for (int step = 0; step < 4; step++) {
        int nodeCount = placement.members().size();
        placement =
            applyPlan(
                random.nextBoolean()
                    ? Placements.addNodes(placement, nodeCount + random.nextInt(1, 8))
                    : setState(
                        placement, random.nextInt(nodeCount) + 1, MemberState.DRAINING, false));
        Set<Integer> eligibleIds =
            placement.members().stream()
                .filter(Placement.Member::isEligible)
                .map(Placement.Member::id)
                .collect(Collectors.toSet());
        assertThat(placement.listGroups())
            .allSatisfy(
                group ->
                    assertThat(group.replicas())
                        .hasSize(3)
                        .doesNotHaveDuplicates()
                        .isSubsetOf(eligibleIds));
      }
    }
  }

  private static long countPartitions(Placement placement, int nodeId) {
    return placement.partitions().stream()
        .filter(partition -> partition.replicas().contains(nodeId))
        .count();
  }

  /** Returns the placement after all planned moves, and checks that it needs no further ones. */
  private static Placement applyPlan(Placement placement) {
    Placement result = applyMoves(placement, planMoves(placement));
    assertThat(planMoves(result)).isEmpty();
    return result;
  }

  private static Placement applyMoves(Placement placement, Map<Integer, List<Integer>> moves) {
    PlacementDraft draft = new PlacementDraft(placement);
    moves.forEach(
        (group, target) ->
            draft.putGroup(placement.getGroup(group).startMove(target).finishMove()));
    return draft.createPlacement();
  }

  private static Map<Integer, List<Integer>> planMoves(Placement placement) {
    return planMoves(placement, /* isBalancing= */ true);
  }

  private static Map<Integer, List<Integer>> planMoves(Placement placement, boolean isBalancing) {
    ReceiverCapacity capacity = new ReceiverCapacity(placement, Set.of(), Map.of(), _ -> 0);
    return ReplicaPlanner.planMoves(placement, AvoidedNodes.NONE, capacity, List.of(), isBalancing);
  }

  private static Placement setState(
      Placement placement, int nodeId, MemberState state, boolean isDead) {
    PlacementDraft draft = new PlacementDraft(placement);
    draft.putMember(placement.findMember(nodeId).withState(state, isDead));
    return draft.createPlacement();
  }
}
