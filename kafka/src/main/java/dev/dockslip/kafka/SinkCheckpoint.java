package dev.dockslip.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.dockslip.client.Cursor;
import dev.dockslip.client.Emitted;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.SortedSet;
import org.apache.kafka.clients.producer.internals.BuiltInPartitioner;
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
 * @param writtenEmits emits after {@code positions} that the topic already has
 * @param transaction the one that holds this checkpoint; null until that writes it, and if an
 *     earlier release has written the checkpoint
 */
record SinkCheckpoint(
    int version,
    long epoch,
    SortedMap<Integer, Position> positions,
    @Nullable Integer topicPartitionCount,
    @Nullable String topic,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<WrittenEmits> writtenEmits,
    @Nullable Transaction transaction) {
  private static final int VERSION = 2;

  /**
   * What the repair of an {@link UnfinishedTransaction} needs.
   *
   * @param previousPositions the positions before it, of the Dockslip partitions that it advances
   * @param lastOffsets by partition of the topic, the offset of its last record
   */
  record Transaction(
      SortedMap<Integer, Position> previousPositions, SortedMap<Integer, Long> lastOffsets) {}

  /**
   * The committed part of an {@link UnfinishedTransaction}: the emits up to {@code lastSequences},
   * by Dockslip partition, whose keys belong to {@code topicPartitions}.
   */
  record WrittenEmits(
      int topicPartitionCount,
      SortedSet<Integer> topicPartitions,
      SortedMap<Integer, Long> lastSequences) {
    boolean contains(Emitted<?> emit) {
      return emit.sequence() <= lastSequences.getOrDefault(emit.partition(), 0L)
          && topicPartitions.contains(
              BuiltInPartitioner.partitionForKey(emit.key().getBytes(UTF_8), topicPartitionCount));
    }

    private boolean extendsBeyond(SortedMap<Integer, Position> positions) {
      return lastSequences.entrySet().stream()
          .anyMatch(
              last -> {
                Position position = positions.get(last.getKey());
                return position == null || position.sequence() < last.getValue();
              });
    }
  }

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
      new SinkCheckpoint(0, Collections.emptySortedMap(), null, null, List.of());

  SinkCheckpoint(
      long epoch,
      SortedMap<Integer, Position> positions,
      @Nullable Integer topicPartitionCount,
      @Nullable String topic,
      List<WrittenEmits> writtenEmits) {
    this(VERSION, epoch, positions, topicPartitionCount, topic, writtenEmits, null);
  }

  /**
   * Returns the checkpoint that {@code nextTransaction} holds. It keeps the written emits that
   * follow this one's positions, to which a repair would return.
   */
  SinkCheckpoint advanceTo(
      SortedMap<Integer, Position> nextPositions, Transaction nextTransaction) {
    return new SinkCheckpoint(
        VERSION,
        epoch,
        nextPositions,
        topicPartitionCount,
        topic,
        writtenEmits.stream().filter(emits -> emits.extendsBeyond(positions)).toList(),
        nextTransaction);
  }

  boolean hasWritten(Emitted<?> emit) {
    return !writtenEmits.isEmpty() && writtenEmits.stream().anyMatch(emits -> emits.contains(emit));
  }

  /** Returns the reset record with which the sink continues after {@code resetPositions}. */
  SinkCheckpoint toResetRecord(SortedMap<Integer, Position> resetPositions) {
    return new SinkCheckpoint(
        /* epoch= */ 0, resetPositions, topicPartitionCount, topic, List.of());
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
