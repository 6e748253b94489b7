package dev.dockslip.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.dockslip.client.DockslipException;
import dev.dockslip.client.Outcome;
import dev.dockslip.client.Producer;
import dev.dockslip.client.Submission;
import dev.dockslip.protocol.Limits;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.time.Instant;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.OffsetNotAvailableException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Submits the records of one topic partition through a named producer. A record's position is its
 * offset plus 1, so the producer's resume position is the next offset to read.
 *
 * <p>An offset is trusted only with its content. Each seek returns to the last record that was
 * read, which must be unchanged. The records that an earlier instance has submitted after that one
 * are submitted again, so that the cluster compares them.
 */
final class SourcePartition {
  private static final Logger LOGGER = LoggerFactory.getLogger(SourcePartition.class);
  private static final long NO_OFFSET = -1;

  private final TopicPartition topicPartition;
  private final SourceSettings settings;
  private final Producer producer;
  private final InvalidRecordPolicy invalidRecordPolicy;
  private final boolean skipsTruncationCheck;
  private final long topicFingerprint;

  /** Earlier instances have handled every record below this offset. */
  private final long resumeOffset;

  /** Earlier instances have submitted no record at or above this offset. */
  private final long submittedEndOffset;

  /** Each update follows the previous one, so that nothing is stored after a failure. */
  private CompletableFuture<Void> positionUpdate = CompletableFuture.completedFuture(null);

  private CompletableFuture<Void> fenceCheck = CompletableFuture.completedFuture(null);

  /** The outcomes of the records below {@link #comparedEndOffset} that were submitted again. */
  private CompletableFuture<Void> comparisons = CompletableFuture.completedFuture(null);

  private long comparedEndOffset;
  private long storedOffset;
  private long nextOffset;
  private long startOffset;
  private LeaderEpoch leaderEpoch;
  private @Nullable RecordChecksum lastRecord;

  /** Null until {@link #startDigest}, if the source starts or continues at an unverified offset. */
  private @Nullable LogDigest digest;

  /** The record that the consumer must return again since its last seek. */
  private @Nullable RecordChecksum expectedRecord;

  /** An offset at which an earlier instance has read another record, or none. */
  private volatile long conflictOffset = NO_OFFSET;

  /**
   * Whether the producer's next flush reports a conflict that {@link #skipsTruncationCheck} allows.
   */
  private final AtomicBoolean hasSkippedConflict = new AtomicBoolean();

  /** The timestamp of the last record that was read, and so about that of the next one. */
  private volatile long lastTimestampMillis;

  SourcePartition(
      TopicPartition topicPartition,
      SourceSettings settings,
      Producer producer,
      SourceToken token,
      InvalidRecordPolicy invalidRecordPolicy,
      boolean skipsTruncationCheck) {
    this.topicPartition = topicPartition;
    this.settings = settings;
    this.producer = producer;
    this.invalidRecordPolicy = invalidRecordPolicy;
    this.skipsTruncationCheck = skipsTruncationCheck;
    topicFingerprint = token.topicFingerprint();
    startOffset = token.startOffset();
    leaderEpoch = token.leaderEpoch();
    lastRecord = skipsTruncationCheck ? null : token.lastRecord();
    digest = skipsTruncationCheck ? null : token.digest();
    submittedEndOffset = producer.getHighestPosition();
    reportLag(OptionalLong.empty());
    resumeOffset = findResumeOffset();
    storedOffset = resumeOffset;
    nextOffset = digest == null ? resumeOffset : Math.min(resumeOffset, digest.endOffset());
  }

  /** A recovery lowers the resume position to 0 if some recovered partition had no position. */
  private long findResumeOffset() {
    if (producer.getResumePosition() > 0 || startOffset != SourceToken.UNKNOWN_OFFSET) {
      return Math.max(producer.getResumePosition(), startOffset);
    }
    OptionalLong offset = producer.findResumePositionOfBackup();
    if (offset.equals(OptionalLong.of(0))) {
      startOffset = 0;
    } else if (settings.start() == SourceSettings.Start.LATEST) {
      return offset.orElseThrow(() -> createUnknownStartException(topicPartition, settings));
    }
    return 0;
  }

  TopicPartition getTopicPartition() {
    return topicPartition;
  }

  boolean hasDigest() {
    return digest != null;
  }

  /** Without a digest, returns the one that {@link #startDigest} would start. */
  LogDigest getDigest() {
    return digest == null ? LogDigest.createEmpty(nextOffset) : digest;
  }

  CommittedDigests.Progress getProgress() {
    return new CommittedDigests.Progress(getDigest(), startOffset);
  }

  /** Must follow the commit of {@link #getDigest}, whose absence from then on shows a restore. */
  void startDigest() {
    digest = getDigest();
  }

  /** Returns the lowest offset that this instance has yet to submit, or to compare. */
  long getNextOffset() {
    return nextOffset;
  }

  /** Returns the lowest offset that no instance has passed. */
  long getUnreadOffset() {
    return Math.max(nextOffset, resumeOffset);
  }

  /**
   * Returns where the consumer must continue, with the leader epoch against which it validates that
   * offset, and expects the last record again.
   */
  OffsetAndMetadata prepareSeek() {
    expectedRecord = lastRecord;
    long offset = lastRecord == null ? nextOffset : Math.min(nextOffset, lastRecord.offset());
    return new OffsetAndMetadata(offset, leaderEpoch.findNumber(), "");
  }

  /** Returns whether the source has passed offsets without knowing their leader epoch. */
  boolean lacksLeaderEpoch(boolean mayHaveStaleEpoch) {
    return (mayHaveStaleEpoch || leaderEpoch.equals(LeaderEpoch.UNKNOWN)) && getReadEndOffset() > 0;
  }

  /** Takes the offsets that were read to belong to the log that currently has {@code end}. */
  void adoptLeaderEpoch(ListOffsetsResultInfo end) {
    if (end.offset() < getReadEndOffset()) {
      throw new IllegalStateException(
          "%s ends at offset %d, before the source's offset %d, so Kafka has lost records, unless the broker that answered is cut off from its controller; new records at those offsets would count as duplicates"
              .formatted(topicPartition, end.offset(), getReadEndOffset()));
    }
    end.leaderEpoch().ifPresent(epoch -> leaderEpoch = LeaderEpoch.ofCurrentLeader(epoch));
  }

  /**
   * Compares the last record that an earlier instance has submitted above its resume position. The
   * cluster may lack records before that one, which must not apply if Kafka has replaced them.
   */
  void checkLastSubmittedRecord(Supplier<RangeReader> readerFactory) {
    if (skipsTruncationCheck || submittedEndOffset <= resumeOffset) {
      return;
    }
    long offset = submittedEndOffset - 1;
    RangeReader reader = readerFactory.get();
    long endOffset = reader.readEndOffset();
    if (endOffset <= offset) {
      if (endOffset < resumeOffset) {
        // The first poll finds out whether the log was truncated.
        return;
      }
      throw new OffsetNotAvailableException(
          "%s ends at offset %d, before the source's offset %d: the broker is no longer its leader, or Kafka has lost records"
              .formatted(topicPartition, endOffset, submittedEndOffset));
    }
    ConsumerRecord<byte[], byte[]> record = reader.findRecord(offset);
    if (record == null) {
      return;
    }
    Submission submission;
    try {
      submission = createSubmission(record);
    } catch (IllegalArgumentException _) {
      // An invalid record has no input, and so no checksum.
      return;
    }
    if (producer.hasConflict(submission).join()) {
      throw createReplacementException(offset);
    }
  }

  private Submission createSubmission(ConsumerRecord<byte[], byte[]> record) {
    return Submission.ofBytes(
            settings.keyType(), decodeKey(record.key()), requireValue(record.value()))
        .withPosition(record.offset() + 1);
  }

  /** Sets where a first run begins. */
  void startAt(long offset) {
    digest = null;
    skipTo(offset);
    startOffset = nextOffset;
  }

  /** Passes the records that Kafka has deleted. A seek must follow. */
  void skipDeletedRecords(long firstOffset) {
    if (firstOffset > getUnreadOffset()) {
      LOGGER.warn(
          "Source {} skips the deleted offsets {} to {} of {}",
          settings.name(),
          getUnreadOffset(),
          firstOffset - 1,
          topicPartition);
    }
    if (lastRecord != null && lastRecord.offset() < firstOffset) {
      LOGGER.warn(
          "Source {} cannot compare its last record of {}, because Kafka has deleted offset {}",
          settings.name(),
          topicPartition,
          lastRecord.offset());
      lastRecord = null;
    }
    skipTo(firstOffset);
  }

  /** Submits the records of one poll. Blocks while the cluster applies backpressure. */
  void submitRecords(List<ConsumerRecord<byte[], byte[]>> records) throws InterruptedException {
    for (ConsumerRecord<byte[], byte[]> record : records) {
      checkNoConflict();
      checkExpectedRecord(record.offset(), record);
      if (record.offset() >= nextOffset) {
        submitRecord(record);
      } else if (!RecordChecksum.compute(record).equals(lastRecord)) {
        throw createReplacementException(record.offset());
      }
    }
  }

  private void submitRecord(ConsumerRecord<byte[], byte[]> record) throws InterruptedException {
    long offset = record.offset();
    awaitComparisons(offset);
    lastTimestampMillis = Math.max(0, record.timestamp());
    if (record.leaderEpoch().isPresent()) {
      int epoch = record.leaderEpoch().get();
      if (offset >= submittedEndOffset && leaderEpoch.hasRecordAfter(epoch)) {
        throw createTruncationException(topicPartition, offset);
      }
      observeEpoch(epoch, offset);
    }
    // The skipped offsets can belong to the new epoch, so they are stored only after it.
    skipTo(offset);
    Submission submission;
    try {
      submission = createSubmission(record);
    } catch (IllegalArgumentException exception) {
      if (offset >= resumeOffset) {
        invalidRecordPolicy.handleRecord(record, requireNonNull(exception.getMessage()));
      }
      passRecord(record);
      return;
    }
    CompletableFuture<Void> handling =
        producer.submit(submission).thenAccept(outcome -> handleOutcome(offset, outcome));
    long rereadEndOffset = offset < resumeOffset ? resumeOffset : submittedEndOffset;
    if (offset < rereadEndOffset) {
      comparisons = CompletableFuture.allOf(comparisons, handling);
      comparedEndOffset = rereadEndOffset;
    }
    passRecord(record);
  }

  /**
   * Updates all parts of the token together, since a new epoch stores it within a poll. A resend
   * moves neither back: a successor expects no record between the last one and the digest's end.
   */
  private void passRecord(ConsumerRecord<byte[], byte[]> record) {
    RecordChecksum checksum = RecordChecksum.compute(record);
    if (lastRecord == null || checksum.offset() > lastRecord.offset()) {
      lastRecord = checksum;
    }
    digest = getDigest().withRecord(checksum);
    nextOffset = record.offset() + 1;
  }

  /** Keeps a new record from being applied before a conflict at an earlier offset is known. */
  private void awaitComparisons(long offset) {
    if (offset >= comparedEndOffset) {
      comparisons.join();
      checkNoConflict();
    }
  }

  /** Passes the offsets before {@code next}, which follows the records of a poll. */
  void finishPoll(OffsetAndMetadata next) {
    checkExpectedRecord(next.offset() - 1, /* record= */ null);
    next.leaderEpoch().ifPresent(epoch -> observeEpoch(epoch, next.offset() - 1));
    skipTo(next.offset());
  }

  /**
   * Lowers the timers' input watermark unless {@code unreadCount} is known to be 0. Thread-safe.
   */
  void reportLag(OptionalLong unreadCount) {
    if (unreadCount.orElse(1) > 0) {
      producer.setSourceTime(Instant.ofEpochMilli(lastTimestampMillis));
    } else {
      producer.clearSourceTime();
    }
  }

  /**
   * Starts to store the next offset in the cluster, unless an update is under way. Without this,
   * the stored position of an idle partition would lag, and retention could appear to pass it.
   */
  void updatePosition() {
    if (positionUpdate.isDone()) {
      positionUpdate.join();
      if (nextOffset > storedOffset) {
        var _ = storePosition();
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

  /** Completes once every submitted record is durable, and the next offset and token are stored. */
  CompletableFuture<Void> storePosition() {
    long offset = nextOffset;
    byte[] token =
        new SourceToken(topicFingerprint, startOffset, leaderEpoch, lastRecord, digest).encode();
    storedOffset = offset;
    positionUpdate = positionUpdate.thenCompose(_ -> advancePosition(offset, token));
    return positionUpdate;
  }

  private CompletableFuture<Void> advancePosition(long offset, byte[] token) {
    return producer
        .advancePosition(offset, token)
        .exceptionallyCompose(
            failure -> {
              checkNoConflict();
              return ClusterRequests.hasReason(failure, DockslipException.Reason.CONFLICT)
                      && hasSkippedConflict.getAndSet(false)
                  ? advancePosition(offset, token)
                  : CompletableFuture.failedFuture(failure);
            });
  }

  static IllegalStateException createTruncationException(TopicPartition partition, long offset) {
    return new IllegalStateException(
        "%s was truncated below the source's offset %d, so Kafka has lost records; new records at those offsets would count as duplicates"
            .formatted(partition, offset));
  }

  static IllegalStateException createUnknownStartException(
      TopicPartition partition, SourceSettings settings) {
    return new IllegalStateException(
        "the restored partitions hold no offset of %s, and the release that first ran the source did not store where it started; set source.%s.start = earliest to send them all records from offset 0, or rename the source to continue at the topic's end"
            .formatted(partition, settings.name()));
  }

  private IllegalStateException createReplacementException(long offset) {
    return new IllegalStateException(
        "offset %d of %s no longer holds what the source has read there, so Kafka has lost records, as after a restore; new records at those offsets would count as duplicates"
            .formatted(offset, topicPartition));
  }

  /** Takes in that the consumer has reached {@code offset}, which holds {@code record} or none. */
  private void checkExpectedRecord(long offset, @Nullable ConsumerRecord<byte[], byte[]> record) {
    if (expectedRecord == null || offset < expectedRecord.offset()) {
      return;
    }
    boolean isUnchanged =
        (record != null && offset == expectedRecord.offset())
            ? RecordChecksum.compute(record).equals(expectedRecord)
            : settings.allowsCompaction();
    if (!isUnchanged) {
      throw createReplacementException(expectedRecord.offset());
    }
    expectedRecord = null;
  }

  private void checkNoConflict() {
    if (conflictOffset != NO_OFFSET) {
      throw createReplacementException(conflictOffset);
    }
  }

  /** Checks the epoch of the batch at {@code offset}, and stores it before any of its records. */
  private void observeEpoch(int epoch, long offset) {
    if (LeaderEpoch.ofRecord(epoch).code() <= leaderEpoch.code()) {
      return;
    }
    if (offset >= submittedEndOffset) {
      leaderEpoch = LeaderEpoch.ofRecord(epoch);
      storePosition().join();
    } else if (epoch > leaderEpoch.findNumber().orElse(epoch)) {
      throw createTruncationException(topicPartition, submittedEndOffset);
    }
  }

  /** Passes offsets that hold no event, such as transaction markers and aborted records. */
  private void skipTo(long offset) {
    nextOffset = Math.max(nextOffset, offset);
    if (digest != null) {
      digest = digest.extendTo(offset);
    }
  }

  private long getReadEndOffset() {
    return Math.max(getUnreadOffset(), submittedEndOffset);
  }

  private void handleOutcome(long offset, Outcome outcome) {
    if (outcome.status() == Outcome.Status.FAILED) {
      LOGGER.warn(
          "Offset {} of {} failed in its handler, and is among the cluster's dead letters",
          offset,
          topicPartition);
    } else if (outcome.status() == Outcome.Status.CONFLICT && skipsTruncationCheck) {
      hasSkippedConflict.set(true);
    } else if (outcome.status() == Outcome.Status.CONFLICT) {
      conflictOffset = offset;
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
