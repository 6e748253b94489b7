package dev.dockslip.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.raft.Entry;
import dev.dockslip.storage.log.LogStore.Condition;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Seeded fuzzing of the decoders: damaged input is refused, and never throws. */
final class LogFormatTest {
  private static final Manifest MANIFEST =
      new Manifest(
          9,
          -1,
          77,
          8192,
          12,
          Condition.COPIED,
          List.of(new Manifest.SegmentReference(3, 0), new Manifest.SegmentReference(1, 4096)));

  private final SplittableRandom random = new SplittableRandom(1);

  private static byte[] encodeManifest() {
    ByteBuffer buffer = ByteBuffer.allocate(MANIFEST.getEncodedBytes());
    MANIFEST.encode(buffer);
    return buffer.array();
  }

  private byte[] encodeBatch(int recordCount, int payloadBytes) {
    List<LogRecord> records = new ArrayList<>();
    for (int i = 1; i <= recordCount; i++) {
      byte[] payload = new byte[payloadBytes];
      random.nextBytes(payload);
      records.add(
          new LogRecord(LogRecord.Kind.APPEND, 2, new Entry(i, 1, Entry.Type.COMMAND, payload)));
    }
    ByteBuffer buffer =
        ByteBuffer.allocate(
            BatchHeader.BYTES + recordCount * (LogRecord.HEADER_BYTES + payloadBytes));
    BatchHeader.encodeBatch(buffer, records, 5, 4096);
    return buffer.array();
  }

  private static boolean isValidBatch(byte[] bytes) {
    BatchHeader header = BatchHeader.decode(ByteBuffer.wrap(bytes));
    return header != null && header.matchesRecords(ByteBuffer.wrap(bytes));
  }

  /** Returns {@code bytes} truncated, or with a run of up to eight bytes changed. */
  private byte[] damageBytes(byte[] bytes) {
    if (random.nextInt(4) == 0) {
      return Arrays.copyOf(bytes, random.nextInt(bytes.length));
    }
    byte[] damaged = bytes.clone();
    int start = random.nextInt(bytes.length);
    int end = Math.min(bytes.length, start + random.nextInt(1, 9));
    for (int i = start; i < end; i++) {
      damaged[i] ^= (byte) random.nextInt(1, 256);
    }
    return damaged;
  }

  @Test
  void refusesDamagedManifests() throws IOException {
    byte[] bytes = encodeManifest();
    assertThat(Manifest.decode(ByteBuffer.wrap(bytes), "test")).isEqualTo(MANIFEST);
    for (int i = 0; i < 20_000; i++) {
      assertThat(Manifest.decode(ByteBuffer.wrap(damageBytes(bytes)), "test")).isNull();
    }
  }

  @Test
  void refusesDamagedBatches() {
    for (int i = 0; i < 20_000; i++) {
      byte[] bytes = encodeBatch(random.nextInt(1, 5), random.nextInt(40));
      assertThat(isValidBatch(bytes)).isTrue();
      assertThat(isValidBatch(damageBytes(bytes))).isFalse();
    }
  }

  @Test
  void refusesABatchWithAValidRecordOfAnotherBatch() {
    byte[] bytes = encodeBatch(2, 10);
    int start = BatchHeader.BYTES + LogRecord.HEADER_BYTES + 10;
    System.arraycopy(encodeBatch(2, 10), start, bytes, start, bytes.length - start);
    assertThat(LogRecord.isValid(ByteBuffer.wrap(bytes), start, bytes.length)).isTrue();
    assertThat(isValidBatch(bytes)).isFalse();
  }
}
