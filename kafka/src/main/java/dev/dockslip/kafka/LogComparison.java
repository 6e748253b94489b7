package dev.dockslip.kafka;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.List;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads again the records of a topic partition that a source has read, but that no {@link
 * CommittedDigests committed digest} covers. These are about a second's, unless Kafka was restored.
 *
 * @param readDigest covers what the source has read
 * @param committedDigest its prefix that Kafka still has
 */
record LogComparison(TopicPartition partition, LogDigest readDigest, LogDigest committedDigest) {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogComparison.class);
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(500);

  static LogComparison create(
      TopicPartition partition,
      LogDigest readDigest,
      CommittedDigests.@Nullable Progress committed) {
    if (committed != null && committed.digest().startOffset() == readDigest.startOffset()) {
      return new LogComparison(partition, readDigest, committed.digest());
    }
    if (readDigest.startOffset() > 0) {
      throw new IllegalStateException(
          "the source's consumer group has no offset of %s, so either Kafka has lost records, as after a restore, and new ones may lie below the source's first offset %d, or the group has expired; to continue, run once with --skip-truncation-check"
              .formatted(partition, readDigest.startOffset()));
    }
    return new LogComparison(partition, readDigest, LogDigest.createEmpty(0));
  }

  boolean hasUncommittedRecords() {
    return committedDigest.endOffset() < readDigest.endOffset();
  }

  /**
   * The log's present digest, and whether any of the offsets that were read again has no record.
   */
  private record Rereading(LogDigest digest, boolean hasGap) {}

  /**
   * Throws {@link IllegalStateException} unless the log is known to be unchanged, or compaction can
   * explain the change and is allowed.
   *
   * @param afterPoll may throw to end the comparison
   */
  void compareRecords(
      Consumer<byte[], byte[]> consumer,
      boolean skipsDeletedRecords,
      boolean allowsCompaction,
      Runnable afterPoll) {
    LOGGER.info("Comparing {} with what was read", describeOffsets());
    consumer.assign(List.of(partition));
    if (requireNonNull(consumer.endOffsets(List.of(partition)).get(partition))
        < readDigest.endOffset()) {
      throw SourcePartition.createTruncationException(partition, readDigest.endOffset());
    }
    try {
      Rereading rereading = rereadRecords(consumer, afterPoll);
      if (rereading.digest().equals(readDigest)) {
        return;
      }
      if (!allowsCompaction || !rereading.hasGap()) {
        throw new IllegalStateException(
            describeOffsets()
                + " no longer hold what the source has read there, so Kafka has lost records, as after a restore; new records at those offsets would count as duplicates");
      }
      LOGGER.warn(
          "Cannot compare {}, from which compaction may have removed records", describeOffsets());
    } catch (OffsetOutOfRangeException exception) {
      if (!skipsDeletedRecords) {
        throw new IllegalStateException(
            describeOffsets()
                + " were deleted, and the source's consumer group does not cover them, so a restore of Kafka may have replaced them with unread records; to continue, run once with --skip-deleted-records",
            exception);
      }
      LOGGER.warn("Cannot compare {}, which Kafka has deleted", describeOffsets());
    }
  }

  private Rereading rereadRecords(Consumer<byte[], byte[]> consumer, Runnable afterPoll) {
    LogDigest digest = committedDigest;
    long recordCount = 0;
    consumer.seek(partition, digest.endOffset());
    while (consumer.position(partition) < readDigest.endOffset()) {
      for (ConsumerRecord<byte[], byte[]> record : consumer.poll(POLL_TIMEOUT)) {
        if (record.offset() < readDigest.endOffset()) {
          digest = digest.withRecord(RecordChecksum.compute(record));
          recordCount++;
        }
      }
      afterPoll.run();
    }
    return new Rereading(
        digest.extendTo(readDigest.endOffset()),
        recordCount < readDigest.endOffset() - committedDigest.endOffset());
  }

  private String describeOffsets() {
    return "offsets %d to %d of %s"
        .formatted(committedDigest.endOffset(), readDigest.endOffset() - 1, partition);
  }
}
