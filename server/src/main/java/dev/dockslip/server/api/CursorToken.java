package dev.dockslip.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dockslip.client.Cursor;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.MalformedDataException;
import dev.dockslip.protocol.Placement;
import java.util.Base64;
import java.util.Comparator;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.zip.CRC32C;

/**
 * The opaque text of a subscription's cursors on several partitions: a version, a checksum of the
 * cluster, output and subscription, and each partition with its cursor and its last known child, in
 * Base64.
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

  private final int scopeChecksum;

  CursorToken(UUID clusterId, String output, String subscription) {
    CRC32C checksum = new CRC32C();
    checksum.update((clusterId + "/" + output + "/" + subscription).getBytes(UTF_8));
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
                .writeVarint(position.cursor().sequence())
                .writeLong(position.cursor().historyId())
                .writeVarint(position.lastChildId()));
    return Base64.getUrlEncoder().withoutPadding().encodeToString(writer.toByteArray());
  }

  /** Throws {@link IllegalArgumentException} unless {@code token} belongs to this subscription. */
  SortedMap<Integer, Position> decodePositions(String token) {
    SortedMap<Integer, Position> positions = new TreeMap<>();
    try {
      ByteReader reader = new ByteReader(Base64.getUrlDecoder().decode(token));
      long version = reader.readVarint();
      if (version >= 1 && version <= VERSION && reader.readInt() == scopeChecksum) {
        for (long count = reader.readVarint(); count > 0; count--) {
          positions.put(
              (int) reader.readVarint(),
              new Position(
                  new Cursor(reader.readVarint(), reader.readVarint(), reader.readLong()),
                  version == 1 ? 0 : reader.readVarintAsInt()));
        }
      }
    } catch (IllegalArgumentException | MalformedDataException exception) {
      throw new IllegalArgumentException(
          "the cursor is malformed: " + exception.getMessage(), exception);
    }
    if (positions.isEmpty()) {
      throw new IllegalArgumentException(
          "the cursor was not issued for this cluster, output and subscription");
    }
    return positions;
  }

  /**
   * Adds the children of {@code placement} that {@code positions} have not seen. A child has
   * inherited its parent's claims, so it is read from its start under the parent's epoch.
   */
  static void addChildren(SortedMap<Integer, Position> positions, Placement placement) {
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
}
