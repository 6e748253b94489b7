package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.ValueState;
import dev.dockslip.client.Submission;
import dev.dockslip.protocol.Placement;
import dev.dockslip.testsupport.ExpectedFailure;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** A split whose changed rows need more than their part of a batch that the scan shares. */
class SplitLoadTest extends LoadScenario {
  private static final ValueState<String> TEXT = ValueState.of("text", String.class);
  private static final int KEY_COUNT = 4_000;
  private static final int EVENTS_PER_SECOND = 3_000;

  private int eventIndex;

  @Test
  void scanDoesNotSlowHandlersWhileTheChangedRowsFitInMemory() {
    Load load = startSplitUnderLoad(/* diskDelayMillis= */ 20);

    load.maxLatency = Duration.ZERO;
    runFor(Duration.ofSeconds(4));

    assertThat(isSplitPending()).isTrue();
    assertThat(load.maxLatency).as("latency during the scan").isLessThan(Duration.ofMillis(300));
    waitUntil("the split has finished", () -> !isSplitPending());
  }

  @Test
  @ExpectedFailure(bugs = "J15", message = "split is pending")
  void splitEndsUnderLoadAlthoughEachBatchIsSlow() {
    startSplitUnderLoad(/* diskDelayMillis= */ 40);

    runFor(Duration.ofSeconds(30));

    assertThat(isSplitPending()).as("the split is pending").isFalse();
  }

  private Load startSplitUnderLoad(int diskDelayMillis) {
    String text = createRandomText(4_000);
    startsConsumer = false;
    eventHandler = (context, event) -> context.state(TEXT).set(event + text);
    startCluster();
    processEvents(createNames("key", KEY_COUNT), "first");
    cluster
        .getNodes()
        .forEach(node -> node.setDiskDelay(TimeUnit.MILLISECONDS.toNanos(diskDelayMillis)));
    Load load =
        new Load(
            "load", () -> Submission.of(ITEMS, "key" + eventIndex % KEY_COUNT, "" + eventIndex++));
    load.eventsPerSecond = EVENTS_PER_SECOND;
    runFor(Duration.ofSeconds(2));

    awaitResult(client.getClusterAdmin().startSplit(SplitScenario.MIDDLE_HASH));
    return load;
  }

  private boolean isSplitPending() {
    return cluster.findNewestPlacement().partitions().stream()
        .anyMatch(Placement.Partition::isPending);
  }
}
