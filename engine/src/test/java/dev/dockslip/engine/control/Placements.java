package dev.dockslip.engine.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.protocol.Placement;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;

/** Creates and measures placements of three replicas, in three zones. */
final class Placements {
  private Placements() {}

  static Placement.Member createMember(int id) {
    return new Placement.Member(id, "node" + id + ":1", "node" + id + ":2", "zone" + id % 3);
  }

  static Placement createFounding(int nodeCount) {
    return Placement.createUniform(
        new UUID(1, 2),
        IntStream.rangeClosed(1, nodeCount).mapToObj(Placements::createMember).toList(),
        4 * nodeCount,
        3);
  }

  /** Adds members until there are {@code nodeCount}. */
  static Placement addNodes(Placement placement, int nodeCount) {
    PlacementDraft draft = new PlacementDraft(placement);
    IntStream.rangeClosed(placement.members().size() + 1, nodeCount)
        .forEach(id -> draft.putMember(createMember(id)));
    return draft.createPlacement();
  }

  /** Returns the fraction of the partitions' replicas that are on another node in {@code after}. */
  static double getMovedFraction(Placement before, Placement after) {
    long movedCount =
        after.partitions().stream()
            .mapToLong(
                partition ->
                    partition.replicas().stream()
                        .filter(id -> !before.getGroup(partition.id()).replicas().contains(id))
                        .count())
            .sum();
    return movedCount / (3.0 * before.partitions().size());
  }

  static int getMaxPeerCount(Placement placement) {
    Map<Integer, Set<Integer>> neighbors = new HashMap<>();
    for (Placement.Partition group : placement.listGroups()) {
      group
          .replicas()
          .forEach(
              id -> neighbors.computeIfAbsent(id, _ -> new HashSet<>()).addAll(group.replicas()));
    }
    return neighbors.values().stream().mapToInt(Set::size).max().orElseThrow() - 1;
  }

  static void assertSpreadOverZones(Placement placement) {
    for (Placement.Partition group : placement.listGroups()) {
      assertThat(group.replicas().stream().map(id -> id % 3)).containsExactlyInAnyOrder(0, 1, 2);
    }
  }
}
