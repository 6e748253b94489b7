package dev.dockslip.engine.processor;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.Codec;
import dev.dockslip.api.MapState;
import dev.dockslip.api.TerminalException;
import dev.dockslip.api.ValueState;
import dev.dockslip.engine.NodeSettings;
import dev.dockslip.engine.invocation.Execution;
import dev.dockslip.engine.journal.EntryCursor;
import dev.dockslip.engine.journal.EntryFormat;
import dev.dockslip.engine.journal.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Drives one leader directly, for what depends on the exact timing of its worker threads. */
class PartitionProcessorTest {
  private static final int EVENT_BYTES = 256 << 10;

  private final LeaderFixture fixture = new LeaderFixture();

  @Test
  void runsThatTimeOutTogetherArePausedInEntriesOfBoundedSize() {
    PartitionProcessor leader = fixture.createLeader((_, _) -> {});
    List<Execution> runs = new ArrayList<>();
    for (int number = 0; number < 40; number++) {
      byte[] event = new byte[EVENT_BYTES];
      new SplittableRandom(number).nextBytes(event);
      fixture.submitEvent(leader, "key" + number, "id", event);
      leader.beginRound(fixture.nowNanos, /* hasPermit= */ true);
      runs.add(leader.startNextRun());
      leader.detachRun(runs.getLast());
      runs.getLast().execute();
      fixture.finishRound(leader);
    }

    for (int count = 0; count < 30; count++) {
      fixture.nowNanos += NodeSettings.DEFAULT.handlerTimeout().toNanos();
      leader.beginRound(fixture.nowNanos, /* hasPermit= */ true);
      fixture.finishRound(leader);
    }

    assertThat(runs).allMatch(Execution::isAbandoned);
    assertThat(fixture.proposals)
        .map(command -> command.length)
        .allMatch(length -> length < 4 * EVENT_BYTES);
  }

  @Test
  void aRunSeesOnlyTheStoredChangesOfThePreviousRunsOfItsKey() {
    ValueState<Integer> total = ValueState.of("total", Integer.class);
    MapState<Integer> amounts = MapState.of("amounts", Integer.class);
    List<Integer> seenTotals = new ArrayList<>();
    PartitionProcessor leader =
        fixture.createLeader(
            (context, event) -> {
              int amount = event[0];
              seenTotals.add(context.state(total).orElse(0));
              context.state(total).set(seenTotals.getLast() + amount);
              context.state(amounts).put("entry" + amount, amount);
              if (amount < 0) {
                throw new TerminalException("amount " + amount + " is negative");
              }
            });

    for (byte amount : new byte[] {1, 2, -50, 4}) {
      fixture.submitEvent(leader, "key", "id" + amount, new byte[] {amount});
      leader.beginRound(fixture.nowNanos, /* hasPermit= */ true);
      Execution run = requireNonNull(leader.startNextRun());
      run.execute();
      leader.completeRun(run);
      fixture.finishRound(leader);
    }

    assertThat(seenTotals).containsExactly(0, 1, 3, 3);
    assertThat(fixture.proposals)
        .map(PartitionProcessorTest::countMapWrites)
        .containsExactly(1, 1, 0, 1);
  }

  @Test
  void inputsWaitForTheirRowsAndKeepTheirOrder() {
    PartitionProcessor leader = fixture.createLeader((_, _) -> {});
    fixture.areRowsCold = true;
    for (String key : List.of("first", "second")) {
      fixture.submitEvent(leader, key, "id", new byte[1]);
      leader.beginRound(fixture.nowNanos, /* hasPermit= */ true);
    }

    fixture.loadCompletions.getLast().run();
    assertThat(leader.startNextRun()).isNull();
    fixture.loadCompletions.getFirst().run();

    assertThat(leader.startNextRun().getKey()).isEqualTo("first");
    assertThat(fixture.loadCompletions).hasSize(2);
  }

  @Test
  void inputOvertakesABurstOfDetachedResults() {
    ValueState<byte[]> state = new ValueState<>("blob", Codec.bytes());
    PartitionProcessor leader =
        fixture.createLeader((context, _) -> context.state(state).set(new byte[200_000]));
    List<Execution> runs = new ArrayList<>();
    for (int index = 0; index < 60; index++) {
      fixture.submitEvent(leader, "key-" + index, "id", new byte[1]);
      leader.beginRound(fixture.nowNanos, /* hasPermit= */ true);
      runs.add(leader.startNextRun());
      leader.detachRun(runs.getLast());
      fixture.finishRound(leader);
    }
    runs.forEach(Execution::execute);
    runs.forEach(leader::completeDetachedRun);

    fixture.submitEvent(leader, "live", "id", new byte[1]);
    int roundCount = 0;
    int liveRound = 0;
    while (leader.findReadyClass() != null) {
      roundCount++;
      leader.beginRound(fixture.nowNanos, /* hasPermit= */ true);
      Execution run = leader.startNextRun();
      if (run != null) {
        liveRound = roundCount;
        run.execute();
        leader.completeRun(run);
      }
      fixture.finishRound(leader);
    }

    assertThat(liveRound).isBetween(1, 3);
    assertThat(roundCount).isGreaterThanOrEqualTo(20);
  }

  private static int countMapWrites(byte[] command) {
    int writeCount = 0;
    for (EntryCursor cursor = EntryFormat.openCursor(command); cursor.advance(); ) {
      if (cursor.hasKeyPrefix(Table.KEY_DATA.getPrefix())) {
        writeCount++;
      }
    }
    return writeCount;
  }
}
