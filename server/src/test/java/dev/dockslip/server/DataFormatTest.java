package dev.dockslip.server;

import static dev.dockslip.server.Conditions.awaitResult;
import static dev.dockslip.server.Conditions.waitUntil;
import static dev.dockslip.server.FixtureApplication.KEYS;
import static dev.dockslip.server.FixtureApplication.NOTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.ValueState;
import dev.dockslip.client.Cursor;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.Emitted;
import dev.dockslip.client.KeyPage;
import dev.dockslip.client.KeyQuery;
import dev.dockslip.client.ManualConsumer;
import dev.dockslip.client.Outcome;
import dev.dockslip.client.Producer;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.client.Submission;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.server.cluster.LocalCluster;
import dev.dockslip.server.cluster.LocalNode;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Starts a cluster on the data directories that earlier releases wrote, and checks their contents
 * through a client. Every release must pass this with the stored archives unchanged.
 */
class DataFormatTest {
  private final Properties callIds = new Properties();
  private DockslipClient client;

  static List<Path> listArchives() throws IOException {
    return Fixture.listFiles(Path.of("src/test/fixtures"));
  }

  @ParameterizedTest
  @MethodSource("listArchives")
  void continuesFromStoredDataDirectories(Path archive, @TempDir Path directory)
      throws IOException {
    try (LocalCluster cluster = Fixture.configureCluster(directory).create()) {
      restoreArchive(archive, cluster);
      // A node would replace an unreadable store, and might then rebuild its rows from the log.
      Fixture.checkStoredRows(cluster);
      cluster.startAndRecover();

      try (DockslipClient connected = DockslipClient.connect(cluster.getClientAddresses())) {
        client = connected;
        awaitResult(client.getAdmin().getLossReport().thenCompose(client.getAdmin()::enableCalls));
        List<String> listedKeys = listKeys();
        for (String prefix : List.of(Fixture.CHECKPOINTED, Fixture.LOGGED)) {
          assertThat(listedKeys)
              .containsAll(
                  Stream.of("-state", "-producer", "-paused", "-failed", "-timer", "-call")
                      .map(prefix::concat)
                      .toList());
          checkState(prefix + "-state");
          checkProducer(prefix, prefix + "-producer");
          checkInbox(prefix + "-paused");
          checkDeadLetter(prefix + "-failed");
          checkEmits(prefix + "-emit", Fixture.SUBSCRIPTION + "-" + prefix);
          assertHistory(prefix + "-timer", "reminder payload");
          assertHistory(prefix + "-message", "message");
          assertHistory(
              prefix + "-call",
              callIds.get(prefix + "-call") + " paid journaled quote",
              "after the call");
          assertHistory(prefix + "-async", callIds.get(prefix + "-async") + " paid later");
        }
        assertThat(awaitResult(client.getAdmin().listPausedKeys(10))).isEmpty();
      }
    }
  }

  private void restoreArchive(Path archive, LocalCluster cluster) throws IOException {
    try (FileSystem zip = FileSystems.newFileSystem(archive);
        Reader callIdReader = Files.newBufferedReader(zip.getPath(Fixture.CALL_IDS_FILE))) {
      callIds.load(callIdReader);
      for (LocalNode node : cluster.getNodes()) {
        for (Path bootstrapFile : Fixture.listFiles(node.getDataDirectory())) {
          Files.delete(bootstrapFile);
        }
        Fixture.copyDirectory(zip.getPath("/node-" + node.getId()), node.getDataDirectory());
      }
    }
  }

  private List<String> listKeys() {
    List<String> keys = new ArrayList<>();
    String cursor = null;
    do {
      KeyPage page = awaitResult(client.getKeyReader().listKeys(KeyQuery.of(KEYS), cursor, 1000));
      page.keys().forEach(key -> keys.add(key.getKey()));
      cursor = page.nextCursor();
    } while (cursor != null);
    assertThat(keys).doesNotHaveDuplicates();
    return keys;
  }

  private void checkState(String key) {
    assertThat(readValue(key, FixtureApplication.CARGO))
        .isEqualTo(FixtureApplication.EXPECTED_CARGO);
    assertThat(readValue(key, FixtureApplication.DOCUMENT))
        .isEqualTo(FixtureApplication.EXPECTED_DOCUMENT);
    assertThat(readValue(key, FixtureApplication.MIGRATED)).isEqualTo("version 2");
    assertThat(
            awaitResult(
                    client
                        .getStateReader()
                        .readMapPage(KEYS, key, FixtureApplication.ENTRIES, "", 10))
                .entries())
        .containsExactly(Map.entry("a", 1), Map.entry("ü", 2));
    assertThat(awaitResult(client.getStateReader().readKey(KEYS.name(), key)).timers())
        .map(timer -> timer.name() + " " + timer.dueTimeMillis())
        .containsExactlyElementsOf(
            IntStream.range(0, FixtureApplication.FUTURE_TIMER_COUNT)
                .mapToObj(
                    index ->
                        "future-"
                            + index
                            + " "
                            + FixtureApplication.FUTURE_TIME.plusSeconds(index).toEpochMilli())
                .toList());
    assertThat(awaitResult(client.getJournalReader().readJournal(KEYS.name(), key, 10)).records())
        .singleElement()
        .satisfies(
            record ->
                assertThat(record.timerChanges()).hasSize(FixtureApplication.FUTURE_TIMER_COUNT));
  }

  private void checkProducer(String name, String key) {
    try (Producer producer = client.openProducer(ProducerSettings.named(name))) {
      assertThat(producer.getResumePosition()).isGreaterThan(1);
      awaitResult(producer.submit(KEYS, key, "at position 1", 1));
      awaitResult(producer.submit(KEYS, key, "new"));
    }
    assertHistory(key, "at position 1", "new");
  }

  private void checkInbox(String key) {
    Outcome duplicate =
        awaitResult(
            client.submitEvent(
                Submission.of(KEYS, key, "second"), "idempotency-key", Duration.ZERO));
    assertThat(duplicate.status()).isEqualTo(Outcome.Status.ACCEPTED);
    Response.KeyState state = awaitResult(client.getStateReader().readKey(KEYS.name(), key));
    assertThat(state.paused()).isTrue();
    assertThat(state.inboxSize()).isEqualTo(2);
    assertThat(awaitResult(client.getAdmin().listFailedKeys(10)))
        .noneMatch(failure -> failure.key().equals(key));

    awaitResult(client.getAdmin().retryKey(KEYS.name(), key));

    assertHistory(key, "first", "second");
  }

  private void checkDeadLetter(String key) {
    Response.FailedInvocation letter =
        awaitResult(client.getAdmin().listDeadLetters(10)).stream()
            .filter(candidate -> candidate.key().equals(key))
            .findFirst()
            .orElseThrow();
    assertThat(letter.error()).contains("scripted failure");

    awaitResult(client.getAdmin().redriveDeadLetter(KEYS.name(), key, letter.invocationId()));

    assertHistory(key, "redriven");
  }

  private void checkEmits(String key, String subscription) {
    int partition = client.getPlacement().findPartition(key).id();
    ManualConsumer<String> consumer = client.getManualConsumer(NOTES, subscription);
    Cursor cursor = awaitResult(consumer.claimPartition(partition));

    assertThat(cursor.epoch()).isGreaterThan(1);
    assertThat(cursor.historyId()).isPositive();
    assertThat(awaitResult(consumer.fetchEmits(partition, cursor, 1 << 20, Duration.ZERO)).emits())
        .filteredOn(emit -> emit.key().equals(key))
        .map(Emitted::value)
        .containsExactly(key + " 2", key + " 3");
  }

  private void assertHistory(String key, String... expected) {
    waitUntil(
        key + " has run " + expected.length + " times",
        () -> readHistory(key).length >= expected.length);
    assertThat(readHistory(key)).as(key).containsExactly(expected);
  }

  private String[] readHistory(String key) {
    return awaitResult(client.getStateReader().readValue(KEYS, key, FixtureApplication.HISTORY))
        .orElse(new String[0]);
  }

  private <T> T readValue(String key, ValueState<T> state) {
    return awaitResult(client.getStateReader().readValue(KEYS, key, state)).orElseThrow();
  }
}
