package dev.dockslip.kafka;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Future;
import java.util.function.Function;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.LeaderNotAvailableException;
import org.apache.kafka.common.errors.NetworkException;

/**
 * A transactional producer whose transactions cannot decide one another's records. After any
 * exception it must be replaced, which raises its epoch.
 *
 * <p>Below {@code transaction.version=2}, all transactions of a producer share one epoch, so a
 * delayed request to end one would end the next. Only a request of a closed connection can be
 * outstanding once its repeat is answered. A transaction during whose end a connection has closed
 * is therefore this producer's last. See also {@link TransactionMarkers}.
 */
final class SinkProducer implements AutoCloseable {
  private final KafkaProducer<byte[], byte[]> producer;
  private final TransactionMarkers markers;
  private final ConnectionCounter closedConnections;

  SinkProducer(KafkaProducer<byte[], byte[]> producer, TransactionMarkers markers) {
    this.producer = producer;
    this.markers = markers;
    closedConnections = ConnectionCounter.ofClosedConnections(producer.metrics());
  }

  /**
   * Fences the earlier producers, and returns the start offsets of a transaction that one has left
   * undecided in {@code partitions}. Unless they are empty, no transaction may begin.
   */
  Map<TopicPartition, Long> initialize(Collection<TopicPartition> partitions)
      throws InterruptedException {
    producer.initTransactions();
    return markers.findUnmarkedOffsets(partitions);
  }

  /** Returns once {@code records} are committed in each of their partitions. */
  void commitRecords(List<ProducerRecord<byte[], byte[]>> records) throws InterruptedException {
    commitRecords(records, _ -> List.of());
  }

  /**
   * Also commits the records that {@code cursorFactory} creates from the last offset of {@code
   * records} in each partition, and returns those offsets.
   */
  SortedMap<Integer, Long> commitRecords(
      List<ProducerRecord<byte[], byte[]>> records,
      Function<SortedMap<Integer, Long>, List<ProducerRecord<byte[], byte[]>>> cursorFactory)
      throws InterruptedException {
    producer.beginTransaction();
    List<Future<RecordMetadata>> results = sendRecords(records);
    producer.flush();
    SortedMap<Integer, Long> lastOffsets = new TreeMap<>();
    for (Future<RecordMetadata> result : results) {
      RecordMetadata metadata = KafkaRequests.awaitResult(result);
      lastOffsets.put(metadata.partition(), metadata.offset());
    }
    results.addAll(sendRecords(cursorFactory.apply(lastOffsets)));
    endTransaction(results, producer::commitTransaction);
    return lastOffsets;
  }

  /** Writes and aborts {@code record}, and returns its offset. */
  long abortRecord(ProducerRecord<byte[], byte[]> record) throws InterruptedException {
    producer.beginTransaction();
    List<Future<RecordMetadata>> results = sendRecords(List.of(record));
    long offset = KafkaRequests.awaitResult(results.getFirst()).offset();
    endTransaction(results, producer::abortTransaction);
    return offset;
  }

  private List<Future<RecordMetadata>> sendRecords(List<ProducerRecord<byte[], byte[]>> records)
      throws InterruptedException {
    List<Future<RecordMetadata>> results = new ArrayList<>(records.size());
    for (ProducerRecord<byte[], byte[]> record : records) {
      Future<RecordMetadata> result = producer.send(record);
      // A send that fails later also fails the commit. One that fails at once may have blocked
      // long.
      if (result.isDone()) {
        KafkaRequests.awaitResult(result);
      }
      results.add(result);
    }
    return results;
  }

  private void endTransaction(List<Future<RecordMetadata>> results, Runnable request)
      throws InterruptedException {
    closedConnections.pollChange();
    request.run();
    if (closedConnections.pollChange()) {
      throw new NetworkException("a connection has closed during the end of a transaction");
    }
    Map<TopicPartition, Long> firstOffsets = new HashMap<>();
    for (Future<RecordMetadata> result : results) {
      RecordMetadata metadata = KafkaRequests.awaitResult(result);
      firstOffsets.putIfAbsent(
          new TopicPartition(metadata.topic(), metadata.partition()), metadata.offset());
    }
    markers.awaitTransactionEnd(firstOffsets, readLeaderIds(firstOffsets.keySet()));
  }

  /** Returns the leader that has acknowledged this producer's last record, or a later one. */
  Node readLeader(TopicPartition partition) {
    return producer.partitionsFor(partition.topic()).stream()
        .filter(info -> info.partition() == partition.partition() && info.leader() != null)
        .map(PartitionInfo::leader)
        .findFirst()
        .orElseThrow(() -> new LeaderNotAvailableException(partition + " has no known leader"));
  }

  /** Returns the ids of such leaders, for all partitions of the topics of {@code partitions}. */
  private Map<TopicPartition, Integer> readLeaderIds(Set<TopicPartition> partitions) {
    Map<TopicPartition, Integer> leaderIds = new HashMap<>();
    for (String topic : partitions.stream().map(TopicPartition::topic).distinct().toList()) {
      for (PartitionInfo partition : producer.partitionsFor(topic)) {
        if (partition.leader() != null) {
          leaderIds.put(new TopicPartition(topic, partition.partition()), partition.leader().id());
        }
      }
    }
    return leaderIds;
  }

  @Override
  public void close() {
    producer.close(Duration.ZERO);
  }
}
