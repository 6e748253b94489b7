package dev.dockslip.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.dockslip.client.Outcome;
import dev.dockslip.client.Producer;
import dev.dockslip.client.Submission;
import dev.dockslip.protocol.Limits;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.time.Instant;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Submits the records of one topic partition through a named producer. A record's position is its
 * offset plus 1, so the producer's resume position is the next offset to read.
 */
final class SourcePartition {
  private static final Logger LOGGER = LoggerFactory.getLogger(SourcePartition.class);

  private final TopicPartition topicPartition;
  private final String keyType;
  private final Producer producer;
  private final LeaderEpochTracker epochTracker;
  private final InvalidRecordPolicy invalidRecordPolicy;

  /** Earlier instances have submitted no record at or above this offset. */
  private final long submittedEndOffset;

  private CompletableFuture<Void> positionUpdate = CompletableFuture.completedFuture(null);
  private CompletableFuture<Void> fenceCheck = CompletableFuture.completedFuture(null);
  private long storedOffset;
  private long nextOffset;

  /** The timestamp of the last record that was read, and so about that of the next one. */
  private long lastTimestampMillis;

  SourcePartition(
      TopicPartition topicPartition,
      String keyType,
      Producer producer,
      LeaderEpochTracker epochTracker,
      InvalidRecordPolicy invalidRecordPolicy) {
    this.topicPartition = topicPartition;
    this.keyType = keyType;
    this.producer = producer;
    this.epochTracker = epochTracker;
    this.invalidRecordPolicy = invalidRecordPolicy;
    submittedEndOffset = producer.getHighestPosition();
    storedOffset = producer.getResumePosition();
    nextOffset = storedOffset;
    reportLag(OptionalLong.empty());
  }

  TopicPartition getTopicPartition() {
    return topicPartition;
  }

  long getNextOffset() {
    return nextOffset;
  }

  /** Returns the next offset, with the leader epoch against which the consumer validates it. */
  OffsetAndMetadata getSeekPosition() {
    return new OffsetAndMetadata(nextOffset, epochTracker.getEpoch(), "");
  }

  /** Returns whether the source has passed offsets without knowing their leader epoch. */
  boolean lacksLeaderEpoch(boolean mayHaveStaleEpoch) {
    return (mayHaveStaleEpoch || epochTracker.getEpoch().isEmpty()) && getReadEndOffset() > 0;
  }

  /** Takes the offsets that were read to belong to the log that currently has {@code end}. */
  void adoptLeaderEpoch(ListOffsetsResultInfo end) {
    if (end.offset() < getReadEndOffset()) {
      throw new IllegalStateException(
          "%s ends at offset %d, before the source's offset %d, so Kafka has lost records, unless the broker that answered is cut off from its controller; new records at those offsets would count as duplicates"
              .formatted(topicPartition, end.offset(), getReadEndOffset()));
    }
    end.leaderEpoch().ifPresent(epochTracker::adoptEpoch);
  }

  /** Blocks while the cluster applies backpressure. */
  void submitRecord(ConsumerRecord<byte[], byte[]> record) throws InterruptedException {
    long offset = record.offset();
    lastTimestampMillis = Math.max(0, record.timestamp());
    if (record.leaderEpoch().isPresent()) {
      int epoch = record.leaderEpoch().get();
      if (offset >= submittedEndOffset) {
        epochTracker.checkUnreadRecord(epoch, offset);
      }
      observeEpoch(epoch, offset);
    }
    // The skipped offsets can belong to the new epoch, so they are stored only after it.
    skipTo(offset);
    Submission submission;
    try {
      submission =
          Submission.ofBytes(keyType, decodeKey(record.key()), requireValue(record.value()));
    } catch (IllegalArgumentException exception) {
      invalidRecordPolicy.handleRecord(record, requireNonNull(exception.getMessage()));
      skipTo(offset + 1);
      return;
    }
    var _ =
        producer
            .submit(submission.withPosition(offset + 1))
            .thenAccept(outcome -> logFailure(offset, outcome));
    nextOffset = offset + 1;
  }

  /** Passes the offsets before {@code next}, which follows the records of a poll. */
  void finishPoll(OffsetAndMetadata next) {
    next.leaderEpoch().ifPresent(epoch -> observeEpoch(epoch, next.offset() - 1));
    skipTo(next.offset());
  }

  /** Lowers the timers' input watermark unless {@code unreadCount} is known to be 0. */
  void reportLag(OptionalLong unreadCount) {
    if (unreadCount.orElse(1) > 0) {
      producer.setSourceTime(Instant.ofEpochMilli(lastTimestampMillis));
    } else {
      producer.clearSourceTime();
    }
  }

  /** Passes offsets that hold no event, such as transaction markers and aborted records. */
  void skipTo(long offset) {
    nextOffset = Math.max(nextOffset, offset);
  }

  /**
   * Starts to store the next offset in the cluster, unless an update is under way. Without this,
   * the stored position of an idle partition would lag, and retention could appear to pass it.
   */
  void updatePosition() {
    if (positionUpdate.isDone()) {
      positionUpdate.join();
      if (nextOffset > storedOffset) {
        storedOffset = nextOffset;
        positionUpdate = producer.advancePosition(nextOffset);
      }
    }
  }

  /** Throws the failure of the previous check, and starts the next one unless that is under way. */
  void checkNotFenced() {
    if (fenceCheck.isDone()) {
      fenceCheck.join();
      fenceCheck = producer.checkNotFenced();
    }
  }

  /** Completes once every submitted record is durable, and the next offset is stored. */
  CompletableFuture<Void> storePosition() {
    return producer.advancePosition(nextOffset);
  }

  private void observeEpoch(int epoch, long offset) {
    epochTracker.observeEpoch(epoch, offset, submittedEndOffset, () -> storePosition().join());
  }

  private long getReadEndOffset() {
    return Math.max(nextOffset, submittedEndOffset);
  }

  private void logFailure(long offset, Outcome outcome) {
    if (outcome.status() == Outcome.Status.FAILED) {
      LOGGER.warn(
          "Offset {} of {} failed in its handler, and is among the cluster's dead letters",
          offset,
          topicPartition);
    }
  }

  private static String decodeKey(byte @Nullable [] bytes) {
    if (bytes == null) {
      throw new IllegalArgumentException("key is null");
    }
    try {
      String key = UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
      Limits.checkKey("key", key);
      return key;
    } catch (CharacterCodingException _) {
      throw new IllegalArgumentException("key is not UTF-8");
    }
  }

  private static byte[] requireValue(byte @Nullable [] value) {
    if (value == null) {
      throw new IllegalArgumentException("value is null (a tombstone)");
    }
    return value;
  }
}
