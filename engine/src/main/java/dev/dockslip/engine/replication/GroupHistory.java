package dev.dockslip.engine.replication;

import dev.dockslip.protocol.Placement;
import dev.dockslip.raft.EntryId;
import dev.dockslip.raft.Terms;
import java.util.HashSet;
import java.util.Set;

/**
 * The entries that a group has kept through its recoveries. Each recovery continues the log of one
 * source, so the history ends each earlier recovery id at a known entry, or omits it.
 */
public final class GroupHistory {
  private GroupHistory() {}

  /**
   * Returns whether the history of {@code group} holds {@code entry}, provided that it was ever
   * committed. Within one recovery id, Raft's order of logs implies that.
   */
  public static boolean includesEntry(Placement.Partition group, EntryId entry) {
    int entryRecoveryId = Terms.getRecoveryId(entry.term());
    int recoveryId = group.getLastRecoveryId();
    if (entry.index() == 0 || entryRecoveryId == recoveryId) {
      return true;
    }
    for (Placement.Recovery recovery : group.recoveries().reversed()) {
      if (recovery.id() == recoveryId) {
        recoveryId = Terms.getRecoveryId(recovery.lastTerm());
        if (recoveryId == entryRecoveryId) {
          return entry.compareTo(new EntryId(recovery.lastIndex(), recovery.lastTerm())) <= 0;
        }
      }
    }
    return false;
  }

  /**
   * Returns whether a recovery of {@code group} has discarded the entry at {@code index} of a log
   * whose terms had reached {@code recoveryId}. A restore discards no entry that a child needs.
   */
  public static boolean hasDiscardedEntry(Placement.Partition group, int recoveryId, long index) {
    Set<Integer> logIds = listContinuedIds(group, recoveryId);
    Set<Integer> continuedIds = listContinuedIds(group, group.getLastRecoveryId());
    // The logs diverge at the first recovery that only one of them has had.
    return group.recoveries().stream()
        .filter(recovery -> recovery.sourceId() != 0 && index > recovery.lastIndex())
        .anyMatch(
            recovery -> logIds.contains(recovery.id()) != continuedIds.contains(recovery.id()));
  }

  /**
   * Returns whether {@code group} has had a restore after {@code recoveryId}, or another recovery
   * whose source is unknown. It lists none of the recoveries before a restore.
   */
  public static boolean hasUnknownSourceAfter(Placement.Partition group, int recoveryId) {
    return group.recoveries().stream()
        .anyMatch(recovery -> recovery.sourceId() == 0 && recovery.id() > recoveryId);
  }

  /** Returns {@code recoveryId}, and the earlier ones from which a log with that id descends. */
  public static Set<Integer> listContinuedIds(Placement.Partition group, int recoveryId) {
    Set<Integer> ids = new HashSet<>(Set.of(recoveryId));
    for (Placement.Recovery recovery : group.recoveries().reversed()) {
      if (ids.contains(recovery.id())) {
        ids.add(Terms.getRecoveryId(recovery.lastTerm()));
      }
    }
    return ids;
  }

  /**
   * Returns a time, in epoch milliseconds, that precedes the events of each history that {@code
   * group} has started and discarded since {@code previousRecoveryId}, or {@link Long#MAX_VALUE}.
   */
  public static long findDiscardedStartTime(Placement.Partition group, int previousRecoveryId) {
    Set<Integer> continuedIds = listContinuedIds(group, group.getLastRecoveryId());
    long startTime = Long.MAX_VALUE;
    for (Placement.Recovery recovery : group.recoveries()) {
      if (recovery.id() > previousRecoveryId && !continuedIds.contains(recovery.id())) {
        // A source from an earlier history has brought events back, whose times are unknown.
        int sourceRecoveryId = Terms.getRecoveryId(recovery.lastTerm());
        int startId =
            recovery.lastIndex() > 0 && sourceRecoveryId < previousRecoveryId
                ? sourceRecoveryId
                : recovery.id();
        startTime =
            Math.min(
                startTime, startId == 0 ? 0 : RecoveryIds.getRecoveryTime(startId).toEpochMilli());
      }
    }
    return startTime;
  }

  /**
   * Returns {@code group} with the recovery of {@code lastEntry}, if that can be one of an earlier
   * format. Their placements list a recovery late or never.
   */
  static Placement.Partition addUnlistedRecovery(
      Placement placement, Placement.Partition group, EntryId lastEntry) {
    return placement.timelineId() == Placement.FOUNDING_TIMELINE_ID
        ? group.withRecovery(Terms.getRecoveryId(lastEntry.term()))
        : group;
  }
}
