package dev.dockslip.engine.timer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.Application;
import dev.dockslip.api.Codec;
import dev.dockslip.api.KeyType;
import dev.dockslip.api.KeyedHandler;
import dev.dockslip.api.MapState;
import dev.dockslip.engine.history.LogScan;
import dev.dockslip.engine.processor.LeaderFixture;
import dev.dockslip.engine.processor.PartitionProcessor;
import dev.dockslip.engine.replay.KeyReplay;
import dev.dockslip.engine.replay.ReplayResult;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.raft.Entry;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Format 1 kept fewer timers in the main row, so a replay may store a timer elsewhere than the
 * recorded run did. A large payload has the same effect.
 */
class TimerReplayTest {
  private static final Instant DUE_TIME = Instant.parse("3000-01-01T00:00:00Z");

  private final LeaderFixture fixture = new LeaderFixture();

  @ParameterizedTest
  @CsvSource({
    "cancel, large cancel, small cancel, true",
    "small, large small, small, true",
    "small, cancel, small, false",
    "large, cancel, large, false",
    "large, large, small, false",
    "cancel, large cancel, small, false"
  })
  void replayComparesNetChanges(
      String firstSteps, String recordedSteps, String replayedSteps, boolean isEqual) {
    PartitionProcessor leader = fixture.createLeader(createHandler(firstSteps, recordedSteps));
    for (int index = 0; index < 2; index++) {
      fixture.submitEvent(leader, "key", "id" + index, new byte[index]);
      fixture.runUntilIdle(leader);
    }
    Response.ReplayPage page = readReplayPage(leader);

    ReplayResult result =
        KeyReplay.replayRecords(
            fixture.createPlacement().clusterId(),
            page.firstInvocationTime(),
            Application.builder()
                .addKeyType(
                    new KeyType<>("item", Codec.bytes()), createHandler(firstSteps, replayedSteps))
                .build(),
            new Response.KeyName("item", "key"),
            page.records());

    assertThat(result.matchedCount()).isEqualTo(isEqual ? 2 : 1);
    assertThat(result.difference() == null).isEqualTo(isEqual);
  }

  @Test
  void replayIgnoresTheClearingOfAnEmptyMap() {
    replayComparesNetChanges("cancel", "large cancel clear", "small cancel clear", true);
  }

  private Response.ReplayPage readReplayPage(PartitionProcessor leader) {
    fixture.handleRequest(
        leader, new Request.ReadJournal(0, "item", "key", new byte[0], 100, /* forReplay= */ true));
    fixture.finishRound(leader);
    LogScan scan = fixture.startedScans.getLast();
    Response response = null;
    while (response == null) {
      int index = (int) scan.getNextIndex();
      response =
          scan.visitEntry(
              new Entry(index, 1, Entry.Type.COMMAND, fixture.proposals.get(index - 1)));
    }
    return (Response.ReplayPage) response;
  }

  /** An empty event runs {@code firstSteps}, and any other {@code laterSteps}. */
  private static KeyedHandler<byte[]> createHandler(String firstSteps, String laterSteps) {
    return (context, event) -> {
      for (String step : (event.length == 0 ? firstSteps : laterSteps).split(" ", -1)) {
        if (step.equals("cancel")) {
          context.timers().cancel("timer");
        } else if (step.equals("clear")) {
          context.state(MapState.of("entries", String.class)).clear();
        } else {
          byte[] payload = new byte[step.equals("large") ? 3000 : 1];
          context.timers().set("timer", DUE_TIME, Codec.bytes(), payload);
        }
      }
    };
  }
}
