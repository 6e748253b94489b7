package dev.dockslip.engine.recovery;

import static java.util.Objects.requireNonNull;

import dev.dockslip.engine.replication.GroupHistory;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.RecoveryMessage;
import dev.dockslip.protocol.message.RecoveryMessage.CopyLineage;
import dev.dockslip.protocol.message.RecoveryMessage.CopyStatus;
import dev.dockslip.raft.Terms;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The partitions of a recovery that continues from a node's diverged copies. Either history may
 * have splits that the other lacks. See journal/splits-of-two-histories.md.
 *
 * <ul>
 *   <li>A child of the kept history is added again, and continues from its own diverged copy.
 *   <li>A child of the discarded history starts empty, and its parent repeats the split.
 *   <li>If there are both, their ids and ranges conflict, and the latter are removed.
 * </ul>
 */
final class KeptSplits {
  private final Placement current;
  private final Map<Integer, RecoveryMessage.NodeState> states;
  private final int sourceNodeId;

  /** The partitions of which the source node has the copy that continues. */
  private final Set<Integer> chosenIds = new HashSet<>();

  /** The children that only the kept history has data of, as it defined them, by id. */
  private final Map<Integer, Placement.Partition> keptChildren = new TreeMap<>();

  /** The children of {@link #current} whose rows descend from the discarded history, by id. */
  private final Map<Integer, Placement.Partition> discardedChildren = new TreeMap<>();

  private final Map<Integer, Map<Integer, CopyLineage>> lineagesByNodeId = new HashMap<>();
  private final Placement placement;
  private @Nullable String refusal;

  /** Changes nothing if {@code states} lacks {@code sourceNodeId}. */
  KeptSplits(
      Placement current,
      Map<Integer, RecoveryMessage.NodeState> states,
      Map<Integer, List<CopyLineage>> reportedLineages,
      int sourceNodeId) {
    this.current = current;
    this.states = states;
    this.sourceNodeId = sourceNodeId;
    reportedLineages.forEach(
        (nodeId, reported) -> {
          Map<Integer, CopyLineage> lineages = new HashMap<>();
          reported.forEach(lineage -> lineages.put(lineage.partition().id(), lineage));
          lineagesByNodeId.put(nodeId, lineages);
        });
    // A parent has a lower id than its children.
    current.partitions().stream()
        .sorted(Comparator.comparingInt(Placement.Partition::id))
        .forEach(this::compareChildren);
    placement = createPlacement();
  }

  /** Returns the placement from which the recovery starts. */
  Placement getPlacement() {
    return placement;
  }

  /** Returns why the kept history's splits cannot be restored, or null. */
  @Nullable String getRefusal() {
    return refusal;
  }

  /** Returns whether the running replicas of {@code groupId}, if any, must not continue. */
  boolean isReplaced(int groupId) {
    return refusal == null
        && (keptChildren.containsKey(groupId) || discardedChildren.containsKey(groupId));
  }

  /** Returns whether {@code groupId} gets its keys from its parent again. */
  boolean isSplitAgain(int groupId) {
    return isReplaced(groupId) && !keptChildren.containsKey(groupId);
  }

  /** Returns whether {@code copy} is empty or of the group that has its id in the recovery. */
  boolean isUsable(int nodeId, RecoveryMessage.Copy copy) {
    Placement.Partition group = placement.findPartitionById(copy.group());
    if (group == null || copy.lastEntry().index() == 0) {
      return true;
    }
    CopyLineage lineage = findLineage(nodeId, group.id());
    if (!isReplaced(group.id())) {
      return lineage == null || lineage.partition().isSameSplit(group);
    }
    if (lineage == null) {
      // A copy that diverged in an earlier format. Its leader checks the rows' lineage.
      return nodeId == sourceNodeId && copy.status() == CopyStatus.DIVERGED;
    }
    Placement.Partition kept = keptChildren.get(group.id());
    return kept != null
        && kept.isSameSplit(lineage.partition())
        && getOriginRecoveryId(kept) == getOriginRecoveryId(lineage.partition());
  }

  private void compareChildren(Placement.Partition parent) {
    RecoveryMessage.Copy copy = findChosenCopy(parent);
    if (copy == null || discardedChildren.containsKey(parent.id())) {
      return;
    }
    chosenIds.add(parent.id());
    CopyLineage lineage = findLineage(sourceNodeId, parent.id());
    for (Placement.Partition child : current.listChildren(parent.id())) {
      if (isDiscarded(child, Terms.getRecoveryId(copy.lastEntry().term()), lineage)) {
        current.listSubtree(child).forEach(group -> discardedChildren.put(group.id(), group));
      }
    }
    Set<Integer> keptIds = new HashSet<>();
    for (Placement.Partition known :
        lineage == null ? List.<Placement.Partition>of() : lineage.descendants()) {
      boolean isMissing =
          !known.isSameSplit(current.findPartitionById(known.id()))
              || discardedChildren.containsKey(known.id());
      if ((known.isChildOf(parent.id()) && isMissing)
          || keptIds.contains(requireNonNull(known.origin()).parentId())) {
        keptIds.add(known.id());
        keptChildren.put(known.id(), assignReplicas(known, parent));
      }
    }
  }

  /**
   * Returns whether a history that the parent's copy does not continue has filled {@code child}.
   */
  private boolean isDiscarded(
      Placement.Partition child, int copyRecoveryId, @Nullable CopyLineage parentLineage) {
    Placement.Origin origin = requireNonNull(child.origin());
    Placement.Partition parent = current.getGroup(origin.parentId());
    int splitRecoveryId =
        parent.recoveries().stream()
            .mapToInt(Placement.Recovery::id)
            .filter(id -> id <= origin.recoveryId())
            .max()
            .orElse(0);
    if (splitRecoveryId != 0
        && !GroupHistory.listContinuedIds(parent, copyRecoveryId).contains(splitRecoveryId)) {
      return true;
    }
    if (parentLineage == null) {
      return false;
    }
    Placement.Partition known =
        parentLineage.descendants().stream().filter(child::isSameSplit).findAny().orElse(null);
    // Within the split's own recovery id, the copy may merely predate it.
    return known == null
        ? copyRecoveryId > origin.recoveryId()
        : known.isPending() && !child.isPending() && findChosenCopy(child) == null;
  }

  /**
   * Puts {@code known} on nodes of the current placement, and lists the recoveries that it has
   * missed, from which its lost interval follows.
   */
  private Placement.Partition assignReplicas(
      Placement.Partition known, Placement.Partition ancestor) {
    Placement.Partition running = current.findPartitionById(known.id());
    Placement.Partition model = running != null && running.isSameSplit(known) ? running : ancestor;
    Placement.Partition child =
        new Placement.Partition(
            known.id(),
            known.firstHash(),
            model.replicas(),
            model.joining(),
            model.leaving(),
            Math.max(model.generation(), known.generation()) + 1,
            known.founders(),
            known.recoveries(),
            known.origin());
    for (Placement.Recovery recovery : ancestor.recoveries()) {
      child = child.withRecovery(recovery.id());
    }
    return model.id() == known.id() && !model.isPending() ? child.finishSplit() : child;
  }

  private Placement createPlacement() {
    if (keptChildren.isEmpty()) {
      return current;
    }
    List<Integer> addedIds =
        keptChildren.values().stream()
            .filter(child -> !child.isSameSplit(current.findPartitionById(child.id())))
            .map(Placement.Partition::id)
            .toList();
    List<Integer> removedIds =
        discardedChildren.values().stream()
            .filter(
                child -> !addedIds.isEmpty() && !child.isSameSplit(keptChildren.get(child.id())))
            .map(Placement.Partition::id)
            .toList();
    List<Placement.Partition> remaining =
        current.partitions().stream()
            .filter(group -> !removedIds.contains(group.id()))
            .filter(group -> !group.isSameSplit(keptChildren.get(group.id())))
            .toList();
    // An outbox of the running history may have a cursor for a removed child. A kept child with
    // that id and parent takes it over, and is sent the earlier messages again.
    boolean leavesCursor = !removedIds.stream().allMatch(this::hasKeptSuccessor);
    List<Integer> conflictingIds =
        remaining.stream()
            .map(Placement.Partition::id)
            .filter(id -> addedIds.contains(id) || (leavesCursor && !chosenIds.contains(id)))
            .toList();
    if (!conflictingIds.isEmpty()) {
      refusal =
          "both histories have split partitions, so the copies of node %d, whose splits created partitions %s, cannot continue beside the running partitions %s; they stay unchanged. Keep the running history, or run 'dockslip restore'"
              .formatted(sourceNodeId, addedIds, conflictingIds);
      return current;
    }
    return current.withPartitions(remaining).addPartitions(new ArrayList<>(keptChildren.values()));
  }

  private boolean hasKeptSuccessor(int childId) {
    Placement.Partition kept = keptChildren.get(childId);
    return kept != null
        && kept.isChildOf(requireNonNull(current.getGroup(childId).origin()).parentId());
  }

  private RecoveryMessage.@Nullable Copy findChosenCopy(Placement.Partition group) {
    RecoveryMessage.NodeState state = states.get(sourceNodeId);
    CopyLineage lineage = findLineage(sourceNodeId, group.id());
    return state == null || (lineage != null && !lineage.partition().isSameSplit(group))
        ? null
        : state.copies().stream()
            .filter(copy -> copy.group() == group.id())
            .filter(copy -> copy.status() == CopyStatus.DIVERGED && copy.isComplete())
            .findAny()
            .orElse(null);
  }

  private @Nullable CopyLineage findLineage(int nodeId, int groupId) {
    return lineagesByNodeId.getOrDefault(nodeId, Map.of()).get(groupId);
  }

  private static int getOriginRecoveryId(Placement.Partition child) {
    return requireNonNull(child.origin()).recoveryId();
  }
}
