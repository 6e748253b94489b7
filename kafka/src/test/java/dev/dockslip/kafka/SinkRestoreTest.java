package dev.dockslip.kafka;

import static dev.dockslip.examples.freight.FreightApplication.SHIPMENT_UPDATES;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.Codec;
import dev.dockslip.api.Output;
import dev.dockslip.client.Cursor;
import dev.dockslip.client.EmitBatch;
import dev.dockslip.client.Emitted;
import dev.dockslip.client.ManualConsumer;
import dev.dockslip.client.Producer;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.client.Submission;
import dev.dockslip.testsupport.ExpectedFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;

/** A sink whose topic has emits that the cluster lacks, and which has acknowledged nothing. */
@ExtendWith(KafkaFixture.Resolver.class)
@Timeout(180)
class SinkRestoreTest {
  private static final int UNDONE_PARTITION = 7;

  private final KafkaFixture fixture;
  private final String name = "sink-" + UUID.randomUUID();
  private final SinkSettings settings =
      new SinkSettings(name, SHIPMENT_UPDATES.name(), name, name + "-cursors");
  private final List<String> keys = IntStream.range(0, 30).mapToObj(index -> name + index).toList();

  SinkRestoreTest(KafkaFixture fixture) throws InterruptedException {
    this.fixture = fixture;
    fixture.broker.createTopic(name, 1);
  }

  @Test
  void deletionOfTheCursorResetsOnlyTheConflictingPositions() throws Exception {
    expectEachEmitOnceAfterTheReset(/* hasLaterLeader= */ false);
  }

  @Test
  @ExpectedFailure(bugs = "SINK-F7", message = "Found duplicate")
  void deletionOfTheCursorRepeatsNoEmitIfALaterLeaderWroteTheLostOne() throws Exception {
    expectEachEmitOnceAfterTheReset(/* hasLaterLeader= */ true);
  }

  private void expectEachEmitOnceAfterTheReset(boolean hasLaterLeader) throws Exception {
    KafkaSink.createSubscription(settings, fixture.client, new CompletableFuture<>());
    pingKeys();
    UUID clusterId = fixture.client.getPlacement().clusterId();
    try (var writer =
        new TransactionWriter(
            settings, clusterId, fixture.broker.getClients(), new CompletableFuture<>())) {
      writer.claimSink();
      Cursor lastCursor = copyEmits(writer, 0);
      copyEmits(writer, 1);
      copyEmits(writer, 2);
      // The lowest bit of a history id tells its layout.
      long lostHistoryId = lastCursor.historyId() ^ (hasLaterLeader ? 2 : 0);
      writer.writeBatches(
          List.of(
              createLostBatch(0, lastCursor, lostHistoryId),
              createLostBatch(UNDONE_PARTITION, new Cursor(1, 0, 1), /* historyId= */ 1)));
    }
    try (var sink = startSink()) {
      sink.expectFailure("positions of partitions \\[0, 7]", () -> false);
    }

    fixture.deleteCursor(
        settings.cursorTopic(), "dockslip/" + clusterId + "/" + settings.output() + "/" + name);
    List<String> emitIds = new ArrayList<>();
    try (var sink = startSink();
        var reader = fixture.createReader(name, 1)) {
      pingKeys();
      sink.expectWhileRunning(
          "both emits of each key",
          () -> {
            for (var record : reader.poll(Duration.ofMillis(50))) {
              if (keys.contains(new String(record.key(), UTF_8))) {
                emitIds.add(
                    new String(record.headers().lastHeader("dockslip-emit").value(), UTF_8));
              }
            }
            return emitIds.stream().distinct().count() == 2L * keys.size();
          });
    }
    assertThat(emitIds).doesNotHaveDuplicates();
  }

  /** Writes all emits of {@code partition}, and returns the cursor after them. */
  private Cursor copyEmits(TransactionWriter writer, int partition) throws InterruptedException {
    ManualConsumer<byte[]> consumer =
        fixture.client.getManualConsumer(new Output<>(settings.output(), Codec.bytes()), name);
    Cursor cursor = consumer.claimPartition(partition).join();
    while (true) {
      EmitBatch<byte[]> batch =
          consumer.fetchEmits(partition, cursor, 512 << 10, Duration.ZERO).join();
      if (!batch.advancesCursor()) {
        return cursor;
      }
      writer.writeBatches(List.of(batch));
      cursor = batch.getNextCursor();
    }
  }

  private static EmitBatch<byte[]> createLostBatch(int partition, Cursor previous, long historyId) {
    return new EmitBatch<>(
        partition,
        previous,
        historyId,
        List.of(
            new Emitted<>(
                partition, previous.sequence() + 1, "shipment", "lost", 1, new byte[1], null)));
  }

  private void pingKeys() {
    try (Producer producer = fixture.client.openProducer(ProducerSettings.anonymous())) {
      for (String key : keys) {
        byte[] ping = KafkaFixture.createPing(name, key, "ping").value();
        var _ = producer.submit(Submission.ofBytes("shipment", key, ping));
      }
    }
  }

  private RunningConnector startSink() {
    return new RunningConnector(
        stop -> new KafkaSink(settings, fixture.client, fixture.broker.getClients(), stop));
  }
}
