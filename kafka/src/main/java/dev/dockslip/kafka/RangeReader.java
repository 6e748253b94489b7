package dev.dockslip.kafka;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.NotLeaderOrFollowerException;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Searches acknowledged offsets of one topic partition. */
final class RangeReader {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(30);

  private final KafkaConsumer<byte[], byte[]> consumer;
  private final TopicPartition partition;

  /** Assigns {@code partition} to {@code consumer}. */
  RangeReader(KafkaConsumer<byte[], byte[]> consumer, TopicPartition partition) {
    this.consumer = consumer;
    this.partition = partition;
    consumer.assign(List.of(partition));
  }

  long readFirstOffset() {
    return requireNonNull(consumer.beginningOffsets(List.of(partition)).get(partition));
  }

  long readEndOffset() {
    return requireNonNull(consumer.endOffsets(List.of(partition)).get(partition));
  }

  /** Returns the record at {@code offset}, unless it is deleted, aborted or a marker. */
  @Nullable ConsumerRecord<byte[], byte[]> findRecord(long offset) {
    return offset < readFirstOffset()
        ? null
        : findLastRecord(record -> record.offset() == offset, offset, offset + 1);
  }

  /** Reads from {@code startOffset} to at least {@code endOffset}, and returns the last match. */
  @Nullable ConsumerRecord<byte[], byte[]> findLastRecord(
      Predicate<ConsumerRecord<byte[], byte[]>> selector, long startOffset, long endOffset) {
    consumer.seek(partition, startOffset);
    ConsumerRecord<byte[], byte[]> lastRecord = null;
    long offset = startOffset;
    long progressTimeNanos = System.nanoTime();
    while (offset < endOffset) {
      for (ConsumerRecord<byte[], byte[]> record : pollRecords()) {
        if (selector.test(record)) {
          lastRecord = record;
        }
      }
      long nextOffset = consumer.position(partition);
      if (nextOffset > offset
          || (consumer instanceof MonitoredConsumer monitored && monitored.isReceivingResponse())) {
        offset = nextOffset;
        progressTimeNanos = System.nanoTime();
      } else if (System.nanoTime() - progressTimeNanos > PROGRESS_TIMEOUT.toNanos()) {
        throw new TimeoutException(
            "%s stayed at offset %d of %d for %d s: a transaction is open, or the broker is no longer its leader"
                .formatted(partition, offset, endOffset, PROGRESS_TIMEOUT.toSeconds()));
      }
    }
    return lastRecord;
  }

  private ConsumerRecords<byte[], byte[]> pollRecords() {
    try {
      return consumer.poll(POLL_TIMEOUT);
    } catch (OffsetOutOfRangeException exception) {
      throw new NotLeaderOrFollowerException(
          "the broker that answers for " + partition + " lacks acknowledged offsets", exception);
    }
  }
}
