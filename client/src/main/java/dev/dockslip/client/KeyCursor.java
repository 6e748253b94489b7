package dev.dockslip.client;

import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.MalformedDataException;
import dev.dockslip.protocol.message.KeyScan;
import java.util.Base64;
import java.util.zip.CRC32C;

/**
 * The text of a position in a key type's index: a version, a checksum of the query and the
 * position, and the position, in Base64. It names no partition, node or log index.
 */
final class KeyCursor {
  private static final int VERSION = 1;

  private KeyCursor() {}

  static String encodePosition(KeyScan scan, byte[] position) {
    ByteWriter writer =
        new ByteWriter()
            .writeByte(VERSION)
            .writeInt(computeChecksum(scan, position))
            .writeBytes(position);
    return Base64.getUrlEncoder().withoutPadding().encodeToString(writer.toByteArray());
  }

  /** Throws {@link IllegalArgumentException} unless {@code cursor} belongs to {@code scan}. */
  static byte[] decodePosition(KeyScan scan, String cursor) {
    byte[] position;
    try {
      ByteReader reader = new ByteReader(Base64.getUrlDecoder().decode(cursor));
      reader.skip(1 + Integer.BYTES);
      position = reader.readBytes();
    } catch (IllegalArgumentException | MalformedDataException exception) {
      throw new IllegalArgumentException(
          "the cursor is malformed: " + exception.getMessage(), exception);
    }
    if (!encodePosition(scan, position).equals(cursor)) {
      throw new IllegalArgumentException(
          "the cursor was not issued for this query of key type '" + scan.keyType() + "'");
    }
    return position;
  }

  private static int computeChecksum(KeyScan scan, byte[] position) {
    ByteWriter writer =
        new ByteWriter()
            .writeString(scan.keyType())
            .writeString(scan.filter())
            .writeLong(scan.firstHash())
            .writeLong(scan.lastHash())
            .writeEnum(scan.detail());
    CRC32C checksum = new CRC32C();
    checksum.update(writer.writeBytes(position).toByteArray());
    return (int) checksum.getValue();
  }
}
