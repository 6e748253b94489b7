package dev.dockslip.storage.log;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The start of a batch: the records that one write and one fsync make durable. A batch starts on a
 * block boundary and is padded to the next, so a torn write cannot damage an earlier batch.
 *
 * <pre>
 * 0          4                  8            12      20        28         36
 * | checksum | records checksum | batch bytes | nonce | address | position | records | padding
 * </pre>
 *
 * @param recordsChecksum the CRC32C of the records' checksums, which refuses a stale record that is
 *     valid by itself
 * @param batchBytes the length of the header and records, without padding
 * @param nonce the nonce of the process that wrote the batch, which refuses the remains of a batch
 *     that an earlier process tore
 * @param address where the batch was written, which refuses the old batches of a recycled segment
 * @param position the store's position after the batch
 */
record BatchHeader(int recordsChecksum, int batchBytes, long nonce, long address, long position) {
  static final int BYTES = 36;

  /** Writes a header and {@code records} at the start of {@code buffer}, padded to its limit. */
  static void encodeBatch(ByteBuffer buffer, List<LogRecord> records, long nonce, long address) {
    CRC32C recordsChecksum = new CRC32C();
    buffer.position(BYTES);
    for (LogRecord record : records) {
      updateChecksum(recordsChecksum, record.encode(buffer));
    }
    int batchBytes = buffer.position();
    MemorySegment.ofBuffer(buffer).fill((byte) 0);
    buffer.position(Integer.BYTES).putInt((int) recordsChecksum.getValue()).putInt(batchBytes);
    buffer.putLong(nonce).putLong(address).putLong(records.getLast().position);
    buffer.putInt(0, Blocks.computeChecksum(buffer, Integer.BYTES, BYTES)).rewind();
  }

  /** Returns the header at the start of {@code buffer}, or null if it is not valid. */
  static @Nullable BatchHeader decode(ByteBuffer buffer) {
    if (buffer.limit() < BYTES
        || buffer.getInt(0) != Blocks.computeChecksum(buffer, Integer.BYTES, BYTES)) {
      return null;
    }
    ByteBuffer fields = buffer.slice(Integer.BYTES, BYTES - Integer.BYTES);
    return new BatchHeader(
        fields.getInt(), fields.getInt(), fields.getLong(), fields.getLong(), fields.getLong());
  }

  /** Returns whether {@code batch}, which starts with this header, holds all of its records. */
  boolean matchesRecords(ByteBuffer batch) {
    if (batchBytes <= BYTES || batch.limit() < batchBytes) {
      return false;
    }
    CRC32C checksum = new CRC32C();
    for (int start = BYTES; start < batchBytes; start += LogRecord.readEncodedBytes(batch, start)) {
      if (!LogRecord.isValid(batch, start, batchBytes)) {
        return false;
      }
      updateChecksum(checksum, LogRecord.readChecksum(batch, start));
    }
    return (int) checksum.getValue() == recordsChecksum;
  }

  private static void updateChecksum(CRC32C checksum, int value) {
    for (int shift = 0; shift < Integer.SIZE; shift += Byte.SIZE) {
      checksum.update(value >>> shift);
    }
  }
}
