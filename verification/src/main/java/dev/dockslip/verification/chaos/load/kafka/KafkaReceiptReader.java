package dev.dockslip.verification.chaos.load.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dockslip.kafka.KafkaClients;
import dev.dockslip.kafka.local.LocalBroker;
import dev.dockslip.verification.chaos.application.ChaosApplication;
import dev.dockslip.verification.chaos.application.Receipt;
import dev.dockslip.verification.chaos.history.HistoryRecorder;
import dev.dockslip.verification.chaos.history.RunClock;
import dev.dockslip.verification.chaos.load.InterfaceClients;
import dev.dockslip.verification.chaos.load.Progress;
import dev.dockslip.verification.chaos.load.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;

/** Records the committed records of the sink's topic. Thread-safe. */
public final class KafkaReceiptReader implements AutoCloseable {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);

  private final HistoryRecorder recorder;
  private final AtomicInteger lastRoundTripInputId = new AtomicInteger(-1);
  private int receiptCount;
  private final KafkaConsumer<byte[], byte[]> consumer;

  public KafkaReceiptReader(KafkaClients clients, HistoryRecorder recorder) {
    this.recorder = recorder;
    consumer = clients.createConsumer();
    consumer.assign(
        LocalBroker.listPartitions(KafkaProcesses.OUTPUT_TOPIC, KafkaProcesses.PARTITION_COUNT));
    consumer.assignment().forEach(partition -> consumer.seek(partition, 0));
  }

  /** Throws {@link IllegalStateException} if a record's key is not that of its receipt. */
  public synchronized void readRecords() {
    List<Receipt> receipts = new ArrayList<>();
    for (ConsumerRecord<byte[], byte[]> record : consumer.poll(POLL_TIMEOUT)) {
      Receipt receipt = ChaosApplication.RECEIPTS.codec().decode(record.value());
      String key = new String(record.key(), UTF_8);
      if (!key.equals(Integer.toString(receipt.key()))) {
        throw new IllegalStateException("the record of " + receipt + " has key " + key);
      }
      receipts.add(receipt);
      int inputId = receipt.invocation().inputId();
      if (recorder.getInput(inputId).source().name().equals(InterfaceClients.KAFKA_LOAD)) {
        lastRoundTripInputId.accumulateAndGet(inputId, Math::max);
      }
    }
    recorder.recordSubscribedReceipts(KafkaProcesses.SUBSCRIPTION, receipts);
    receiptCount += receipts.size();
  }

  /** Waits until an event that is published from now on has passed the source and the sink. */
  public void awaitRoundTrip() {
    int firstInputId = recorder.getInputCount();
    Progress.awaitCompletion(
        () -> Math.max(0, firstInputId - lastRoundTripInputId.get()),
        () -> "no new event went from topic to topic");
  }

  /**
   * Reads as many receipts as the Java consumer has, and then any surplus up to the topic's end.
   */
  public synchronized void readToEnd() {
    // Kafka confirms a commit before it has written the markers that make the records visible.
    long deadlineUs = RunClock.computeDeadlineUs(Workload.PROGRESS_TIMEOUT);
    while (receiptCount < recorder.getDeliveryCount() && RunClock.getTimeUs() < deadlineUs) {
      readRecords();
    }
    Map<TopicPartition, Long> endOffsets = consumer.endOffsets(consumer.assignment());
    while (endOffsets.entrySet().stream()
        .anyMatch(end -> consumer.position(end.getKey()) < end.getValue())) {
      readRecords();
    }
  }

  @Override
  public synchronized void close() {
    consumer.close(CloseOptions.timeout(Duration.ZERO));
  }
}
