package dev.dockslip.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.concurrent.Future;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies a record that cannot be an event to the dead-letter topic, or else stops the source. */
final class InvalidRecordPolicy implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(InvalidRecordPolicy.class);

  private final SourceSettings settings;
  private final Future<?> stopRequest;
  private final @Nullable KafkaProducer<byte[], byte[]> producer;

  InvalidRecordPolicy(SourceSettings settings, KafkaClients clients, Future<?> stopRequest) {
    this.settings = settings;
    this.stopRequest = stopRequest;
    producer = settings.deadLetterTopic() == null ? null : clients.createProducer(null);
  }

  /** Returns once the copy is durable, so that the source's position may pass {@code record}. */
  void handleRecord(ConsumerRecord<byte[], byte[]> record, String cause)
      throws InterruptedException {
    String origin = record.topic() + "-" + record.partition() + "@" + record.offset();
    if (producer == null) {
      throw new IllegalStateException(
          "record %s cannot be an event: %s; set source.%s.dead-letter-topic to move such records there and continue"
              .formatted(origin, cause, settings.name()));
    }
    var copy =
        new ProducerRecord<>(
            settings.deadLetterTopic(), null, record.key(), record.value(), record.headers());
    copy.headers()
        .add("dockslip-origin", origin.getBytes(UTF_8))
        .add("dockslip-error", cause.getBytes(UTF_8));
    KafkaRequests.retryRequest(
        "copy record " + origin,
        stopRequest,
        () -> KafkaRequests.awaitResult(requireNonNull(producer).send(copy)));
    LOGGER.warn("Copied record {} to topic {}: {}", origin, settings.deadLetterTopic(), cause);
  }

  @Override
  public void close() {
    if (producer != null) {
      producer.close(Duration.ZERO);
    }
  }
}
