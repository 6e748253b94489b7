package dev.dockslip.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.dockslip.client.EmitBatch;
import dev.dockslip.client.Emitted;
import dev.dockslip.kafka.SinkCheckpoint.Position;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Future;
import java.util.function.Function;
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

  /** How many transactions in a row, each with the same single emit, may time out. */
  private static final int MAX_TIMEOUT_COUNT = 3;

  private final SinkSettings settings;
  private final String transactionalId;
  private final KafkaClients clients;
  private final Future<?> stopRequest;
  private final AdminClient admin;
  private final CursorTopic cursorTopic;
  private final Duration transactionTimeout;
  private final TransferLimit transactionLimit;
  private SinkCheckpoint checkpoint = SinkCheckpoint.ABSENT;
  private @Nullable SinkProducer producer;

  /** Whether the next transaction of {@link #writeBatches} has a reset record without positions. */
  private boolean replacesResetRecord;

  /** Whether that transaction deletes the repair record, which {@link #checkpoint} replaces. */
  private boolean deletesRepairRecord;

  /** The only emit of the last {@link #timeoutCount} transactions, which have all timed out. */
  private @Nullable Emitted<byte[]> timedOutEmit;

  private int timeoutCount;

  @FunctionalInterface
  private interface Transaction {
    void commit(SinkProducer producer) throws InterruptedException;
  }

  TransactionWriter(
      SinkSettings settings, UUID clusterId, KafkaClients clients, Future<?> stopRequest) {
    this.settings = settings;
    this.clients = clients;
    this.stopRequest = stopRequest;
    transactionalId = "dockslip/" + clusterId + "/" + settings.output() + "/" + settings.name();
    transactionTimeout = clients.getTransactionTimeout();
    transactionLimit = new TransferLimit(transactionTimeout);
    admin = clients.createAdmin();
    cursorTopic = new CursorTopic(settings, transactionalId, clients);
  }

  /** Supersedes earlier instances, and returns the stored positions by partition. */
  Map<Integer, Position> claimSink() throws InterruptedException {
    KafkaRequests.retryRequest(
        "prepare the topics of sink " + settings.name(),
        stopRequest,
        () -> {
          TopicDescription topic = KafkaRequests.describeTopic(admin, settings.topic());
          new CursorTopicSetup(settings.cursorTopic(), topic, admin).prepareTopic();
          // Before the announcement and the initialization, which stop that topic's sink.
          checkSameTopic(cursorTopic.readStableCheckpoint());
          return topic;
        });
    Map<Integer, Position> positions = writeBatches(List.of());
    // The positions of a reset record outlast restarts, until the sink writes further emits.
    replacesResetRecord = true;
    return positions;
  }

  /**
   * Commits the emits of {@code batches} that are not in Kafka, and returns the stored positions.
   * That takes several transactions if one of their size has failed.
   *
   * @throws CancellationException on a stop request, unless the next transaction commits them all
   */
  Map<Integer, Position> writeBatches(List<EmitBatch<byte[]>> batches) throws InterruptedException {
    List<EmitBatch<byte[]>> remainingBatches = new ArrayList<>(batches);
    while (true) {
      Map<Integer, Position> positions =
          runTransaction(transaction -> commitBatches(transaction, remainingBatches));
      if (remainingBatches.isEmpty()) {
        return positions;
      }
      if (stopRequest.isDone()) {
        throw new CancellationException("stopped between transactions of sink " + settings.name());
      }
    }
  }

  /** Stores the positions after which the sink continues if its checkpoint is deleted. */
  void writeResetPositions(SortedMap<Integer, Position> positions) throws InterruptedException {
    runTransaction(
        transaction ->
            transaction.commitRecords(
                List.of(cursorTopic.createResetRecord(checkpoint, positions))));
    replacesResetRecord = true;
  }

  /** Tells an operator how to delete the checkpoint. */
  String describeCursorDeletion() {
    return "write a record with key %s and a null value to partition 0 of topic %s"
        .formatted(transactionalId, settings.cursorTopic());
  }

  private Map<Integer, Position> runTransaction(Transaction transaction)
      throws InterruptedException {
    return KafkaRequests.retryRequest(
        "commit a transaction of sink " + settings.name(),
        stopRequest,
        () -> {
          try {
            transaction.commit(producer != null ? producer : openProducer());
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

  /** A drill's cluster has the id of its source, and so the same transactional ids. */
  private void checkSameTopic(SinkCheckpoint stored) {
    if (stored.topic() != null && !stored.topic().equals(settings.topic())) {
      throw new IllegalStateException(
          "the sink's cursor belongs to topic %s, which would miss the emits that are written to %s. In a drill, or to write both topics, give this sink another name. To move the sink for good, stop it, and %s"
              .formatted(stored.topic(), settings.topic(), describeCursorDeletion()));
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
    checkNoOpenTransaction(newProducer.initialize(partitions));
    CursorTopic.Contents contents = cursorTopic.readLatestContents(newProducer);
    checkNotSuperseded(contents);
    SinkCheckpoint stored = contents.checkpoint();
    checkSameTopic(stored);
    if (!cursorTopic.hasCommitted()) {
      if (contents.unfinishedTransaction() != null) {
        stored = contents.unfinishedTransaction().readRepairedCheckpoint(clients);
        checkSameTopic(stored);
        deletesRepairRecord = true;
      }
      checkpoint =
          new SinkCheckpoint(
              stored.epoch() + 1,
              stored.positions(),
              selectPartitionCount(stored, partitionCount),
              settings.topic(),
              stored.writtenEmits());
      replacesResetRecord |=
          stored.epoch() == 0
              || stored.topic() == null
              || !Objects.equals(stored.topicPartitionCount(), checkpoint.topicPartitionCount());
    } else if (stored.epoch() < checkpoint.epoch()) {
      throw new IllegalStateException(
          "topic " + settings.cursorTopic() + " has lost the record with key " + transactionalId);
    } else {
      checkpoint = stored;
    }
    return newProducer;
  }

  private void checkNoOpenTransaction(Map<TopicPartition, Long> openOffsets)
      throws InterruptedException {
    if (!openOffsets.isEmpty()) {
      boolean isRepairable = cursorTopic.storeUnfinishedTransaction(openOffsets);
      throw new IllegalStateException(
          "Kafka has completed a transaction of %s without its markers, so it is still open at offsets %s; abort it there with kafka-transactions.sh. %s"
              .formatted(
                  transactionalId,
                  openOffsets,
                  isRepairable
                      ? "Then start the sink, which writes the aborted emits again"
                      : "If it is not open in the cursor topic, delete the sink's cursor too"));
    }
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

  /** Commits the next emits of {@code remainingBatches}, and removes the complete batches. */
  private void commitBatches(SinkProducer transaction, List<EmitBatch<byte[]>> remainingBatches)
      throws InterruptedException {
    EmitSelection selection =
        EmitSelection.selectEmits(remainingBatches, checkpoint, transactionLimit.getMaxByteCount());
    Emitted<byte[]> onlyEmit = selection.emits().size() == 1 ? selection.emits().getFirst() : null;
    int previousTimeoutCount = onlyEmit != null && onlyEmit.equals(timedOutEmit) ? timeoutCount : 0;
    timedOutEmit = null;
    if (onlyEmit != null && previousTimeoutCount > 1) {
      checkEmitCanCommit(transaction, onlyEmit, previousTimeoutCount);
    }
    long startTimeNanos = System.nanoTime();
    try {
      commitEmits(transaction, selection);
    } catch (KafkaException exception) {
      if (!selection.emits().isEmpty()) {
        transactionLimit.recordFailure(selection.byteCount());
      }
      if (System.nanoTime() - startTimeNanos >= transactionTimeout.toNanos()) {
        timedOutEmit = onlyEmit;
        timeoutCount = previousTimeoutCount + 1;
      }
      throw exception;
    }
    transactionLimit.recordSuccess(
        selection.byteCount(), Duration.ofNanos(System.nanoTime() - startTimeNanos));
    remainingBatches.subList(0, selection.completeBatchCount()).clear();
  }

  /**
   * Distinguishes an emit that is too large for the link from an outage of its partition, in which
   * an empty record fails too, and the sink retries.
   */
  private void checkEmitCanCommit(
      SinkProducer transaction, Emitted<byte[]> emit, int previousTimeoutCount)
      throws InterruptedException {
    ProducerRecord<byte[], byte[]> record = createRecord(emit);
    transaction.abortRecord(
        new ProducerRecord<>(record.topic(), record.partition(), record.key(), new byte[0]));
    if (previousTimeoutCount >= MAX_TIMEOUT_COUNT) {
      throw new IllegalStateException(
          "emit %d-%d of %d bytes has timed out in %d transactions of its own, each after at least %d ms, although topic %s accepts an empty record. On a slow link, raise kafka.transaction.timeout.ms, kafka.request.timeout.ms, kafka.delivery.timeout.ms and kafka.max.block.ms"
              .formatted(
                  emit.partition(),
                  emit.sequence(),
                  emit.value().length,
                  previousTimeoutCount,
                  transactionTimeout.toMillis(),
                  settings.topic()));
    }
  }

  private void commitEmits(SinkProducer transaction, EmitSelection selection)
      throws InterruptedException {
    Function<SortedMap<Integer, Long>, SinkCheckpoint> checkpointFactory =
        lastOffsets ->
            checkpoint.advanceTo(
                selection.nextPositions(),
                new SinkCheckpoint.Transaction(selection.previousPositions(), lastOffsets));
    checkpoint =
        checkpointFactory.apply(
            transaction.commitRecords(
                selection.emits().stream().map(this::createRecord).toList(),
                checkpointFactory.andThen(this::createCursorRecords)));
    replacesResetRecord = false;
    deletesRepairRecord = false;
    cursorTopic.recordCommit();
  }

  private List<ProducerRecord<byte[], byte[]>> createCursorRecords(SinkCheckpoint nextCheckpoint) {
    List<ProducerRecord<byte[], byte[]>> records = new ArrayList<>();
    if (replacesResetRecord) {
      records.add(cursorTopic.createResetRecord(checkpoint, Collections.emptySortedMap()));
    }
    if (deletesRepairRecord) {
      records.add(cursorTopic.createRepairTombstone());
    }
    records.add(cursorTopic.createRecord(nextCheckpoint));
    return records;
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
