package dev.dockslip.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.dockslip.client.EmitBatch;
import dev.dockslip.client.Emitted;
import dev.dockslip.kafka.SinkCheckpoint.Position;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.AdminClient;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.internals.BuiltInPartitioner;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes emits and the cursors that follow them in one Kafka transaction. Not thread-safe.
 *
 * <p>{@code initTransactions} fences every earlier producer with the sink's transactional id, and
 * completes its transaction. The checkpoint that is read afterwards is therefore final, and stays
 * current for as long as this producer can commit. Any failure discards the producer, so the
 * outcome of an unanswered commit is learned in the same way.
 *
 * <p>Kafka also fences a producer whose transaction has timed out. So that a fenced instance can
 * tell that from a successor, each one announces itself before it initializes.
 */
final class TransactionWriter implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(TransactionWriter.class);

  private final SinkSettings settings;
  private final String transactionalId;
  private final KafkaClients clients;
  private final Future<?> stopRequest;
  private final AdminClient admin;
  private final CursorTopic cursorTopic;
  private SinkCheckpoint checkpoint = SinkCheckpoint.ABSENT;
  private @Nullable SinkProducer producer;

  TransactionWriter(
      SinkSettings settings, UUID clusterId, KafkaClients clients, Future<?> stopRequest) {
    this.settings = settings;
    this.clients = clients;
    this.stopRequest = stopRequest;
    transactionalId = "dockslip/" + clusterId + "/" + settings.output() + "/" + settings.name();
    admin = clients.createAdmin();
    cursorTopic = new CursorTopic(settings.cursorTopic(), transactionalId, clients);
  }

  /** Supersedes earlier instances, and returns the stored positions by partition. */
  Map<Integer, Position> claimSink() throws InterruptedException {
    KafkaRequests.retryRequest(
        "prepare the topics of sink " + settings.name(),
        stopRequest,
        () -> {
          TopicDescription topic = KafkaRequests.describeTopic(admin, settings.topic());
          new CursorTopicSetup(settings.cursorTopic(), topic, admin).prepareTopic();
          return topic;
        });
    return writeBatches(List.of());
  }

  /** Commits those of {@code batches} that are not in Kafka, and returns the stored positions. */
  Map<Integer, Position> writeBatches(List<EmitBatch<byte[]>> batches) throws InterruptedException {
    return KafkaRequests.retryRequest(
        "commit a transaction of sink " + settings.name(),
        stopRequest,
        () -> {
          try {
            commitBatches(producer != null ? producer : openProducer(), batches);
            return checkpoint.positions();
          } catch (KafkaException exception) {
            closeProducer();
            throw exception;
          }
        });
  }

  /** Throws {@link IllegalStateException} if a later instance is known to have claimed the sink. */
  void checkNotSuperseded() {
    checkNotSuperseded(cursorTopic.readStableContents());
  }

  private void checkNotSuperseded(CursorTopic.Contents contents) {
    // A successor of an earlier release does not announce itself.
    if (contents.hasLaterInstance()
        || (cursorTopic.hasCommitted() && contents.checkpoint().epoch() > checkpoint.epoch())) {
      throw new IllegalStateException(
          "superseded by a later instance with transactional id " + transactionalId);
    }
  }

  private SinkProducer openProducer() throws InterruptedException {
    if (cursorTopic.hasAnnouncedInstance()) {
      // Initializing would abort the successor's transaction.
      checkNotSuperseded();
    }
    if (!cursorTopic.hasCommitted()) {
      cursorTopic.announceInstance();
    }
    int partitionCount = KafkaRequests.describeTopic(admin, settings.topic()).partitions().size();
    List<TopicPartition> partitions = new ArrayList<>(List.of(cursorTopic.getPartition()));
    for (int index = 0; index < partitionCount; index++) {
      partitions.add(new TopicPartition(settings.topic(), index));
    }
    var newProducer =
        new SinkProducer(
            clients.createProducer(transactionalId),
            new TransactionMarkers(admin, clients, transactionalId));
    producer = newProducer;
    newProducer.initialize(partitions);
    CursorTopic.Contents contents = cursorTopic.readLatestContents(newProducer);
    checkNotSuperseded(contents);
    SinkCheckpoint stored = contents.checkpoint();
    if (!cursorTopic.hasCommitted()) {
      checkpoint =
          new SinkCheckpoint(
              stored.epoch() + 1, stored.positions(), selectPartitionCount(stored, partitionCount));
    } else if (stored.epoch() < checkpoint.epoch()) {
      throw new IllegalStateException(
          "topic " + settings.cursorTopic() + " has lost the record with key " + transactionalId);
    } else {
      checkpoint = stored;
    }
    return newProducer;
  }

  /** Another count would move keys, whose new records could be read before their old ones. */
  private int selectPartitionCount(SinkCheckpoint stored, int topicPartitionCount) {
    int count =
        requireNonNullElse(
            settings.partitionCount(),
            requireNonNullElse(stored.topicPartitionCount(), topicPartitionCount));
    if (count > topicPartitionCount) {
      throw new IllegalStateException(
          "the sink spreads its keys over %d partitions, but topic %s has %d; set sink.%s.partition-count to at most that"
              .formatted(count, settings.topic(), topicPartitionCount, settings.name()));
    }
    if (count < topicPartitionCount) {
      LOGGER.warn(
          "Sink {} writes to the first {} of the {} partitions of topic {}, to keep each key's order. To use all, stop it, let the consumers catch up, and set sink.{}.partition-count",
          settings.name(),
          count,
          topicPartitionCount,
          settings.topic(),
          settings.name());
    }
    return count;
  }

  private void commitBatches(SinkProducer transaction, List<EmitBatch<byte[]>> batches)
      throws InterruptedException {
    SortedMap<Integer, Position> nextPositions = new TreeMap<>(checkpoint.positions());
    List<ProducerRecord<byte[], byte[]>> records = new ArrayList<>();
    for (EmitBatch<byte[]> batch : batches) {
      Position previous = Position.of(batch.previousCursor());
      Position next = Position.of(batch.getNextCursor());
      Position stored = nextPositions.getOrDefault(batch.partition(), previous);
      if (stored.equals(previous)) {
        for (Emitted<byte[]> emit : batch.emits()) {
          records.add(createRecord(emit));
        }
        nextPositions.put(batch.partition(), next);
      } else if (!stored.equals(next)) {
        throw new IllegalStateException(
            "a batch of partition %d follows sequence %d, but Kafka holds sequence %d"
                .formatted(batch.partition(), previous.sequence(), stored.sequence()));
      }
    }
    SinkCheckpoint nextCheckpoint =
        new SinkCheckpoint(checkpoint.epoch(), nextPositions, checkpoint.topicPartitionCount());
    records.add(cursorTopic.createRecord(nextCheckpoint));
    transaction.commitRecords(records);
    checkpoint = nextCheckpoint;
    cursorTopic.recordCommit();
  }

  private ProducerRecord<byte[], byte[]> createRecord(Emitted<byte[]> emit) {
    byte[] key = emit.key().getBytes(UTF_8);
    int partition =
        BuiltInPartitioner.partitionForKey(key, requireNonNull(checkpoint.topicPartitionCount()));
    var record = new ProducerRecord<>(settings.topic(), partition, key, emit.value());
    record
        .headers()
        .add("dockslip-key-type", emit.keyType().getBytes(UTF_8))
        .add("dockslip-emit", (emit.partition() + "-" + emit.sequence()).getBytes(UTF_8));
    return record;
  }

  private void closeProducer() {
    if (producer != null) {
      producer.close();
      producer = null;
    }
  }

  @Override
  public void close() {
    closeProducer();
    admin.close(Duration.ZERO);
  }
}
