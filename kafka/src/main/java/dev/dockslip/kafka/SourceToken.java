package dev.dockslip.kafka;

import static java.util.Objects.requireNonNull;

import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * What a source stores with the position of one topic partition, to identify the log that it read.
 *
 * @param topicFingerprint derived from the topic's id
 * @param startOffset where the first run began, or {@link #UNKNOWN_OFFSET}. A recovery can lower
 *     the position below it
 * @param lastRecord the last record that was read, or null if there is none or Kafka has deleted it
 * @param digest covers the records that were read; null only before format 4
 */
record SourceToken(
    long topicFingerprint,
    long startOffset,
    LeaderEpoch leaderEpoch,
    @Nullable RecordChecksum lastRecord,
    @Nullable LogDigest digest) {
  static final long UNKNOWN_OFFSET = -1;
  private static final int VERSION = 1;

  /** Returns the token of a topic partition of which nothing was read. */
  static SourceToken createInitial(long topicFingerprint) {
    return new SourceToken(
        topicFingerprint,
        /* startOffset= */ 0,
        LeaderEpoch.UNKNOWN,
        null,
        LogDigest.createEmpty(0));
  }

  static SourceToken decode(byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    int version = reader.readByte();
    if (version != VERSION) {
      throw new IllegalStateException(
          "the source's stored token has version " + version + "; expected " + VERSION);
    }
    return new SourceToken(
        reader.readLong(),
        reader.readLong(),
        new LeaderEpoch(reader.readVarint()),
        reader.readBoolean() ? new RecordChecksum(reader.readVarint(), reader.readInt()) : null,
        new LogDigest(reader.readVarint(), reader.readVarint(), reader.readLong()));
  }

  byte[] encode() {
    requireNonNull(digest);
    ByteWriter writer =
        new ByteWriter()
            .writeByte(VERSION)
            .writeLong(topicFingerprint)
            .writeLong(startOffset)
            .writeVarint(leaderEpoch.code())
            .writeBoolean(lastRecord != null);
    if (lastRecord != null) {
      writer.writeVarint(lastRecord.offset()).writeInt(lastRecord.checksum());
    }
    return writer
        .writeVarint(digest.startOffset())
        .writeVarint(digest.endOffset())
        .writeLong(digest.hash())
        .toByteArray();
  }
}
