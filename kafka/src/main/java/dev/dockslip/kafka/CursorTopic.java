package dev.dockslip.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.dockslip.kafka.SinkCheckpoint.Position;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.UUID;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.NotLeaderOrFollowerException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * One sink's records in partition 0 of a compacted topic: its checkpoint, the announcement of the
 * instance that started last, and its <em>reset record</em>. That one replaces a checkpoint that an
 * operator has deleted. It has the partition count and, after a stop at lost emits, the positions
 * up to which the topic agrees with the cluster.
 */
final class CursorTopic {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(30);
  private static final long FIRST_WINDOW_OFFSET_COUNT = 1024;

  /** Differs from every sink's key, which starts with {@code dockslip/}. */
  private static final String BARRIER_KEY = "dockslip-barrier";

  private static final String ANNOUNCEMENT_KEY_PREFIX = "dockslip-instance/";
  private static final String RESET_KEY_PREFIX = "dockslip-reset/";

  /**
   * Bounds the search for an announcement by an instance that has committed. A successor repeats it
   * with each of its attempts, and then commits a higher epoch.
   */
  private static final long ANNOUNCEMENT_WINDOW_OFFSET_COUNT = 8 * FIRST_WINDOW_OFFSET_COUNT;

  /** What the topic holds for the sink. */
  record Contents(SinkCheckpoint checkpoint, boolean hasLaterInstance) {}

  private final TopicPartition partition;
  private final byte[] key;
  private final byte[] announcementKey;
  private final byte[] resetKey;
  private final String sinkTopic;
  private final byte[] instanceId = UUID.randomUUID().toString().getBytes(UTF_8);
  private final KafkaClients clients;

  /** The offset of this instance's latest announcement, or -1. */
  private long announcementOffset = -1;

  private boolean hasCommitted;

  CursorTopic(SinkSettings settings, String key, KafkaClients clients) {
    partition = new TopicPartition(settings.cursorTopic(), 0);
    sinkTopic = settings.topic();
    resetKey = (RESET_KEY_PREFIX + key).getBytes(UTF_8);
    this.key = key.getBytes(UTF_8);
    announcementKey = (ANNOUNCEMENT_KEY_PREFIX + key).getBytes(UTF_8);
    this.clients = clients;
  }

  /** Announces this instance outside a transaction, which a predecessor could abort. */
  void announceInstance() throws InterruptedException {
    KafkaProducer<byte[], byte[]> producer = clients.createProducer(null);
    try {
      var record =
          new ProducerRecord<>(
              partition.topic(), partition.partition(), announcementKey, instanceId);
      announcementOffset = KafkaRequests.awaitResult(producer.send(record)).offset();
    } finally {
      producer.close(Duration.ZERO);
    }
  }

  TopicPartition getPartition() {
    return partition;
  }

  void recordCommit() {
    hasCommitted = true;
  }

  /** Until it has committed, this instance has no epoch with which to compare a checkpoint's. */
  boolean hasCommitted() {
    return hasCommitted;
  }

  boolean hasAnnouncedInstance() {
    return announcementOffset >= 0;
  }

  ProducerRecord<byte[], byte[]> createRecord(SinkCheckpoint checkpoint) {
    return new ProducerRecord<>(partition.topic(), partition.partition(), key, checkpoint.encode());
  }

  ProducerRecord<byte[], byte[]> createResetRecord(
      SinkCheckpoint checkpoint, SortedMap<Integer, Position> positions) {
    return new ProducerRecord<>(
        partition.topic(),
        partition.partition(),
        resetKey,
        checkpoint.toResetRecord(positions).encode());
  }

  /**
   * Returns the latest committed checkpoint. A broker that is cut off from Kafka's controller still
   * answers reads as a leader, from an old log, but it cannot acknowledge a write. So the end of
   * the log is the offset of a barrier record, which {@code producer} writes and aborts. The read
   * waits until every sink's transaction before that record is decided.
   */
  Contents readLatestContents(SinkProducer producer) throws InterruptedException {
    var barrier =
        new ProducerRecord<>(
            partition.topic(), partition.partition(), BARRIER_KEY.getBytes(UTF_8), new byte[0]);
    long barrierOffset = producer.abortRecord(barrier);
    // A consumer that starts at a cut-off bootstrap server would never learn of the current leader.
    Node leader = producer.readLeader(partition);
    try (KafkaConsumer<byte[], byte[]> consumer =
        clients.createConsumer(Utils.formatAddress(leader.host(), leader.port()))) {
      return readContents(consumer, barrierOffset + 1);
    }
  }

  /** Returns a committed checkpoint, possibly an earlier one, without waiting for transactions. */
  Contents readStableContents() {
    try (KafkaConsumer<byte[], byte[]> consumer = clients.createConsumer()) {
      return readContents(consumer, readEndOffset(consumer));
    }
  }

  /** Like {@link #readStableContents}, without the search for an announcement or a reset record. */
  SinkCheckpoint readStableCheckpoint() {
    try (KafkaConsumer<byte[], byte[]> consumer = clients.createConsumer()) {
      consumer.assign(List.of(partition));
      return readCheckpoint(consumer, key, readFirstOffset(consumer), readEndOffset(consumer));
    }
  }

  private long readFirstOffset(KafkaConsumer<byte[], byte[]> consumer) {
    return requireNonNull(consumer.beginningOffsets(List.of(partition)).get(partition));
  }

  private long readEndOffset(KafkaConsumer<byte[], byte[]> consumer) {
    return requireNonNull(consumer.endOffsets(List.of(partition)).get(partition));
  }

  private Contents readContents(KafkaConsumer<byte[], byte[]> consumer, long endOffset) {
    consumer.assign(List.of(partition));
    long firstOffset = readFirstOffset(consumer);
    long windowStart =
        Math.max(
            Math.max(firstOffset, announcementOffset + 1),
            hasCommitted ? endOffset - ANNOUNCEMENT_WINDOW_OFFSET_COUNT : 0);
    ConsumerRecord<byte[], byte[]> announcement =
        findLastRecord(consumer, announcementKey, windowStart, endOffset);
    SinkCheckpoint checkpoint = readCheckpoint(consumer, key, firstOffset, endOffset);
    if (checkpoint.equals(SinkCheckpoint.ABSENT)) {
      SinkCheckpoint reset = readCheckpoint(consumer, resetKey, firstOffset, endOffset);
      checkpoint = sinkTopic.equals(reset.topic()) ? reset : checkpoint;
    }
    return new Contents(
        checkpoint, announcement != null && !Arrays.equals(announcement.value(), instanceId));
  }

  /**
   * Searches backwards, in windows of doubling size. Compaction leaves a day of commit markers in
   * the log, and an active sink's record is near its end.
   */
  private SinkCheckpoint readCheckpoint(
      KafkaConsumer<byte[], byte[]> consumer, byte[] recordKey, long firstOffset, long endOffset) {
    long windowEnd = endOffset;
    for (long size = FIRST_WINDOW_OFFSET_COUNT; windowEnd > firstOffset; size *= 2) {
      long windowStart = Math.max(firstOffset, windowEnd - size);
      ConsumerRecord<byte[], byte[]> record =
          findLastRecord(consumer, recordKey, windowStart, windowEnd);
      if (record != null) {
        return record.value() == null
            ? SinkCheckpoint.ABSENT
            : SinkCheckpoint.decode(record.value());
      }
      windowEnd = windowStart;
    }
    return SinkCheckpoint.ABSENT;
  }

  private @Nullable ConsumerRecord<byte[], byte[]> findLastRecord(
      KafkaConsumer<byte[], byte[]> consumer, byte[] recordKey, long startOffset, long endOffset) {
    consumer.seek(partition, startOffset);
    ConsumerRecord<byte[], byte[]> lastRecord = null;
    long offset = startOffset;
    long progressTimeNanos = System.nanoTime();
    while (offset < endOffset) {
      for (ConsumerRecord<byte[], byte[]> record : pollRecords(consumer)) {
        if (Arrays.equals(record.key(), recordKey)) {
          lastRecord = record;
        }
      }
      long nextOffset = consumer.position(partition);
      if (nextOffset > offset) {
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

  private ConsumerRecords<byte[], byte[]> pollRecords(KafkaConsumer<byte[], byte[]> consumer) {
    try {
      return consumer.poll(POLL_TIMEOUT);
    } catch (OffsetOutOfRangeException exception) {
      throw new NotLeaderOrFollowerException(
          "the broker that answers for " + partition + " lacks acknowledged offsets", exception);
    }
  }
}
