package dev.dockslip.kafka;

import dev.dockslip.client.Cursor;
import java.util.Collections;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/**
 * The value that a sink writes to its cursor topic in every transaction.
 *
 * @param epoch counts the instances that have claimed the sink; 0 in a reset record, see {@link
 *     CursorTopic}
 * @param positions by Dockslip partition, the last emit that is in the sink's topic
 * @param topicPartitionCount over how many of the topic's partitions the keys are spread; null
 *     before the first transaction, and in version 1
 * @param topic the sink's topic; null before the first transaction, and if an earlier release has
 *     written the checkpoint
 */
record SinkCheckpoint(
    int version,
    long epoch,
    SortedMap<Integer, Position> positions,
    @Nullable Integer topicPartitionCount,
    @Nullable String topic) {
  private static final int VERSION = 2;

  /** A {@link Cursor} without its epoch, since Kafka fences a sink's instances. */
  record Position(long sequence, long historyId) {
    static Position of(Cursor cursor) {
      return new Position(cursor.sequence(), cursor.historyId());
    }

    Cursor toCursor(long consumerEpoch) {
      return new Cursor(consumerEpoch, sequence, historyId);
    }
  }

  /** What a sink has before its first transaction. */
  static final SinkCheckpoint ABSENT =
      new SinkCheckpoint(0, Collections.emptySortedMap(), null, null);

  SinkCheckpoint(
      long epoch,
      SortedMap<Integer, Position> positions,
      @Nullable Integer topicPartitionCount,
      @Nullable String topic) {
    this(VERSION, epoch, positions, topicPartitionCount, topic);
  }

  SinkCheckpoint withPositions(SortedMap<Integer, Position> newPositions) {
    return new SinkCheckpoint(epoch, newPositions, topicPartitionCount, topic);
  }

  /** Returns the reset record with which the sink continues after {@code resetPositions}. */
  SinkCheckpoint toResetRecord(SortedMap<Integer, Position> resetPositions) {
    return new SinkCheckpoint(/* epoch= */ 0, resetPositions, topicPartitionCount, topic);
  }

  byte[] encode() {
    return JsonMapper.shared().writeValueAsBytes(this);
  }

  static SinkCheckpoint decode(byte[] bytes) {
    try {
      int version = JsonMapper.shared().readTree(bytes).path("version").asInt(0);
      if (version < 1 || version > VERSION) {
        throw new IllegalStateException(
            "the stored cursor has version " + version + "; expected 1 to " + VERSION);
      }
      return JsonMapper.shared().readValue(bytes, SinkCheckpoint.class);
    } catch (JacksonException exception) {
      throw new IllegalStateException(
          "the stored cursor is malformed: " + exception.getOriginalMessage(), exception);
    }
  }
}
