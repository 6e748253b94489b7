package dev.dockslip.storage.state;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.zip.CRC32C;

/**
 * One message of a snapshot stream. Integers are big-endian.
 *
 * <pre>
 * chunk: | version (1) | checkpoint | chunk index (4) | last (1) | rows | CRC32C (4) |
 * row:   | key length (4) | key | value length (4) | value |
 * </pre>
 */
public record SnapshotChunk(Checkpoint checkpoint, int index, boolean last, List<Row> rows) {
  private static final byte VERSION = 1;
  private static final int OVERHEAD_BYTES = 2 + 2 * Integer.BYTES;

  /** Passes the key and value of each row of the encoded {@code chunk} to {@code visitor}. */
  public static void visitRows(byte[] chunk, BiConsumer<byte[], byte[]> visitor) {
    decode(chunk).rows.forEach(row -> visitor.accept(row.key(), row.value()));
  }

  static int getEncodedBytes(Row row) {
    return 2 * Integer.BYTES + row.key().length + row.value().length;
  }

  byte[] encode() {
    byte[] checkpointBytes = checkpoint.encode();
    ByteBuffer buffer =
        ByteBuffer.allocate(
            OVERHEAD_BYTES
                + checkpointBytes.length
                + rows.stream().mapToInt(SnapshotChunk::getEncodedBytes).sum());
    buffer.put(VERSION).put(checkpointBytes).putInt(index).put((byte) (last ? 1 : 0));
    for (Row row : rows) {
      buffer.putInt(row.key().length).put(row.key()).putInt(row.value().length).put(row.value());
    }
    return buffer.putInt(computeChecksum(buffer.array())).array();
  }

  /**
   * Decodes the result of {@link #encode}.
   *
   * @throws IllegalArgumentException if {@code bytes} is malformed
   */
  static SnapshotChunk decode(byte[] bytes) {
    if (bytes.length < OVERHEAD_BYTES + Checkpoint.MIN_ENCODED_BYTES) {
      throw new IllegalArgumentException(
          "snapshot chunk has %d bytes, expected at least %d"
              .formatted(bytes.length, OVERHEAD_BYTES + Checkpoint.MIN_ENCODED_BYTES));
    }
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    byte version = buffer.get();
    if (version != VERSION) {
      throw new IllegalArgumentException(
          "snapshot chunk has format version %d, expected %d".formatted(version, VERSION));
    }
    int checksumOffset = bytes.length - Integer.BYTES;
    if (buffer.getInt(checksumOffset) != computeChecksum(bytes)) {
      throw new IllegalArgumentException(
          "snapshot chunk of %d bytes does not match its checksum".formatted(bytes.length));
    }
    buffer.limit(checksumOffset);
    Checkpoint checkpoint = Checkpoint.readFrom(buffer);
    int index = buffer.getInt();
    boolean last = buffer.get() != 0;
    List<Row> rows = new ArrayList<>();
    while (buffer.hasRemaining()) {
      rows.add(new Row(readField(buffer), readField(buffer)));
    }
    return new SnapshotChunk(checkpoint, index, last, rows);
  }

  private static byte[] readField(ByteBuffer buffer) {
    int offset = buffer.position();
    int length = buffer.remaining() < Integer.BYTES ? -1 : buffer.getInt();
    if (length < 0 || length > buffer.remaining()) {
      throw new IllegalArgumentException(
          "snapshot chunk field at offset %d exceeds the chunk".formatted(offset));
    }
    byte[] field = new byte[length];
    buffer.get(field);
    return field;
  }

  private static int computeChecksum(byte[] chunk) {
    CRC32C checksum = new CRC32C();
    checksum.update(chunk, 0, chunk.length - Integer.BYTES);
    return (int) checksum.getValue();
  }
}
