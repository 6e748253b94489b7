package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.ServicePolicy;
import dev.dockslip.engine.spi.AttemptResult;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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
    paymentPolicy = ServicePolicy.DEFAULT.withMaxConcurrency(maxConcurrency);
    startFailingCalls(failingCount, timesOut ? null : RecordingServices.UNAVAILABLE);
    // Until their third failure, these calls compete like any others.
    var _ = measureHealthyCalls("first", Duration.ofMillis(300));

    List<Duration> latencies = measureHealthyCalls("second", Duration.ofMillis(50));

    assertThat(latencies.getLast()).isLessThan(LATENCY.multipliedBy(2));
  }

  /** No call can start while the first attempts of the others have all slots. */
  @Test
  void callsThatTimeOutDelayHealthyOnesByOneTimeoutAtMost() {
    startFailingCalls(1_200, null);

    List<Duration> latencies = measureHealthyCalls("first", Duration.ofMillis(300));

    assertThat(latencies.getLast())
        .as("longest latency")
        .isLessThan(paymentPolicy.timeout().plusSeconds(1));
    assertThat(latencies.get(HEALTHY_CALL_COUNT * 3 / 4)).isLessThan(LATENCY.multipliedBy(2));
  }

  @ParameterizedTest
  @CsvSource({"256, 64", "1500, 64", "200, 32", "3000, 1024"})
  void severalRoundsOfFirstAttemptsDelayHealthyCallsByOneTimeoutAtMost(
      int failingCount, int maxConcurrency) {
    paymentPolicy = ServicePolicy.DEFAULT.withMaxConcurrency(maxConcurrency);
    startFailingCalls(failingCount, null);

    assertThat(measureHealthyCalls("first", Duration.ofMillis(300)).getLast())
        .as("longest latency")
        .isLessThan(paymentPolicy.timeout().plusSeconds(1));
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 400})
  void fourthAttemptDoesNotWaitForCallsThatTimeOut(int failingCount) {
    startFailingCalls(failingCount, null);
    runFor(Duration.ofSeconds(70));
    processEvent("healthy", "healthy");
    services.responder =
        attempt -> {
          if (attempt.request().equals("failing")) {
            return null;
          }
          return services.getAttempts().stream()
                      .filter(earlier -> earlier.callId().equals(attempt.callId()))
                      .count()
                  > 3
              ? RecordingServices.answerWithIndex(attempt)
              : RecordingServices.UNAVAILABLE;
        };
    List<String> keys = createNames("retried", 10);

    for (String key : keys) {
      var _ = submitEvent(key, "retried");
    }
    runFor(Duration.ofSeconds(5));

    assertThat(keys).flatMap(key -> readKey(key).openCalls()).as("open calls").isEmpty();
  }

  /** A null {@code failure} is a timeout. */
  private void startFailingCalls(int failingCount, @Nullable AttemptResult failure) {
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
