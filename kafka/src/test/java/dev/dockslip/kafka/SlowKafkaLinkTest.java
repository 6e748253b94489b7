package dev.dockslip.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.client.Cursor;
import dev.dockslip.client.EmitBatch;
import dev.dockslip.client.Emitted;
import dev.dockslip.kafka.SinkCheckpoint.Position;
import dev.dockslip.testsupport.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(KafkaFixture.Resolver.class)
@Timeout(120)
class SlowKafkaLinkTest {
  private static final long HISTORY_ID = Long.MAX_VALUE;
  private static final int VALUE_BYTES = 1000;

  private final KafkaFixture fixture;
  private final UUID clusterId = UUID.randomUUID();
  private final String topic = "slow-" + clusterId;

  /** A transaction times out once its values in the topic exceed this. */
  private long linkCapacityBytes = Long.MAX_VALUE;

  /** How many further records the topic refuses, whatever their size. */
  private int outageRecordCount;

  /** How many further commits take effect, but fail for the writer. */
  private int unansweredCommitCount;

  SlowKafkaLinkTest(KafkaFixture fixture) throws InterruptedException {
    this.fixture = fixture;
    fixture.broker.createTopic(topic, 1);
  }

  @Test
  void sinkSplitsATransactionThatTimesOut() throws InterruptedException {
    List<EmitBatch<byte[]>> batches = List.of(createBatch(0, 10), createBatch(1, 10));
    List<String> expected =
        batches.stream()
            .flatMap(batch -> batch.emits().stream())
            .map(emit -> new String(emit.value(), UTF_8))
            .toList();
    try (TransactionWriter writer = createWriter()) {
      writer.claimSink();
      linkCapacityBytes = 7 * VALUE_BYTES;
      // The first commit ends within a batch.
      unansweredCommitCount = 1;

      assertThat(writer.writeBatches(batches))
          .isEqualTo(Map.of(0, new Position(10, HISTORY_ID), 1, new Position(10, HISTORY_ID)));
    }
    assertThat(fixture.readValuesUntil(topic, expected.getLast())).isEqualTo(expected);
  }

  @Test
  void sinkStopsAtAnEmitThatAlwaysTimesOut() throws InterruptedException {
    try (TransactionWriter writer = createWriter()) {
      writer.claimSink();
      linkCapacityBytes = VALUE_BYTES - 1;

      assertThatThrownBy(() -> writer.writeBatches(List.of(createBatch(0, 2))))
          .hasMessageContainingAll("emit 0-1 of 1000 bytes", "kafka.transaction.timeout.ms");
    }
  }

  @Test
  void sinkRetriesThroughAnOutageOfOnlyItsTopic() throws InterruptedException {
    try (TransactionWriter writer = createWriter()) {
      writer.claimSink();
      outageRecordCount = 5;

      writer.writeBatches(List.of(createBatch(0, 1)));
    }
    assertThat(fixture.readValuesUntil(topic, createValue(0, 1)))
        .containsExactly(createValue(0, 1));
  }

  /** A small socket buffer and rare polls limit the rate, so that the response takes over 2 s. */
  @Test
  void consumerReadsAResponseThatOutlastsItsRequestTimeout() throws InterruptedException {
    byte[] value = new byte[500_000];
    new SplittableRandom(1).nextBytes(value);
    try (var producer = fixture.broker.getClients().createProducer(null)) {
      KafkaRequests.awaitResult(producer.send(new ProducerRecord<>(topic, value)));
    }
    var clients =
        new KafkaClients(
            Map.of(
                "bootstrap.servers", fixture.broker.getAddress(),
                "receive.buffer.bytes", "4096",
                "request.timeout.ms", "2000"));

    byte[] readValue =
        KafkaRequests.retryRequest(
            "read topic " + topic, new CompletableFuture<>(), () -> readFirstValue(clients));

    assertThat(readValue).isEqualTo(value);
  }

  private byte[] readFirstValue(KafkaClients clients) throws InterruptedException {
    try (var consumer = clients.createConsumer()) {
      var partition = new TopicPartition(topic, 0);
      consumer.assign(List.of(partition));
      consumer.seek(partition, 0);
      ConsumerRecords<byte[], byte[]> records = ConsumerRecords.empty();
      while (records.isEmpty()) {
        Thread.sleep(50);
        records = consumer.poll(Duration.ZERO);
      }
      return records.iterator().next().value();
    }
  }

  @Test
  @ExpectedFailure(
      bugs = "CONN6-F3",
      type = CancellationException.class,
      message = "stopped while trying to write to topic")
  void sourceCopiesADeadLetterThatAlwaysTimesOutAsAWhole() throws InterruptedException {
    var stopRequest = new CompletableFuture<Void>();
    var timeoutCount = new AtomicInteger();
    var clients =
        new KafkaClients(Map.of("bootstrap.servers", fixture.broker.getAddress())) {
          @Override
          public KafkaProducer<byte[], byte[]> createProducer(String transactionalId) {
            return new KafkaProducer<>(
                Map.of("bootstrap.servers", fixture.broker.getAddress()),
                new ByteArraySerializer(),
                new ByteArraySerializer()) {
              @Override
              public Future<RecordMetadata> send(ProducerRecord<byte[], byte[]> record) {
                if (record.value() == null || record.value().length < VALUE_BYTES) {
                  return super.send(record);
                }
                if (timeoutCount.incrementAndGet() == 8) {
                  stopRequest.complete(null);
                }
                throw new TimeoutException("the record is too large for the link");
              }
            };
          }
        };
    var settings =
        new SourceSettings("name", "events", "type", SourceSettings.Start.EARLIEST, topic);
    try (var policy = new InvalidRecordPolicy(settings, clients, fixture.admin, stopRequest)) {
      policy.handleRecord(
          new ConsumerRecord<>("events", 0, 0, null, new byte[VALUE_BYTES]), "the key is null");
    }
  }

  @Test
  void limitFollowsTheRateOfTheLink() {
    var limit = new TransferLimit(Duration.ofSeconds(40));
    limit.recordSuccess(100, Duration.ofSeconds(1));
    assertThat(limit.getMaxByteCount()).isEqualTo(Long.MAX_VALUE);

    Stream.of(16_000, 4000).forEach(limit::recordFailure);
    limit.recordSuccess(1000, Duration.ofSeconds(20));
    assertThat(limit.getMaxByteCount()).isEqualTo(1000);

    limit.recordSuccess(1000, Duration.ofMillis(1));
    assertThat(limit.getMaxByteCount()).isBetween(9_999_999L, 10_000_000L);
  }

  private TransactionWriter createWriter() {
    var clients =
        new KafkaClients(Map.of("bootstrap.servers", fixture.broker.getAddress())) {
          // Each failure counts as a timeout, and no success raises the limit.
          @Override
          Duration getTransactionTimeout() {
            return Duration.ZERO;
          }

          @Override
          public KafkaProducer<byte[], byte[]> createProducer(String transactionalId) {
            return transactionalId == null
                ? super.createProducer(null)
                : new SlowProducer(transactionalId);
          }
        };
    return new TransactionWriter(
        new SinkSettings("name", "output", topic, topic + "-cursors"),
        clusterId,
        clients,
        new CompletableFuture<>());
  }

  private final class SlowProducer extends KafkaProducer<byte[], byte[]> {
    private long byteCount;

    SlowProducer(String transactionalId) {
      super(
          Map.of(
              "bootstrap.servers",
              fixture.broker.getAddress(),
              "transactional.id",
              transactionalId),
          new ByteArraySerializer(),
          new ByteArraySerializer());
    }

    @Override
    public void beginTransaction() {
      byteCount = 0;
      super.beginTransaction();
    }

    @Override
    public Future<RecordMetadata> send(ProducerRecord<byte[], byte[]> record) {
      if (record.topic().equals(topic)) {
        byteCount += record.value().length;
        if (outageRecordCount-- > 0 || byteCount > linkCapacityBytes) {
          flush();
          throw new TimeoutException("the transaction has " + byteCount + " bytes");
        }
      }
      return super.send(record);
    }

    @Override
    public void commitTransaction() {
      super.commitTransaction();
      if (unansweredCommitCount-- > 0) {
        throw new TimeoutException("the commit has no answer");
      }
    }
  }

  private static EmitBatch<byte[]> createBatch(int partition, int emitCount) {
    return new EmitBatch<>(
        partition,
        new Cursor(1, 0, HISTORY_ID),
        HISTORY_ID,
        LongStream.rangeClosed(1, emitCount)
            .mapToObj(
                sequence ->
                    new Emitted<>(
                        partition,
                        sequence,
                        "type",
                        "key",
                        sequence,
                        createValue(partition, sequence).getBytes(UTF_8),
                        null))
            .toList());
  }

  private static String createValue(int partition, long sequence) {
    String prefix = partition + "-" + sequence;
    return prefix + ".".repeat(VALUE_BYTES - prefix.length());
  }
}
