package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.ServicePolicy;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Attempts that wait in the transport, as behind a slow header supplier. */
class QueuedAttemptTest extends SimulatedScenario {
  @Test
  void atMostOnceAttemptThatTimesOutBeforeItIsSentIsRepeatedAndNeverSent() {
    textPolicy = ServicePolicy.DEFAULT.withAtMostOnceDelivery().withTimeout(Duration.ofSeconds(2));
    eventHandler = (context, event) -> context.emit(LOG, context.call("text", TEXTS, event));
    services.queueingDelay = Duration.ofSeconds(3);
    startCluster();
    var _ = submitEvent("key", "hello");
    runFor(Duration.ofSeconds(10));
    assertThat(services.getAttempts()).isEmpty();

    services.queueingDelay = Duration.ofSeconds(1);

    assertEmits("key", "answer 0");
    assertThat(services.getAttempts()).hasSize(1);
  }
}
