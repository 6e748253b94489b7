package dev.dockslip.engine.processor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.Codec;
import dev.dockslip.api.KeyedHandler;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.engine.limit.EngineLimits;
import dev.dockslip.protocol.message.Input;
import dev.dockslip.protocol.message.InputResult;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A leader finds the positions and checksums that its predecessors have stored as updates. */
class ProducerUpdateLogTest {
  private final LeaderFixture fixture = new LeaderFixture();
  private int runCount;
  private final KeyedHandler<byte[]> handler = (_, _) -> runCount++;
  private PartitionProcessor leader = fixture.createLeader(handler);

  @ParameterizedTest(name = "{0} producers")
  @ValueSource(ints = {2, 20, 200, 2000})
  void successorsRecognizeEveryInput(int producerCount) {
    SplittableRandom random = new SplittableRandom(producerCount);
    long[] lastPositions = new long[producerCount];
    long[] settledPositions = new long[producerCount];
    for (int producer = 0; producer < producerCount; producer++) {
      openProducer(producer);
    }

    for (int round = 0; round < 1500; round++) {
      for (int count = random.nextInt(1, 5); count > 0; count--) {
        int producer = random.nextInt(producerCount);
        long previousPosition = lastPositions[producer];
        lastPositions[producer] += random.nextInt(100) == 0 ? 40 : random.nextInt(3);
        settledPositions[producer] = previousPosition;
        submitBatch(producer, previousPosition, previousPosition, lastPositions[producer], 0);
      }
      fixture.runUntilIdle(leader);
      if (random.nextInt(100) == 0) {
        leader = fixture.createSuccessor(handler);
      }
    }

    assertThat(countRows(Table.PRODUCER_UPDATES))
        .isLessThanOrEqualTo(EngineLimits.DEFAULT.pageRowCount());
    leader = fixture.createSuccessor(handler);
    for (int producer = 0; producer < producerCount; producer++) {
      long lastPosition = lastPositions[producer];
      Response.ProducerState state = openProducer(producer);
      assertThat(state.lastPosition()).isEqualTo(lastPosition);
      assertThat(state.settledPosition()).isEqualTo(settledPositions[producer]);
      assertThat(resendInputs(producer, lastPosition, /* payloadOffset= */ 0)).isEmpty();
      assertThat(resendInputs(producer, lastPosition, /* payloadOffset= */ 1))
          .hasSize((int) lastPosition)
          .allMatch(result -> result.status() == InputResult.Status.CONFLICT);
    }
    assertThat(runCount).isEqualTo(LongStream.of(lastPositions).sum());
  }

  @Test
  void resendFindsChecksumsThatHaveNoRowYet() {
    openProducer(0);
    for (int position = 1; position <= 3; position++) {
      submitBatch(0, position - 1, 0, position, 0);
      commitWithAnotherProducer();
    }
    leader = fixture.createSuccessor(handler);

    assertThat(countRows(Table.INPUT_CHECKSUMS)).isEqualTo(1);
    assertThat(resendInputs(0, 3, /* payloadOffset= */ 0)).isEmpty();
    assertThat(runCount).isEqualTo(3);
  }

  @Test
  void updatesOfAnExpiredProducerDoNotApplyToItsSuccessor() {
    fixture.handleRequest(leader, new Request.OpenProducer(0, "p0", 1, 1));
    for (int position = 1; position <= 3; position++) {
      submitBatch(0, position - 1, 0, position, 0);
      commitWithAnotherProducer();
    }
    assertThat(countRows(Table.PRODUCER_UPDATES)).isEqualTo(2);
    fixture.nowNanos += TimeUnit.HOURS.toNanos(25);
    fixture.runUntilIdle(leader);
    assertThat(countRows(Table.PRODUCER)).isEqualTo(1);

    openProducer(0);
    leader = fixture.createSuccessor(handler);

    assertThat(openProducer(0).lastPosition()).isZero();
  }

  @Test
  void updateKeepsAProducerFromExpiringUnderASuccessor() {
    fixture.handleRequest(leader, new Request.OpenProducer(0, "p0", 1, 1));
    submitBatch(0, 0, 0, 1, 0);
    commitWithAnotherProducer();
    fixture.nowNanos += TimeUnit.HOURS.toNanos(23);
    submitBatch(0, 1, 0, 2, 0);
    commitWithAnotherProducer();
    leader = fixture.createSuccessor(handler);

    fixture.nowNanos += TimeUnit.HOURS.toNanos(2);
    fixture.runUntilIdle(leader);

    assertThat(openProducer(0).lastPosition()).isEqualTo(2);
  }

  @Test
  void successorFindsAndDeletesAnOutcomeThatOnlyAnUpdateCovers() {
    KeyedHandler<byte[]> replier = (context, event) -> context.reply(Codec.bytes(), event);
    leader = fixture.createSuccessor(replier);
    openProducer(0);
    submitBatch(0, 0, 0, 0, 0);
    commitWithAnotherProducer();
    submitBatch(0, 0, 0, 1, 0);
    commitWithAnotherProducer();
    assertThat(countRows(Table.PRODUCER_UPDATES)).isEqualTo(1);

    leader = fixture.createSuccessor(replier);
    assertThat(resendInputs(0, 1, /* payloadOffset= */ 0))
        .extracting(InputResult::status)
        .containsExactly(InputResult.Status.REPLIED);

    submitBatch(0, 1, /* settledPosition= */ 1, 1, 0);
    fixture.runUntilIdle(leader);
    assertThat(countRows(Table.INPUT_RESULT)).isZero();
  }

  private Response.ProducerState openProducer(int producer) {
    fixture.handleRequest(
        leader, new Request.OpenNamedProducer(0, "p" + producer, 1, 0, 1, false, false));
    fixture.runUntilIdle(leader);
    return (Response.ProducerState) fixture.responses.getLast();
  }

  /** An entry has updates only if it changes several producers. */
  private void commitWithAnotherProducer() {
    fixture.handleRequest(leader, new Request.OpenNamedProducer(0, "other", 1, 0, 1, false, false));
    fixture.runUntilIdle(leader);
  }

  private List<InputResult> resendInputs(int producer, long lastPosition, int payloadOffset) {
    submitBatch(producer, 0, 0, lastPosition, payloadOffset);
    fixture.runUntilIdle(leader);
    return ((Response.Produced) fixture.responses.getLast()).results();
  }

  private void submitBatch(
      int producer,
      long previousPosition,
      long settledPosition,
      long lastPosition,
      int payloadOffset) {
    List<Input> inputs =
        LongStream.rangeClosed(previousPosition + 1, lastPosition)
            .mapToObj(
                position ->
                    new Input(
                        position,
                        "item",
                        "key",
                        new byte[] {(byte) (position + payloadOffset)},
                        null))
            .toList();
    fixture.handleRequest(
        leader,
        new Request.Produce(0, "p" + producer, 1, previousPosition, settledPosition, inputs));
  }

  private int countRows(Table table) {
    List<byte[]> keys = new ArrayList<>();
    fixture.journal.scan(table.getPrefix(), table.getPrefix(), (key, _) -> keys.add(key));
    return keys.size();
  }
}
