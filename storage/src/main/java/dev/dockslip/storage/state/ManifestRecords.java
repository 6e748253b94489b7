package dev.dockslip.storage.state;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * Verifies RocksDB's manifest by its own checksums. RocksDB cannot do that, because it ignores an
 * incomplete last record.
 *
 * <p>The file consists of blocks, which hold the fragments of records. A block's last bytes are
 * padding if no header fits.
 *
 * <pre>
 * | masked CRC-32C of type and payload: 4 | payload length: 2 | type: 1 | payload |
 * </pre>
 */
final class ManifestRecords {
  private static final int BLOCK_BYTES = 32 << 10;
  private static final int HEADER_BYTES = 7;
  private static final int FULL_TYPE = 1;
  private static final int LAST_TYPE = 4;
  private static final int MASK_ROTATION_BITS = 15;
  private static final int MASK_DELTA = 0xa282ead8;

  private ManifestRecords() {}

  /** Returns whether {@code file} consists of at least one record, each complete and undamaged. */
  static boolean areIntact(Path file) throws IOException {
    if (!Files.isRegularFile(file)) {
      return false;
    }
    List<Long> ends = listRecordEnds(file);
    long paddingBytes = ends.isEmpty() ? Long.MAX_VALUE : Files.size(file) - ends.getLast();
    return paddingBytes == 0
        || (paddingBytes < HEADER_BYTES && Files.size(file) % BLOCK_BYTES == 0);
  }

  /** Returns the offset after each record of {@code file}, up to the first damaged one. */
  static List<Long> listRecordEnds(Path file) throws IOException {
    List<Long> ends = new ArrayList<>();
    long blockOffset = 0;
    try (InputStream input = Files.newInputStream(file)) {
      for (byte[] bytes = input.readNBytes(BLOCK_BYTES);
          bytes.length > 0;
          bytes = input.readNBytes(BLOCK_BYTES)) {
        ByteBuffer block = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
        while (block.remaining() >= HEADER_BYTES) {
          int checksum = block.getInt();
          int length = Short.toUnsignedInt(block.getShort());
          int type = block.get();
          if (length > block.remaining()
              || checksum != computeChecksum(bytes, block.position() - 1, length + 1)) {
            return ends;
          }
          block.position(block.position() + length);
          if (type == FULL_TYPE || type == LAST_TYPE) {
            ends.add(blockOffset + block.position());
          }
        }
        blockOffset += bytes.length;
      }
    }
    return ends;
  }

  private static int computeChecksum(byte[] bytes, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, offset, length);
    return Integer.rotateRight((int) checksum.getValue(), MASK_ROTATION_BITS) + MASK_DELTA;
  }
}
