package dev.dockslip.kafka;

import static dev.dockslip.kafka.KafkaFixture.sendPings;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.client.Producer;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.client.Submission;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.Request.ListUsedPositions;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Each topic has 4 records, which its source has applied. The broker then crashes, loses the last 2
 * records of some topics, and receives 4 new ones for each.
 */
@ExtendWith(KafkaFixture.Resolver.class)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(180)
class SourceTruncationTest {
  private static final String STOPPED_TOPIC = "truncated-stopped";
  private static final String KILLED_TOPIC = "truncated-killed";
  private static final String INTACT_TOPIC = "truncated-not";
  private static final String FORMAT_3_TOPIC = "truncated-format-3";
  private static final String ABORTED_TOPIC = "truncated-not-aborted";
  private static final String FIRST_RUN_TOPIC = "truncated-not-first-run";

  private final KafkaFixture fixture;

  SourceTruncationTest(KafkaFixture fixture) {
    this.fixture = fixture;
  }

  @BeforeAll
  @Timeout(300)
  void truncateLogs() throws IOException, InterruptedException {
    List<String> topics =
        List.of(
            STOPPED_TOPIC,
            KILLED_TOPIC,
            INTACT_TOPIC,
            FORMAT_3_TOPIC,
            ABORTED_TOPIC,
            FIRST_RUN_TOPIC);
    Map<String, Long> flushedSizes = new HashMap<>();
    for (String topic : topics) {
      fixture.broker.createTopic(topic, 1);
      sendPings(fixture.broker, topic, 0, 2);
      flushedSizes.put(topic, Files.size(getSegment(topic)));
      if (topic.equals(KILLED_TOPIC)) {
        expectEventCount(topic, 2);
        sendPings(fixture.broker, topic, 0, 2);
        submitWithoutResumePosition(topic, 4);
      } else {
        sendPings(fixture.broker, topic, 0, 2);
        expectEventCount(topic, 4);
      }
    }
    fixture.broker.close();
    for (String topic : List.of(STOPPED_TOPIC, KILLED_TOPIC, FORMAT_3_TOPIC)) {
      try (FileChannel segment = FileChannel.open(getSegment(topic), StandardOpenOption.WRITE)) {
        segment.truncate(flushedSizes.get(topic));
      }
    }
    fixture.broker.restart();
    sendAbortedPing(ABORTED_TOPIC);
    for (String topic : topics) {
      sendPings(fixture.broker, topic, 0, 4);
    }
  }

  @Test
  void stopsAtTruncationBelowResumePosition() throws InterruptedException {
    expectTruncation(STOPPED_TOPIC);
    expectTruncation(STOPPED_TOPIC);
  }

  @Test
  void stopsAtTruncationBetweenResumePositionAndLastAppliedRecord() throws InterruptedException {
    expectTruncation(KILLED_TOPIC);
    expectTruncation(KILLED_TOPIC);
  }

  @Test
  void continuesInNewLeaderEpochOfIntactLog() throws InterruptedException {
    expectEventCount(INTACT_TOPIC, 8);
    sendPings(fixture.broker, INTACT_TOPIC, 0, 1);
    expectEventCount(INTACT_TOPIC, 9);
  }

  @Test
  void stopsAtTruncationBelowThePositionOfFormat3() throws InterruptedException {
    SourceSettings settings = createSettings("old", FORMAT_3_TOPIC, SourceSettings.Start.EARLIEST);
    String prefix = settings.getProducerPrefix();
    storePosition(prefix + "topic-id", readFingerprint(FORMAT_3_TOPIC));
    storePosition(prefix + "0", 4);
    storePosition(
        prefix + "0/leader-epoch", LeaderEpoch.ofRecord(readFirstEpoch(FORMAT_3_TOPIC)).code());

    for (int attempt = 0; attempt < 2; attempt++) {
      try (var source =
          new RunningConnector(
              stop ->
                  new KafkaSource(
                      settings, false, fixture.client, fixture.broker.getClients(), stop))) {
        source.expectFailure(
            "Kafka has lost records", () -> fixture.readEventCount(FORMAT_3_TOPIC) > 4);
      }
    }
  }

  @Test
  void continuesAfterKillThatFollowsALeaderEpochThatStartsWithoutEvent()
      throws InterruptedException {
    String topic = ABORTED_TOPIC;
    var topicPartition = new TopicPartition(topic, 0);
    SourceSettings settings = createSettings(topic, topic, SourceSettings.Start.EARLIEST);
    Producer producer =
        fixture.client.openProducer(ProducerSettings.named(settings.getProducerPrefix() + "0"));
    try (var reader = fixture.createReader(topic, 1);
        var policy =
            new InvalidRecordPolicy(
                settings, fixture.broker.getClients(), fixture.admin, new CompletableFuture<>())) {
      SourceToken token = SourceToken.decode(producer.findToken().orElseThrow());
      var partition = new SourcePartition(topicPartition, settings, producer, token, policy, false);
      reader.seek(topicPartition, partition.getUnreadOffset());
      List<ConsumerRecord<byte[], byte[]>> records = new ArrayList<>();
      while (records.isEmpty()) {
        reader.poll(Duration.ofMillis(100)).forEach(records::add);
      }
      partition.submitRecords(records.subList(0, 1));
      // Stores the position without a token, as the batch of a later record does.
      producer.close();
    }

    expectEventCount(topic, 8);
  }

  @Test
  void repeatedFirstRunAdoptsTheLeaderEpochOfItsNewStartOffset() throws InterruptedException {
    String topic = FIRST_RUN_TOPIC;
    SourceSettings settings = createSettings("latest", topic, SourceSettings.Start.LATEST);
    // The positions of a first run that ended before it stored its token.
    storePosition(settings.getProducerPrefix() + "0", 4);

    try (var source =
        new RunningConnector(
            stop ->
                new KafkaSource(
                    settings, false, fixture.client, fixture.broker.getClients(), stop))) {
      while (!source.getTermination().isDone() && fixture.readEventCount(topic) == 4) {
        sendPings(fixture.broker, topic, 0, 1);
      }
      source.expectWhileRunning("a new event", () -> fixture.readEventCount(topic) > 4);
    }
  }

  private static SourceSettings createSettings(
      String name, String topic, SourceSettings.Start start) {
    return new SourceSettings(name, topic, "shipment", start, null);
  }

  private long readFingerprint(String topic) throws InterruptedException {
    return KafkaSource.computeFingerprint(
        KafkaRequests.describeTopic(fixture.admin, topic).topicId());
  }

  private int readFirstEpoch(String topic) {
    try (var reader = fixture.createReader(topic, 1)) {
      while (true) {
        for (ConsumerRecord<byte[], byte[]> record : reader.poll(Duration.ofMillis(100))) {
          return record.leaderEpoch().orElseThrow();
        }
      }
    }
  }

  private void storePosition(String producerName, long position) {
    try (Producer producer = fixture.client.openProducer(ProducerSettings.named(producerName))) {
      producer.advancePosition(position).join();
    }
  }

  @Test
  void appliesNoRecordThatFollowsAReplacedOffset() throws InterruptedException {
    String topic = "passed-offsets";
    fixture.broker.createTopic(topic, 1);
    KafkaFixture.sendPings(fixture.broker, topic, 0, 1);
    expectEventCount(topic, 1);
    // A source that has passed aborted records at the offsets 1 and 2 leaves this position.
    Producer producer =
        fixture.client.openProducer(ProducerSettings.named("kafka/" + topic + "/" + topic + "/0"));
    producer.advancePosition(3, producer.findToken().orElseThrow()).join();
    KafkaFixture.sendPings(fixture.broker, topic, 0, 4);

    expectTruncation(topic);

    assertThat(fixture.readEventCount(topic)).isEqualTo(1);
  }

  @Test
  void appliesNoRecordThatPrecedesAReplacedOneWhichAnotherPartitionHas()
      throws InterruptedException {
    String topic = "resent-offsets";
    fixture.broker.createTopic(topic, 1);
    KafkaFixture.sendPings(fixture.broker, topic, 0, 1);
    expectEventCount(topic, 1);
    KafkaFixture.waitUntil(
        () ->
            fixture.client.getPlacement().formatVersion() >= ListUsedPositions.MIN_FORMAT_VERSION);
    Placement placement = fixture.client.getPlacement();
    String otherKey =
        IntStream.iterate(0, index -> index + 1)
            .mapToObj(index -> "resent-" + index)
            .filter(key -> placement.findPartition(key).id() != placement.findPartition(topic).id())
            .findFirst()
            .orElseThrow();
    // A source that was killed before the inputs at the offsets 1 and 2 arrived leaves this one.
    fixture
        .client
        .openProducer(ProducerSettings.named("kafka/" + topic + "/" + topic + "/0"))
        .submit(
            Submission.ofBytes(
                    "shipment", otherKey, KafkaFixture.createPing(topic, otherKey, "lost").value())
                .withPosition(4))
        .join();
    KafkaFixture.sendPings(fixture.broker, topic, 0, 4);

    expectTruncation(topic);

    assertThat(fixture.readEventCount(topic)).isEqualTo(1);
  }

  private void sendAbortedPing(String topic) throws InterruptedException {
    try (var producer = fixture.broker.getClients().createProducer(topic)) {
      producer.initTransactions();
      producer.beginTransaction();
      KafkaRequests.awaitResult(producer.send(KafkaFixture.createPing(topic, topic, "aborted")));
      producer.abortTransaction();
    }
  }

  /** Leaves the positions of a source that was killed right after it had submitted a record. */
  private void submitWithoutResumePosition(String topic, long position) {
    Producer producer =
        fixture.client.openProducer(ProducerSettings.named("kafka/" + topic + "/" + topic + "/0"));
    byte[] ping = KafkaFixture.createPing(topic, topic, "ping").value();
    producer.submit(Submission.ofBytes("shipment", topic, ping).withPosition(position)).join();
  }

  private void expectEventCount(String topic, long count) throws InterruptedException {
    try (var source = startSource(topic)) {
      source.expectWhileRunning(count + " events", () -> fixture.readEventCount(topic) == count);
    }
  }

  private void expectTruncation(String topic) throws InterruptedException {
    long eventCount = fixture.readEventCount(topic);
    try (var source = startSource(topic)) {
      source.expectFailure(
          "Kafka has lost records", () -> fixture.readEventCount(topic) > eventCount);
    }
  }

  private RunningConnector startSource(String topic) {
    return RunningConnector.startSource(topic, fixture.client, fixture.broker.getClients());
  }

  private Path getSegment(String topic) {
    return fixture.directory.resolve("broker/logs/%s-0/%020d.log".formatted(topic, 0));
  }
}
