package dev.dockslip.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.AdminClient;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;

/** One sink's entry in partition 0 of a compacted topic. */
final class CursorTopic {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(30);

  private final TopicPartition partition;
  private final byte[] key;
  private final KafkaClients clients;
  private final AdminClient admin;

  CursorTopic(String topic, String key, KafkaClients clients, AdminClient admin) {
    partition = new TopicPartition(topic, 0);
    this.key = key.getBytes(UTF_8);
    this.clients = clients;
    this.admin = admin;
  }

  ProducerRecord<byte[], byte[]> createRecord(SinkCheckpoint checkpoint) {
    return new ProducerRecord<>(partition.topic(), partition.partition(), key, checkpoint.encode());
  }

  /**
   * Returns the latest committed checkpoint. Any sink's open transaction can hold the last stable
   * offset below it, so this waits until everything up to the high watermark is decided.
   */
  SinkCheckpoint readLatestCheckpoint() throws InterruptedException {
    return readCheckpoint(IsolationLevel.READ_UNCOMMITTED);
  }

  /** Returns a committed checkpoint, possibly an earlier one, without waiting for transactions. */
  SinkCheckpoint readStableCheckpoint() throws InterruptedException {
    return readCheckpoint(IsolationLevel.READ_COMMITTED);
  }

  private SinkCheckpoint readCheckpoint(IsolationLevel endOffsetLevel) throws InterruptedException {
    long endOffset =
        KafkaRequests.awaitResult(
                admin
                    .listOffsets(
                        Map.of(partition, OffsetSpec.latest()),
                        new ListOffsetsOptions(endOffsetLevel))
                    .partitionResult(partition))
            .offset();
    long deadlineNanos = System.nanoTime() + READ_TIMEOUT.toNanos();
    byte[] value = null;
    try (KafkaConsumer<byte[], byte[]> consumer = clients.createConsumer()) {
      consumer.assign(List.of(partition));
      consumer.seekToBeginning(List.of(partition));
      while (consumer.position(partition) < endOffset) {
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new TimeoutException(
              "%s is not committed up to offset %d after %d s"
                  .formatted(partition, endOffset, READ_TIMEOUT.toSeconds()));
        }
        for (ConsumerRecord<byte[], byte[]> record : consumer.poll(POLL_TIMEOUT)) {
          if (Arrays.equals(record.key(), key)) {
            value = record.value();
          }
        }
      }
    }
    return value == null ? SinkCheckpoint.ABSENT : SinkCheckpoint.decode(value);
  }
}
