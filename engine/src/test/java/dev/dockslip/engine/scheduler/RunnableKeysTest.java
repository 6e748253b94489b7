package dev.dockslip.engine.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.engine.invocation.RunBackoffs;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.engine.processor.LeaderContext;
import dev.dockslip.engine.processor.LeaderFixture;
import org.junit.jupiter.api.Test;

class RunnableKeysTest {
  @Test
  void onlyTheEndOfAFailureBackoffIsRetained() {
    LeaderContext context = new LeaderFixture().createContext();
    RunnableKeys queue = new RunnableKeys(context);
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

  @Test
  void expeditedKeyThatAScanQueuesAgainLeavesBothQueuesWhenItIsHeld() {
    LeaderContext context = new LeaderFixture().createContext();
    RunnableKeys queue = new RunnableKeys(context);
    KeyId keyId = new KeyId("item", "expedited");
    context.journal().insert(Table.RUNNABLE_KEY.startKey(keyId).toByteArray(), new byte[0]);
    queue.expediteKey(keyId);
    assertThat(queue.isEmpty()).as("the scan has queued nothing").isFalse();
    assertThat(queue.hasExpeditedKeys()).isTrue();

    queue.startBackoff(keyId, /* endNanos= */ 1);

    assertThat(queue.isEmpty()).isTrue();
    assertThat(queue.hasExpeditedKeys()).isFalse();
  }
}
