package dev.dockslip.engine.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.engine.journal.KeyId;
import org.junit.jupiter.api.Test;

class RunQueueTest {
  @Test
  void onlyTheEndOfAFailureBackoffIsRetained() {
    LeaderContext context = new LeaderFixture().createContext();
    RunQueue queue = new RunQueue(context);
    KeyId throttledKeyId = new KeyId("item", "throttled");
    KeyId failedKeyId = new KeyId("item", "failed");
    queue.startBackoff(throttledKeyId, /* endNanos= */ 1);
    new RunBackoffs(context, queue).startBackoff(failedKeyId, /* backoffMillis= */ 1);

    queue.endBackoffs(/* nowNanos= */ 1_000_000);

    assertThat(queue.takeEndedBackoff(failedKeyId)).isTrue();
    assertThat(queue.takeEndedBackoff(throttledKeyId))
        .as("the throttled key is retained")
        .isFalse();
  }
}
