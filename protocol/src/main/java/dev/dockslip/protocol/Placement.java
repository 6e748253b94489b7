package dev.dockslip.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.UUID;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The nodes of a cluster, and the hash range and replicas of each partition. The control group
 * commits each new version.
 *
 * @param clusterId a random identity, chosen when the cluster is created
 * @param timelineId identifies the history that the cluster continues; see {@link
 *     #createTimelineId}
 * @param version 1 for the founding placement, and 0 on a node that has not received one yet
 * @param formatVersion the formats that nodes store and send, which all members support; see {@link
 *     FormatVersions}
 * @param members ordered by id
 * @param partitions ordered by {@code firstHash}, starting at 0. Their ids are unique, but need not
 *     be consecutive or ordered
 * @param controlGroup the Raft group that holds the placement; it has no keys
 */
public record Placement(
    UUID clusterId,
    long timelineId,
    long version,
    int formatVersion,
    List<Member> members,
    List<Partition> partitions,
    Partition controlGroup,
    Deployment deployment) {
  /** The timeline of a cluster until its first recovery or restore, and of earlier formats. */
  public static final long FOUNDING_TIMELINE_ID = 0;

  /** The id of {@link #controlGroup}, which is above that of any partition. */
  public static final int CONTROL_GROUP_ID = 65_535;

  /** The limit of a founding and of splits. */
  public static final int MAX_PARTITION_COUNT = 4096;

  private static final int MIN_CONTROL_GROUP_SIZE = 3;
  private static final Hasher64 HASHER = Hashing.xxh3_64();

  public Placement {
    partitions = partitions instanceof PartitionList ? partitions : new PartitionList(partitions);
  }

  /** Creates a placement without a deployment. */
  public Placement(
      UUID clusterId,
      long timelineId,
      long version,
      int formatVersion,
      List<Member> members,
      List<Partition> partitions,
      Partition controlGroup) {
    this(
        clusterId,
        timelineId,
        version,
        formatVersion,
        members,
        partitions,
        controlGroup,
        Deployment.NONE);
  }

  /** Creates a placement of the founding timeline. */
  public Placement(
      UUID clusterId,
      long version,
      int formatVersion,
      List<Member> members,
      List<Partition> partitions,
      Partition controlGroup) {
    this(
        clusterId, FOUNDING_TIMELINE_ID, version, formatVersion, members, partitions, controlGroup);
  }

  /** What an operator has decided about a node. The ordinal is stored. */
  public enum MemberState {
    ACTIVE,
    /** The node's replicas are moved to other nodes. */
    DRAINING,
    /** The node has left the cluster. Its id is not used again. */
    REMOVED
  }

  /**
   * One node. Ids start at 1, and addresses have the form {@code host:port}.
   *
   * @param zone the failure domain, or empty
   * @param dead whether the node has been silent for so long that its replicas are replaced
   * @param replacedAddresses the peer addresses of dead nodes whose id this one has taken over, and
   *     the last few of {@link #withFormerAddress}, which have a prefix
   */
  public record Member(
      int id,
      String peerAddress,
      String clientAddress,
      String zone,
      MemberState state,
      boolean dead,
      List<String> replacedAddresses) {
    private static final String FORMER_PREFIX = "former/";
    private static final int MAX_FORMER_ADDRESS_COUNT = 8;

    public Member(int id, String peerAddress, String clientAddress, String zone) {
      this(id, peerAddress, clientAddress, zone, MemberState.ACTIVE, false, List.of());
    }

    public Member(int id, String peerAddress, String clientAddress) {
      this(id, peerAddress, clientAddress, "");
    }

    /** Returns whether replicas may be placed on this node. */
    public boolean isEligible() {
      return state == MemberState.ACTIVE && !dead;
    }

    public Member withState(MemberState newState, boolean isDead) {
      return new Member(id, peerAddress, clientAddress, zone, newState, isDead, replacedAddresses);
    }

    /**
     * Returns this member with the addresses of {@code override}, unless that is null or replaced.
     */
    public Member withAddressesOf(@Nullable Member override) {
      return override == null || replacedAddresses.contains(override.peerAddress)
          ? this
          : new Member(
              id,
              override.peerAddress,
              override.clientAddress,
              zone,
              state,
              dead,
              replacedAddresses);
    }

    /** Returns this member after a node that is configured as {@code reported} has used its id. */
    public Member withReport(Member reported) {
      List<String> addresses = new ArrayList<>(replacedAddresses);
      if (dead) {
        addresses.add(peerAddress);
      }
      addresses.removeAll(List.of(reported.peerAddress, FORMER_PREFIX + reported.peerAddress));
      Member updated =
          new Member(
              id,
              reported.peerAddress,
              reported.clientAddress,
              reported.zone,
              state,
              false,
              List.copyOf(addresses));
      return peerAddress.equals(reported.peerAddress) || updated.hasFormerAddress(peerAddress)
          ? updated
          : updated.withFormerAddress(peerAddress);
    }

    /** Returns whether another process with this id has run at {@code address}. */
    public boolean hasFormerAddress(String address) {
      return countFormerProcesses(address) > 0;
    }

    /** Returns how often another process with this id was recorded at {@code address}. */
    public int countFormerProcesses(String address) {
      return Collections.frequency(replacedAddresses, address)
          + Collections.frequency(replacedAddresses, FORMER_PREFIX + address);
    }

    /**
     * Returns this member after a process with its id has run at {@code address}. Unlike a dead
     * node's, that address still applies where a file lists it, since all nodes may move back.
     */
    public Member withFormerAddress(String address) {
      List<String> addresses = new ArrayList<>(replacedAddresses);
      List<String> former =
          addresses.stream().filter(other -> other.startsWith(FORMER_PREFIX)).toList();
      if (former.size() >= MAX_FORMER_ADDRESS_COUNT) {
        addresses.remove(former.get(0));
      }
      addresses.add(FORMER_PREFIX + address);
      return new Member(id, peerAddress, clientAddress, zone, state, dead, List.copyOf(addresses));
    }
  }

  /**
   * A recovery or a restore of one group.
   *
   * @param id the recovery id of the group's terms from then on
   * @param sourceId the node whose log the group continued. It is 0 after a restore and for earlier
   *     formats, and the other fields are then 0 too
   * @param sourceBootId the process that was polled. No other one starts the recovery, since a
   *     backup of the source would otherwise start it a second time
   * @param lastIndex with {@code lastTerm}, the last entry of the source's log at the poll
   */
  public record Recovery(int id, int sourceId, long sourceBootId, long lastIndex, long lastTerm) {
    /** Creates a recovery whose source is unknown, so that it includes no earlier entry. */
    public Recovery(int id) {
      this(id, 0, 0, 0, 0);
    }
  }

  /**
   * The split that has created a partition, its <em>child</em>.
   *
   * @param parentId the partition that gives the upper end of its hash range to the child
   * @param recoveryId the cluster's latest when the split started. The child's terms start with it
   * @param pending whether the parent may still own the range. Clients do not see such a child
   */
  public record Origin(int parentId, int recoveryId, boolean pending) {}

  /**
   * The keys whose hash is at least {@code firstHash} and below that of the next partition.
   *
   * @param replicas the ids of the nodes that hold a replica, with the preferred leader first
   * @param joining those of {@code replicas} that an unfinished move adds
   * @param leaving those of {@code replicas} that an unfinished move removes
   * @param generation the number of moves that have been started
   * @param founders the voters before the first entry of the log
   * @param recoveries in order of their ids. Clients do not receive them
   * @param origin null for a founding partition
   */
  public record Partition(
      int id,
      long firstHash,
      List<Integer> replicas,
      List<Integer> joining,
      List<Integer> leaving,
      int generation,
      List<Integer> founders,
      List<Recovery> recoveries,
      @Nullable Origin origin) {

    /** Creates a founding partition that has never been recovered. */
    public Partition(
        int id,
        long firstHash,
        List<Integer> replicas,
        List<Integer> joining,
        List<Integer> leaving,
        int generation,
        List<Integer> founders) {
      this(id, firstHash, replicas, joining, leaving, generation, founders, List.of(), null);
    }

    /** Creates a partition that has never moved. */
    public Partition(int id, long firstHash, List<Integer> replicas) {
      this(id, firstHash, replicas, List.of(), List.of(), 0, replicas);
    }

    /** Returns the replicas that remain after the current move, with the preferred leader first. */
    public List<Integer> getTarget() {
      return replicas.stream().filter(nodeId -> !leaving.contains(nodeId)).toList();
    }

    public boolean isMoving() {
      return !joining.isEmpty() || !leaving.isEmpty();
    }

    /** Starts a move to {@code target}, which supersedes an unfinished one. */
    public Partition startMove(List<Integer> target) {
      List<Integer> all = Stream.concat(target.stream(), replicas.stream()).distinct().toList();
      return new Partition(
          id,
          firstHash,
          all,
          all.stream()
              .filter(nodeId -> joining.contains(nodeId) || !replicas.contains(nodeId))
              .toList(),
          all.stream().filter(nodeId -> !target.contains(nodeId)).toList(),
          generation + 1,
          founders,
          recoveries,
          origin);
    }

    /** Adds {@code nodeIds} as replicas, and starts a move that removes them again. */
    public Partition withLeavingReplicas(List<Integer> nodeIds) {
      List<Integer> all = Stream.concat(replicas.stream(), nodeIds.stream()).toList();
      return new Partition(
              id, firstHash, all, joining, leaving, generation, founders, recoveries, origin)
          .startMove(getTarget());
    }

    public Partition finishMove() {
      return new Partition(
          id,
          firstHash,
          getTarget(),
          List.of(),
          List.of(),
          generation,
          founders,
          recoveries,
          origin);
    }

    public Partition withPreferredLeader(int nodeId) {
      List<Integer> reordered =
          Stream.concat(Stream.of(nodeId), replicas.stream()).distinct().toList();
      return new Partition(
          id, firstHash, reordered, joining, leaving, generation, founders, recoveries, origin);
    }

    /** Returns the highest id in {@link #recoveries}, or 0 if there is none. */
    public int getLastRecoveryId() {
      return recoveries.isEmpty() ? 0 : recoveries.get(recoveries.size() - 1).id();
    }

    /** Returns this group with {@code recoveryId}, unless that is 0 or not above all listed ids. */
    public Partition withRecovery(int recoveryId) {
      return recoveryId <= getLastRecoveryId() ? this : withRecovery(new Recovery(recoveryId));
    }

    /** Returns this group with {@code recovery}, whose id is above all listed ids. */
    public Partition withRecovery(Recovery recovery) {
      return withRecoveries(Stream.concat(recoveries.stream(), Stream.of(recovery)).toList());
    }

    public Partition withRecoveries(List<Recovery> newRecoveries) {
      return new Partition(
          id, firstHash, replicas, joining, leaving, generation, founders, newRecoveries, origin);
    }

    public Partition withOrigin(@Nullable Origin newOrigin) {
      return new Partition(
          id, firstHash, replicas, joining, leaving, generation, founders, recoveries, newOrigin);
    }

    /** See {@link Origin#pending}. */
    public boolean isPending() {
      return origin != null && origin.pending();
    }

    public boolean isChildOf(int parentId) {
      return origin != null && origin.parentId() == parentId;
    }

    /** Returns whether {@code other} has this id, parent and first hash. Histories reuse ids. */
    public boolean isSameSplit(@Nullable Partition other) {
      return other != null
          && other.id == id
          && other.firstHash == firstHash
          && (origin == null ? other.origin == null : other.isChildOf(origin.parentId));
    }

    /** Returns this partition as the owner of its hash range. */
    public Partition finishSplit() {
      return origin == null
          ? this
          : withOrigin(new Origin(origin.parentId, origin.recoveryId, /* pending= */ false));
    }
  }

  /**
   * Creates a founding placement of equal hash ranges. The members, taken from the zones in turn,
   * form disjoint copysets of {@code replicaCount} nodes; the last one also takes the remainder.
   */
  public static Placement createUniform(
      UUID clusterId, List<Member> members, int partitionCount, int replicaCount) {
    if (partitionCount < 1 || replicaCount < 1 || replicaCount > members.size()) {
      throw new IllegalArgumentException(
          "cannot place %d partitions with %d replicas on %d nodes"
              .formatted(partitionCount, replicaCount, members.size()));
    }
    List<Integer> nodeIds = interleaveZones(members);
    int lastCopysetStart = (nodeIds.size() / replicaCount - 1) * replicaCount;
    List<Partition> partitions = new ArrayList<>();
    for (int id = 0; id < partitionCount; id++) {
      int leaderIndex = id % nodeIds.size();
      int start = Math.min(leaderIndex - leaderIndex % replicaCount, lastCopysetStart);
      int end = start == lastCopysetStart ? nodeIds.size() : start + replicaCount;
      List<Integer> copyset = new ArrayList<>(nodeIds.subList(start, end));
      Collections.rotate(copyset, start - leaderIndex);
      partitions.add(
          new Partition(
              id,
              Long.MAX_VALUE / partitionCount * id,
              List.copyOf(copyset.subList(0, replicaCount))));
    }
    int controlGroupSize = Math.min(Math.max(replicaCount, MIN_CONTROL_GROUP_SIZE), nodeIds.size());
    return new Placement(
        clusterId,
        1,
        FormatVersions.MIN,
        List.copyOf(members),
        partitions,
        new Partition(CONTROL_GROUP_ID, 0, List.copyOf(nodeIds.subList(0, controlGroupSize))));
  }

  /**
   * Returns the id of the timeline that a recovery or a restore starts. Its high bits are {@code
   * recoveryId}, so a later timeline has a greater id. The random low bits distinguish two
   * timelines with one recovery id.
   */
  public static long createTimelineId(int recoveryId, RandomGenerator random) {
    return (long) recoveryId << Integer.SIZE | Integer.toUnsignedLong(random.nextInt());
  }

  /** Returns the id of the recovery or restore that started {@code timelineId}, or 0. */
  public static int getRecoveryId(long timelineId) {
    return (int) (timelineId >>> Integer.SIZE);
  }

  /** Creates version 0, which has no partitions. */
  public static Placement createEmpty(UUID clusterId, List<Member> members) {
    return new Placement(
        clusterId,
        0,
        FormatVersions.MIN,
        members,
        List.of(),
        new Partition(CONTROL_GROUP_ID, 0, List.of()));
  }

  /** Returns the hash of {@code key}: XXH3-64 of its UTF-8 bytes, shifted right by one bit. */
  public static long hashKey(String key) {
    byte[] bytes = key.getBytes(UTF_8);
    return hashKey(bytes, 0, bytes.length);
  }

  /** Like {@link #hashKey(String)}, for a key that is encoded already. */
  public static long hashKey(byte[] bytes, int offset, int length) {
    return HASHER.hashBytesToLong(bytes, offset, length) >>> 1;
  }

  /** Returns the partition of {@code key}, whatever its key type. */
  public Partition findPartition(String key) {
    return findPartitionByHash(hashKey(key));
  }

  /**
   * Returns the founding partition whose range held {@code name}. Producer, subscription and
   * service names are placed like this, so that no split moves them.
   */
  public Partition findFoundingPartition(String name) {
    return getFoundingAncestor(findPartition(name));
  }

  /** Returns the founding partition from which {@code partition} descends, or which it is. */
  public Partition getFoundingAncestor(Partition partition) {
    Origin origin = partition.origin();
    return origin == null ? partition : getFoundingAncestor(getGroup(origin.parentId()));
  }

  /** Returns the partition that owns {@code hash}, which is never a pending one. */
  public Partition findPartitionByHash(long hash) {
    int low = 0;
    int high = partitions.size() - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (partitions.get(middle).firstHash() <= hash) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    while (partitions.get(low).isPending()) {
      low--;
    }
    return partitions.get(low);
  }

  /** Returns the highest hash that {@code partition} owns. */
  public long getLastHash(Partition partition) {
    return partitions.stream()
        .filter(other -> !other.isPending() && other.firstHash() > partition.firstHash())
        .mapToLong(other -> other.firstHash() - 1)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  public List<Partition> listFoundingPartitions() {
    return partitions.stream().filter(partition -> partition.origin() == null).toList();
  }

  /** Returns the children of partition {@code parentId}, the oldest first. */
  public List<Partition> listChildren(int parentId) {
    return partitions.stream()
        .filter(partition -> partition.isChildOf(parentId))
        .sorted(Comparator.comparingInt(Partition::id))
        .toList();
  }

  /** Returns {@code root} and its descendants. Each parent precedes its children. */
  public List<Partition> listSubtree(Partition root) {
    return Stream.concat(
            Stream.of(root),
            listChildren(root.id()).stream().flatMap(child -> listSubtree(child).stream()))
        .toList();
  }

  /** Returns this placement, in which the children with {@code ids} own their ranges. */
  public Placement finishSplits(Collection<Integer> ids) {
    return partitions.stream().anyMatch(child -> child.isPending() && ids.contains(child.id()))
        ? mapGroups(group -> ids.contains(group.id()) ? group.finishSplit() : group)
        : this;
  }

  /**
   * Returns this placement without the pending state of the splits that {@code other} has finished.
   */
  public Placement finishSplitsOf(Placement other) {
    return finishSplits(
        partitions.stream()
            .filter(Partition::isPending)
            .filter(
                child -> {
                  Partition known = other.findPartitionById(child.id());
                  return known != null
                      && Objects.equals(known.origin(), child.finishSplit().origin());
                })
            .map(Partition::id)
            .toList());
  }

  /** Like {@link #finishSplitsOf}, and adds the children that only {@code other} has. */
  public Placement mergeSplitsOf(Placement other) {
    List<Partition> missing =
        other.partitions.stream()
            .filter(child -> child.origin() != null && findPartitionById(child.id()) == null)
            .toList();
    return (missing.isEmpty() ? this : addPartitions(missing)).finishSplitsOf(other);
  }

  public Placement addPartitions(List<Partition> added) {
    return withPartitions(
        Stream.concat(partitions.stream(), added.stream())
            .sorted(Comparator.comparingLong(Partition::firstHash))
            .toList());
  }

  /** Returns the placement that clients see. */
  public Placement withoutPendingPartitions() {
    return withPartitions(partitions.stream().filter(partition -> !partition.isPending()).toList());
  }

  /** Returns this placement with {@code newPartitions}, which are ordered by their first hashes. */
  public Placement withPartitions(List<Partition> newPartitions) {
    return new Placement(
        clusterId,
        timelineId,
        version,
        formatVersion,
        members,
        newPartitions,
        controlGroup,
        deployment);
  }

  /** Returns the partition with {@code id}, or null if there is none. */
  public @Nullable Partition findPartitionById(int id) {
    return ((PartitionList) partitions).findById(id);
  }

  /** Returns the partition or the control group with {@code id}, which must exist. */
  public Partition getGroup(int id) {
    return id == CONTROL_GROUP_ID
        ? controlGroup
        : requireNonNull(findPartitionById(id), () -> "no partition has id " + id);
  }

  /** Returns how many replicas each partition has once its move is complete. */
  public int getReplicaCount() {
    return partitions.get(0).getTarget().size();
  }

  /** Returns all Raft groups: the partitions, and then the control group. */
  public List<Partition> listGroups() {
    return Stream.concat(partitions.stream(), Stream.of(controlGroup)).toList();
  }

  /** Returns the groups that have a replica on {@code nodeId}. */
  public List<Partition> listGroups(int nodeId) {
    return listGroups().stream().filter(group -> group.replicas().contains(nodeId)).toList();
  }

  /** Returns whether {@code nodeId} was a member, and has been removed. */
  public boolean isRemoved(int nodeId) {
    Member member = findMember(nodeId);
    return member != null && member.state() == MemberState.REMOVED;
  }

  /** Returns the member with {@code id}, or null if there is none. */
  public @Nullable Member findMember(int id) {
    return members.stream().filter(member -> member.id() == id).findAny().orElse(null);
  }

  public Placement withVersion(long newVersion) {
    return new Placement(
        clusterId,
        timelineId,
        newVersion,
        formatVersion,
        members,
        partitions,
        controlGroup,
        deployment);
  }

  public Placement withDeployment(Deployment newDeployment) {
    return new Placement(
        clusterId,
        timelineId,
        version,
        formatVersion,
        members,
        partitions,
        controlGroup,
        newDeployment);
  }

  public Placement withTimelineId(long newId) {
    return new Placement(
        clusterId, newId, version, formatVersion, members, partitions, controlGroup, deployment);
  }

  /** Returns this placement with {@code mapper} applied to each partition and the control group. */
  public Placement mapGroups(UnaryOperator<Partition> mapper) {
    return new Placement(
        clusterId,
        timelineId,
        version,
        formatVersion,
        members,
        partitions.stream().map(mapper).toList(),
        mapper.apply(controlGroup),
        deployment);
  }

  /** Returns this placement with the addresses that {@code other} has for the same members. */
  public Placement withAddressesOf(Placement other) {
    Map<Integer, Member> overrides = new HashMap<>();
    other.members.forEach(member -> overrides.put(member.id(), member));
    List<Member> updated = new ArrayList<>();
    for (Member member : members) {
      updated.add(member.withAddressesOf(overrides.get(member.id())));
    }
    return new Placement(
        clusterId,
        timelineId,
        version,
        formatVersion,
        List.copyOf(updated),
        partitions,
        controlGroup,
        deployment);
  }

  private static List<Integer> interleaveZones(List<Member> members) {
    Map<String, Queue<Integer>> idsByZone = new LinkedHashMap<>();
    members.forEach(
        member ->
            idsByZone.computeIfAbsent(member.zone(), zone -> new ArrayDeque<>()).add(member.id()));
    List<Integer> nodeIds = new ArrayList<>();
    while (!idsByZone.isEmpty()) {
      idsByZone.values().forEach(ids -> nodeIds.add(ids.remove()));
      idsByZone.values().removeIf(Queue::isEmpty);
    }
    return nodeIds;
  }
}
