package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.archive.restore.RestorePlan;
import dev.dockslip.archive.restore.RestorePlanner;
import dev.dockslip.archive.restore.RestoreTarget;
import dev.dockslip.client.ProducerSettings;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A restore to a time before, during or after a split has every key once. */
final class SplitRestoreTest extends ArchiveScenario {
  private static final List<String> KEYS = createNames("key", 20);

  enum ChildState {
    ABSENT,
    NOT_YET_ACTIVE,
    ACTIVE
  }

  @ParameterizedTest
  @EnumSource(ChildState.class)
  void restoredClusterHasEveryKey(ChildState state) throws IOException {
    eventHandler =
        (context, event) -> {
          context.state(COUNT).set(context.state(COUNT).orElse(0) + 1);
          if (event.equals("send")) {
            context.send(
                ITEMS, KEYS.get((KEYS.indexOf(context.key()) + 1) % KEYS.size()), "message");
          }
        };
    startCluster();
    processEvents(KEYS, "send");
    runFor(Duration.ofSeconds(10));
    var _ = client.getClusterAdmin().startSplit(SplitScenario.MIDDLE_HASH);
    waitUntil(
        "the client has learned of the cutover",
        () -> client.getPlacement().partitions().size() == 2);
    Instant cutoverTime = getTrueTime();
    runFor(Duration.ofSeconds(10));

    Instant time = cutoverTime.minusMillis(100);
    while (findChildState(time) != state) {
      time = time.plusMillis(1);
      assertThat(time)
          .as("a time at which the child is %s", state)
          .isBefore(cutoverTime.plusSeconds(1));
    }
    restoreCluster(new RestoreTarget(null, null, time), /* nodeCount= */ 3);
    producer = openProducer(ProducerSettings.named("main"));
    processEvents(KEYS, "send");
    runFor(Duration.ofSeconds(2));

    assertThat(client.getPlacement().partitions()).hasSize(state == ChildState.ABSENT ? 1 : 2);
    KEYS.forEach(key -> assertThat(readCount(key)).as(key).isEqualTo(4));
    assertThat(awaitResult(client.getAdmin().getLossReport()).partitions())
        .hasSameSizeAs(client.getPlacement().partitions());
  }

  private ChildState findChildState(Instant time) throws IOException {
    RestorePlan plan =
        new RestorePlanner(getArchive(), getArchive(), new RestoreTarget(null, null, time))
            .createPlan(getTrueTime(), simulator.getRandom());
    if (plan.partitions().size() == 1) {
      return ChildState.ABSENT;
    }
    return plan.partitions().getLast().point().summary().getImportProgress().isActive()
        ? ChildState.ACTIVE
        : ChildState.NOT_YET_ACTIVE;
  }
}
