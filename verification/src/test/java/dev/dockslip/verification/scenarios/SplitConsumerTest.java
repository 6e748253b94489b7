package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;

/** A split of the partition that coordinates a subscription. */
class SplitConsumerTest extends SplitScenario {
  @Test
  void consumerReadsTheChildSoonAfterTheCutover() {
    startCluster();
    processEvent(MOVED_KEY, "before");
    assertEmits(MOVED_KEY, "before");
    splitAt(MIDDLE_HASH);

    processEvent(MOVED_KEY, "after");
    Instant commitTime = getTrueTime();
    waitUntil("the emit arrives", () -> consumer.getEmits(MOVED_KEY).contains("after"));

    assertThat(Duration.between(commitTime, getTrueTime()))
        .as("delay of the child's first emit")
        .isLessThan(Duration.ofMillis(1500));
  }
}
