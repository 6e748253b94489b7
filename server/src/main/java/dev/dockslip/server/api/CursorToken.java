package dev.dockslip.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dockslip.client.Cursor;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.MalformedDataException;
import java.util.Base64;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.zip.CRC32C;

/**
 * The opaque text of a subscription's cursors on several partitions: a version, a checksum of the
 * cluster, output and subscription, and each partition with its cursor, in Base64.
 */
final class CursorToken {
  private static final int VERSION = 1;

  private final int scopeChecksum;

  CursorToken(UUID clusterId, String output, String subscription) {
    CRC32C checksum = new CRC32C();
    checksum.update((clusterId + "/" + output + "/" + subscription).getBytes(UTF_8));
    scopeChecksum = (int) checksum.getValue();
  }

  String encodeCursors(SortedMap<Integer, Cursor> cursors) {
    ByteWriter writer =
        new ByteWriter().writeVarint(VERSION).writeInt(scopeChecksum).writeVarint(cursors.size());
    cursors.forEach(
        (partition, cursor) ->
            writer
                .writeVarint(partition)
                .writeVarint(cursor.epoch())
                .writeVarint(cursor.sequence())
                .writeLong(cursor.historyId()));
    return Base64.getUrlEncoder().withoutPadding().encodeToString(writer.toByteArray());
  }

  /** Throws {@link IllegalArgumentException} unless {@code token} belongs to this subscription. */
  SortedMap<Integer, Cursor> decodeCursors(String token) {
    SortedMap<Integer, Cursor> cursors = new TreeMap<>();
    try {
      ByteReader reader = new ByteReader(Base64.getUrlDecoder().decode(token));
      if (reader.readVarint() == VERSION && reader.readInt() == scopeChecksum) {
        for (long count = reader.readVarint(); count > 0; count--) {
          cursors.put(
              (int) reader.readVarint(),
              new Cursor(reader.readVarint(), reader.readVarint(), reader.readLong()));
        }
      }
    } catch (IllegalArgumentException | MalformedDataException exception) {
      throw new IllegalArgumentException(
          "the cursor is malformed: " + exception.getMessage(), exception);
    }
    if (cursors.isEmpty()) {
      throw new IllegalArgumentException(
          "the cursor was not issued for this cluster, output and subscription");
    }
    return cursors;
  }
}
