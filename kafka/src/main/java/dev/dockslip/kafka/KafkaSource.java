package dev.dockslip.kafka;

import static java.util.Objects.requireNonNull;

import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.DockslipException;
import dev.dockslip.client.Producer;
import dev.dockslip.client.ProducerSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.admin.AdminClient;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.LeaderNotAvailableException;
import org.apache.kafka.common.errors.NotLeaderOrFollowerException;
import org.apache.kafka.common.errors.RetriableException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Submits the committed records of one topic exactly once. All progress is stored in the cluster,
 * as the positions of named producers: for each topic partition one with its offset, one with its
 * leader epoch and one with its start offset, and one whose position is the fingerprint of the
 * topic's id. A later instance fences this one by opening the same producers, the last of these
 * first.
 */
final class KafkaSource implements Connector {
  private static final Logger LOGGER = LoggerFactory.getLogger(KafkaSource.class);
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(500);
  private static final long POSITION_UPDATE_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long FENCE_CHECK_INTERVAL_NANOS = Duration.ofSeconds(5).toNanos();
  private static final Duration FINAL_UPDATE_TIMEOUT = Duration.ofSeconds(5);

  /** Divided among the topic's partitions, down to the minimum. */
  private static final long BUFFER_BYTES = 128 << 20;

  private static final long MIN_PARTITION_BUFFER_BYTES = 256 << 10;

  /** This instance's hold on the source: the producer of the topic's fingerprint. */
  private record Claim(Producer producer, long fingerprint) {
    boolean isFirstRun() {
      return producer.getHighestPosition() == 0;
    }

    /** Fails if a later instance has started. */
    void checkCurrent() {
      producer.advancePosition(0).join();
    }

    /** Ends the source's first run, and fails if a later instance has started. */
    void storeFingerprint() {
      producer.advancePosition(fingerprint).join();
    }
  }

  private final SourceSettings settings;
  private final boolean skipsDeletedRecords;
  private final boolean skipsTruncationCheck;
  private final DockslipClient client;
  private final KafkaClients clients;
  private final CompletableFuture<Void> stopRequest;
  private final AdminClient admin;
  private final InvalidRecordPolicy invalidRecordPolicy;
  private final TopicIdReader topicIdReader;
  private KafkaConsumer<byte[], byte[]> consumer;

  /** Indexed by partition number. */
  private final List<SourcePartition> partitions = new ArrayList<>();

  KafkaSource(
      SourceSettings settings,
      boolean skipsDeletedRecords,
      DockslipClient client,
      KafkaClients clients,
      CompletableFuture<Void> stopRequest) {
    this(settings, skipsDeletedRecords, false, client, clients, stopRequest);
  }

  /**
   * {@code skipsDeletedRecords} lets the source start even if retention has passed its position,
   * and {@code skipsTruncationCheck} even if other records have replaced those before its position.
   */
  KafkaSource(
      SourceSettings settings,
      boolean skipsDeletedRecords,
      boolean skipsTruncationCheck,
      DockslipClient client,
      KafkaClients clients,
      CompletableFuture<Void> stopRequest) {
    client.checkKeyType(settings.keyType());
    this.settings = settings;
    this.skipsDeletedRecords = skipsDeletedRecords;
    this.skipsTruncationCheck = skipsTruncationCheck;
    this.client = client;
    this.clients = clients;
    this.stopRequest = stopRequest;
    admin = clients.createAdmin();
    consumer = clients.createConsumer();
    topicIdReader = clients.createTopicIdReader();
    invalidRecordPolicy = new InvalidRecordPolicy(settings, clients, admin, stopRequest);
  }

  @Override
  public void copyRecords() throws InterruptedException {
    invalidRecordPolicy.checkTopic();
    TopicDescription topic = describeTopic();
    var rollbackDetector = new RollbackDetector(openProducer("opening-count", 1, () -> {}));
    var claim =
        new Claim(
            openProducer("topic-id", 1, rollbackDetector::countOpening),
            computeFingerprint(topic.topicId()));
    rollbackDetector.recordClaimEpoch(claim.producer().getEpoch());
    if (!claim.isFirstRun()) {
      checkFingerprint(topic.topicId(), claim.producer().getHighestPosition());
    }
    boolean hasStarted = false;
    while (true) {
      try {
        addPartitions(topic, claim);
        if (!hasStarted) {
          restorePositions(claim, rollbackDetector);
          hasStarted = true;
        }
        copyUntilStopped(claim);
        return;
      } catch (CompletionException | DockslipException exception) {
        if (!ClusterRequests.hasReason(exception, DockslipException.Reason.FENCED)) {
          throw exception;
        }
        // A predecessor may open a producer between its last check of the claim and its end.
        claim.checkCurrent();
        LOGGER.warn(
            "Source {} opens its producers again: {}", settings.name(), exception.getMessage());
        partitions.clear();
        topic = describeTopic();
        checkFingerprint(topic.topicId(), claim.fingerprint());
      }
    }
  }

  private void copyUntilStopped(Claim claim) throws InterruptedException {
    LOGGER.info(
        "Source {} reads topic {} from offsets {}",
        settings.name(),
        settings.topic(),
        partitions.stream().map(SourcePartition::getNextOffset).toList());
    long updateTimeNanos = System.nanoTime();
    long checkTimeNanos = updateTimeNanos + FENCE_CHECK_INTERVAL_NANOS;
    while (!stopRequest.isDone()) {
      ConsumerRecords<byte[], byte[]> records = pollRecords(claim);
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
                  partitions.get(topicPartition.partition()).finishPoll(next));
      partitions.forEach(
          partition -> partition.reportLag(consumer.currentLag(partition.getTopicPartition())));
      if (System.nanoTime() - updateTimeNanos >= 0) {
        updateTimeNanos = System.nanoTime() + POSITION_UPDATE_INTERVAL_NANOS;
        partitions.forEach(SourcePartition::updatePosition);
      }
      if (System.nanoTime() - checkTimeNanos >= 0) {
        checkTimeNanos = System.nanoTime() + FENCE_CHECK_INTERVAL_NANOS;
        // A restore fences all producers, so one reveals it even if no record arrives.
        partitions.getFirst().checkNotFenced();
      }
    }
  }

  /** Chooses the offsets and leader epochs with which this instance starts. */
  private void restorePositions(Claim claim, RollbackDetector rollbackDetector)
      throws InterruptedException {
    if (claim.isFirstRun() || skipsDeletedRecords) {
      skipToStartOffsets(claim.isFirstRun());
      storePositions().join();
    }
    if (claim.isFirstRun()) {
      for (SourcePartition partition : partitions) {
        storeStartOffset(partition, claim);
      }
    }
    // An interrupted first run may have stored an epoch that ends before this run's start offset.
    boolean hasSkippedToEnd = claim.isFirstRun() && settings.start() == SourceSettings.Start.LATEST;
    adoptLeaderEpochs(rollbackDetector.hasUncountedOpening() || hasSkippedToEnd);
    rollbackDetector.acceptOpenings();
    // Follows the start offsets, so that from now on even position 0 is binding.
    claim.storeFingerprint();
    partitions.forEach(this::seekPartition);
  }

  /** Starts to track the partitions whose offsets were not reached by reading with an epoch. */
  private void adoptLeaderEpochs(boolean mayHaveStaleEpoch) throws InterruptedException {
    Map<TopicPartition, OffsetSpec> request = new HashMap<>();
    for (SourcePartition partition : partitions) {
      if (skipsTruncationCheck || partition.lacksLeaderEpoch(mayHaveStaleEpoch)) {
        request.put(partition.getTopicPartition(), OffsetSpec.latest());
      }
    }
    KafkaRequests.retryRequest(
            "list the offsets of topic " + settings.topic(),
            stopRequest,
            () -> KafkaRequests.awaitResult(admin.listOffsets(request).all()))
        .forEach(
            (topicPartition, end) ->
                partitions.get(topicPartition.partition()).adoptLeaderEpoch(end));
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
            });
  }

  /**
   * A consumer follows a recreated topic without notice, at its old offsets. The id is therefore
   * checked after each poll, and before the records are submitted.
   */
  private ConsumerRecords<byte[], byte[]> pollRecords(Claim claim) throws InterruptedException {
    ConsumerRecords<byte[], byte[]> records =
        KafkaRequests.retryRequest(
            "read topic " + settings.topic(),
            stopRequest,
            () -> {
              try {
                return pollLeaders(claim.fingerprint());
              } catch (RetriableException exception) {
                checkFingerprint(describeTopic().topicId(), claim.fingerprint());
                replaceConsumer();
                throw exception;
              }
            });
    TopicDescription topic = describeTopic();
    checkFingerprint(topic.topicId(), claim.fingerprint());
    if (topic.partitions().size() > partitions.size()) {
      addPartitions(topic, claim);
    }
    return records;
  }

  /**
   * Polls, and asks the leaders that have answered for the topic's id. Other brokers may be stale.
   */
  private ConsumerRecords<byte[], byte[]> pollLeaders(long fingerprint)
      throws InterruptedException {
    try {
      ConsumerRecords<byte[], byte[]> records = consumer.poll(POLL_TIMEOUT);
      checkLeaders(records.nextOffsets().keySet(), fingerprint);
      return records;
    } catch (OffsetOutOfRangeException exception) {
      checkFingerprint(describeTopic().topicId(), fingerprint);
      if (exception instanceof LogTruncationException truncation
          && truncation.divergentOffsets().isEmpty()) {
        throw new NotLeaderOrFollowerException(
            "the broker that answers for %s does not know the leader epoch that the source has read"
                .formatted(exception.partitions()),
            exception);
      }
      checkLeaders(exception.partitions(), fingerprint);
      throw describeMissingOffset(exception);
    }
  }

  private void checkLeaders(Set<TopicPartition> polledPartitions, long fingerprint) {
    if (polledPartitions.isEmpty()) {
      return;
    }
    Map<Integer, Node> leadersByPartition = new HashMap<>();
    consumer
        .partitionsFor(settings.topic())
        .forEach(info -> leadersByPartition.put(info.partition(), info.leader()));
    Set<Node> leaders = new HashSet<>();
    for (TopicPartition partition : polledPartitions) {
      Node leader = leadersByPartition.get(partition.partition());
      if (leader == null || leader.isEmpty()) {
        throw new LeaderNotAvailableException(partition + " has no leader");
      }
      leaders.add(leader);
    }
    for (Node leader : leaders) {
      checkFingerprint(topicIdReader.readTopicId(leader, settings.topic()), fingerprint);
    }
  }

  /** Discards unsubmitted records, and the connection to a broker whose metadata may be stale. */
  private void replaceConsumer() throws InterruptedException {
    consumer.close(CloseOptions.timeout(Duration.ZERO));
    consumer =
        KafkaRequests.retryRequest(
            "create a consumer of topic " + settings.topic(), stopRequest, clients::createConsumer);
    assignPartitions(0);
  }

  /**
   * Opens the producers of the new partitions. The claim is checked before each, to spare a
   * successor's producers, and after the last, so that any successor fences all of them.
   */
  private void addPartitions(TopicDescription topic, Claim claim) {
    Runnable checkClaim = claim::checkCurrent;
    int partitionCount = topic.partitions().size();
    int previousCount = partitions.size();
    for (int index = previousCount; index < partitionCount; index++) {
      var topicPartition = new TopicPartition(topic.name(), index);
      Producer producer = openProducer(Integer.toString(index), partitionCount, checkClaim);
      // Opened second, so that its epoch covers every record that a predecessor has submitted.
      Producer epochProducer = openProducer(index + "/leader-epoch", partitionCount, checkClaim);
      var partition =
          new SourcePartition(
              topicPartition,
              settings.keyType(),
              producer,
              new LeaderEpochTracker(topicPartition, epochProducer),
              invalidRecordPolicy);
      if (!claim.isFirstRun() && partition.getNextOffset() == 0) {
        restoreStartOffset(partition, producer, claim);
      }
      partitions.add(partition);
    }
    assignPartitions(previousCount);
    claim.checkCurrent();
  }

  /** Stores the next offset, plus 1, in a position that no recovery of other partitions lowers. */
  private void storeStartOffset(SourcePartition partition, Claim claim) {
    try (Producer marker = openStartOffsetProducer(partition, claim)) {
      marker.advancePosition(partition.getNextOffset() + 1).join();
    }
  }

  /** A recovery lowers the resume position to 0 if some recovered partition had no position. */
  private void restoreStartOffset(SourcePartition partition, Producer producer, Claim claim) {
    try (Producer marker = openStartOffsetProducer(partition, claim)) {
      if (marker.getHighestPosition() > 0) {
        partition.skipTo(marker.getHighestPosition() - 1);
        return;
      }
      // The topic partition was added later, or an earlier release has made the first run.
      OptionalLong offset = producer.findResumePositionOfBackup();
      if (offset.equals(OptionalLong.of(0))) {
        marker.advancePosition(1).join();
      } else if (settings.start() == SourceSettings.Start.LATEST) {
        partition.skipTo(offset.orElseThrow(() -> createUnknownStartException(partition)));
      }
    }
  }

  private IllegalStateException createUnknownStartException(SourcePartition partition) {
    return new IllegalStateException(
        "the restored partitions hold no offset of %s, and the release that first ran the source did not store where it started; set source.%s.start = earliest to send them all records from offset 0, or rename the source to continue at the topic's end"
            .formatted(partition.getTopicPartition(), settings.name()));
  }

  private Producer openStartOffsetProducer(SourcePartition partition, Claim claim) {
    String suffix = partition.getTopicPartition().partition() + "/start-offset";
    Producer marker = openProducer(suffix, 1, claim::checkCurrent);
    claim.checkCurrent();
    return marker;
  }

  private Producer openProducer(String suffix, int partitionCount, Runnable beforeAttempt) {
    ProducerSettings producerSettings =
        ProducerSettings.named(settings.getProducerPrefix() + suffix)
            .withAcknowledgement(ProducerSettings.Acknowledgement.ACCEPTED)
            .withDeliveryTimeout(ClusterRequests.OUTAGE_TIMEOUT)
            .withMaxBufferedBytes(
                Math.max(MIN_PARTITION_BUFFER_BYTES, BUFFER_BYTES / partitionCount));
    return ClusterRequests.retryRequest(
        "open producer " + producerSettings.name(),
        stopRequest,
        () -> {
          beforeAttempt.run();
          return client.openProducerAsync(producerSettings);
        });
  }

  private void assignPartitions(int firstNewIndex) {
    consumer.assign(partitions.stream().map(SourcePartition::getTopicPartition).toList());
    partitions.subList(firstNewIndex, partitions.size()).forEach(this::seekPartition);
  }

  private void seekPartition(SourcePartition partition) {
    consumer.seek(partition.getTopicPartition(), partition.getSeekPosition());
  }

  private TopicDescription describeTopic() throws InterruptedException {
    String topic = settings.topic();
    return KafkaRequests.retryRequest(
        "describe topic " + topic, stopRequest, () -> KafkaRequests.describeTopic(admin, topic));
  }

  private void checkFingerprint(Uuid topicId, long expectedFingerprint) {
    if (computeFingerprint(topicId) != expectedFingerprint) {
      throw new IllegalStateException(
          "topic %s was recreated or is in another Kafka cluster: the stored offsets do not belong to its id %s; rename the source to read it as a new topic"
              .formatted(settings.topic(), topicId));
    }
  }

  private IllegalStateException describeMissingOffset(OffsetOutOfRangeException exception) {
    Set<TopicPartition> affected =
        exception instanceof LogTruncationException truncation
            ? truncation.divergentOffsets().keySet()
            : exception.partitions();
    TopicPartition partition = affected.iterator().next();
    long offset = requireNonNull(exception.offsetOutOfRangePartitions().get(partition));
    long firstOffset = requireNonNull(consumer.beginningOffsets(List.of(partition)).get(partition));
    return offset < firstOffset
        ? new IllegalStateException(
            "offsets %d to %d of %s were deleted before the source read them; to continue without them, run once with --skip-deleted-records"
                .formatted(offset, firstOffset - 1, partition))
        : LeaderEpochTracker.createTruncationException(partition, offset);
  }

  private CompletableFuture<Void> storePositions() {
    return CompletableFuture.allOf(
        partitions.stream()
            .map(SourcePartition::storePosition)
            .toArray(CompletableFuture<?>[]::new));
  }

  /** Returns a positive number, with 62 bits of the topic's random id. */
  static long computeFingerprint(Uuid id) {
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
    topicIdReader.close();
    admin.close(Duration.ZERO);
  }
}
