package dev.dockslip.kafka;

import dev.dockslip.protocol.ByteWriter;
import java.util.zip.CRC32C;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** Identifies the record at {@code offset} by its timestamp, key and value. */
record RecordChecksum(long offset, int checksum) {
  static RecordChecksum compute(ConsumerRecord<byte[], byte[]> record) {
    CRC32C checksum = new CRC32C();
    checksum.update(
        new ByteWriter()
            .writeLong(record.timestamp())
            .writeNullableBytes(record.key())
            .writeNullableBytes(record.value())
            .toByteArray());
    return new RecordChecksum(record.offset(), (int) checksum.getValue());
  }
}
