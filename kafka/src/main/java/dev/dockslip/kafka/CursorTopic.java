package dev.dockslip.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dockslip.kafka.SinkCheckpoint.Position;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.SortedMap;
import java.util.UUID;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * One sink's records in partition 0 of a compacted topic: its checkpoint, the announcement of the
 * instance that started last, and its <em>reset record</em>. That one replaces a checkpoint that an
 * operator has deleted. It has the partition count and, after a stop at lost emits, the positions
 * up to which the topic agrees with the cluster. Its <em>repair record</em> holds an {@link
 * UnfinishedTransaction}.
 */
final class CursorTopic {
  private static final long FIRST_WINDOW_OFFSET_COUNT = 1024;

  /** Differs from every sink's key, which starts with {@code dockslip/}. */
  private static final String BARRIER_KEY = "dockslip-barrier";

  private static final String ANNOUNCEMENT_KEY_PREFIX = "dockslip-instance/";
  private static final String RESET_KEY_PREFIX = "dockslip-reset/";
  private static final String REPAIR_KEY_PREFIX = "dockslip-repair/";

  /**
   * Bounds the search for an announcement by an instance that has committed. A successor repeats it
   * with each of its attempts, and then commits a higher epoch.
   */
  private static final long ANNOUNCEMENT_WINDOW_OFFSET_COUNT = 8 * FIRST_WINDOW_OFFSET_COUNT;

  /** What the topic holds for the sink. */
  record Contents(
      SinkCheckpoint checkpoint,
      boolean hasLaterInstance,
      @Nullable UnfinishedTransaction unfinishedTransaction) {}

  private final TopicPartition partition;
  private final byte[] key;
  private final byte[] announcementKey;
  private final byte[] resetKey;
  private final byte[] repairKey;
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
    repairKey = (REPAIR_KEY_PREFIX + key).getBytes(UTF_8);
    this.key = key.getBytes(UTF_8);
    announcementKey = (ANNOUNCEMENT_KEY_PREFIX + key).getBytes(UTF_8);
    this.clients = clients;
  }

  /** Announces this instance outside a transaction, which a predecessor could abort. */
  void announceInstance() throws InterruptedException {
    announcementOffset = appendRecord(announcementKey, instanceId);
  }

  /** Writes a record outside a transaction, and returns its offset. */
  private long appendRecord(byte[] recordKey, byte[] value) throws InterruptedException {
    KafkaProducer<byte[], byte[]> producer = clients.createProducer(null);
    try {
      var record = new ProducerRecord<>(partition.topic(), partition.partition(), recordKey, value);
      return KafkaRequests.awaitResult(producer.send(record)).offset();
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
      return readContents(new RangeReader(consumer, partition), barrierOffset + 1);
    }
  }

  /** Returns a committed checkpoint, possibly an earlier one, without waiting for transactions. */
  Contents readStableContents() {
    try (KafkaConsumer<byte[], byte[]> consumer = clients.createConsumer()) {
      var reader = new RangeReader(consumer, partition);
      return readContents(reader, reader.readEndOffset());
    }
  }

  /** Like {@link #readStableContents}, without the search for the sink's other records. */
  SinkCheckpoint readStableCheckpoint() {
    try (KafkaConsumer<byte[], byte[]> consumer = clients.createConsumer()) {
      var reader = new RangeReader(consumer, partition);
      return decodeCheckpoint(
          searchBackwards(reader, key, reader.readFirstOffset(), reader.readEndOffset()));
    }
  }

  /**
   * Stores the transaction that is open at {@code openOffsets} for the next instance, since its
   * abort hides its checkpoint. A transaction without a checkpoint was never committed.
   *
   * @return false if the last checkpoint is of an earlier release, and so does not identify its
   *     transaction
   */
  boolean storeUnfinishedTransaction(Map<TopicPartition, Long> openOffsets)
      throws InterruptedException {
    long endOffset = appendRecord(BARRIER_KEY.getBytes(UTF_8), new byte[0]);
    ConsumerRecord<byte[], byte[]> record;
    try (KafkaConsumer<byte[], byte[]> consumer = clients.createUncommittedConsumer()) {
      var reader = new RangeReader(consumer, partition);
      record = searchBackwards(reader, key, reader.readFirstOffset(), endOffset);
    }
    if (record == null || record.value() == null) {
      return true;
    }
    SinkCheckpoint checkpoint = decodeCheckpoint(record);
    if (checkpoint.transaction() == null) {
      return false;
    }
    var transaction = new UnfinishedTransaction(record.offset(), checkpoint);
    if (transaction.hasRecordsAt(openOffsets, partition)) {
      appendRecord(repairKey, transaction.encode());
    }
    return true;
  }

  /** Returns the record that deletes the stored {@link UnfinishedTransaction}. */
  ProducerRecord<byte[], byte[]> createRepairTombstone() {
    return new ProducerRecord<>(partition.topic(), partition.partition(), repairKey, null);
  }

  private Contents readContents(RangeReader reader, long endOffset) {
    long firstOffset = reader.readFirstOffset();
    long windowStart =
        Math.max(
            Math.max(firstOffset, announcementOffset + 1),
            hasCommitted ? endOffset - ANNOUNCEMENT_WINDOW_OFFSET_COUNT : 0);
    ConsumerRecord<byte[], byte[]> announcement =
        reader.findLastRecord(selectKey(announcementKey), windowStart, endOffset);
    ConsumerRecord<byte[], byte[]> record = searchBackwards(reader, key, firstOffset, endOffset);
    SinkCheckpoint checkpoint = decodeCheckpoint(record);
    if (checkpoint.equals(SinkCheckpoint.ABSENT)) {
      SinkCheckpoint reset =
          decodeCheckpoint(searchBackwards(reader, resetKey, firstOffset, endOffset));
      checkpoint = sinkTopic.equals(reset.topic()) ? reset : checkpoint;
    }
    return new Contents(
        checkpoint,
        announcement != null && !Arrays.equals(announcement.value(), instanceId),
        hasCommitted
            ? null
            : findUnfinishedTransaction(
                reader, record == null ? firstOffset : record.offset(), endOffset));
  }

  /** A checkpoint or its deletion at {@code checkpointOffset} supersedes earlier transactions. */
  private @Nullable UnfinishedTransaction findUnfinishedTransaction(
      RangeReader reader, long checkpointOffset, long endOffset) {
    ConsumerRecord<byte[], byte[]> record =
        searchBackwards(reader, repairKey, checkpointOffset, endOffset);
    if (record == null || record.value() == null) {
      return null;
    }
    UnfinishedTransaction transaction = UnfinishedTransaction.decode(record.value());
    return transaction.cursorOffset() >= checkpointOffset ? transaction : null;
  }

  private static SinkCheckpoint decodeCheckpoint(@Nullable ConsumerRecord<byte[], byte[]> record) {
    return record == null || record.value() == null
        ? SinkCheckpoint.ABSENT
        : SinkCheckpoint.decode(record.value());
  }

  /**
   * Searches backwards, in windows of doubling size. Compaction leaves a day of commit markers in
   * the log, and an active sink's record is near its end.
   */
  private static @Nullable ConsumerRecord<byte[], byte[]> searchBackwards(
      RangeReader reader, byte[] recordKey, long firstOffset, long endOffset) {
    long windowEnd = endOffset;
    for (long size = FIRST_WINDOW_OFFSET_COUNT; windowEnd > firstOffset; size *= 2) {
      long windowStart = Math.max(firstOffset, windowEnd - size);
      ConsumerRecord<byte[], byte[]> record =
          reader.findLastRecord(selectKey(recordKey), windowStart, windowEnd);
      if (record != null) {
        return record;
      }
      windowEnd = windowStart;
    }
    return null;
  }

  private static Predicate<ConsumerRecord<byte[], byte[]>> selectKey(byte[] recordKey) {
    return record -> Arrays.equals(record.key(), recordKey);
  }
}
