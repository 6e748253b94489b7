package dev.dockslip.kafka;

import static java.util.Objects.requireNonNull;

import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.DockslipException;
import dev.dockslip.client.Producer;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.kafka.CommittedDigests.Progress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.admin.AdminClient;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.LeaderNotAvailableException;
import org.apache.kafka.common.errors.NotLeaderOrFollowerException;
import org.apache.kafka.common.errors.RetriableException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Submits the committed records of one topic exactly once. All progress is stored in the cluster,
 * as the position and {@link SourceToken} of one named producer per topic partition. A later
 * instance fences this one by opening the same producers.
 *
 * <p>The producer of partition 0 is also the claim on the source. An instance opens it once, before
 * any other, and ends a first run by storing its token after all others.
 */
final class KafkaSource implements Connector {
  private static final Logger LOGGER = LoggerFactory.getLogger(KafkaSource.class);
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(500);
  private static final long POSITION_UPDATE_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long CHECK_INTERVAL_NANOS = Duration.ofSeconds(5).toNanos();
  private static final Duration FINAL_UPDATE_TIMEOUT = Duration.ofSeconds(5);

  /** Divided among the topic's partitions, down to the minimum. */
  private static final long BUFFER_BYTES = 128 << 20;

  private static final long MIN_PARTITION_BUFFER_BYTES = 256 << 10;

  /** What the cluster holds of earlier instances. */
  private enum StoredState {
    NONE,
    FORMAT_3,
    TOKENS
  }

  private final SourceSettings settings;
  private final boolean skipsDeletedRecords;
  private final boolean skipsTruncationCheck;
  private final DockslipClient client;
  private final KafkaClients clients;
  private final CompletableFuture<Void> stopRequest;
  private final AdminClient admin;
  private final InvalidRecordPolicy invalidRecordPolicy;
  private final MetadataReader metadataReader;
  private final Format3SourceState format3State;
  private final CommittedDigests committedDigests;
  private KafkaConsumer<byte[], byte[]> consumer;
  private ConnectionCounter openedConnections;
  private long topicFingerprint;

  /** Until then, closing must not store a token, which would end a first run. */
  private boolean hasStoredTokens;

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
    openedConnections = ConnectionCounter.ofOpenedConnections(consumer.metrics());
    format3State = new Format3SourceState(suffix -> openProducer(suffix, 1, () -> {}));
    metadataReader = clients.createMetadataReader();
    committedDigests =
        new CommittedDigests(
            clients.createBrokerClient(),
            admin,
            "dockslip/" + client.getPlacement().clusterId() + "/" + settings.name(),
            settings.topic());
    invalidRecordPolicy = new InvalidRecordPolicy(settings, clients, admin, stopRequest);
  }

  @Override
  public void copyRecords() throws InterruptedException {
    invalidRecordPolicy.checkTopic();
    TopicDescription topic = describeTopic();
    checkNotCompacted();
    topicFingerprint = computeFingerprint(topic.topicId());
    Producer claim = openProducer("0", topic.partitions().size(), () -> {});
    try (SourceWatermark watermark = new SourceWatermark(settings.name(), admin, claim)) {
      watermark.start();
      copyRecords(topic, claim, watermark);
    }
  }

  private void copyRecords(TopicDescription initialTopic, Producer claim, SourceWatermark watermark)
      throws InterruptedException {
    TopicDescription topic = initialTopic;
    StoredState storedState = readStoredState(claim, topic.topicId());
    boolean hasStarted = false;
    while (true) {
      try {
        addPartitions(topic, claim, hasStarted ? StoredState.TOKENS : storedState);
        if (!hasStarted) {
          restorePositions(storedState == StoredState.NONE);
          hasStarted = true;
        }
        seekPartitions();
        copyUntilStopped(claim, watermark);
        return;
      } catch (CompletionException | DockslipException exception) {
        if (!ClusterRequests.hasReason(exception, DockslipException.Reason.FENCED)) {
          throw exception;
        }
        // A predecessor may open a producer between its last check of the claim and its end.
        claim.checkNotFenced().join();
        LOGGER.warn(
            "Source {} opens its producers again: {}", settings.name(), exception.getMessage());
        committedDigests.disconnect();
        partitions.removeIf(partition -> partition.getTopicPartition().partition() > 0);
        topic = describeUnchangedTopic();
      }
    }
  }

  private StoredState readStoredState(Producer claim, Uuid topicId) {
    if (claim.findToken().isPresent()) {
      return StoredState.TOKENS;
    }
    long storedFingerprint = format3State.readFingerprint();
    if (storedFingerprint == 0) {
      return StoredState.NONE;
    }
    checkFingerprint(topicId, storedFingerprint);
    return StoredState.FORMAT_3;
  }

  private void copyUntilStopped(Producer claim, SourceWatermark watermark)
      throws InterruptedException {
    LOGGER.info(
        "Source {} reads topic {} from offsets {}",
        settings.name(),
        settings.topic(),
        partitions.stream().map(SourcePartition::getUnreadOffset).toList());
    long updateTimeNanos = System.nanoTime();
    long checkTimeNanos = updateTimeNanos + CHECK_INTERVAL_NANOS;
    while (!stopRequest.isDone()) {
      ConsumerRecords<byte[], byte[]> records = pollRecords();
      TopicDescription topic = describeUnchangedTopic();
      for (TopicPartition topicPartition : records.partitions()) {
        partitions.get(topicPartition.partition()).submitRecords(records.records(topicPartition));
      }
      records
          .nextOffsets()
          .forEach(
              (topicPartition, next) ->
                  partitions.get(topicPartition.partition()).finishPoll(next));
      partitions.forEach(
          partition -> partition.reportLag(consumer.currentLag(partition.getTopicPartition())));
      if (topic.partitions().size() > partitions.size()) {
        addPartitions(topic, claim, StoredState.TOKENS);
        seekPartitions();
      }
      watermark.recordProgress(partitions);
      if (System.nanoTime() - updateTimeNanos >= 0) {
        updateTimeNanos = System.nanoTime() + POSITION_UPDATE_INTERVAL_NANOS;
        if (!committedDigests.tryCommit(collectDigests())) {
          seekPartitions();
        }
        partitions.forEach(SourcePartition::updatePosition);
      }
      if (System.nanoTime() - checkTimeNanos >= 0) {
        checkTimeNanos = System.nanoTime() + CHECK_INTERVAL_NANOS;
        // A restore fences all producers, so one reveals it even if no record arrives.
        partitions.getFirst().checkNotFenced();
        checkNotCompacted();
      }
    }
  }

  /** Chooses and stores the offsets and leader epochs with which this instance starts. */
  private void restorePositions(boolean isFirstRun) throws InterruptedException {
    if (isFirstRun) {
      selectStartOffsets();
    }
    if (skipsDeletedRecords) {
      listOffsets(/* atEnd= */ false)
          .forEach(
              (topicPartition, offset) ->
                  partitions.get(topicPartition.partition()).skipDeletedRecords(offset));
    }
    // An interrupted first run may have stored an epoch that ends before this run's start offset.
    adoptLeaderEpochs(
        /* mayHaveStaleEpoch= */ isFirstRun && settings.start() == SourceSettings.Start.LATEST);
    commitDigests();
    checkLastSubmittedRecords();
    storePositions(partitions.subList(1, partitions.size())).join();
    partitions.getFirst().storePosition().join();
    hasStoredTokens = true;
  }

  private void checkLastSubmittedRecords() throws InterruptedException {
    KafkaRequests.retryRequest(
        "compare the last records of topic " + settings.topic(),
        stopRequest,
        () -> {
          try (KafkaConsumer<byte[], byte[]> reader = clients.createConsumer()) {
            partitions.forEach(
                partition ->
                    partition.checkLastSubmittedRecord(
                        () -> new RangeReader(reader, partition.getTopicPartition())));
          }
          return true;
        });
  }

  /**
   * A restore or a recovery can lose every trace of the first run. The consumer group still has its
   * start, and a later one would skip records whose effects are lost. Without either, the group can
   * be that of an earlier cluster with the same id.
   */
  private void selectStartOffsets() throws InterruptedException {
    boolean startsAtEnd = settings.start() == SourceSettings.Start.LATEST;
    Map<Integer, Progress> committed =
        client.getPlacement().timelineId() == 0
            ? Map.of()
            : KafkaRequests.retryRequest(
                "read the committed offsets of topic " + settings.topic(),
                stopRequest,
                committedDigests::readProgress);
    if (!committed.isEmpty()) {
      LOGGER.warn(
          "Source {} has run before, but the cluster has none of its progress, as after a restore. It starts no later than its first run",
          settings.name());
    }
    listOffsets(startsAtEnd)
        .forEach(
            (topicPartition, offset) -> {
              long startOffset = offset;
              if (!committed.isEmpty()) {
                long firstStartOffset =
                    getFirstStartOffset(topicPartition, committed.get(topicPartition.partition()));
                startOffset = startsAtEnd ? firstStartOffset : Math.min(offset, firstStartOffset);
              }
              partitions.get(topicPartition.partition()).startAt(startOffset);
            });
  }

  /** A partition that was added after the last commit has no {@code progress}. */
  private long getFirstStartOffset(TopicPartition partition, @Nullable Progress progress) {
    long offset = progress == null ? 0 : progress.startOffset();
    if (offset == SourceToken.UNKNOWN_OFFSET && settings.start() == SourceSettings.Start.LATEST) {
      throw SourcePartition.createUnknownStartException(partition, settings);
    }
    return Math.max(0, offset);
  }

  private Map<TopicPartition, Long> listOffsets(boolean atEnd) throws InterruptedException {
    Set<TopicPartition> assignment = consumer.assignment();
    return KafkaRequests.retryRequest(
        "list the offsets of topic " + settings.topic(),
        stopRequest,
        () -> atEnd ? consumer.endOffsets(assignment) : consumer.beginningOffsets(assignment));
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

  private ConsumerRecords<byte[], byte[]> pollRecords() throws InterruptedException {
    return KafkaRequests.retryRequest(
        "read topic " + settings.topic(),
        stopRequest,
        () -> {
          try {
            return pollLeaders();
          } catch (RetriableException exception) {
            describeUnchangedTopic();
            replaceConsumer();
            throw exception;
          }
        });
  }

  /**
   * Polls, and asks the leaders that have answered for the topic's id. Other brokers may be stale.
   */
  private ConsumerRecords<byte[], byte[]> pollLeaders() throws InterruptedException {
    try {
      ConsumerRecords<byte[], byte[]> records = consumer.poll(POLL_TIMEOUT);
      if (openedConnections.pollChange()) {
        // A restored broker can have other records under the same topic id, offsets and epoch.
        seekPartitions();
        return ConsumerRecords.empty();
      }
      checkLeaders(records.nextOffsets().keySet());
      return records;
    } catch (OffsetOutOfRangeException exception) {
      describeUnchangedTopic();
      if (exception instanceof LogTruncationException truncation
          && truncation.divergentOffsets().isEmpty()) {
        throw new NotLeaderOrFollowerException(
            "the broker that answers for %s does not know the leader epoch that the source has read"
                .formatted(exception.partitions()),
            exception);
      }
      checkLeaders(exception.partitions());
      skipReadOffsets(exception);
      seekPartitions();
      return ConsumerRecords.empty();
    }
  }

  private void checkLeaders(Set<TopicPartition> polledPartitions) {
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
      checkFingerprint(
          metadataReader.readTopic(leader, settings.topic()).topicId(), topicFingerprint);
    }
  }

  /** Discards unsubmitted records, and the connection to a broker whose metadata may be stale. */
  private void replaceConsumer() throws InterruptedException {
    consumer.close(CloseOptions.timeout(Duration.ZERO));
    consumer =
        KafkaRequests.retryRequest(
            "create a consumer of topic " + settings.topic(), stopRequest, clients::createConsumer);
    openedConnections = ConnectionCounter.ofOpenedConnections(consumer.metrics());
    assignPartitions();
    seekPartitions();
  }

  /**
   * Opens the producers of the new partitions. The claim is checked before each, to spare a
   * successor's producers, and after the last, so that any successor fences all of them.
   */
  private void addPartitions(TopicDescription topic, Producer claim, StoredState storedState) {
    Runnable checkClaim = () -> claim.checkNotFenced().join();
    int partitionCount = topic.partitions().size();
    for (int index = partitions.size(); index < partitionCount; index++) {
      Producer producer =
          index == 0 ? claim : openProducer(Integer.toString(index), partitionCount, checkClaim);
      SourceToken token = producer.findToken().map(SourceToken::decode).orElse(null);
      if (token == null) {
        token =
            storedState == StoredState.FORMAT_3
                ? format3State.readToken(index, topicFingerprint)
                : SourceToken.createInitial(topicFingerprint);
      }
      checkFingerprint(topic.topicId(), token.topicFingerprint());
      partitions.add(
          new SourcePartition(
              new TopicPartition(topic.name(), index),
              settings,
              producer,
              token,
              invalidRecordPolicy,
              skipsTruncationCheck));
    }
    assignPartitions();
    checkClaim.run();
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

  private void assignPartitions() {
    consumer.assign(partitions.stream().map(SourcePartition::getTopicPartition).toList());
  }

  /** Discards the unsubmitted records, and compares the log if Kafka may have been restored. */
  private void seekPartitions() throws InterruptedException {
    commitDigests();
    partitions.forEach(
        partition -> consumer.seek(partition.getTopicPartition(), partition.prepareSeek()));
  }

  private void commitDigests() throws InterruptedException {
    if (!committedDigests.tryCommit(collectDigests())) {
      KafkaRequests.retryRequest(
          "commit the offsets of topic " + settings.topic(),
          stopRequest,
          () -> {
            committedDigests.connect(this::compareLogs);
            committedDigests.commit(collectDigests());
            return true;
          });
    }
    partitions.forEach(SourcePartition::startDigest);
  }

  private Map<Integer, Progress> collectDigests() {
    Map<Integer, Progress> digests = new HashMap<>();
    partitions.forEach(
        partition ->
            digests.put(partition.getTopicPartition().partition(), partition.getProgress()));
    return digests;
  }

  private void compareLogs(Map<Integer, Progress> committed, Runnable keepAlive)
      throws InterruptedException {
    describeUnchangedTopic();
    List<LogComparison> comparisons =
        partitions.stream()
            .filter(SourcePartition::hasDigest)
            .map(
                partition ->
                    LogComparison.create(
                        partition.getTopicPartition(),
                        partition.getDigest(),
                        committed.get(partition.getTopicPartition().partition())))
            .filter(LogComparison::hasUncommittedRecords)
            .toList();
    if (!comparisons.isEmpty()) {
      Runnable afterPoll =
          () -> {
            if (stopRequest.isDone()) {
              throw new CancellationException("stopped while comparing topic " + settings.topic());
            }
            keepAlive.run();
          };
      try (KafkaConsumer<byte[], byte[]> reader = clients.createConsumer()) {
        comparisons.forEach(
            comparison ->
                comparison.compareRecords(
                    reader, skipsDeletedRecords, settings.allowsCompaction(), afterPoll));
      }
    }
  }

  /** Compaction leaves no trace of the unread records that it removes. */
  private void checkNotCompacted() throws InterruptedException {
    if (settings.allowsCompaction()) {
      return;
    }
    String policy =
        KafkaRequests.retryRequest(
                "read the settings of topic " + settings.topic(),
                stopRequest,
                () -> {
                  describeTopic();
                  return KafkaRequests.readTopicConfig(admin, settings.topic());
                })
            .get(TopicConfig.CLEANUP_POLICY_CONFIG)
            .value();
    if (policy.contains(TopicConfig.CLEANUP_POLICY_COMPACT)) {
      throw new IllegalStateException(
          "topic %s has cleanup.policy=%s, so Kafka can remove records before the source reads them; set source.%s.allow-compaction = true if only the latest record of each key matters"
              .formatted(settings.topic(), policy, settings.name()));
    }
  }

  /**
   * A consumer follows a recreated topic without notice, at its old offsets. The id is therefore
   * checked after each poll, and before the records are submitted.
   */
  private TopicDescription describeUnchangedTopic() throws InterruptedException {
    TopicDescription topic = describeTopic();
    checkFingerprint(topic.topicId(), topicFingerprint);
    return topic;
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

  /** Continues if Kafka has deleted only records that the source has read, and throws otherwise. */
  private void skipReadOffsets(OffsetOutOfRangeException exception) {
    Set<TopicPartition> affected =
        exception instanceof LogTruncationException truncation
            ? truncation.divergentOffsets().keySet()
            : exception.partitions();
    TopicPartition topicPartition = affected.iterator().next();
    SourcePartition partition = partitions.get(topicPartition.partition());
    long offset = requireNonNull(exception.offsetOutOfRangePartitions().get(topicPartition));
    long firstOffset =
        requireNonNull(consumer.beginningOffsets(List.of(topicPartition)).get(topicPartition));
    if (offset >= firstOffset) {
      throw SourcePartition.createTruncationException(topicPartition, partition.getUnreadOffset());
    }
    if (firstOffset > partition.getNextOffset()) {
      throw new IllegalStateException(
          "offsets %d to %d of %s were deleted before the source read or compared them; to continue without them, run once with --skip-deleted-records"
              .formatted(partition.getNextOffset(), firstOffset - 1, topicPartition));
    }
    partition.skipDeletedRecords(firstOffset);
  }

  private static CompletableFuture<Void> storePositions(List<SourcePartition> partitions) {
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
      var _ = committedDigests.tryCommit(collectDigests());
      storePositions(hasStoredTokens ? partitions : List.of())
          .orTimeout(FINAL_UPDATE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
          .join();
    } catch (CompletionException exception) {
      LOGGER.warn(
          "Source {} will read some records again, without applying them twice: {}",
          settings.name(),
          String.valueOf(exception.getCause()));
    }
    invalidRecordPolicy.close();
    consumer.close();
    metadataReader.close();
    committedDigests.close();
    admin.close(Duration.ZERO);
  }
}
