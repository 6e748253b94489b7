package dev.dockslip.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.client.Cursor;
import dev.dockslip.client.EmitBatch;
import dev.dockslip.client.Emitted;
import dev.dockslip.kafka.SinkCheckpoint.Position;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * A restarting broker can complete a transaction without some of its markers. These tests remove
 * them from the stopped broker's logs, and then take the manual's steps.
 */
@ExtendWith(KafkaFixture.Resolver.class)
@Timeout(300)
class UnfinishedTransactionTest {
  private static final long HISTORY_ID = 7;
  private static final int PARTITION_COUNT = 2;

  private final KafkaFixture fixture;
  private final UUID clusterId = UUID.randomUUID();
  private final String topic = "unfinished-" + clusterId;
  private final TopicPartition cursorPartition = new TopicPartition(topic + "-cursors", 0);

  /** The size of each log before the marker of the last commit. */
  private final Map<TopicPartition, Long> unmarkedSizes = new HashMap<>();

  UnfinishedTransactionTest(KafkaFixture fixture) throws InterruptedException {
    this.fixture = fixture;
    fixture.broker.createTopic(topic, PARTITION_COUNT);
  }

  @Test
  void writesEachEmitOnceIfTheCursorLacksItsMarker() throws Exception {
    writeEmits(10, 30);
    abortWithoutMarkers(cursorPartition, new TopicPartition(topic, 0));

    writeEmits(20, 40);

    expectEmitsUpTo(40);
  }

  /**
   * The second transaction is a part of the first one's repair, and fails in the other partition.
   */
  @Test
  void writesEachEmitOnceIfTheCursorCoversAbortedEmits() throws Exception {
    writeEmits(10, 30);
    abortWithoutMarkers(new TopicPartition(topic, 0));
    writeEmits(20, 40);
    abortWithoutMarkers(new TopicPartition(topic, 1));

    writeEmits(25);
    writeEmits(50);

    expectEmitsUpTo(50);
  }

  /** Starts a sink, which continues after its position with one transaction for each sequence. */
  private void writeEmits(long... lastSequences) throws InterruptedException {
    try (TransactionWriter writer = createWriter()) {
      long sequence = writer.claimSink().getOrDefault(0, new Position(0, HISTORY_ID)).sequence();
      for (long lastSequence : lastSequences) {
        if (lastSequence > sequence) {
          writer.writeBatches(List.of(createBatch(sequence, lastSequence)));
          sequence = lastSequence;
        }
      }
    }
  }

  private void abortWithoutMarkers(TopicPartition... partitions) throws Exception {
    fixture.broker.close();
    for (TopicPartition partition : partitions) {
      try (var channel = FileChannel.open(getSegment(partition), StandardOpenOption.WRITE)) {
        channel.truncate(unmarkedSizes.get(partition));
      }
    }
    fixture.broker.restart();
    try (TransactionWriter writer = createWriter()) {
      assertThatThrownBy(writer::claimSink).hasMessageContaining("without its markers");
    }
    for (TopicPartition partition : partitions) {
      assertThat(fixture.abortOpenTransaction(partition)).as("open in %s", partition).isTrue();
    }
  }

  private void expectEmitsUpTo(long lastSequence) {
    List<Long> sequences = new ArrayList<>();
    try (var reader = fixture.createReader(topic, PARTITION_COUNT)) {
      Map<TopicPartition, Long> endOffsets = reader.endOffsets(reader.assignment());
      Map<Integer, List<Long>> sequencesByPartition = new HashMap<>();
      while (endOffsets.entrySet().stream()
          .anyMatch(end -> reader.position(end.getKey()) < end.getValue())) {
        for (var record : reader.poll(Duration.ofMillis(100))) {
          sequencesByPartition
              .computeIfAbsent(record.partition(), _ -> new ArrayList<>())
              .add(Long.parseLong(new String(record.value(), UTF_8)));
        }
      }
      sequencesByPartition.values().forEach(sequences::addAll);
      assertThat(sequences)
          .containsExactlyInAnyOrderElementsOf(
              LongStream.rangeClosed(1, lastSequence).boxed().toList());
      assertThat(sequencesByPartition.values()).allSatisfy(list -> assertThat(list).isSorted());
    }
  }

  private Path getSegment(TopicPartition partition) {
    return fixture.directory.resolve("broker/logs/%s/%020d.log".formatted(partition, 0));
  }

  private TransactionWriter createWriter() {
    var clients =
        new KafkaClients(Map.of("bootstrap.servers", fixture.broker.getAddress())) {
          @Override
          public KafkaProducer<byte[], byte[]> createProducer(String transactionalId) {
            return transactionalId == null
                ? super.createProducer(null)
                : createMeasuringProducer(transactionalId);
          }
        };
    return new TransactionWriter(
        new SinkSettings("name", "output", topic, cursorPartition.topic()),
        clusterId,
        clients,
        new CompletableFuture<>());
  }

  private KafkaProducer<byte[], byte[]> createMeasuringProducer(String transactionalId) {
    return new KafkaProducer<>(
        Map.of(
            "bootstrap.servers", fixture.broker.getAddress(), "transactional.id", transactionalId),
        new ByteArraySerializer(),
        new ByteArraySerializer()) {
      @Override
      public void commitTransaction() {
        flush();
        for (TopicPartition partition :
            List.of(cursorPartition, new TopicPartition(topic, 0), new TopicPartition(topic, 1))) {
          unmarkedSizes.put(partition, getSegment(partition).toFile().length());
        }
        super.commitTransaction();
      }
    };
  }

  private static EmitBatch<byte[]> createBatch(long previousSequence, long lastSequence) {
    return new EmitBatch<>(
        0,
        new Cursor(1, previousSequence, HISTORY_ID),
        HISTORY_ID,
        LongStream.rangeClosed(previousSequence + 1, lastSequence)
            .mapToObj(
                sequence ->
                    new Emitted<>(
                        0,
                        sequence,
                        "type",
                        "key-" + sequence,
                        sequence,
                        Long.toString(sequence).getBytes(UTF_8),
                        null))
            .toList());
  }
}
