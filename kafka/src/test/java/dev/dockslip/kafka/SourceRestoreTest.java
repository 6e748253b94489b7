package dev.dockslip.kafka;

import static dev.dockslip.kafka.KafkaFixture.sendPings;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.Producer;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.client.Submission;
import dev.dockslip.server.cluster.LocalCluster;
import dev.dockslip.server.cluster.LocalNode;
import dev.dockslip.testsupport.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A source with {@code start = latest} follows 3 old records, and then the cluster is restored. */
@ExtendWith(KafkaFixture.Resolver.class)
@Timeout(300)
class SourceRestoreTest {
  private static final int OLD_RECORD_COUNT = 3;

  private final KafkaFixture fixture;
  private final String topic = "restore-" + UUID.randomUUID();

  SourceRestoreTest(KafkaFixture fixture) throws InterruptedException {
    this.fixture = fixture;
    fixture.broker.createTopic(topic, 1);
    sendPings(fixture.broker, topic, 0, OLD_RECORD_COUNT);
  }

  @Test
  void skipsOldRecordsAfterRestoreOfBackupWithoutStartOffset(@TempDir Path directory)
      throws Exception {
    try (LocalCluster cluster = KafkaFixture.configureCluster(directory).nodeCount(1).start()) {
      String otherKey;
      try (var client = DockslipClient.connect(cluster.getClientAddresses())) {
        storeFingerprint(client);
        otherKey = storePositionsOnOtherPartition(client);
      }
      restoreNode(cluster.getNodes().getFirst(), directory.resolve("original"));
      cluster.startAndRecover();

      try (var client = DockslipClient.connect(cluster.getClientAddresses())) {
        sendPingsWithKey(otherKey, 2);
        sendPings(fixture.broker, topic, 0, 1);
        expectOneEvent(client);
      }
    }
  }

  @Test
  void idleSourceNoticesRestore(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster = KafkaFixture.configureCluster(directory).nodeCount(1).start();
        var client = DockslipClient.connect(cluster.getClientAddresses());
        var source = RunningConnector.startSource(topic, client, fixture.broker.getClients())) {
      source.expectWhileRunning(
          "the events", () -> KafkaFixture.readEventCount(client, topic) == OLD_RECORD_COUNT);
      // The source stores its offset within 2 s, and that request would reveal the restore.
      Thread.sleep(3000);

      restoreNode(cluster.getNodes().getFirst(), directory.resolve("original"));
      cluster.startAndRecover();

      source.expectFailure("(?i)restore|recover|fenced", () -> false);
    }
  }

  /** Models the restore of the partitions that knew the offset, to a time before the first run. */
  @Test
  void startOffsetIsStoredApartFromResumePosition() throws Exception {
    startSource(fixture.client, "first").close();
    byte[] token = openProducer(fixture.client, "first", "0").findToken().orElseThrow();

    openProducer(fixture.client, "test", "0").advancePosition(0, token).join();
    copyGroup(fixture.client, "first", "test");
    sendPings(fixture.broker, topic, 0, 1);

    expectOneEvent(fixture.client);
  }

  /** A source of another name has the group, and like one after a restore, no positions. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resendsFromItsFirstStartIfTheClusterHasLostAllItsProgress(
      boolean restartsItsDigest, @TempDir Path directory) throws Exception {
    try (LocalCluster cluster = startRecoveredCluster(directory);
        var client = DockslipClient.connect(cluster.getClientAddresses())) {
      startSource(client, "first").close();
      sendPings(fixture.broker, topic, 0, 2);
      try (var source = startSource(client, "first")) {
        source.expectWhileRunning(
            "2 events", () -> KafkaFixture.readEventCount(client, topic) == 2);
      }
      if (restartsItsDigest) {
        var settings =
            new SourceSettings("first", topic, "shipment", SourceSettings.Start.LATEST, null);
        new RunningConnector(
                stop ->
                    new KafkaSource(
                        settings,
                        false,
                        /* skipsTruncationCheck= */ true,
                        client,
                        fixture.broker.getClients(),
                        stop))
            .close();
      }
      copyGroup(client, "first", "test");
      fixture.admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(2))).all().get();
      sendPings(fixture.broker, topic, 1, 1);

      try (var source = startSource(client, "test")) {
        source.expectWhileRunning(
            "3 further events", () -> KafkaFixture.readEventCount(client, topic) >= 5);
      }
      assertThat(KafkaFixture.readEventCount(client, topic)).as("event count").isEqualTo(5);
    }
  }

  @Test
  @ExpectedFailure(bugs = "SINK-F1", message = "the connector has continued")
  void stopsIfTheClusterHasLostAllItsProgressAndItsGroupHasExpired(@TempDir Path directory)
      throws Exception {
    try (LocalCluster cluster = KafkaFixture.configureCluster(directory).nodeCount(1).start()) {
      LocalNode node = cluster.getNodes().getFirst();
      Path backupDirectory = directory.resolve("backup");
      node.stop();
      copyDirectory(node.getDataDirectory(), backupDirectory);
      cluster.start();
      try (var client = DockslipClient.connect(cluster.getClientAddresses())) {
        startSource(client, "test").close();
        sendPings(fixture.broker, topic, 0, 1);
        expectOneEvent(client);
        String groupId = "dockslip/" + client.getPlacement().clusterId() + "/test";
        fixture.admin.deleteConsumerGroups(List.of(groupId)).all().get();
      }
      node.stop();
      Files.move(node.getDataDirectory(), directory.resolve("lost"));
      copyDirectory(backupDirectory, node.getDataDirectory());
      cluster.startAndRecover();

      try (var client = DockslipClient.connect(cluster.getClientAddresses())) {
        startSource(client, "test").close();
        sendPings(fixture.broker, topic, 0, 1);
        try (var source = startSource(client, "test")) {
          source.expectFailure(
              "(?i)restore|recover", () -> KafkaFixture.readEventCount(client, topic) > 0);
        }
      }
    }
  }

  @Test
  void earliestSourceStopsIfRetentionHasDeletedWhatTheClusterHasLost(@TempDir Path directory)
      throws Exception {
    try (LocalCluster cluster = startRecoveredCluster(directory);
        var client = DockslipClient.connect(cluster.getClientAddresses())) {
      KafkaClients clients = fixture.broker.getClients();
      var first =
          new SourceSettings("first", topic, "shipment", SourceSettings.Start.EARLIEST, null);
      try (var source =
          new RunningConnector(stop -> new KafkaSource(first, false, client, clients, stop))) {
        source.expectWhileRunning(
            "the events", () -> KafkaFixture.readEventCount(client, topic) == OLD_RECORD_COUNT);
      }
      copyGroup(client, "first", topic);
      fixture
          .admin
          .deleteRecords(Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(2)))
          .all()
          .get();

      try (var source = RunningConnector.startSource(topic, client, clients)) {
        source.expectFailure(
            "offsets 0 to 1 .* were deleted",
            () -> KafkaFixture.readEventCount(client, topic) > OLD_RECORD_COUNT);
      }
    }
  }

  /** As in a cluster that is founded again with the same id, which has lost nothing. */
  @Test
  void firstRunIgnoresTheGroupUnlessTheClusterWasRestored() throws Exception {
    startSource(fixture.client, "first").close();
    copyGroup(fixture.client, "first", "test");
    sendPings(fixture.broker, topic, 0, 2);

    startSource(fixture.client, "test").close();
    sendPings(fixture.broker, topic, 0, 1);

    expectOneEvent(fixture.client);
  }

  private static LocalCluster startRecoveredCluster(Path directory) throws Exception {
    LocalCluster cluster = KafkaFixture.configureCluster(directory).nodeCount(1).start();
    try {
      restoreNode(cluster.getNodes().getFirst(), directory.resolve("original"));
      cluster.startAndRecover();
      return cluster;
    } catch (Exception exception) {
      cluster.close();
      throw exception;
    }
  }

  private void copyGroup(DockslipClient client, String fromName, String toName) throws Exception {
    String groupPrefix = "dockslip/" + client.getPlacement().clusterId() + "/";
    var offsets =
        fixture
            .admin
            .listConsumerGroupOffsets(groupPrefix + fromName)
            .partitionsToOffsetAndMetadata();
    fixture.admin.alterConsumerGroupOffsets(groupPrefix + toName, offsets.get()).all().get();
  }

  @Test
  void startOffsetOfFormat3IsKept() throws Exception {
    openProducer(fixture.client, "test", "0/start-offset")
        .advancePosition(OLD_RECORD_COUNT + 1)
        .join();
    storeFingerprint(fixture.client);
    sendPings(fixture.broker, topic, 0, 1);

    expectOneEvent(fixture.client);
  }

  private void storeFingerprint(DockslipClient client) throws InterruptedException {
    long fingerprint =
        KafkaSource.computeFingerprint(KafkaRequests.describeTopic(fixture.admin, topic).topicId());
    openProducer(client, "test", "topic-id").advancePosition(fingerprint).join();
  }

  /**
   * Applies offsets 3 and 4 to a key of another partition than that of the topic's records. As in
   * the release with cluster format 2, only a partition with inputs learns the settled position.
   */
  private String storePositionsOnOtherPartition(DockslipClient client) {
    var placement = client.getPlacement();
    String key =
        Stream.iterate("a", previous -> previous + "a")
            .filter(other -> !placement.findPartition(other).equals(placement.findPartition(topic)))
            .findFirst()
            .orElseThrow();
    Submission ping =
        Submission.ofBytes("shipment", key, KafkaFixture.createPing(topic, key, "ping").value());
    Producer producer = openProducer(client, "test", "0");
    for (int position = OLD_RECORD_COUNT + 1; position <= OLD_RECORD_COUNT + 2; position++) {
      var _ = producer.submit(ping.withPosition(position));
      producer.flush();
    }
    return key;
  }

  private void sendPingsWithKey(String key, int count) throws InterruptedException {
    try (var producer = fixture.broker.getClients().createProducer(null)) {
      for (int index = 0; index < count; index++) {
        KafkaRequests.awaitResult(producer.send(KafkaFixture.createPing(topic, key, "ping")));
      }
    }
  }

  private static void restoreNode(LocalNode node, Path originalDirectory) throws IOException {
    node.stop();
    Files.move(node.getDataDirectory(), originalDirectory);
    copyDirectory(originalDirectory, node.getDataDirectory());
  }

  private static void copyDirectory(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    }
  }

  private void expectOneEvent(DockslipClient client) throws InterruptedException {
    try (var source = startSource(client, "test")) {
      source.expectWhileRunning("an event", () -> KafkaFixture.readEventCount(client, topic) > 0);
    }
    assertThat(KafkaFixture.readEventCount(client, topic)).as("event count").isEqualTo(1);
  }

  private RunningConnector startSource(DockslipClient client, String name) {
    var settings = new SourceSettings(name, topic, "shipment", SourceSettings.Start.LATEST, null);
    return new RunningConnector(
        stop -> new KafkaSource(settings, false, client, fixture.broker.getClients(), stop));
  }

  private Producer openProducer(DockslipClient client, String sourceName, String suffix) {
    return client.openProducer(
        ProducerSettings.named("kafka/" + sourceName + "/" + topic + "/" + suffix));
  }
}
