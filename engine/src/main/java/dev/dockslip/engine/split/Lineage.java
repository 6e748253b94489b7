package dev.dockslip.engine.split;

import static java.util.Objects.requireNonNull;

import dev.dockslip.protocol.Placement;
import dev.dockslip.raft.Terms;
import dev.dockslip.storage.state.RowReader;
import java.util.ArrayList;
import java.util.List;

/** What a partition's rows say about the split that has created it, and about its own splits. */
public record Lineage(
    int partitionId, boolean isActivated, Ancestry ancestry, List<Cutover> cutovers) {
  public static Lineage load(int partitionId, RowReader rows) {
    return new Lineage(
        partitionId,
        ImportProgress.load(rows).isActive(),
        Ancestry.load(rows),
        Cutover.loadAll(rows));
  }

  /** Returns the partitions that own their ranges by these rows, whatever a placement says. */
  public List<Integer> listActiveIds() {
    List<Integer> ids = new ArrayList<>();
    ancestry.ancestors().forEach(ancestor -> ids.add(ancestor.partitionId()));
    if (isActivated) {
      ids.add(partitionId);
    }
    cutovers.forEach(cutover -> ids.add(cutover.childId()));
    return ids;
  }

  /**
   * Returns whether {@code placement} has this partition and its children, as a leader needs.
   * Another history may have given their ids to other children.
   */
  public boolean isKnownTo(Placement placement) {
    Placement.Partition own = placement.findPartitionById(partitionId);
    return own != null
        && (ancestry.ancestors().isEmpty()
            || own.isChildOf(ancestry.ancestors().getLast().partitionId()))
        && cutovers.stream().allMatch(cutover -> hasChild(placement, cutover));
  }

  private boolean hasChild(Placement placement, Cutover cutover) {
    Placement.Partition child = placement.findPartitionById(cutover.childId());
    return child != null
        && child.isChildOf(partitionId)
        && child.firstHash() == cutover.firstHash();
  }

  /**
   * Returns whether a leader in {@code term} may take requests and run handlers. A child may once
   * it is active. A parent that a recovery has moved back may have lost a cutover, so it must
   * repeat that first.
   */
  public boolean mayServe(Placement placement, long term) {
    return ownsRange(placement)
        && listUnfinishedChildren(placement).stream()
            .allMatch(
                child ->
                    child.isPending()
                        && Terms.getRecoveryId(term)
                            <= requireNonNull(child.origin()).recoveryId());
  }

  /** Returns the id of the last recovery or restore that the rows must reflect in {@code term}. */
  public int getRecoveryId(Placement placement, long term) {
    Placement.Origin origin = placement.getGroup(partitionId).origin();
    int recoveryId = Terms.getRecoveryId(term);
    return origin == null || recoveryId > origin.recoveryId() ? recoveryId : ancestry.recoveryId();
  }

  /** Returns whether rows are still to be imported, delivered to a child or deleted. */
  public boolean hasUnfinishedSplit(Placement placement) {
    return !ownsRange(placement)
        || cutovers.stream()
            .anyMatch(cutover -> !cutover.isCleanedUp() || !cutover.requiredProgress().isActive());
  }

  boolean ownsRange(Placement placement) {
    return isActivated || placement.getGroup(partitionId).origin() == null;
  }

  /** Returns the children without a cutover, the oldest first. */
  List<Placement.Partition> listUnfinishedChildren(Placement placement) {
    return placement.listChildren(partitionId).stream()
        .filter(child -> cutovers.stream().noneMatch(cutover -> cutover.childId() == child.id()))
        .toList();
  }

  /** See {@link Cutover}, for the last split in which this partition had a part. */
  long getSharedBytes() {
    return cutovers.isEmpty() ? ancestry.sharedBytes() : cutovers.getLast().sharedBytes();
  }

  /** Returns a hash above which the partition has given all keys to its children. */
  long getLastOwnHash() {
    return cutovers.isEmpty() ? Long.MAX_VALUE : cutovers.getLast().firstHash() - 1;
  }
}
