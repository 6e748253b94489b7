package dev.dockslip.kafka;

import static dev.dockslip.kafka.KafkaFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.client.Submission;
import dev.dockslip.protocol.message.JournalRecord;
import dev.dockslip.server.cluster.LocalCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** What a source's lag tells the timers of the freight example. */
@ExtendWith(KafkaFixture.Resolver.class)
@Timeout(180)
class SourceLagTest {
  private static final String TOPIC = "source-lag";
  private static final long RECORD_TIME_MILLIS = 1_000_000;

  private final KafkaFixture fixture;
  private final SourceSettings settings =
      new SourceSettings("lag", TOPIC, "shipment", SourceSettings.Start.EARLIEST, null);

  SourceLagTest(KafkaFixture fixture) {
    this.fixture = fixture;
  }

  @Test
  void sourceLowersTheWatermarkOnlyWhileItLags(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster =
            KafkaFixture.configureCluster(directory)
                .applicationProperty("check-in.interval", "PT1S")
                .start();
        DockslipClient client = DockslipClient.connect(cluster.getClientAddresses())) {
      assertLaggingPartitionLowersTheWatermark(client);
      assertCurrentSourceHasCompleteFiringsUntilItStalls(client);
    }
  }

  private void assertLaggingPartitionLowersTheWatermark(DockslipClient client) throws Exception {
    var topicPartition = new TopicPartition(TOPIC, 0);
    var ping = KafkaFixture.createPing(TOPIC, "lagging", "ping");
    try (var producer = client.openProducer(ProducerSettings.named("records"))) {
      var partition =
          new SourcePartition(
              topicPartition,
              settings,
              producer,
              SourceToken.createInitial(/* topicFingerprint= */ 1),
              new InvalidRecordPolicy(
                  settings, fixture.broker.getClients(), fixture.admin, new CompletableFuture<>()),
              /* skipsTruncationCheck= */ false);
      partition.submitRecords(
          List.of(
              new ConsumerRecord<>(
                  TOPIC,
                  /* partition= */ 0,
                  /* offset= */ 0,
                  RECORD_TIME_MILLIS,
                  TimestampType.CREATE_TIME,
                  ping.key().length,
                  ping.value().length,
                  ping.key(),
                  ping.value(),
                  new RecordHeaders(),
                  Optional.empty())));
      partition.reportLag(OptionalLong.of(1));

      waitUntil(() -> !listFirings(client, "lagging").isEmpty());
      assertThat(listFirings(client, "lagging"))
          .allMatch(firing -> firing.inputWatermarkMillis() <= RECORD_TIME_MILLIS);
    }
  }

  /** A pause of a node also makes a firing incomplete, so this takes as many pings as it needs. */
  private void assertCurrentSourceHasCompleteFiringsUntilItStalls(DockslipClient client)
      throws Exception {
    fixture.broker.createTopic(TOPIC, 1);
    var stopRequest = new CompletableFuture<Void>();
    CompletableFuture<Void> termination =
        KafkaCommand.startConnector(
            "source",
            () ->
                new KafkaSource(settings, false, client, fixture.broker.getClients(), stopRequest));
    try {
      while (listFirings(client, TOPIC).stream()
          .noneMatch(firing -> firing.inputWatermarkMillis() == firing.dueTimeMillis())) {
        List<Long> dueTimes = listDueTimes(client);
        sendPingAndAbortedPing();
        waitUntil(() -> termination.isDone() || !listDueTimes(client).equals(dueTimes));
        assertThat(termination).isNotDone();
      }
      assertUnreachableBrokerLowersTheWatermark(client);
    } finally {
      stopRequest.complete(null);
      termination.join();
    }
  }

  /** Leaves offsets without an event at the topic's end, which the source has to pass too. */
  private void sendPingAndAbortedPing() throws InterruptedException {
    try (var producer = fixture.broker.getClients().createProducer(TOPIC)) {
      producer.initTransactions();
      producer.beginTransaction();
      var _ = producer.send(KafkaFixture.createPing(TOPIC, TOPIC, "ping"));
      producer.commitTransaction();
      producer.beginTransaction();
      KafkaRequests.awaitResult(producer.send(KafkaFixture.createPing(TOPIC, TOPIC, "aborted")));
      producer.abortTransaction();
    }
  }

  /** The source's thread waits for the broker, while its client keeps answering. */
  private void assertUnreachableBrokerLowersTheWatermark(DockslipClient client) throws Exception {
    fixture.broker.pause();
    try (var producer = client.openProducer(ProducerSettings.anonymous())) {
      byte[] ping = KafkaFixture.createPing(TOPIC, "unreachable", "ping").value();
      producer.submit(Submission.ofBytes("shipment", "unreachable", ping)).join();

      waitUntil(() -> !listFirings(client, "unreachable").isEmpty());
      assertThat(listFirings(client, "unreachable"))
          .allMatch(firing -> firing.inputWatermarkMillis() < firing.dueTimeMillis());
    } finally {
      fixture.broker.resume();
    }
  }

  private static List<Long> listDueTimes(DockslipClient client) {
    return listFirings(client, TOPIC).stream().map(JournalRecord.Timer::dueTimeMillis).toList();
  }

  private static List<JournalRecord.Timer> listFirings(DockslipClient client, String key) {
    return client
        .getJournalReader()
        .readJournal("shipment", key, new byte[0], 100)
        .join()
        .records()
        .stream()
        .map(JournalRecord::trigger)
        .filter(JournalRecord.Timer.class::isInstance)
        .map(JournalRecord.Timer.class::cast)
        .toList();
  }
}
