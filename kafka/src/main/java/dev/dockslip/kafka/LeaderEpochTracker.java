package dev.dockslip.kafka;

import dev.dockslip.client.Producer;
import java.util.Optional;
import org.apache.kafka.common.TopicPartition;

/**
 * Ties the offsets that a source has read from one topic partition to Kafka's leader epochs.
 * Records that replace truncated ones have a later epoch, so the stored epoch reveals a truncation
 * even after the log has grown again.
 *
 * <p>The epoch is stored before any of its records is submitted, as the position of a producer
 * without inputs: {@code 2 * epoch + 2} once a record of it was read, {@code 2 * epoch + 1} if it
 * was merely current when tracking began, and 0 if it is unknown.
 */
final class LeaderEpochTracker {
  private final TopicPartition topicPartition;
  private final Producer producer;
  private long position;

  LeaderEpochTracker(TopicPartition topicPartition, Producer producer) {
    this.topicPartition = topicPartition;
    this.producer = producer;
    position = producer.getHighestPosition();
  }

  /** Returns an epoch at whose end the log held every record that the source has read. */
  Optional<Integer> getEpoch() {
    return position == 0 ? Optional.empty() : Optional.of((int) ((position - 1) / 2));
  }

  /** Takes the records that were read so far to be those of the log in {@code currentEpoch}. */
  void adoptEpoch(int currentEpoch) {
    storePosition(2L * currentEpoch + 1);
  }

  /**
   * Checks a batch that the consumer has read at {@code offset}, and stores its epoch if it is new.
   *
   * @param submittedEndOffset earlier instances have submitted no record at or above it
   * @param flush stores {@code offset} or a lower one, after all earlier records, as the position
   */
  void observeEpoch(int epoch, long offset, long submittedEndOffset, Runnable flush) {
    long nextPosition = 2L * epoch + 2;
    if (nextPosition <= position) {
      return;
    }
    if (offset >= submittedEndOffset) {
      flush.run();
      storePosition(nextPosition);
    } else if (epoch > getEpoch().orElse(epoch)) {
      throw createTruncationException(topicPartition, submittedEndOffset);
    }
  }

  /** Checks that an unread record does not come from a log that lacks the stored epoch. */
  void checkUnreadRecord(int epoch, long offset) {
    if (position % 2 == 0 && epoch < getEpoch().orElse(epoch)) {
      throw createTruncationException(topicPartition, offset);
    }
  }

  static IllegalStateException createTruncationException(TopicPartition partition, long offset) {
    return new IllegalStateException(
        "%s was truncated below the source's offset %d, so Kafka has lost records; new records at those offsets would count as duplicates"
            .formatted(partition, offset));
  }

  private void storePosition(long nextPosition) {
    if (nextPosition > Math.max(position, producer.getHighestPosition())) {
      producer.advancePosition(nextPosition).join();
    }
    position = nextPosition;
  }
}
