package dev.dockslip.kafka;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeProducersOptions;
import org.apache.kafka.clients.admin.DescribeProducersResult;
import org.apache.kafka.clients.admin.ProducerState;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.LeaderNotAvailableException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.requests.MetadataResponse.PartitionMetadata;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Waits until the partitions hold the markers that end a sink's transaction. A restarting broker
 * can log a transaction as complete without writing them. The producer's next marker would then
 * decide those records, in each partition separately, so no transaction may begin before that.
 *
 * <p>Each request names its broker. The admin client would otherwise keep asking a former leader
 * that is cut off from Kafka's controller, whose log lacks the later records and markers.
 */
final class TransactionMarkers {
  private static final Logger LOGGER = LoggerFactory.getLogger(TransactionMarkers.class);
  private static final Duration MARKER_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration MIN_POLL_INTERVAL = Duration.ofMillis(1);

  /** The poll interval is this fraction of the time that has passed. */
  private static final int POLL_INTERVAL_DIVISOR = 4;

  /**
   * The leaders of the highest known epochs.
   *
   * @param unconfirmedPartitions have an in-sync replica that has not answered. Kafka elects among
   *     those, so that broker may be a later leader
   */
  private record Leaders(
      Map<TopicPartition, Integer> leaderIds, Set<TopicPartition> unconfirmedPartitions) {}

  private final Admin admin;
  private final KafkaClients clients;
  private final String transactionalId;

  TransactionMarkers(Admin admin, KafkaClients clients, String transactionalId) {
    this.clients = clients;
    this.admin = admin;
    this.transactionalId = transactionalId;
  }

  /**
   * Waits for the end of the transaction whose records start at {@code firstOffsets}.
   *
   * @param leaderIds the brokers to ask, which must hold those records
   * @throws TimeoutException if the markers are late or missing
   */
  void awaitTransactionEnd(
      Map<TopicPartition, Long> firstOffsets, Map<TopicPartition, Integer> leaderIds)
      throws InterruptedException {
    Map<TopicPartition, Long> openOffsets =
        awaitMarkers(
            firstOffsets.keySet(),
            () -> leaderIds,
            (partition, state) ->
                state.currentTransactionStartOffset().getAsLong()
                    == requireNonNull(firstOffsets.get(partition)));
    if (!openOffsets.isEmpty()) {
      throw new TimeoutException("the transaction at offsets " + openOffsets + " is still open");
    }
  }

  /**
   * Returns the start offsets of an earlier transaction that is still open, although {@code
   * initTransactions} has completed the last.
   *
   * @throws TimeoutException if only brokers that may be former leaders report it
   */
  Map<TopicPartition, Long> findUnmarkedOffsets(Collection<TopicPartition> partitions)
      throws InterruptedException {
    long producerId =
        KafkaRequests.awaitResult(
                admin.describeTransactions(Set.of(transactionalId)).description(transactionalId))
            .producerId();
    BiPredicate<TopicPartition, ProducerState> selector =
        (_, state) -> state.producerId() == producerId;
    Set<TopicPartition> openPartitions =
        awaitMarkers(partitions, () -> findLatestLeaders(partitions).leaderIds(), selector)
            .keySet();
    if (openPartitions.isEmpty()) {
      return Map.of();
    }
    Leaders leaders = findLatestLeaders(openPartitions);
    Map<TopicPartition, Long> openOffsets =
        findOpenOffsets(openPartitions, leaders.leaderIds(), selector);
    if (!Collections.disjoint(openOffsets.keySet(), leaders.unconfirmedPartitions())) {
      throw new TimeoutException(
          "a transaction seems open at offsets %s, but an in-sync replica that does not answer may have replaced the leader"
              .formatted(openOffsets));
    }
    return openOffsets;
  }

  /** Returns the start offsets of the selected transactions that are open after the timeout. */
  private Map<TopicPartition, Long> awaitMarkers(
      Collection<TopicPartition> partitions,
      KafkaRequests.Attempt<Map<TopicPartition, Integer>> leaderLookup,
      BiPredicate<TopicPartition, ProducerState> selector)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    Map<TopicPartition, Long> openOffsets =
        findOpenOffsets(partitions, leaderLookup.run(), selector);
    while (!openOffsets.isEmpty()) {
      Duration elapsed = Duration.ofNanos(System.nanoTime() - startNanos);
      if (elapsed.compareTo(MARKER_TIMEOUT) >= 0) {
        break;
      }
      Thread.sleep(MIN_POLL_INTERVAL.plus(elapsed.dividedBy(POLL_INTERVAL_DIVISOR)));
      openOffsets = findOpenOffsets(openOffsets.keySet(), leaderLookup.run(), selector);
    }
    return openOffsets;
  }

  /** Asks every broker that answers, and takes each partition's leader of the highest epoch. */
  private Leaders findLatestLeaders(Collection<TopicPartition> partitions)
      throws InterruptedException {
    List<String> topics = partitions.stream().map(TopicPartition::topic).distinct().toList();
    List<PartitionMetadata> answers = new ArrayList<>();
    Set<Integer> answeringBrokerIds = new HashSet<>();
    try (MetadataReader reader = clients.createMetadataReader()) {
      for (Node broker : KafkaRequests.awaitResult(admin.describeCluster().nodes())) {
        try {
          topics.forEach(
              topic -> answers.addAll(reader.readTopic(broker, topic).partitionMetadata()));
          answeringBrokerIds.add(broker.id());
        } catch (RetriableException exception) {
          LOGGER.warn("Failed to ask broker {} for leaders: {}", broker, exception.toString());
        }
      }
    }
    answers.sort(Comparator.comparingInt(answer -> answer.leaderEpoch.orElse(-1)));
    Map<TopicPartition, Integer> leaderIds = new HashMap<>();
    Set<TopicPartition> unconfirmedPartitions = new HashSet<>();
    for (PartitionMetadata answer : answers) {
      leaderIds.compute(answer.topicPartition, (_, _) -> answer.leaderId.orElse(null));
      if (answeringBrokerIds.containsAll(answer.inSyncReplicaIds)) {
        unconfirmedPartitions.remove(answer.topicPartition);
      } else {
        unconfirmedPartitions.add(answer.topicPartition);
      }
    }
    return new Leaders(leaderIds, unconfirmedPartitions);
  }

  private Map<TopicPartition, Long> findOpenOffsets(
      Collection<TopicPartition> partitions,
      Map<TopicPartition, Integer> leaderIds,
      BiPredicate<TopicPartition, ProducerState> selector)
      throws InterruptedException {
    Map<TopicPartition, Long> openOffsets = new HashMap<>();
    try {
      for (DescribeProducersResult result : describeProducers(partitions, leaderIds)) {
        KafkaRequests.awaitResult(result.all())
            .forEach(
                (partition, producers) -> {
                  for (ProducerState state : producers.activeProducers()) {
                    if (state.currentTransactionStartOffset().isPresent()
                        && selector.test(partition, state)) {
                      openOffsets.put(partition, state.currentTransactionStartOffset().getAsLong());
                    }
                  }
                });
      }
    } catch (AuthorizationException exception) {
      throw new IllegalStateException(
          "the sink needs the Read permission for the topics of " + partitions, exception);
    }
    return openOffsets;
  }

  /** Sends one request to each leader. */
  private List<DescribeProducersResult> describeProducers(
      Collection<TopicPartition> partitions, Map<TopicPartition, Integer> leaderIds) {
    Map<Integer, List<TopicPartition>> partitionsByLeaderId = new HashMap<>();
    for (TopicPartition partition : partitions) {
      Integer leaderId = leaderIds.get(partition);
      if (leaderId == null) {
        throw new LeaderNotAvailableException(partition + " has no known leader");
      }
      partitionsByLeaderId.computeIfAbsent(leaderId, _ -> new ArrayList<>()).add(partition);
    }
    return partitionsByLeaderId.entrySet().stream()
        .map(
            entry ->
                admin.describeProducers(
                    entry.getValue(),
                    new DescribeProducersOptions()
                        .brokerId(entry.getKey())
                        .timeoutMs(Math.toIntExact(MARKER_TIMEOUT.toMillis()))))
        .toList();
  }
}
