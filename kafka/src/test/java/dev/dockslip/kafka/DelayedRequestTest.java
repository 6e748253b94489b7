package dev.dockslip.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.client.Cursor;
import dev.dockslip.client.EmitBatch;
import dev.dockslip.client.Emitted;
import dev.dockslip.kafka.local.LocalBroker;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.FeatureUpdate;
import org.apache.kafka.clients.admin.TransactionDescription;
import org.apache.kafka.clients.admin.UpdateFeaturesOptions;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.EndTxnRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * At {@code transaction.version=1}, a sink's request to abort its barrier times out and is
 * repeated. The first attempt arrives during a later transaction, between its emit and its cursor.
 */
@Timeout(180)
class DelayedRequestTest {
  private static final String TOPIC = "output";
  private static final short END_TRANSACTION_VERSION = 3;

  private final UUID clusterId = UUID.randomUUID();
  private final String transactionalId = "dockslip/" + clusterId + "/output/name";
  private LocalBroker broker;
  private Admin admin;
  private @Nullable EndTxnRequestData delayedRequest;
  private boolean hasDeliveredRequest;

  @Test
  void delayedAbortDoesNotDiscardTheEmitsOfALaterTransaction(@TempDir Path directory)
      throws Exception {
    broker = new LocalBroker(directory, KafkaFixture.JVM_OPTIONS);
    admin = broker.getClients().createAdmin();
    try (var writer =
            new TransactionWriter(
                new SinkSettings("name", "output", TOPIC, "cursors"),
                clusterId,
                new FaultyClients(),
                new CompletableFuture<>());
        var reader = broker.getClients().createConsumer()) {
      var downgrade = new FeatureUpdate((short) 1, FeatureUpdate.UpgradeType.SAFE_DOWNGRADE);
      admin
          .updateFeatures(Map.of("transaction.version", downgrade), new UpdateFeaturesOptions())
          .all()
          .get();
      broker.createTopic(TOPIC, 1);

      writer.claimSink();
      writer.writeBatches(List.of(createBatch(1, "one")));
      writer.writeBatches(List.of(createBatch(2, "two")));

      List<String> values = new ArrayList<>();
      reader.assign(LocalBroker.listPartitions(TOPIC, 1));
      reader.seek(new TopicPartition(TOPIC, 0), 0);
      while (!values.contains("two")) {
        reader
            .poll(Duration.ofMillis(100))
            .forEach(record -> values.add(new String(record.value(), UTF_8)));
      }
      assertThat(hasDeliveredRequest).isTrue();
      assertThat(values).containsExactly("one", "two");
    } finally {
      admin.close(Duration.ZERO);
      broker.close();
    }
  }

  private final class FaultyClients extends KafkaClients {
    FaultyClients() {
      super(Map.of("bootstrap.servers", broker.getAddress()));
    }

    @Override
    public KafkaProducer<byte[], byte[]> createProducer(@Nullable String id) {
      return id == null ? super.createProducer(null) : new FaultyProducer();
    }
  }

  private final class FaultyProducer extends KafkaProducer<byte[], byte[]> {
    FaultyProducer() {
      super(
          Map.of(
              "bootstrap.servers",
              broker.getAddress(),
              "transactional.id",
              transactionalId,
              "request.timeout.ms",
              1000),
          new ByteArraySerializer(),
          new ByteArraySerializer());
    }

    @Override
    public void abortTransaction() {
      if (delayedRequest == null) {
        TransactionDescription transaction =
            admin
                .describeTransactions(List.of(transactionalId))
                .description(transactionalId)
                .toCompletionStage()
                .toCompletableFuture()
                .join();
        delayedRequest =
            new EndTxnRequestData()
                .setTransactionalId(transactionalId)
                .setProducerId(transaction.producerId())
                .setProducerEpoch((short) transaction.producerEpoch())
                .setCommitted(false);
        pauseBrokerUntilAConnectionCloses();
      }
      super.abortTransaction();
    }

    private void pauseBrokerUntilAConnectionCloses() {
      var closedConnections = ConnectionCounter.ofClosedConnections(metrics());
      broker.pause();
      Thread.startVirtualThread(
          () -> {
            while (!closedConnections.pollChange()) {
              LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
            }
            broker.resume();
          });
    }

    @Override
    public Future<RecordMetadata> send(ProducerRecord<byte[], byte[]> record) {
      Future<RecordMetadata> result = super.send(record);
      if (record.topic().equals(TOPIC) && !hasDeliveredRequest) {
        flush();
        hasDeliveredRequest = true;
        deliverDelayedRequest();
      }
      return result;
    }
  }

  private void deliverDelayedRequest() {
    ByteBuffer request =
        new EndTxnRequest.Builder(delayedRequest, /* isTransactionV2Enabled= */ false)
            .build(END_TRANSACTION_VERSION)
            .serializeWithHeader(
                new RequestHeader(ApiKeys.END_TXN, END_TRANSACTION_VERSION, "delayed", 1));
    URI address = URI.create("//" + broker.getAddress());
    try (var socket = new Socket(address.getHost(), address.getPort())) {
      var output = new DataOutputStream(socket.getOutputStream());
      output.writeInt(request.remaining());
      output.write(
          request.array(), request.arrayOffset() + request.position(), request.remaining());
      assertThat(new DataInputStream(socket.getInputStream()).readInt()).isPositive();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static EmitBatch<byte[]> createBatch(long sequence, String value) {
    return new EmitBatch<>(
        0,
        new Cursor(1, sequence - 1, 1),
        1,
        List.of(new Emitted<>(0, sequence, "type", "key", sequence, value.getBytes(UTF_8), null)));
  }
}
