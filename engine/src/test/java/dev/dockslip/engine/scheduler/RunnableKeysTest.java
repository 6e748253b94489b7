package dev.dockslip.engine.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.engine.invocation.RunBackoffs;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.engine.processor.LeaderContext;
import dev.dockslip.engine.processor.LeaderFixture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void keyWithADueTimerIsUrgentAfterItsBackoff(boolean isDueFirst) {
    RunnableKeys queue = new RunnableKeys(new LeaderFixture().createContext());
    KeyId keyId = new KeyId("item", "throttled");
    queue.add(keyId, /* hasDueTimer= */ isDueFirst);
    queue.startBackoff(keyId, /* endNanos= */ 1);
    queue.add(keyId, /* hasDueTimer= */ !isDueFirst);
    assertThat(queue.hasUrgentKeys()).isFalse();

    queue.endBackoffs(/* nowNanos= */ 1);

    assertThat(queue.hasUrgentKeys()).isTrue();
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
