package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.ServicePolicy;
import dev.dockslip.engine.spi.AttemptResult;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Calls that always fail do not delay the other calls of their service. */
class FailingCallsTest extends SimulatedScenario {
  private static final Duration LATENCY = Duration.ofMillis(200);
  private static final int HEALTHY_CALL_COUNT = 200;

  @ParameterizedTest
  @CsvSource({
    "60, 16, false",
    "600, 1024, false",
    "600, 64, false",
    "6000, 1024, false",
    "1200, 1024, true"
  })
  void healthyCallsKeepTheirLatency(int failingCount, int maxConcurrency, boolean timesOut) {
    AttemptResult failure = timesOut ? null : RecordingServices.UNAVAILABLE;
    paymentPolicy = ServicePolicy.DEFAULT.withMaxConcurrency(maxConcurrency);
    services.latency = LATENCY;
    services.responder =
        attempt ->
            attempt.request().equals("failing")
                ? failure
                : RecordingServices.answerWithIndex(attempt);
    eventHandler = (context, event) -> context.call("hold", PAYMENTS, event);
    startCluster();
    for (String key : createNames("failing", failingCount)) {
      var _ = submitEvent(key, "failing");
    }
    // Until their third failure, these calls compete like any others.
    var _ = measureHealthyCalls("first", Duration.ofMillis(300));

    List<Duration> latencies = measureHealthyCalls("second", Duration.ofMillis(50));

    assertThat(latencies.getLast()).isLessThan(LATENCY.multipliedBy(2));
  }

  /** Returns the sorted latencies of calls that start {@code interval} apart. */
  private List<Duration> measureHealthyCalls(String keyPrefix, Duration interval) {
    List<Duration> latencies = new ArrayList<>();
    for (String key : createNames(keyPrefix, HEALTHY_CALL_COUNT)) {
      Instant startTime = getTrueTime();
      var _ =
          submitEvent(key, "healthy")
              .thenRun(() -> latencies.add(Duration.between(startTime, getTrueTime())));
      runFor(interval);
    }
    waitUntil("the healthy calls have ended", () -> latencies.size() == HEALTHY_CALL_COUNT);
    return latencies.stream().sorted().toList();
  }
}
