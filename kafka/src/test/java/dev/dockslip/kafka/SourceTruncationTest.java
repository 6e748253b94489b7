package dev.dockslip.kafka;

import static dev.dockslip.kafka.KafkaFixture.sendPings;

import dev.dockslip.client.Producer;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.client.Submission;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
  private static final String ROLLED_BACK_TOPIC = "truncated-not-rolled-back";

  private final KafkaFixture fixture;

  SourceTruncationTest(KafkaFixture fixture) {
    this.fixture = fixture;
  }

  @BeforeAll
  @Timeout(300)
  void truncateLogs() throws IOException, InterruptedException {
    List<String> topics = List.of(STOPPED_TOPIC, KILLED_TOPIC, INTACT_TOPIC, ROLLED_BACK_TOPIC);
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
    for (String topic : List.of(STOPPED_TOPIC, KILLED_TOPIC)) {
      try (FileChannel segment = FileChannel.open(getSegment(topic), StandardOpenOption.WRITE)) {
        segment.truncate(flushedSizes.get(topic));
      }
    }
    fixture.broker.restart();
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
  void continuesAfterReleaseWithoutLeaderEpochsHasReadNewEpoch() throws InterruptedException {
    String topic = ROLLED_BACK_TOPIC;
    fixture
        .client
        .openProducer(ProducerSettings.named("kafka/" + topic + "/" + topic + "/topic-id"))
        .close();
    submitWithoutResumePosition(topic, 5);

    expectEventCount(topic, 8);
    sendPings(fixture.broker, topic, 0, 1);
    expectEventCount(topic, 9);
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
