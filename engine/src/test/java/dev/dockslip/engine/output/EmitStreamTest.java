package dev.dockslip.engine.output;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.engine.journal.Journal;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.limit.EngineLimits;
import dev.dockslip.engine.processor.LeaderFixture;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.message.Emit;
import dev.dockslip.storage.state.InMemoryStateStore;
import dev.dockslip.storage.state.RowCache;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EmitStreamTest implements EmitStream.Listener {
  private final RowCache rows = new RowCache(new InMemoryStateStore().openPartition(0));
  private Journal journal = LeaderFixture.createJournal(rows, 0);

  /** Indexed by sequence. */
  private final List<Long> expectedHistoryIds = new ArrayList<>(List.of(StreamHistory.NO_ID));

  private boolean isChanged;
  private boolean needsTrimming;
  private long index;
  private long historyId;
  private long emitCount;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void readsWithoutGapsFromAnyKeptSequenceAcrossTrimsAndLeaderChanges(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    EmitStream stream = loadStream("fast", "slow");
    for (int step = 0; step < 150; step++) {
      appendEmits(
          stream,
          random.nextInt(10) == 0 ? 2_500 : random.nextInt(1, 20),
          random.nextBoolean() ? 0 : 400);
      commitChanges(stream);
      for (String subscriber : List.of("fast", "slow")) {
        long cursor = getCursor(stream, subscriber);
        stream.checkCursor(cursor, expectedHistoryIds.get((int) cursor));
        List<Long> sequences = readSequences(stream, cursor, random.nextInt(1, 100_000));
        assertThat(sequences)
            .isEqualTo(LongStream.rangeClosed(cursor + 1, sequences.getLast()).boxed().toList());
        assertThat(expectedHistoryIds.subList((int) cursor + 1, sequences.getLast().intValue() + 1))
            .containsOnly(stream.getHistoryIdAfterRead(cursor));
        if (subscriber.equals("fast") || random.nextInt(4) == 0) {
          stream.advanceCursor(subscriber, sequences.get(random.nextInt(sequences.size())));
        }
      }
      commitChanges(stream);
      if (random.nextInt(10) == 0) {
        journal = LeaderFixture.createJournal(rows, index);
        stream = loadStream("fast", "slow");
      }
    }

    stream.advanceCursor("fast", emitCount);
    stream.advanceCursor("slow", emitCount);
    commitChanges(stream);
    assertThat(journal.getHeader().backlogBytes).isZero();
  }

  @Test
  void hidesEmitsUntilTheirEntryCommits() {
    EmitStream stream = loadStream();
    appendEmits(stream, 2, 0);
    stream.flush();
    journal.sealEntry();
    appendEmits(stream, 3, 0);
    stream.flush();
    journal.sealEntry();

    assertThat(readSequences(stream, 0, 1_000)).isEmpty();
    journal.onEntryCommitted(1);
    assertThat(readSequences(stream, 0, 1_000)).containsExactly(1L, 2L);
  }

  @Test
  void keepsEverythingForItsFirstSubscriberAndNeverReusesAnEpoch() {
    EmitStream stream = loadStream();
    appendEmits(stream, 2, 0);
    commitChanges(stream);

    assertThat(stream.claimCursor("first")).isEqualTo(new EmitStream.Cursor(1, 0));
    stream.advanceCursor("first", 2);
    stream.advanceCursor("first", 1);
    commitChanges(stream);
    assertThat(getCursor(stream, "first")).isEqualTo(2);
    stream.removeCursor("first");
    commitChanges(stream);

    assertThat(loadStream().claimCursor("first")).isEqualTo(new EmitStream.Cursor(2, 2));
  }

  @Test
  void spreadsALargeTrimOverSeveralEntries() {
    EmitStream stream = loadStream("only");
    for (int count = 0; count < 600; count++) {
      appendEmits(stream, 1, 0);
      commitChanges(stream);
    }

    stream.advanceCursor("only", 600);
    commitChanges(stream);

    assertThat(index).isEqualTo(602);
    assertThat(stream.getTrimmedSequence()).isEqualTo(600);
  }

  @Test
  void emitsOfALargeEntryAreCompressedAgainstTheirRecords() {
    SplittableRandom random = new SplittableRandom(1);
    EmitStream stream = loadStream();
    int recordCount = 1_000;
    int payloadBytes = 200;
    for (int count = 0; count < recordCount; count++) {
      byte[] payload = new byte[payloadBytes];
      random.nextBytes(payload);
      journal.beginRecord(new ByteWriter().writeRaw(new byte[100]).writeRaw(payload));
      stream.append(new KeyId("item", "key"), new Emit("item", "key", ++emitCount, payload));
      journal.endRecord();
    }
    stream.flush();

    assertThat(journal.sealEntry().get()).hasSizeLessThan(recordCount * payloadBytes * 5 / 4);
    journal.onEntryCommitted(1);
    assertThat(readSequences(stream, 0, Integer.MAX_VALUE))
        .isEqualTo(LongStream.rangeClosed(1, recordCount).boxed().toList());
  }

  @Test
  void fewEmitsBetweenLargeRecordsShareABlock() {
    EmitStream stream = loadStream();
    for (int count = 0; count < 10; count++) {
      journal.beginRecord(new ByteWriter().writeRaw(new byte[40_000]));
      appendEmits(stream, 1, 10);
      journal.endRecord();
    }
    commitChanges(stream);

    assertThat(readSequences(stream, 0, /* maxBytes= */ 1)).hasSize(10);
  }

  @Override
  public void onChanged(EmitStream stream) {
    isChanged = true;
  }

  @Override
  public void onCursorReleased(EmitStream stream) {
    needsTrimming = true;
  }

  private EmitStream loadStream(String... subscribers) {
    return new EmitStream(
        "output",
        ++historyId,
        /* rangeRecoveryId= */ 0,
        List.of(subscribers),
        journal,
        EngineLimits.DEFAULT,
        this);
  }

  /** Each emit carries its expected sequence as its invocation id. */
  private void appendEmits(EmitStream stream, int count, int payloadBytes) {
    for (int number = 0; number < count; number++) {
      expectedHistoryIds.add(historyId);
      stream.append(
          new KeyId("item", "key"), new Emit("item", "key", ++emitCount, new byte[payloadBytes]));
    }
  }

  private void commitChanges(EmitStream stream) {
    while (isChanged || needsTrimming) {
      needsTrimming = needsTrimming && stream.trimBlocks();
      isChanged = false;
      stream.flush();
      journal.sealEntry();
      journal.onEntryCommitted(++index);
    }
  }

  private static long getCursor(EmitStream stream, String subscriber) {
    return stream.getCursors().get(subscriber).sequence();
  }

  private static List<Long> readSequences(EmitStream stream, long afterSequence, int maxBytes) {
    ByteReader reader = new ByteReader(stream.readEmits(afterSequence, maxBytes));
    List<Long> sequences = new ArrayList<>();
    while (reader.hasRemaining()) {
      sequences.add(Emit.readFrom(reader).invocationId());
    }
    return sequences;
  }
}
