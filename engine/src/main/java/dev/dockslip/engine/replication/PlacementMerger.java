package dev.dockslip.engine.replication;

import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.PlacementFormat;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/**
 * Joins two placements that may be from different histories. A restored control group issues
 * versions again, so a higher version need not contain the moves of a lower one.
 *
 * <p>Within one history, the result is always the offered placement. See
 * journal/bugs/CORE-F8-placement-histories.md.
 */
final class PlacementMerger {
  /** A merged version exceeds those that a controller commits before the merge reaches it. */
  private static final int VERSION_STEP = 1 << 20;

  private PlacementMerger() {}

  /**
   * Returns the successor of {@code current} and {@code offered}, whose version is not lower.
   *
   * @param localGroups adds what the local replica knows to a group of {@code current}
   */
  static Placement mergePlacements(
      Placement current, Placement offered, UnaryOperator<Placement.Partition> localGroups) {
    if (!listGroupIds(current).equals(listGroupIds(offered))) {
      return offered;
    }
    Map<Integer, Placement.Member> members = new TreeMap<>();
    current.members().forEach(member -> members.put(member.id(), member));
    offered.members().forEach(member -> members.put(member.id(), member));
    UnaryOperator<Placement.Partition> chooser =
        group -> chooseGroup(current.getGroup(group.id()), group, localGroups);
    Placement merged =
        new Placement(
            offered.clusterId(),
            Math.max(current.timelineId(), offered.timelineId()),
            offered.version(),
            Math.max(current.formatVersion(), offered.formatVersion()),
            members.size() == offered.members().size()
                ? offered.members()
                : List.copyOf(members.values()),
            offered.partitions().stream().map(chooser).toList(),
            chooser.apply(offered.controlGroup()));
    if (offered.version() > current.version() && merged.equals(offered)) {
      return offered;
    }
    return advanceVersion(merged);
  }

  /** Returns a successor of {@code current} that has {@code group}, and spreads like a merge. */
  static Placement replaceGroup(Placement current, Placement.Partition group) {
    return advanceVersion(current.mapGroups(other -> other.id() == group.id() ? group : other));
  }

  /** Nodes that change the placement at the same time get equal versions only for equal results. */
  private static Placement advanceVersion(Placement placement) {
    int hash = Arrays.hashCode(PlacementFormat.encodePlacement(placement));
    return placement.withVersion(
        placement.version() + VERSION_STEP + Math.floorMod(hash, VERSION_STEP));
  }

  /** Returns whether {@code later} can follow {@code earlier} in one history. */
  static boolean isSuccessor(Placement.Partition earlier, Placement.Partition later) {
    return includesRecoveries(later, earlier)
        && (later.generation() > earlier.generation()
            || (later.generation() == earlier.generation()
                && Set.copyOf(later.getTarget()).equals(Set.copyOf(earlier.getTarget()))));
  }

  /** Prefers the history that has continued after a further recovery, and then the later move. */
  private static Placement.Partition chooseGroup(
      Placement.Partition stored,
      Placement.Partition offered,
      UnaryOperator<Placement.Partition> localGroups) {
    boolean hasSameReplicas = Set.copyOf(stored.replicas()).equals(Set.copyOf(offered.replicas()));
    Placement.Partition current = hasSameReplicas ? stored : localGroups.apply(stored);
    if (includesRecoveries(current, offered) != includesRecoveries(offered, current)) {
      return includesRecoveries(current, offered) ? current : offered;
    }
    if (current.generation() != offered.generation()) {
      return current.generation() > offered.generation() ? current : offered;
    }
    return offered.isMoving() && !current.isMoving() && isSuccessor(offered, current)
        ? current
        : offered;
  }

  private static boolean includesRecoveries(Placement.Partition group, Placement.Partition other) {
    return group.recoveries().containsAll(other.recoveries());
  }

  private static List<Integer> listGroupIds(Placement placement) {
    return placement.partitions().stream().map(Placement.Partition::id).toList();
  }
}
