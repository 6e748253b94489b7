package dev.dockslip.engine.processor;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.Codec;
import dev.dockslip.api.KeyType;
import dev.dockslip.api.KeyedHandler;
import dev.dockslip.engine.invocation.Execution;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.message.Input;
import dev.dockslip.protocol.message.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The size of a log entry depends neither on the stored rows nor on how much ends at once. */
class EntrySizeTest {
  private static final KeyType<byte[]> ITEMS = new KeyType<>("item", Codec.bytes());
  private static final KeyedHandler<byte[]> REPLYING_HANDLER =
      (context, event) -> context.reply(Codec.bytes(), event);
  private static final String PRODUCER_NAME = "p".repeat(500);
  private static final int MAX_EXPECTED_ENTRY_BYTES = 800 << 10;

  private final LeaderFixture fixture = new LeaderFixture();

  @Test
  void messagesInTheOpenBlocksOfManyOutboxesCountTowardTheEntry() {
    fixture.partitionCount = 240;
    PartitionProcessor leader =
        fixture.createLeader(
            (context, _) -> {
              for (int index = 0; index < 100; index++) {
                context.send(ITEMS, context.key() + "-" + index, new byte[2_000]);
              }
            });
    List<Execution> runs = new ArrayList<>();
    for (String key : listKeysOfFirstPartition(300)) {
      fixture.submitEvent(leader, key, "id", new byte[0]);
      leader.beginRound(fixture.nowNanos, /* hasPermit= */ true);
      runs.add(requireNonNull(leader.startNextRun()));
      leader.detachRun(runs.getLast());
      fixture.finishRound(leader);
    }

    for (Execution run : runs) {
      run.execute();
      leader.completeRun(run);
      if (leader.isEntryFull()) {
        fixture.finishRound(leader);
      }
    }
    fixture.finishRound(leader);

    assertThat(fixture.journal.getHeader().backlogBytes).isGreaterThan(300 * 100 * 2_000);
    assertEntriesAreBounded();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repliesThatSettleTogetherAreDeletedInPages(boolean changesLeader) {
    int inputCount = 60_000;
    PartitionProcessor leader = fixture.createLeader(REPLYING_HANDLER);
    fixture.handleRequest(leader, new Request.OpenProducer(0, PRODUCER_NAME, 1, 1));
    List<Input> inputs =
        LongStream.rangeClosed(1, inputCount)
            .mapToObj(position -> new Input(position, "item", "key", new byte[1], null))
            .toList();
    fixture.handleRequest(leader, new Request.Produce(0, PRODUCER_NAME, 1, 0, 0, inputs));
    fixture.runUntilIdle(leader);
    assertThat(countRows(Table.INPUT_RESULT)).isEqualTo(inputCount);

    fixture.handleRequest(
        leader, new Request.Produce(0, PRODUCER_NAME, 1, 0, inputCount - 1, List.of()));
    fixture.runRound(leader);
    if (changesLeader) {
      leader = fixture.createLeader(REPLYING_HANDLER);
      fixture.nowNanos += TimeUnit.MINUTES.toNanos(1);
    }
    fixture.runUntilIdle(leader);

    assertThat(countRows(Table.INPUT_RESULT)).isEqualTo(1);
    assertEntriesAreBounded();
  }

  @Test
  void producersThatExpireTogetherAreAllDeletedInPages() {
    PartitionProcessor leader = fixture.createLeader(REPLYING_HANDLER);
    for (int index = 0; index < 5_000; index++) {
      fixture.handleRequest(leader, new Request.OpenProducer(0, PRODUCER_NAME + index, 1, 1));
    }
    fixture.runUntilIdle(leader);
    assertThat(countRows(Table.PRODUCER)).isEqualTo(5_000);

    fixture.nowNanos += TimeUnit.HOURS.toNanos(25);
    fixture.runUntilIdle(leader);

    assertThat(countRows(Table.PRODUCER)).isZero();
    assertEntriesAreBounded();
  }

  private List<String> listKeysOfFirstPartition(int keyCount) {
    var placement = fixture.createPlacement();
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(index -> "key" + index)
        .filter(key -> placement.findPartition(key).id() == 0)
        .limit(keyCount)
        .toList();
  }

  private int countRows(Table table) {
    List<byte[]> keys = new ArrayList<>();
    fixture.journal.scan(table.getPrefix(), table.getPrefix(), (key, _) -> keys.add(key));
    return keys.size();
  }

  /** The length before compression follows a command's version byte. */
  private void assertEntriesAreBounded() {
    assertThat(fixture.proposals)
        .map(command -> new ByteReader(command, 1, command.length - 1).readVarint())
        .allMatch(length -> length < MAX_EXPECTED_ENTRY_BYTES);
  }
}
