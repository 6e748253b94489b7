package dev.dockslip.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.client.Producer;
import dev.dockslip.client.ProducerSettings;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(KafkaFixture.Resolver.class)
@Timeout(180)
class SourcePartitionTest {
  private static final String TOPIC = "epoch-within-a-poll";
  private static final String RESEND_TOPIC = "killed-during-a-resend";

  private final KafkaFixture fixture;
  private final SourceSettings settings =
      new SourceSettings(TOPIC, TOPIC, "shipment", SourceSettings.Start.EARLIEST, null);

  SourcePartitionTest(KafkaFixture fixture) {
    this.fixture = fixture;
  }

  @Test
  void successorResumesFromATokenThatWasStoredWithinAPoll() throws InterruptedException {
    List<ConsumerRecord<byte[], byte[]>> records =
        List.of(createRecord(0, 0), createRecord(1, 0), createRecord(2, 0), createRecord(3, 1));
    try (Producer producer = fixture.client.openProducer(ProducerSettings.named(TOPIC))) {
      SourcePartition partition = createPartition(producer, SourceToken.createInitial(1));
      partition.submitRecords(records.subList(0, 1));
      partition.submitRecords(records.subList(1, 4));
    }

    try (Producer producer = fixture.client.openProducer(ProducerSettings.named(TOPIC))) {
      SourcePartition partition =
          createPartition(producer, SourceToken.decode(producer.findToken().orElseThrow()));
      int firstOffset = Math.toIntExact(partition.prepareSeek().offset());
      partition.submitRecords(records.subList(firstOffset, 4));
    }

    assertThat(fixture.readEventCount(TOPIC)).isEqualTo(4);
  }

  /** The first successor is killed during its resend, after some partitions have caught up. */
  @Test
  void successorResumesFromATokenThatWasStoredDuringAResend() throws InterruptedException {
    List<ConsumerRecord<byte[], byte[]>> records =
        LongStream.range(0, 5).mapToObj(offset -> createRecord(RESEND_TOPIC, offset, 0)).toList();
    LogDigest digest = LogDigest.createEmpty(0);
    for (ConsumerRecord<byte[], byte[]> record : records.subList(0, 4)) {
      digest = digest.withRecord(RecordChecksum.compute(record));
    }
    var tokenOfIntactPartitions =
        new SourceToken(
            1, 0, LeaderEpoch.ofRecord(0), RecordChecksum.compute(records.get(3)), digest);
    try (Producer producer = fixture.client.openProducer(ProducerSettings.named(RESEND_TOPIC))) {
      SourcePartition partition = createPartition(producer, tokenOfIntactPartitions);
      partition.prepareSeek();
      partition.submitRecords(records.subList(0, 1));
      partition.storePosition().join();
      partition.submitRecords(records.subList(1, 3));
      producer.advancePosition(3).join();
    }

    try (Producer producer = fixture.client.openProducer(ProducerSettings.named(RESEND_TOPIC))) {
      SourcePartition partition =
          createPartition(producer, SourceToken.decode(producer.findToken().orElseThrow()));
      int firstOffset = Math.toIntExact(partition.prepareSeek().offset());
      partition.submitRecords(records.subList(firstOffset, 5));
    }

    assertThat(fixture.readEventCount(RESEND_TOPIC)).isEqualTo(5);
  }

  private SourcePartition createPartition(Producer producer, SourceToken token) {
    return new SourcePartition(
        new TopicPartition(TOPIC, 0),
        settings,
        producer,
        token,
        new InvalidRecordPolicy(
            settings, fixture.broker.getClients(), fixture.admin, new CompletableFuture<>()),
        /* skipsTruncationCheck= */ false);
  }

  private static ConsumerRecord<byte[], byte[]> createRecord(long offset, int leaderEpoch) {
    return createRecord(TOPIC, offset, leaderEpoch);
  }

  private static ConsumerRecord<byte[], byte[]> createRecord(
      String key, long offset, int leaderEpoch) {
    var ping = KafkaFixture.createPing(TOPIC, key, "ping-" + offset);
    return new ConsumerRecord<>(
        TOPIC,
        /* partition= */ 0,
        offset,
        /* timestamp= */ 1,
        TimestampType.CREATE_TIME,
        ping.key().length,
        ping.value().length,
        ping.key(),
        ping.value(),
        new RecordHeaders(),
        Optional.of(leaderEpoch));
  }
}
