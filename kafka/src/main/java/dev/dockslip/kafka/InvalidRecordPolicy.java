package dev.dockslip.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.AdminClient;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.RecordBatchTooLargeException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies a record that cannot be an event to the dead-letter topic, or else stops the source. */
final class InvalidRecordPolicy implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(InvalidRecordPolicy.class);

  private final SourceSettings settings;
  private final AdminClient admin;
  private final Future<?> stopRequest;
  private final @Nullable KafkaProducer<byte[], byte[]> producer;

  InvalidRecordPolicy(
      SourceSettings settings, KafkaClients clients, AdminClient admin, Future<?> stopRequest) {
    this.admin = admin;
    this.settings = settings;
    this.stopRequest = stopRequest;
    producer = settings.deadLetterTopic() == null ? null : clients.createProducer(null);
  }

  /**
   * Throws {@link IllegalStateException} if the dead-letter topic is absent or compacted.
   * Compaction would keep one fragment of a record, one record of a key, and no tombstone.
   */
  void checkTopic() throws InterruptedException {
    String topic = settings.deadLetterTopic();
    if (topic == null) {
      return;
    }
    Config config =
        KafkaRequests.retryRequest(
            "describe topic " + topic,
            stopRequest,
            () -> {
              try {
                return KafkaRequests.readTopicConfig(admin, topic);
              } catch (UnknownTopicOrPartitionException _) {
                throw new IllegalStateException("topic " + topic + " does not exist");
              }
            });
    String policy = config.get(TopicConfig.CLEANUP_POLICY_CONFIG).value();
    if (policy.contains(TopicConfig.CLEANUP_POLICY_COMPACT)) {
      throw new IllegalStateException(
          "dead-letter topic %s has cleanup.policy=%s, which would discard dead letters; expected delete"
              .formatted(topic, policy));
    }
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
    checkTopic();
    var copy = new DeadLetter(origin, cause);
    try {
      copy.sendRecord(record.key(), record.value(), record.headers());
    } catch (RecordTooLargeException | RecordBatchTooLargeException _) {
      copy.sendField("key", record.key());
      for (Header header : record.headers()) {
        copy.sendField("header " + header.key(), header.value());
      }
      copy.sendField("value", record.value());
    }
    LOGGER.warn("Copied record {} to topic {}: {}", origin, settings.deadLetterTopic(), cause);
  }

  @Override
  public void close() {
    if (producer != null) {
      producer.close(Duration.ZERO);
    }
  }

  /** The copy of one record: whole, or as fragments if it exceeds the topic's size limit. */
  private final class DeadLetter {
    private final byte[] origin;
    private final byte[] cause;

    DeadLetter(String origin, String cause) {
      this.origin = origin.getBytes(UTF_8);
      this.cause = cause.getBytes(UTF_8);
    }

    void sendField(String field, byte @Nullable [] bytes) throws InterruptedException {
      if (bytes == null) {
        sendFragment("0/0 " + field, null);
      } else {
        sendRange(field, bytes, 0, bytes.length);
      }
    }

    /** Halves the range until Kafka accepts it: the topic's limit applies after compression. */
    private void sendRange(String field, byte[] bytes, int start, int end)
        throws InterruptedException {
      try {
        sendFragment(
            start + "/" + bytes.length + " " + field, Arrays.copyOfRange(bytes, start, end));
      } catch (RecordTooLargeException | RecordBatchTooLargeException exception) {
        int middle = (start + end) >>> 1;
        if (middle == start) {
          throw exception;
        }
        sendRange(field, bytes, start, middle);
        sendRange(field, bytes, middle, end);
      }
    }

    /** The common key keeps a record's fragments in one partition. */
    private void sendFragment(String description, byte @Nullable [] bytes)
        throws InterruptedException {
      sendRecord(
          origin, bytes, new RecordHeaders().add("dockslip-fragment", description.getBytes(UTF_8)));
    }

    void sendRecord(byte @Nullable [] key, byte @Nullable [] value, Iterable<Header> headers)
        throws InterruptedException {
      var record = new ProducerRecord<>(settings.deadLetterTopic(), null, key, value, headers);
      record.headers().add("dockslip-origin", origin).add("dockslip-error", cause);
      KafkaRequests.retryRequest(
          "write to topic " + settings.deadLetterTopic(),
          stopRequest,
          () -> KafkaRequests.awaitResult(requireNonNull(producer).send(record)));
    }
  }
}
