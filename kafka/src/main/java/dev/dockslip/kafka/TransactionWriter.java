package dev.dockslip.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dockslip.client.EmitBatch;
import dev.dockslip.client.Emitted;
import dev.dockslip.kafka.SinkCheckpoint.Position;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.AdminClient;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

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
  private final SinkSettings settings;
  private final String transactionalId;
  private final KafkaClients clients;
  private final Future<?> stopRequest;
  private final AdminClient admin;
  private final CursorTopic cursorTopic;
  private SinkCheckpoint checkpoint = SinkCheckpoint.ABSENT;
  private @Nullable KafkaProducer<byte[], byte[]> producer;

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

  private KafkaProducer<byte[], byte[]> openProducer() throws InterruptedException {
    if (cursorTopic.hasAnnouncedInstance()) {
      // Initializing would abort the successor's transaction.
      checkNotSuperseded();
    }
    if (!cursorTopic.hasCommitted()) {
      cursorTopic.announceInstance();
    }
    KafkaProducer<byte[], byte[]> newProducer = clients.createProducer(transactionalId);
    producer = newProducer;
    newProducer.initTransactions();
    CursorTopic.Contents contents = cursorTopic.readLatestContents(newProducer);
    checkNotSuperseded(contents);
    SinkCheckpoint stored = contents.checkpoint();
    if (!cursorTopic.hasCommitted()) {
      checkpoint = new SinkCheckpoint(stored.epoch() + 1, stored.positions());
    } else if (stored.epoch() < checkpoint.epoch()) {
      throw new IllegalStateException(
          "topic " + settings.cursorTopic() + " has lost the record with key " + transactionalId);
    } else {
      checkpoint = stored;
    }
    return newProducer;
  }

  private void commitBatches(
      KafkaProducer<byte[], byte[]> transaction, List<EmitBatch<byte[]>> batches)
      throws InterruptedException {
    SortedMap<Integer, Position> nextPositions = new TreeMap<>(checkpoint.positions());
    transaction.beginTransaction();
    for (EmitBatch<byte[]> batch : batches) {
      Position previous = Position.of(batch.previousCursor());
      Position next = Position.of(batch.getNextCursor());
      Position stored = nextPositions.getOrDefault(batch.partition(), previous);
      if (stored.equals(previous)) {
        for (Emitted<byte[]> emit : batch.emits()) {
          sendRecord(transaction, createRecord(emit));
        }
        nextPositions.put(batch.partition(), next);
      } else if (!stored.equals(next)) {
        throw new IllegalStateException(
            "a batch of partition %d follows sequence %d, but Kafka holds sequence %d"
                .formatted(batch.partition(), previous.sequence(), stored.sequence()));
      }
    }
    SinkCheckpoint nextCheckpoint = new SinkCheckpoint(checkpoint.epoch(), nextPositions);
    sendRecord(transaction, cursorTopic.createRecord(nextCheckpoint));
    transaction.commitTransaction();
    checkpoint = nextCheckpoint;
    cursorTopic.recordCommit();
  }

  /**
   * A send that fails later also fails the commit. One that fails at once may have blocked long.
   */
  private static void sendRecord(
      KafkaProducer<byte[], byte[]> transaction, ProducerRecord<byte[], byte[]> record)
      throws InterruptedException {
    Future<?> result = transaction.send(record);
    if (result.isDone()) {
      KafkaRequests.awaitResult(result);
    }
  }

  private ProducerRecord<byte[], byte[]> createRecord(Emitted<byte[]> emit) {
    var record = new ProducerRecord<>(settings.topic(), emit.key().getBytes(UTF_8), emit.value());
    record
        .headers()
        .add("dockslip-key-type", emit.keyType().getBytes(UTF_8))
        .add("dockslip-emit", (emit.partition() + "-" + emit.sequence()).getBytes(UTF_8));
    return record;
  }

  private void closeProducer() {
    if (producer != null) {
      producer.close(Duration.ZERO);
      producer = null;
    }
  }

  @Override
  public void close() {
    closeProducer();
    admin.close(Duration.ZERO);
  }
}
