package dev.dockslip.engine.compat;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.Context;
import dev.dockslip.api.FiredTimer;
import dev.dockslip.api.KeyedHandler;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.engine.processor.LeaderFixture;
import dev.dockslip.engine.processor.PartitionProcessor;
import dev.dockslip.protocol.message.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BlockedTimerBackfillTest {
  private static final int KEY_COUNT = 150;
  private static final KeyedHandler<byte[]> HANDLER =
      new KeyedHandler<>() {
        @Override
        public void onEvent(Context context, byte[] event) {
          context.timers().set("timer", context.now().plusSeconds(5));
        }

        @Override
        public void onTimer(Context context, FiredTimer timer) {}
      };

  private final LeaderFixture fixture = new LeaderFixture();
  private PartitionProcessor leader = fixture.createLeader(HANDLER);

  @Test
  void timersThatWereBlockedInFormat1CountUntilTheyFire() {
    for (int index = 0; index < KEY_COUNT; index++) {
      fixture.submitEvent(leader, "key-" + index, "first", new byte[0]);
    }
    runForSeconds(1);
    controlAllKeys(Request.KeyAction.PAUSE, /* commandId= */ 1);
    runForSeconds(60);
    // The remaining row stands for one that format 2 has added.
    listIndexRows().stream().skip(1).forEach(fixture.journal::delete);
    fixture.journal.getHeader().hasBlockedTimerIndex = false;
    fixture.finishRound(leader);

    leader = fixture.createSuccessor(HANDLER);
    runForSeconds(60);

    assertThat(listIndexRows()).as("blocked timers").hasSize(KEY_COUNT);
    assertThat(fixture.journal.getHeader().hasBlockedTimerIndex).isTrue();
    assertThat(getTimerLagMillis()).isBetween(110_000L, 120_000L);
    controlAllKeys(Request.KeyAction.RETRY, /* commandId= */ 2);
    runForSeconds(60);
    assertThat(listIndexRows()).isEmpty();
    assertThat(getTimerLagMillis()).isZero();
  }

  private long getTimerLagMillis() {
    return fixture.metrics.getLeaderSamples().getFirst().status().timerLagMillis();
  }

  private List<byte[]> listIndexRows() {
    List<byte[]> rowKeys = new ArrayList<>();
    byte[] prefix = Table.BLOCKED_TIMER.getPrefix();
    fixture.journal.scan(prefix, prefix, (key, _) -> rowKeys.add(key));
    return rowKeys;
  }

  private void controlAllKeys(Request.KeyAction action, long commandId) {
    for (int index = 0; index < KEY_COUNT; index++) {
      fixture.handleRequest(
          leader,
          new Request.ControlKey(0, "item", "key-" + index, action, 0, commandId, commandId - 1));
    }
  }

  private void runForSeconds(int secondCount) {
    for (int count = 0; count < secondCount; count++) {
      fixture.nowNanos += Duration.ofSeconds(1).toNanos();
      fixture.runUntilIdle(leader);
    }
  }
}
