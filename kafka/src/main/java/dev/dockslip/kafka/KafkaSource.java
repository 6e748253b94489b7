package dev.dockslip.kafka;

import static java.util.Objects.requireNonNull;

import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.Producer;
import dev.dockslip.client.ProducerSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.admin.AdminClient;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Submits the committed records of one topic exactly once. All progress is stored in the cluster,
 * as the positions of named producers: one for each topic partition, and one whose position is the
 * fingerprint of the topic's id. A later instance fences this one by opening the same producers.
 */
final class KafkaSource implements Connector {
  private static final Logger LOGGER = LoggerFactory.getLogger(KafkaSource.class);
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(500);
  private static final long POSITION_UPDATE_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();
  private static final Duration DELIVERY_TIMEOUT = Duration.ofHours(12);
  private static final Duration FINAL_UPDATE_TIMEOUT = Duration.ofSeconds(5);

  /** Divided among the topic's partitions, down to the minimum. */
  private static final long BUFFER_BYTES = 128 << 20;

  private static final long MIN_PARTITION_BUFFER_BYTES = 256 << 10;

  private final SourceSettings settings;
  private final boolean skipsDeletedRecords;
  private final DockslipClient client;
  private final CompletableFuture<Void> stopRequest;
  private final AdminClient admin;
  private final KafkaConsumer<byte[], byte[]> consumer;
  private final InvalidRecordPolicy invalidRecordPolicy;

  /** Indexed by partition number. */
  private final List<SourcePartition> partitions = new ArrayList<>();

  /**
   * {@code skipsDeletedRecords} lets the source start even if retention has passed its position.
   */
  KafkaSource(
      SourceSettings settings,
      boolean skipsDeletedRecords,
      DockslipClient client,
      KafkaClients clients,
      CompletableFuture<Void> stopRequest) {
    client.checkKeyType(settings.keyType());
    this.settings = settings;
    this.skipsDeletedRecords = skipsDeletedRecords;
    this.client = client;
    this.stopRequest = stopRequest;
    admin = clients.createAdmin();
    consumer = clients.createConsumer();
    invalidRecordPolicy = new InvalidRecordPolicy(settings, clients, stopRequest);
  }

  @Override
  public void copyRecords() throws InterruptedException {
    long fingerprint = restorePositions();
    LOGGER.info(
        "Source {} reads topic {} from offsets {}",
        settings.name(),
        settings.topic(),
        partitions.stream().map(SourcePartition::getNextOffset).toList());
    long updateTimeNanos = System.nanoTime();
    while (!stopRequest.isDone()) {
      ConsumerRecords<byte[], byte[]> records = pollRecords(fingerprint);
      for (TopicPartition topicPartition : records.partitions()) {
        SourcePartition partition = partitions.get(topicPartition.partition());
        for (ConsumerRecord<byte[], byte[]> record : records.records(topicPartition)) {
          partition.submitRecord(record);
        }
      }
      records
          .nextOffsets()
          .forEach(
              (topicPartition, next) ->
                  partitions.get(topicPartition.partition()).skipTo(next.offset()));
      if (System.nanoTime() - updateTimeNanos >= 0) {
        updateTimeNanos = System.nanoTime() + POSITION_UPDATE_INTERVAL_NANOS;
        partitions.forEach(SourcePartition::updatePosition);
      }
    }
  }

  /** Fences earlier instances, positions the consumer, and returns the topic's fingerprint. */
  private long restorePositions() throws InterruptedException {
    if (settings.deadLetterTopic() != null) {
      describeTopic(settings.deadLetterTopic());
    }
    TopicDescription topic = describeTopic(settings.topic());
    try (Producer topicIdProducer =
        client.openProducer(ProducerSettings.named(settings.getProducerPrefix() + "topic-id"))) {
      boolean isFirstRun = topicIdProducer.getResumePosition() == 0;
      if (!isFirstRun) {
        checkFingerprint(topic, topicIdProducer.getResumePosition());
      }
      addPartitions(topic);
      if (isFirstRun || skipsDeletedRecords) {
        skipToStartOffsets(isFirstRun);
        storePositions().join();
      }
      // Stored after the start offsets, so that from now on even position 0 is binding.
      topicIdProducer.advancePosition(computeFingerprint(topic)).join();
    }
    return computeFingerprint(topic);
  }

  private void skipToStartOffsets(boolean isFirstRun) throws InterruptedException {
    boolean startsAtEnd = isFirstRun && settings.start() == SourceSettings.Start.LATEST;
    Set<TopicPartition> assignment = consumer.assignment();
    KafkaRequests.retryRequest(
            "list the offsets of topic " + settings.topic(),
            stopRequest,
            () ->
                startsAtEnd
                    ? consumer.endOffsets(assignment)
                    : consumer.beginningOffsets(assignment))
        .forEach(
            (topicPartition, startOffset) -> {
              SourcePartition partition = partitions.get(topicPartition.partition());
              if (!isFirstRun && startOffset > partition.getNextOffset()) {
                LOGGER.warn(
                    "Source {} skips the deleted offsets {} to {} of {}",
                    settings.name(),
                    partition.getNextOffset(),
                    startOffset - 1,
                    topicPartition);
              }
              partition.skipTo(startOffset);
              consumer.seek(topicPartition, partition.getNextOffset());
            });
  }

  /**
   * A consumer follows a recreated topic without notice, at its old offsets. The id is therefore
   * checked after each poll, and before the records are submitted.
   */
  private ConsumerRecords<byte[], byte[]> pollRecords(long fingerprint)
      throws InterruptedException {
    ConsumerRecords<byte[], byte[]> records;
    try {
      records = consumer.poll(POLL_TIMEOUT);
    } catch (OffsetOutOfRangeException exception) {
      checkFingerprint(describeTopic(settings.topic()), fingerprint);
      throw describeMissingOffset(exception);
    }
    TopicDescription topic = describeTopic(settings.topic());
    checkFingerprint(topic, fingerprint);
    if (topic.partitions().size() > partitions.size()) {
      addPartitions(topic);
    }
    return records;
  }

  private void addPartitions(TopicDescription topic) {
    int partitionCount = topic.partitions().size();
    int previousCount = partitions.size();
    for (int index = previousCount; index < partitionCount; index++) {
      ProducerSettings producerSettings =
          ProducerSettings.named(settings.getProducerPrefix() + index)
              .withAcknowledgement(ProducerSettings.Acknowledgement.ACCEPTED)
              .withDeliveryTimeout(DELIVERY_TIMEOUT)
              .withMaxBufferedBytes(
                  Math.max(MIN_PARTITION_BUFFER_BYTES, BUFFER_BYTES / partitionCount));
      partitions.add(
          new SourcePartition(
              new TopicPartition(topic.name(), index),
              settings.keyType(),
              client.openProducer(producerSettings),
              invalidRecordPolicy));
    }
    consumer.assign(partitions.stream().map(SourcePartition::getTopicPartition).toList());
    for (SourcePartition partition : partitions.subList(previousCount, partitionCount)) {
      consumer.seek(partition.getTopicPartition(), partition.getNextOffset());
    }
  }

  private TopicDescription describeTopic(String topic) throws InterruptedException {
    return KafkaRequests.retryRequest(
        "describe topic " + topic, stopRequest, () -> KafkaRequests.describeTopic(admin, topic));
  }

  private void checkFingerprint(TopicDescription topic, long expectedFingerprint) {
    if (computeFingerprint(topic) != expectedFingerprint) {
      throw new IllegalStateException(
          "topic %s was recreated or is in another Kafka cluster: the stored offsets do not belong to its id %s; rename the source to read it as a new topic"
              .formatted(topic.name(), topic.topicId()));
    }
  }

  private IllegalStateException describeMissingOffset(OffsetOutOfRangeException exception) {
    Map.Entry<TopicPartition, Long> missing =
        exception.offsetOutOfRangePartitions().entrySet().iterator().next();
    TopicPartition partition = missing.getKey();
    long offset = missing.getValue();
    long firstOffset = requireNonNull(consumer.beginningOffsets(List.of(partition)).get(partition));
    return new IllegalStateException(
        offset < firstOffset
            ? "offsets %d to %d of %s were deleted before the source read them; to continue without them, run once with --skip-deleted-records"
                .formatted(offset, firstOffset - 1, partition)
            : "%s ends before the source's offset %d, so Kafka has lost records; new records at those offsets would count as duplicates"
                .formatted(partition, offset));
  }

  private CompletableFuture<Void> storePositions() {
    return CompletableFuture.allOf(
        partitions.stream()
            .map(SourcePartition::storePosition)
            .toArray(CompletableFuture<?>[]::new));
  }

  /** Returns a positive number, with 62 bits of the topic's random id. */
  private static long computeFingerprint(TopicDescription topic) {
    Uuid id = topic.topicId();
    return ((id.getMostSignificantBits() ^ id.getLeastSignificantBits()) >>> 1) | 1;
  }

  @Override
  public void close() {
    try {
      storePositions().orTimeout(FINAL_UPDATE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS).join();
    } catch (CompletionException exception) {
      LOGGER.warn(
          "Source {} will read some records again, without applying them twice: {}",
          settings.name(),
          String.valueOf(exception.getCause()));
    }
    invalidRecordPolicy.close();
    consumer.close();
    admin.close(Duration.ZERO);
  }
}
