package dev.dockslip.server;

import static dev.dockslip.server.Conditions.awaitResult;
import static dev.dockslip.server.Conditions.waitUntil;
import static dev.dockslip.server.FixtureApplication.HISTORY;
import static dev.dockslip.server.FixtureApplication.KEYS;
import static dev.dockslip.server.FixtureApplication.NOTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.Codec;
import dev.dockslip.client.Cursor;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.EmitPage;
import dev.dockslip.client.ManualConsumer;
import dev.dockslip.client.Outcome;
import dev.dockslip.client.Producer;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.client.Submission;
import dev.dockslip.server.cluster.LocalCluster;
import dev.dockslip.server.cluster.LocalNode;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Writes the data directories of a three-node cluster to a new archive for {@link DataFormatTest}.
 * It runs only by name; docs/formats.md has the command.
 */
class FixtureWriter {
  /** In the past of every reader, so that the stored timers are overdue. */
  private static final Instant START_TIME = Instant.parse("2020-01-01T00:00:00Z");

  private final Clock clock =
      Clock.offset(Clock.systemUTC(), Duration.between(Instant.now(), START_TIME));
  private final Set<String> paymentIds = ConcurrentHashMap.newKeySet();
  private final List<String> callIdLines = new ArrayList<>();

  @Test
  void writeFixture(@TempDir Path directory) throws IOException {
    Path archive = Path.of(System.getProperty("fixture.file"));
    assertThat(archive).as("a stored fixture is never replaced").doesNotExist();

    // With this limit, each entry is followed by a checkpoint.
    writeKeys(directory, Fixture.CHECKPOINTED, "1KiB");
    LocalCluster cluster = writeKeys(directory, Fixture.LOGGED, "64MiB");
    Fixture.checkStoredRows(cluster);

    try (FileSystem zip = FileSystems.newFileSystem(archive, Map.of("create", true))) {
      Files.write(zip.getPath(Fixture.CALL_IDS_FILE), callIdLines);
      for (LocalNode node : cluster.getNodes()) {
        Fixture.copyDirectory(node.getDataDirectory(), zip.getPath("/node-" + node.getId()));
      }
    }
  }

  private LocalCluster writeKeys(Path directory, String prefix, String maxDirtyBytes)
      throws IOException {
    LocalCluster cluster =
        Fixture.configureCluster(directory).setting("limits.dirty-state", maxDirtyBytes).create();
    List<DockslipServer> servers = new ArrayList<>();
    try {
      for (LocalNode node : cluster.getNodes()) {
        servers.add(
            DockslipServer.start(
                Fixture.loadConfiguration(node),
                FixtureApplication.createApplication(/* isWriting= */ true, this::failPayment),
                clock));
      }
      try (DockslipClient client = DockslipClient.connect(cluster.getClientAddresses());
          Producer producer =
              client.openProducer(
                  ProducerSettings.named(prefix)
                      .withAcknowledgement(ProducerSettings.Acknowledgement.ACCEPTED))) {
        writeState(client, producer, prefix);
        writeOpenCalls(client, producer, prefix);
        writeEmits(client, producer, prefix);
        producer.flush();
        // Later commits in every partition push the keys above into a checkpoint, if one is due.
        for (int index = 0; index < 20; index++) {
          submitEvent(producer, prefix + "-padding-" + index, "x".repeat(1024));
        }
      }
    } finally {
      servers.parallelStream().forEach(DockslipServer::close);
    }
    return cluster;
  }

  private static void writeState(DockslipClient client, Producer producer, String prefix) {
    submitEvent(producer, prefix + "-producer", "at position 1");
    submitEvent(producer, prefix + "-state", "store");
    submitEvent(producer, prefix + "-timer", "set-timer");
    submitEvent(producer, prefix + "-failed", "fail");
    submitEvent(producer, prefix + "-message", "send");
    waitUntil(
        "the message has arrived",
        () ->
            awaitResult(client.getStateReader().readValue(KEYS, prefix + "-message", HISTORY))
                .isPresent());
    awaitResult(client.getAdmin().pauseKey(KEYS.name(), prefix + "-paused"));
    submitEvent(producer, prefix + "-paused", "first");
    awaitResult(
        client.submitEvent(
            Submission.of(KEYS, prefix + "-paused", "second"), "idempotency-key", Duration.ZERO));
  }

  private void writeOpenCalls(DockslipClient client, Producer producer, String prefix) {
    String key = prefix + "-call";
    submitEvent(producer, key, "call");
    submitEvent(producer, key, "after the call");
    waitUntil(
        "the key's second call is open",
        () -> readOpenCallIds(client, key).stream().anyMatch(paymentIds::contains));
    callIdLines.add(key + "=" + readOpenCallIds(client, key).getFirst());
    Outcome outcome = submitEvent(producer, prefix + "-async", "call-async");
    callIdLines.add(
        prefix + "-async=" + outcome.decodeReply(Codec.json(String.class)).orElseThrow());
  }

  /** Emits three times, and acknowledges up to the first. */
  private static void writeEmits(DockslipClient client, Producer producer, String prefix) {
    String key = prefix + "-emit";
    int partition = client.getPlacement().findPartition(key).id();
    submitEvent(producer, key, "emit");
    EmitPage<String> end =
        awaitResult(client.peekEmits(NOTES, partition, Long.MAX_VALUE, Duration.ZERO));
    ManualConsumer<String> consumer =
        client.getManualConsumer(NOTES, Fixture.SUBSCRIPTION + "-" + prefix);
    Cursor cursor = awaitResult(consumer.claimPartition(partition));
    awaitResult(
        consumer.acknowledgeEmits(
            partition, new Cursor(cursor.epoch(), end.getLastSequence(), end.historyId())));
    submitEvent(producer, key, "emit");
    submitEvent(producer, key, "emit");
  }

  private static Outcome submitEvent(Producer producer, String key, String event) {
    return awaitResult(producer.submit(KEYS, key, event));
  }

  private String failPayment(String callId, String request) throws IOException {
    paymentIds.add(callId);
    throw new IOException("cannot pay " + request + ": the service is down");
  }

  private static List<String> readOpenCallIds(DockslipClient client, String key) {
    return awaitResult(client.getStateReader().readKey(KEYS.name(), key)).openCallIds();
  }
}
