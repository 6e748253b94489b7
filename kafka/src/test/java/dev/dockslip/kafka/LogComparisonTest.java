package dev.dockslip.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.testsupport.ExpectedFailure;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

class LogComparisonTest {
  private static final TopicPartition PARTITION = new TopicPartition("events", 0);
  private static final List<ConsumerRecord<byte[], byte[]>> READ_RECORDS =
      List.of(createRecord(0, "a"), createRecord(1, "b"), createRecord(2, "c"));

  @Test
  void acceptsRemovedRecordsOnlyIfCompactionIsAllowed() {
    var compacted = List.of(READ_RECORDS.get(0), READ_RECORDS.get(2));

    assertThatCode(() -> compareLog(compacted, /* allowsCompaction= */ true))
        .doesNotThrowAnyException();
    assertThatThrownBy(() -> compareLog(compacted, /* allowsCompaction= */ false))
        .hasMessageContaining("no longer hold");
  }

  @Test
  void refusesAChangeThatCompactionCannotExplain() {
    var replaced = List.of(READ_RECORDS.get(0), createRecord(1, "other"), READ_RECORDS.get(2));

    assertThatThrownBy(() -> compareLog(replaced, /* allowsCompaction= */ true))
        .hasMessageContaining("no longer hold");
  }

  @Test
  @ExpectedFailure(bugs = "CONN-F5", message = "Expecting code to raise a throwable")
  void refusesAReplacedRecordBesideACompactedOne() {
    var replaced = List.of(createRecord(1, "other"), READ_RECORDS.get(2));

    assertThatThrownBy(() -> compareLog(replaced, /* allowsCompaction= */ true))
        .hasMessageContaining("no longer hold");
  }

  private static void compareLog(
      List<ConsumerRecord<byte[], byte[]>> log, boolean allowsCompaction) {
    LogDigest readDigest = LogDigest.createEmpty(0);
    for (ConsumerRecord<byte[], byte[]> record : READ_RECORDS) {
      readDigest = readDigest.withRecord(RecordChecksum.compute(record));
    }
    try (var consumer = new MockConsumer<byte[], byte[]>("none")) {
      consumer.updateEndOffsets(Map.of(PARTITION, readDigest.endOffset()));
      consumer.schedulePollTask(() -> log.forEach(consumer::addRecord));
      new LogComparison(PARTITION, readDigest, LogDigest.createEmpty(0))
          .compareRecords(consumer, /* skipsDeletedRecords= */ false, allowsCompaction, () -> {});
    }
  }

  private static ConsumerRecord<byte[], byte[]> createRecord(long offset, String value) {
    return new ConsumerRecord<>(
        PARTITION.topic(),
        PARTITION.partition(),
        offset,
        "key".getBytes(UTF_8),
        value.getBytes(UTF_8));
  }
}
