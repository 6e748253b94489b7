package dev.dockslip.engine.replication;

import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.PlacementFormat;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/**
 * Joins two placements that may be from different histories. A recovery starts from the placements
 * that it could poll, and a control group that was rolled back issues versions again. So the later
 * placement need not contain the moves of the earlier one.
 *
 * <p>Within one history, the result is always the offered placement. See
 * journal/bugs/CORE-F8-placement-histories.md.
 */
final class PlacementMerger {
  /** A merged version exceeds those that a controller commits before the merge reaches it. */
  private static final int VERSION_STEP = 1 << 20;

  private PlacementMerger() {}

  /**
   * Returns the successor of {@code current} and {@code offered}, which has a later timeline, or
   * the same one and a version that is not lower.
   */
  static Placement mergePlacements(Placement current, Placement offered) {
    if (!listFoundingIds(current).equals(listFoundingIds(offered))) {
      return offered;
    }
    boolean isNewTimeline = offered.timelineId() != current.timelineId();
    Placement complete =
        isNewTimeline ? addIntactSplits(current, offered) : offered.mergeSplitsOf(current);
    Placement chosen =
        complete
            .mapGroups(group -> chooseGroup(findSameGroup(current, group), group, isNewTimeline))
            .finishSplitsOf(complete)
            .finishSplitsOf(current)
            .withDeployment(
                // The sequences of two timelines count different changes.
                !isNewTimeline && current.deployment().sequence() > offered.deployment().sequence()
                    ? current.deployment()
                    : offered.deployment());
    if (isNewTimeline && chosen.equals(offered)) {
      return offered;
    }
    Map<Integer, Placement.Member> members = new TreeMap<>();
    current.members().forEach(member -> members.put(member.id(), member));
    offered.members().forEach(member -> members.put(member.id(), member));
    Placement merged =
        new Placement(
            offered.clusterId(),
            offered.timelineId(),
            offered.version(),
            Math.max(current.formatVersion(), offered.formatVersion()),
            members.size() == offered.members().size()
                ? offered.members()
                : List.copyOf(members.values()),
            chosen.partitions(),
            chosen.controlGroup(),
            chosen.deployment());
    if (offered.version() > current.version() && merged.equals(offered)) {
      return offered;
    }
    // Nodes that merge at the same time get equal versions only for equal results.
    int hash = Arrays.hashCode(PlacementFormat.encodePlacement(merged));
    return merged.withVersion(merged.version() + VERSION_STEP + Math.floorMod(hash, VERSION_STEP));
  }

  /**
   * Adds to a new timeline the children of each parent that it has not recovered, since that
   * parent's log is the one with their cutovers. A recovered parent has continued with their keys.
   */
  private static Placement addIntactSplits(Placement current, Placement offered) {
    List<Placement.Partition> added = new ArrayList<>();
    for (Placement.Partition parent : offered.partitions()) {
      Placement.Partition known = current.findPartitionById(parent.id());
      if (known != null
          && known.isSameSplit(parent)
          && known.getLastRecoveryId() == parent.getLastRecoveryId()
          && offered.listChildren(parent.id()).stream()
              .allMatch(child -> child.isSameSplit(current.findPartitionById(child.id())))) {
        current.listChildren(parent.id()).stream()
            .map(current::listSubtree)
            .filter(
                subtree ->
                    subtree.stream()
                        .allMatch(child -> offered.findPartitionById(child.id()) == null))
            .forEach(added::addAll);
      }
    }
    return added.isEmpty() ? offered : offered.addPartitions(added);
  }

  /** Prefers the later timeline's recoveries, and then the later move. */
  private static Placement.Partition chooseGroup(
      Placement.Partition current, Placement.Partition offered, boolean isNewTimeline) {
    if (current.getLastRecoveryId() != offered.getLastRecoveryId()) {
      return isNewTimeline || offered.getLastRecoveryId() > current.getLastRecoveryId()
          ? offered
          : current;
    }
    if (current.generation() != offered.generation()) {
      return current.generation() > offered.generation() ? current : offered;
    }
    boolean hasFinishedMove =
        offered.isMoving()
            && !current.isMoving()
            && Set.copyOf(current.getTarget()).equals(Set.copyOf(offered.getTarget()));
    return hasFinishedMove ? current : offered;
  }

  /** Returns what {@code placement} has for {@code group}, or that itself if it is a new child. */
  private static Placement.Partition findSameGroup(Placement placement, Placement.Partition group) {
    Placement.Partition known =
        group.origin() == null
            ? placement.getGroup(group.id())
            : placement.findPartitionById(group.id());
    return known != null
            && known.isSameSplit(group)
            && Objects.equals(known.finishSplit().origin(), group.finishSplit().origin())
        ? known
        : group;
  }

  private static List<Integer> listFoundingIds(Placement placement) {
    return placement.listFoundingPartitions().stream().map(Placement.Partition::id).toList();
  }
}
