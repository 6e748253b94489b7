package dev.dockslip.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.dockslip.client.Cursor;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.EmitSequences;
import dev.dockslip.protocol.MalformedDataException;
import dev.dockslip.protocol.Placement;
import dev.dockslip.server.http.Problem;
import dev.dockslip.server.http.ProblemType;
import java.util.Base64;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.zip.CRC32C;

/**
 * The opaque text of a subscription's cursors on several partitions: a version, a checksum of the
 * cluster, output and subscription, and each partition with its cursor and its last known child,
 * and the timeline, in Base64. It has the positions of {@link EmitSequences}.
 */
final class CursorToken {
  /** Version 1 predates splits, and has no children. */
  private static final int VERSION = 2;

  /**
   * The cursor on one partition.
   *
   * @param lastChildId the consumer reads the later children of that partition too, since they have
   *     keys that it has claimed. 0 if it has seen none
   */
  record Position(Cursor cursor, int lastChildId) {}

  private record Content(SortedMap<Integer, Position> positions, OptionalLong timelineId) {}

  private final Placement placement;
  private final int scopeChecksum;

  CursorToken(Placement placement, String output, String subscription) {
    this.placement = placement;
    CRC32C checksum = new CRC32C();
    checksum.update((placement.clusterId() + "/" + output + "/" + subscription).getBytes(UTF_8));
    scopeChecksum = (int) checksum.getValue();
  }

  String encodePositions(SortedMap<Integer, Position> positions) {
    ByteWriter writer =
        new ByteWriter().writeVarint(VERSION).writeInt(scopeChecksum).writeVarint(positions.size());
    positions.forEach(
        (partition, position) ->
            writer
                .writeVarint(partition)
                .writeVarint(position.cursor().epoch())
                .writeVarint(
                    EmitSequences.toPosition(
                        position.cursor().sequence(), position.cursor().historyId()))
                .writeLong(position.cursor().historyId())
                .writeVarint(position.lastChildId()));
    writer.writeLong(placement.timelineId());
    return Base64.getUrlEncoder().withoutPadding().encodeToString(writer.toByteArray());
  }

  /**
   * Returns the positions of {@code token}, with the children that it has not seen yet.
   *
   * @throws IllegalArgumentException unless it belongs to this subscription
   */
  SortedMap<Integer, Position> decodePositions(String token) {
    Content content = readContent(token);
    SortedMap<Integer, Position> positions = content.positions();
    if (mayPrecedeTimeline(content)) {
      removeUndoneSplits(
          positions, Placement.getRecoveryId(content.timelineId().orElse(placement.timelineId())));
    }
    for (int partition : positions.keySet()) {
      if (placement.findPartitionById(partition) == null) {
        throw new Problem(
            ProblemType.UNAVAILABLE,
            "the cursor has partition %d, which this node does not know yet; retry"
                .formatted(partition));
      }
    }
    addChildren(positions);
    return positions;
  }

  /**
   * Refuses a claim of {@code claimedIds} that omits a child whose emits {@code token} has read,
   * and which now descends from a partition outside it. Another split has that id in this timeline,
   * and no fetch would check the position. {@link #decodePositions} must have accepted the token.
   */
  void checkOmittedChildren(String token, Collection<Integer> claimedIds) {
    Content content = readContent(token);
    if (!mayPrecedeTimeline(content)) {
      return;
    }
    Map<Integer, Position> positions = content.positions();
    List<Integer> undoneIds =
        positions.entrySet().stream()
            .filter(entry -> entry.getValue().cursor().sequence() > 0)
            .map(Map.Entry::getKey)
            .filter(id -> !claimedIds.contains(id) && !positions.containsKey(findFoundingId(id)))
            .toList();
    if (!undoneIds.isEmpty()) {
      throw createUndoneSplitProblem(undoneIds);
    }
  }

  private int findFoundingId(int id) {
    Placement.Origin origin = requireNonNull(placement.findPartitionById(id)).origin();
    return origin == null ? id : findFoundingId(origin.parentId());
  }

  /** A token of format 4 names no timeline. It can be from any, including the current one. */
  private boolean mayPrecedeTimeline(Content content) {
    return content.timelineId().orElse(Placement.FOUNDING_TIMELINE_ID) < placement.timelineId();
  }

  private Content readContent(String token) {
    SortedMap<Integer, Position> positions = new TreeMap<>();
    OptionalLong timelineId = OptionalLong.empty();
    try {
      ByteReader reader = new ByteReader(Base64.getUrlDecoder().decode(token));
      long version = reader.readVarint();
      if (version >= 1 && version <= VERSION && reader.readInt() == scopeChecksum) {
        for (long count = reader.readVarint(); count > 0; count--) {
          positions.put(
              (int) reader.readVarint(),
              new Position(readCursor(reader), version == 1 ? 0 : reader.readVarintAsInt()));
        }
        timelineId = reader.hasRemaining() ? OptionalLong.of(reader.readLong()) : timelineId;
      }
    } catch (IllegalArgumentException | MalformedDataException exception) {
      throw new IllegalArgumentException(
          "the cursor is malformed: " + exception.getMessage(), exception);
    }
    if (positions.isEmpty()) {
      throw new IllegalArgumentException(
          "the cursor was not issued for this cluster, output and subscription");
    }
    return new Content(positions, timelineId);
  }

  /**
   * Adapts the positions of an earlier timeline, which began with {@code recoveryId}. Later splits
   * reuse the ids of those that a recovery or a restore has undone.
   */
  private void removeUndoneSplits(Map<Integer, Position> positions, int recoveryId) {
    List<Integer> undoneIds =
        positions.keySet().stream().filter(id -> !existedInTimeline(id, recoveryId)).toList();
    if (undoneIds.size() == positions.size()
        || undoneIds.stream()
            .anyMatch(id -> requireNonNull(positions.get(id)).cursor().sequence() > 0)) {
      throw createUndoneSplitProblem(undoneIds);
    }
    undoneIds.forEach(positions::remove);
    positions.replaceAll(
        (partition, position) ->
            new Position(
                position.cursor(),
                placement.listChildren(partition).stream()
                    .mapToInt(Placement.Partition::id)
                    .filter(id -> id <= position.lastChildId() && existedInTimeline(id, recoveryId))
                    .max()
                    .orElse(0)));
  }

  /**
   * Returns whether partition {@code id} exists, and was created by the timeline of {@code
   * recoveryId} or before.
   */
  private boolean existedInTimeline(int id, int recoveryId) {
    Placement.Partition partition = placement.findPartitionById(id);
    return partition != null
        && (partition.origin() == null || partition.origin().recoveryId() <= recoveryId);
  }

  /**
   * Adds the children of {@code placement} that {@code positions} have not seen. A child has
   * inherited its parent's claims, so it is read from its start under the parent's epoch.
   */
  private void addChildren(SortedMap<Integer, Position> positions) {
    // A child has a higher id than its parent and than its older siblings.
    for (Placement.Partition child :
        placement.partitions().stream()
            .sorted(Comparator.comparingInt(Placement.Partition::id))
            .toList()) {
      Placement.Origin origin = child.origin();
      Position parent = origin == null ? null : positions.get(origin.parentId());
      if (origin != null && parent != null && child.id() > parent.lastChildId()) {
        positions.put(origin.parentId(), new Position(parent.cursor(), child.id()));
        positions.putIfAbsent(
            child.id(),
            new Position(new Cursor(parent.cursor().epoch(), 0, 0), /* lastChildId= */ 0));
      }
    }
  }

  private static Problem createUndoneSplitProblem(List<Integer> undoneIds) {
    return new Problem(
        ProblemType.CONFLICT,
        "the cursor has partitions %s, whose split a forced recovery or a restore has undone, so their emits are lost; claim without a cursor to resume from the acknowledged one"
            .formatted(undoneIds));
  }

  private static Cursor readCursor(ByteReader reader) {
    long epoch = reader.readVarint();
    long position = reader.readVarint();
    long historyId = reader.readLong();
    return new Cursor(epoch, EmitSequences.toSequence(position, historyId), historyId);
  }
}
