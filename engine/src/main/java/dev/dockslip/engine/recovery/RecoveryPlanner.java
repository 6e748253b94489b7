package dev.dockslip.engine.recovery;

import static java.util.Objects.requireNonNull;

import dev.dockslip.engine.archive.ArchivedEntry;
import dev.dockslip.engine.replication.GroupHistory;
import dev.dockslip.engine.replication.RecoveryIds;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.RecoveryMessage;
import dev.dockslip.protocol.message.RecoveryMessage.CopyStatus;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.protocol.message.SplitMessage;
import dev.dockslip.raft.EntryId;
import dev.dockslip.raft.Terms;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Derives a recovery from the members' states. A group whose intact voters are a majority is left
 * alone. Each other one continues from its newest copy, under a new recovery id.
 */
final class RecoveryPlanner {
  /**
   * A timeline's first version is its recovery id times this, so that it also exceeds the versions
   * that lost nodes have seen. Versions stay below 2^53, which JavaScript represents exactly.
   */
  private static final long VERSIONS_PER_RECOVERY_ID = 1L << 22;

  private record NodeCopy(int nodeId, RecoveryMessage.Copy copy) {
    EntryId getLastEntry() {
      return new EntryId(copy.lastEntry().index(), copy.lastEntry().term());
    }

    EntryId getLastChange() {
      return new EntryId(copy.lastChange().index(), copy.lastChange().term());
    }
  }

  private static final Comparator<NodeCopy> BY_AGE =
      Comparator.comparing(NodeCopy::getLastChange).thenComparing(NodeCopy::getLastEntry);

  private final Placement placement;
  private final Request.Recover request;
  private final Map<Integer, RecoveryMessage.NodeState> states;
  private final ArchiveState archive;
  private final Map<Integer, List<NodeCopy>> copiesByGroup = new HashMap<>();

  /** The data that has a group's id, but belongs to another child or to a discarded history. */
  private final Map<Integer, List<NodeCopy>> unusableCopiesByGroup = new HashMap<>();

  private final KeptSplits keptSplits;
  private final Map<Integer, NodeCopy> sourcesByGroup = new TreeMap<>();
  private final List<Placement.Partition> stoppedPartitions;
  private final List<Integer> silentIds;
  private final Placement nextPlacement;

  /**
   * Plans from the {@code states} of the members that have responded, by node id.
   *
   * @throws IllegalArgumentException if {@code request} is invalid
   */
  RecoveryPlanner(
      Placement current,
      Request.Recover request,
      Map<Integer, RecoveryMessage.NodeState> states,
      Map<Integer, List<RecoveryMessage.CopyLineage>> lineages,
      ArchiveState archive,
      RandomGenerator random) {
    this.archive = archive;
    keptSplits = new KeptSplits(current, states, lineages, request.sourceNodeId());
    placement = keptSplits.getPlacement();
    this.request = request;
    this.states = states;
    for (int nodeId : request.lostNodeIds()) {
      if (placement.findMember(nodeId) == null) {
        throw new IllegalArgumentException(
            "lost node %d is not a member; the members are %s"
                .formatted(
                    nodeId, placement.members().stream().map(Placement.Member::id).toList()));
      }
    }
    states.forEach(
        (nodeId, state) ->
            state
                .copies()
                .forEach(
                    copy ->
                        (keptSplits.isUsable(nodeId, copy) ? copiesByGroup : unusableCopiesByGroup)
                            .computeIfAbsent(copy.group(), _ -> new ArrayList<>())
                            .add(new NodeCopy(nodeId, copy))));
    silentIds =
        placement.members().stream()
            .map(Placement.Member::id)
            .filter(id -> !placement.isRemoved(id) && !states.containsKey(id))
            .toList();
    stoppedPartitions =
        placement.partitions().stream()
            .filter(
                group ->
                    keptSplits.isReplaced(group.id())
                        || findChosenCopy(group).isPresent()
                        || !canElectLeader(group))
            .toList();
    for (Placement.Partition group : stoppedPartitions) {
      findChosenCopy(group)
          .or(() -> findNewestCopy(group))
          .or(() -> findEmptySource(group))
          .ifPresent(source -> sourcesByGroup.put(group.id(), source));
    }
    if (!states.isEmpty()
        && (!sourcesByGroup.isEmpty() || !canElectLeader(placement.controlGroup()))) {
      sourcesByGroup.put(
          Placement.CONTROL_GROUP_ID, findAnySource(placement.controlGroup()).orElseThrow());
    }
    nextPlacement = sourcesByGroup.isEmpty() ? placement : createPlacement(random);
  }

  /** Returns the placement that starts the recovery. */
  Placement getNextPlacement() {
    return nextPlacement;
  }

  Response.RecoveryPlan createPlan(List<Response.ClockError> clockErrors) {
    List<String> refusals = listRefusals();
    long planId = computePlanId();
    return new Response.RecoveryPlan(
        planId,
        /* applied= */ refusals.isEmpty() && planId == request.planId(),
        stoppedPartitions.stream().map(this::describeRecovery).toList(),
        /* refoundsControlGroup= */ !sourcesByGroup.isEmpty(),
        silentIds,
        clockErrors,
        placement.partitions().stream()
            .filter(group -> !isServing(group) || awaitsActivation(group))
            .map(Placement.Partition::id)
            .toList(),
        listKeylessLeaders().stream().map(held -> held.copy().group()).toList(),
        refusals);
  }

  private List<String> listRefusals() {
    List<String> refusals = new ArrayList<>();
    List<Integer> unnamedIds =
        silentIds.stream().filter(id -> !request.lostNodeIds().contains(id)).toList();
    if (!unnamedIds.isEmpty()) {
      refusals.add(
          "nodes %s do not respond, and may hold newer data; start them, with empty directories if their data is lost, or name them with --lost-nodes"
              .formatted(unnamedIds));
    }
    if (request.sourceNodeId() != 0
        && placement.partitions().stream().allMatch(group -> findChosenCopy(group).isEmpty())) {
      refusals.add(
          "source node %d does not respond, or keeps no diverged copy"
              .formatted(request.sourceNodeId()));
    }
    Optional.ofNullable(keptSplits.getRefusal()).ifPresent(refusals::add);
    List<Integer> occupiedIds =
        stoppedPartitions.stream()
            .map(Placement.Partition::id)
            .filter(id -> keptSplits.isReplaced(id) && !sourcesByGroup.containsKey(id))
            .toList();
    if (!occupiedIds.isEmpty()) {
      refusals.add(
          "partitions %s must start empty, but every node has their data from the running history; add a node, or empty one other than node %d"
              .formatted(occupiedIds, request.sourceNodeId()));
    }
    if (!request.ignoresArchive() && !stoppedPartitions.isEmpty()) {
      List<Integer> behindIds =
          stoppedPartitions.stream()
              .filter(group -> isBehindArchive(group, sourcesByGroup.get(group.id())))
              .map(Placement.Partition::id)
              .toList();
      if (archive.error() != null) {
        refusals.add(
            "the archive cannot be read (%s), and may be newer than every copy; wait for the store, or add --ignore-archive"
                .formatted(archive.error()));
      } else if (!behindIds.isEmpty()) {
        refusals.add(
            "the archive is newer than the copies of partitions %s; 'dockslip restore' keeps its events, and --ignore-archive discards them"
                .formatted(behindIds));
      }
    }
    if (!request.acceptsEmptyPartitions()) {
      stoppedPartitions.forEach(group -> checkParentCopies(group).ifPresent(refusals::add));
      listKeylessLeaders().forEach(held -> refusals.add(describeMissingKeys(held.copy().group())));
    }
    return refusals;
  }

  /** Refuses to replace an old copy of a parent, if that may be the last with a child's keys. */
  private Optional<String> checkParentCopies(Placement.Partition child) {
    Placement.Origin origin = child.origin();
    NodeCopy source = sourcesByGroup.get(child.id());
    NodeCopy parentSource = origin == null ? null : sourcesByGroup.get(origin.parentId());
    if (origin == null
        || parentSource == null
        || keptSplits.isSplitAgain(child.id())
        // If a founder that still belongs to the child lacks it, its parent predates the split.
        || (child.founders().contains(parentSource.nodeId())
            && child.replicas().contains(parentSource.nodeId()))
        || (source != null && source.copy().lastChangeTime() != 0)
        // A voter of the child has all batches but the last, which its copy of the parent keeps.
        || listCopies(child).stream()
            .anyMatch(
                held ->
                    held.nodeId() == parentSource.nodeId() && held.getLastEntry().index() > 0)) {
      return Optional.empty();
    }
    List<Integer> olderIds =
        listCopies(placement.getGroup(origin.parentId())).stream()
            .filter(held -> held.getLastEntry().index() > 0)
            .filter(held -> held.getLastChange().compareTo(parentSource.getLastChange()) < 0)
            .map(NodeCopy::nodeId)
            .toList();
    return olderIds.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "no copy of partition %d has its keys, and the recovery would replace the older copies of its parent %d on nodes %s, which may have them. To continue from those, stop node %d and name it with --lost-nodes, which keeps its data; to continue from node %d, copy those nodes' directories and add --accept-empty-partitions"
                .formatted(
                    child.id(),
                    origin.parentId(),
                    olderIds,
                    parentSource.nodeId(),
                    parentSource.nodeId()));
  }

  private String describeMissingKeys(int childId) {
    int parentId = requireNonNull(placement.getGroup(childId).origin()).parentId();
    return "partition %d stays unavailable: its copies predate its split from partition %d, which no longer has its keys. To keep them, run 'dockslip restore', or start a node with a newer copy and add --source-node, or recover partition %d from a backup that predates the split. --accept-empty-partitions gives them up"
        .formatted(childId, parentId, parentId);
  }

  /** Empty while there is a group to recover, since that may return the keys. */
  private List<NodeCopy> listKeylessLeaders() {
    return placement.partitions().stream()
        .flatMap(group -> listCopies(group).stream())
        .filter(held -> sourcesByGroup.isEmpty() && held.copy().status() == CopyStatus.MISSING_KEYS)
        .toList();
  }

  /** Returns, with their nodes' ids, the messages that start the children without keys. */
  List<Map.Entry<Integer, SplitMessage>> listEmptyStarts() {
    return listKeylessLeaders().stream()
        .map(
            held ->
                Map.<Integer, SplitMessage>entry(
                    held.nodeId(),
                    new SplitMessage.AcceptEmptyStart(
                        held.copy().group(), held.getLastEntry().term())))
        .toList();
  }

  private boolean awaitsActivation(Placement.Partition group) {
    return group.origin() != null
        && !group.isPending()
        && listCopies(group).stream().allMatch(held -> held.copy().lastChangeTime() == 0);
  }

  private List<NodeCopy> listCopies(Placement.Partition group) {
    return copiesByGroup.getOrDefault(group.id(), List.of());
  }

  private List<NodeCopy> listUnusableCopies(Placement.Partition group) {
    return unusableCopiesByGroup.getOrDefault(group.id(), List.of());
  }

  private boolean isServing(Placement.Partition group) {
    return listVotingCopies(group).stream()
        .anyMatch(held -> held.copy().status() == CopyStatus.SERVING);
  }

  private List<NodeCopy> listVotingCopies(Placement.Partition group) {
    return listCopies(group).stream()
        .filter(held -> group.replicas().contains(held.nodeId()))
        .filter(
            held ->
                held.copy().status() != CopyStatus.NOT_VOTING
                    && held.copy().status() != CopyStatus.DIVERGED)
        .toList();
  }

  /** Depends on no leader, since an election may be in progress. */
  private boolean canElectLeader(Placement.Partition group) {
    List<NodeCopy> voting = listVotingCopies(group);
    NodeCopy newest =
        voting.stream().max(Comparator.comparing(NodeCopy::getLastEntry)).orElse(null);
    if (newest == null || (!isServing(group) && isBehindArchive(group, newest))) {
      return false;
    }
    List<Integer> voters = newest.copy().voters();
    return 2 * voting.stream().filter(held -> voters.contains(held.nodeId())).count()
        > voters.size();
  }

  private boolean isBehindArchive(Placement.Partition group, @Nullable NodeCopy held) {
    if (group.id() == Placement.CONTROL_GROUP_ID) {
      return false;
    }
    ArchivedEntry archived = archive.lastEntries().get(group.id());
    return archive.lastTimelineId() > placement.timelineId()
        || (held != null && held.copy().status() == CopyStatus.BEHIND_ARCHIVE)
        || (archived != null
            && new EntryId(archived.index(), archived.term())
                    .compareTo(held == null ? EntryId.NONE : held.getLastEntry())
                > 0);
  }

  private Optional<NodeCopy> findChosenCopy(Placement.Partition group) {
    return listCopies(group).stream()
        .filter(held -> held.nodeId() == request.sourceNodeId())
        .filter(held -> held.copy().status() == CopyStatus.DIVERGED && held.copy().isComplete())
        .findAny();
  }

  /** A diverged copy is the last resort, because an earlier recovery has gone on without it. */
  private Optional<NodeCopy> findNewestCopy(Placement.Partition group) {
    return listCopies(group).stream()
        .filter(held -> held.copy().isComplete() && held.getLastEntry().index() > 0)
        .max(
            Comparator.comparing((NodeCopy held) -> held.copy().status() != CopyStatus.DIVERGED)
                .thenComparing(BY_AGE)
                .thenComparing(held -> group.getTarget().contains(held.nodeId())));
  }

  /**
   * A child needs no data if its parent has not cut over, or may have lost that. It is copied
   * again.
   */
  private Optional<NodeCopy> findEmptySource(Placement.Partition group) {
    Placement.Origin origin = group.origin();
    if (origin == null || states.isEmpty()) {
      return Optional.empty();
    }
    Placement.Partition parent = placement.getGroup(origin.parentId());
    return origin.pending()
            || stoppedPartitions.contains(parent)
            || parent.recoveries().stream()
                .anyMatch(
                    recovery -> recovery.id() > origin.recoveryId() && !isRestore(recovery, group))
        ? findAnySource(group)
        : Optional.empty();
  }

  /** A restore gives all groups one recovery without a source, and its cut loses no cutover. */
  private static boolean isRestore(Placement.Recovery recovery, Placement.Partition child) {
    return recovery.sourceId() == 0 && child.recoveries().contains(recovery);
  }

  /** For a group that can start empty. The placement replaces the control group's state. */
  private Optional<NodeCopy> findAnySource(Placement.Partition group) {
    RecoveryMessage.Position none = new RecoveryMessage.Position(0, 0);
    RecoveryMessage.Copy emptyCopy =
        new RecoveryMessage.Copy(group.id(), CopyStatus.NOT_VOTING, none, none, 0, true, List.of());
    return states.keySet().stream()
        .filter(
            nodeId -> listUnusableCopies(group).stream().noneMatch(held -> held.nodeId() == nodeId))
        .map(
            nodeId ->
                listCopies(group).stream()
                    .filter(held -> held.nodeId() == nodeId)
                    .findAny()
                    .orElse(new NodeCopy(nodeId, emptyCopy)))
        .max(
            Comparator.comparing((NodeCopy held) -> held.copy().isComplete())
                .thenComparing(held -> group.getTarget().contains(held.nodeId()))
                .thenComparing(BY_AGE));
  }

  private Placement createPlacement(RandomGenerator random) {
    long lastTerm = Terms.getFirstTerm(Placement.getRecoveryId(archive.lastTimelineId()));
    for (Placement.Partition group : placement.listGroups()) {
      lastTerm = Math.max(lastTerm, Terms.getFirstTerm(group.getLastRecoveryId()));
      lastTerm =
          Stream.concat(listCopies(group).stream(), listUnusableCopies(group).stream())
              .mapToLong(held -> held.getLastEntry().term())
              .reduce(lastTerm, Math::max);
    }
    int recoveryId =
        RecoveryIds.selectExclusiveId(
            Terms.getRecoveryId(
                RecoveryIds.createFirstTerm(
                    lastTerm, Instant.ofEpochMilli(request.wallClockMillis()))),
            Terms.getRecoveryId(lastTerm),
            placement.members().stream()
                .map(Placement.Member::id)
                .filter(id -> !placement.isRemoved(id))
                .sorted()
                .toList(),
            states.keySet());
    Placement recovered = placement.mapGroups(group -> addRecovery(group, recoveryId));
    return new Placement(
        placement.clusterId(),
        Placement.createTimelineId(recoveryId, random),
        Math.max(placement.version() + 1, recoveryId * VERSIONS_PER_RECOVERY_ID),
        placement.formatVersion(),
        placement.members().stream()
            .map(
                member ->
                    silentIds.contains(member.id())
                        ? member.withState(member.state(), /* isDead= */ true)
                        : member)
            .toList(),
        recovered.partitions(),
        recovered.controlGroup(),
        placement.deployment());
  }

  private Placement.Partition addRecovery(Placement.Partition group, int recoveryId) {
    NodeCopy source = sourcesByGroup.get(group.id());
    if (source == null) {
      // An earlier format's recovery may not be listed yet.
      return group.withRecovery(
          listVotingCopies(group).stream()
              .mapToInt(held -> Terms.getRecoveryId(held.getLastEntry().term()))
              .max()
              .orElse(0));
    }
    Placement.Partition assignment =
        group.replicas().contains(source.nodeId())
            ? group
            : group.withLeavingReplicas(List.of(source.nodeId()));
    return assignment.withRecovery(
        new Placement.Recovery(
            recoveryId,
            source.nodeId(),
            requireNonNull(states.get(source.nodeId())).bootId(),
            source.getLastEntry().index(),
            source.getLastEntry().term()));
  }

  private Response.PartitionRecovery describeRecovery(Placement.Partition group) {
    NodeCopy source = sourcesByGroup.get(group.id());
    ArchivedEntry archived = archive.lastEntries().get(group.id());
    List<Integer> holderIds =
        listCopies(group).stream()
            .filter(held -> held.getLastEntry().index() > 0)
            .map(NodeCopy::nodeId)
            .toList();
    return new Response.PartitionRecovery(
        group.id(),
        source == null ? 0 : source.nodeId(),
        source == null ? 0 : source.getLastChange().index(),
        source == null ? 0 : source.copy().lastChangeTime(),
        archived != null && isBehindArchive(group, source) ? archived.timeMillis() : 0,
        group.replicas().stream().filter(id -> !holderIds.contains(id)).sorted().toList(),
        Stream.concat(listCopies(group).stream(), listUnusableCopies(group).stream())
            .filter(
                held ->
                    !GroupHistory.includesEntry(
                        nextPlacement.getGroup(group.id()), held.getLastChange()))
            .map(NodeCopy::nodeId)
            .toList());
  }

  /**
   * Covers the logs from which the sources were chosen. It omits their last changes, which appear
   * later once a log is truncated, and the control group, whose log may grow meanwhile.
   */
  private long computePlanId() {
    ByteWriter writer =
        new ByteWriter().writeLong(placement.timelineId()).writeBoolean(sourcesByGroup.isEmpty());
    listKeylessLeaders().forEach(held -> writer.writeInt(held.copy().group()));
    for (Placement.Partition group : stoppedPartitions) {
      writer.writeInt(group.id());
      findChosenCopy(group).map(List::of).orElseGet(() -> listCopies(group)).stream()
          .map(NodeCopy::getLastEntry)
          .filter(entry -> entry.index() > 0)
          .distinct()
          .sorted()
          .forEach(entry -> writer.writeLong(entry.index()).writeLong(entry.term()));
    }
    return UUID.nameUUIDFromBytes(writer.toByteArray()).getLeastSignificantBits() | 1;
  }
}
