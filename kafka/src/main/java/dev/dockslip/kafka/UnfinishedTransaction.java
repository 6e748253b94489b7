package dev.dockslip.kafka;

import static java.util.Objects.requireNonNull;

import dev.dockslip.kafka.SinkCheckpoint.Position;
import dev.dockslip.kafka.SinkCheckpoint.WrittenEmits;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import tools.jackson.databind.json.JsonMapper;

/**
 * A sink's transaction that Kafka has completed without all its markers. An operator aborts it
 * where it is open, so it can end as committed in some partitions and as aborted in the others.
 *
 * @param cursorOffset the offset of its checkpoint in the cursor topic
 * @param checkpoint has a {@link SinkCheckpoint#transaction}
 */
record UnfinishedTransaction(long cursorOffset, SinkCheckpoint checkpoint) {
  static UnfinishedTransaction decode(byte[] bytes) {
    return JsonMapper.shared().readValue(bytes, UnfinishedTransaction.class);
  }

  byte[] encode() {
    return JsonMapper.shared().writeValueAsBytes(this);
  }

  /**
   * Returns whether this is the transaction that starts at {@code openOffsets}, not an earlier one.
   */
  boolean hasRecordsAt(Map<TopicPartition, Long> openOffsets, TopicPartition cursorPartition) {
    Map<Integer, Long> lastOffsets = requireNonNull(checkpoint.transaction()).lastOffsets();
    return openOffsets.entrySet().stream()
        .anyMatch(
            open ->
                open.getValue()
                    <= (open.getKey().equals(cursorPartition)
                        ? cursorOffset
                        : lastOffsets.getOrDefault(open.getKey().partition(), -1L)));
  }

  /**
   * Returns the checkpoint from before the transaction, with those of its emits that the topic has
   * as committed. The transaction must no longer be open.
   */
  SinkCheckpoint readRepairedCheckpoint(KafkaClients clients) {
    SinkCheckpoint.Transaction transaction = requireNonNull(checkpoint.transaction());
    SortedSet<Integer> committedPartitions = new TreeSet<>();
    try (KafkaConsumer<byte[], byte[]> consumer = clients.createConsumer()) {
      transaction
          .lastOffsets()
          .forEach(
              (partition, offset) -> {
                var reader =
                    new RangeReader(consumer, new TopicPartition(checkpoint.topic(), partition));
                if (reader.findRecord(offset) != null) {
                  committedPartitions.add(partition);
                }
              });
    }
    SortedMap<Integer, Long> lastSequences = new TreeMap<>();
    for (int partition : transaction.previousPositions().keySet()) {
      lastSequences.put(
          partition, requireNonNull(checkpoint.positions().get(partition)).sequence());
    }
    List<WrittenEmits> writtenEmits = new ArrayList<>(checkpoint.writtenEmits());
    writtenEmits.add(
        new WrittenEmits(
            requireNonNull(checkpoint.topicPartitionCount()), committedPartitions, lastSequences));
    SortedMap<Integer, Position> positions = new TreeMap<>(checkpoint.positions());
    positions.putAll(transaction.previousPositions());
    return new SinkCheckpoint(
        checkpoint.epoch(),
        positions,
        checkpoint.topicPartitionCount(),
        checkpoint.topic(),
        writtenEmits);
  }
}
