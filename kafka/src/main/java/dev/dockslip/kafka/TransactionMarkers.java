package dev.dockslip.kafka;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ProducerState;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.TimeoutException;

/**
 * Waits until the partitions hold the markers that end a sink's transaction. A restarting broker
 * can log a transaction as complete without writing them. The producer's next marker would then
 * decide those records, in each partition separately, so no transaction may begin before that.
 */
final class TransactionMarkers {
  private static final Duration MARKER_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration MIN_POLL_INTERVAL = Duration.ofMillis(1);

  /** The poll interval is this fraction of the time that has passed. */
  private static final int POLL_INTERVAL_DIVISOR = 4;

  private final Admin admin;
  private final String transactionalId;

  TransactionMarkers(Admin admin, String transactionalId) {
    this.admin = admin;
    this.transactionalId = transactionalId;
  }

  /**
   * Waits for the end of the transaction whose records start at {@code firstOffsets}.
   *
   * @throws TimeoutException if the markers are late or missing
   */
  void awaitTransactionEnd(Map<TopicPartition, Long> firstOffsets) throws InterruptedException {
    Map<TopicPartition, Long> openOffsets =
        awaitMarkers(
            firstOffsets.keySet(),
            (partition, state) ->
                state.currentTransactionStartOffset().getAsLong()
                    == requireNonNull(firstOffsets.get(partition)));
    if (!openOffsets.isEmpty()) {
      throw new TimeoutException("the transaction at offsets " + openOffsets + " is still open");
    }
  }

  /**
   * Checks that no earlier transaction is open, once {@code initTransactions} has completed the
   * last.
   *
   * @throws IllegalStateException if Kafka has not written its markers
   */
  void checkNoOpenTransaction(Collection<TopicPartition> partitions) throws InterruptedException {
    long producerId =
        KafkaRequests.awaitResult(
                admin.describeTransactions(Set.of(transactionalId)).description(transactionalId))
            .producerId();
    Map<TopicPartition, Long> openOffsets =
        awaitMarkers(partitions, (_, state) -> state.producerId() == producerId);
    if (!openOffsets.isEmpty()) {
      throw new IllegalStateException(
          "Kafka has completed a transaction of %s without its markers, so it is still open at offsets %s; abort it there with kafka-transactions.sh. If it is not open in the cursor topic, delete the sink's cursor too"
              .formatted(transactionalId, openOffsets));
    }
  }

  /** Returns the start offsets of the selected transactions that are open after the timeout. */
  private Map<TopicPartition, Long> awaitMarkers(
      Collection<TopicPartition> partitions, BiPredicate<TopicPartition, ProducerState> selector)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    Map<TopicPartition, Long> openOffsets = findOpenOffsets(partitions, selector);
    while (!openOffsets.isEmpty()) {
      Duration elapsed = Duration.ofNanos(System.nanoTime() - startNanos);
      if (elapsed.compareTo(MARKER_TIMEOUT) >= 0) {
        break;
      }
      Thread.sleep(MIN_POLL_INTERVAL.plus(elapsed.dividedBy(POLL_INTERVAL_DIVISOR)));
      openOffsets = findOpenOffsets(openOffsets.keySet(), selector);
    }
    return openOffsets;
  }

  private Map<TopicPartition, Long> findOpenOffsets(
      Collection<TopicPartition> partitions, BiPredicate<TopicPartition, ProducerState> selector)
      throws InterruptedException {
    Map<TopicPartition, Long> openOffsets = new HashMap<>();
    try {
      KafkaRequests.awaitResult(admin.describeProducers(partitions).all())
          .forEach(
              (partition, producers) -> {
                for (ProducerState state : producers.activeProducers()) {
                  if (state.currentTransactionStartOffset().isPresent()
                      && selector.test(partition, state)) {
                    openOffsets.put(partition, state.currentTransactionStartOffset().getAsLong());
                  }
                }
              });
    } catch (AuthorizationException exception) {
      throw new IllegalStateException(
          "the sink needs the Read permission for the topics of " + partitions, exception);
    }
    return openOffsets;
  }
}
