package dev.dockslip.engine.control;

import dev.dockslip.protocol.Placement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The next version of a placement, while it is edited. */
final class PlacementDraft {
  private final Placement base;
  private final Map<Integer, Placement.Member> changedMembers = new TreeMap<>();
  private final Map<Integer, Placement.Partition> changedGroups = new TreeMap<>();
  private final List<Placement.Partition> addedPartitions = new ArrayList<>();
  private int formatVersion;

  PlacementDraft(Placement base) {
    this.base = base;
    formatVersion = base.formatVersion();
  }

  void setFormatVersion(int newFormatVersion) {
    formatVersion = newFormatVersion;
  }

  void putMember(Placement.Member member) {
    changedMembers.put(member.id(), member);
  }

  void addPartition(Placement.Partition partition) {
    addedPartitions.add(partition);
  }

  void putGroup(Placement.Partition group) {
    changedGroups.put(group.id(), group);
  }

  boolean hasChanged(Placement.Partition group) {
    return changedGroups.containsKey(group.id());
  }

  boolean hasChanges() {
    return !changedMembers.isEmpty()
        || !changedGroups.isEmpty()
        || !addedPartitions.isEmpty()
        || formatVersion != base.formatVersion();
  }

  Placement createPlacement() {
    Map<Integer, Placement.Member> members = new TreeMap<>(changedMembers);
    base.members().forEach(member -> members.putIfAbsent(member.id(), member));
    return new Placement(
            base.clusterId(),
            base.timelineId(),
            base.version() + 1,
            formatVersion,
            List.copyOf(members.values()),
            base.partitions().stream()
                .map(group -> changedGroups.getOrDefault(group.id(), group))
                .toList(),
            changedGroups.getOrDefault(Placement.CONTROL_GROUP_ID, base.controlGroup()),
            base.deployment())
        .addPartitions(addedPartitions);
  }
}
