package dev.dockslip.verification.chaos.load.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dockslip.kafka.KafkaClients;
import dev.dockslip.verification.chaos.application.ChaosApplication;
import dev.dockslip.verification.chaos.application.Event;
import dev.dockslip.verification.chaos.history.HistoryRecorder;
import dev.dockslip.verification.chaos.load.EventSequence;
import java.time.Duration;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/** Writes events to the source's topic, and between them aborted transactions. Thread-safe. */
public final class KafkaPublisher implements AutoCloseable {
  private final KafkaClients clients;
  private final HistoryRecorder recorder;
  private final KafkaProducer<byte[], byte[]> producer;
  private volatile @Nullable Exception failure;

  public KafkaPublisher(KafkaClients clients, HistoryRecorder recorder) {
    this.clients = clients;
    this.recorder = recorder;
    producer = clients.createProducer(null);
  }

  /** Sends the next {@code eventCount} events. The producer retries through a broker's restart. */
  public void publishEvents(EventSequence sequence, int eventCount) {
    for (int count = 0; count < eventCount; count++) {
      Event event = sequence.createEvent();
      var _ =
          producer.send(
              createRecord(event),
              (_, exception) -> {
                if (exception == null) {
                  recorder.recordPublishedInput(event);
                } else {
                  failure = exception;
                }
              });
    }
  }

  /** Writes one event to the topic's log, in a transaction that never commits. */
  public void abortEvent(EventSequence sequence) {
    try (KafkaProducer<byte[], byte[]> aborting = clients.createProducer("aborting")) {
      aborting.initTransactions();
      aborting.beginTransaction();
      var _ = aborting.send(createRecord(sequence.createForbiddenEvent()));
      aborting.flush();
      aborting.abortTransaction();
    } catch (KafkaException _) {
      // The broker restarted. The next producer, or the transaction's timeout, aborts it.
    }
  }

  /** Waits for Kafka's acknowledgements. Throws {@link IllegalStateException} if a send failed. */
  public void flushEvents() {
    producer.flush();
    if (failure != null) {
      throw new IllegalStateException("Kafka did not acknowledge every event", failure);
    }
  }

  @Override
  public void close() {
    producer.close(Duration.ZERO);
  }

  private static ProducerRecord<byte[], byte[]> createRecord(Event event) {
    return new ProducerRecord<>(
        KafkaProcesses.INPUT_TOPIC,
        Integer.toString(event.key()).getBytes(UTF_8),
        ChaosApplication.LEDGERS.eventCodec().encode(event));
  }
}
