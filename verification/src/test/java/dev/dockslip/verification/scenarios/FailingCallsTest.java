package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.CallOutcomeUnknownException;
import dev.dockslip.api.CallRefusedException;
import dev.dockslip.api.ServicePolicy;
import dev.dockslip.engine.spi.AttemptResult;
import dev.dockslip.testsupport.ExpectedFailure;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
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
  @CsvSource({"256, 64", "1500, 64", "200, 8", "200, 32", "3000, 1024"})
  void severalRoundsOfFirstAttemptsDelayHealthyCallsByOneTimeoutAtMost(
      int failingCount, int maxConcurrency) {
    paymentPolicy = ServicePolicy.DEFAULT.withMaxConcurrency(maxConcurrency);
    startFailingCalls(failingCount, null);

    assertThat(measureHealthyCalls("first", Duration.ofMillis(300)).getLast())
        .as("longest latency")
        .isLessThan(paymentPolicy.timeout().plusSeconds(1));
  }

  @ParameterizedTest
  @CsvSource({"8, 0", "8, 20", "64, 0", "64, 2"})
  void burstThatTimesOutDelaysNoCallAfterItsFirstTimeout(int maxConcurrency, int intervalMillis) {
    paymentPolicy = ServicePolicy.DEFAULT.withMaxConcurrency(maxConcurrency);
    startFailingCalls(0, null);
    for (String key : createNames("failing", 25 * maxConcurrency)) {
      var _ = submitEvent(key, "failing");
      runFor(Duration.ofMillis(intervalMillis));
    }
    runFor(paymentPolicy.timeout().dividedBy(2));

    List<Duration> latencies = measureHealthyCalls("first", Duration.ofMillis(300));

    // At most a tenth of the calls arrive before the first timeout.
    assertThat(latencies.get(HEALTHY_CALL_COUNT * 85 / 100))
        .as("85th percentile")
        .isLessThan(LATENCY.multipliedBy(2));
    assertThat(latencies.getLast()).isLessThan(paymentPolicy.timeout());
  }

  /** 48 attempts that time out take four timeouts on 12 slots. */
  @ParameterizedTest
  @CsvSource({
    "16, 16, 16, false, 3",
    "32, 16, 16, false, 18",
    "200, 32, 0, false, 2",
    "16, 32, 200, false, 3",
    "48, 200, 0, true, 5"
  })
  void healthyCallsWithinABurstDoNotWaitForItsRetries(
      int leadingCount,
      int healthyCount,
      int trailingCount,
      boolean shuffles,
      int maxTimeoutCount) {
    assertHealthyCallsOfBurstAreSent(
        leadingCount, healthyCount, trailingCount, shuffles, maxTimeoutCount);
  }

  @Test
  void healthyCallsWithinABurstAreSentWithinFourTimeouts() {
    assertHealthyCallsOfBurstAreSent(
        /* leadingCount= */ 32,
        /* healthyCount= */ 16,
        /* trailingCount= */ 16,
        /* shuffles= */ false,
        /* maxTimeoutCount= */ 4);
  }

  private void assertHealthyCallsOfBurstAreSent(
      int leadingCount,
      int healthyCount,
      int trailingCount,
      boolean shuffles,
      int maxTimeoutCount) {
    paymentPolicy = ServicePolicy.DEFAULT.withMaxConcurrency(16);
    startFailingCalls(0, null);
    services.latency = Duration.ofMillis(5);
    List<String> requests = new ArrayList<>(Collections.nCopies(leadingCount, "failing"));
    requests.addAll(Collections.nCopies(healthyCount, "healthy"));
    requests.addAll(Collections.nCopies(trailingCount, "failing"));
    if (shuffles) {
      Collections.shuffle(requests, new SplittableRandom(1));
    }

    for (int index = 0; index < requests.size(); index++) {
      var _ = submitEvent("key" + index, requests.get(index));
    }
    runFor(paymentPolicy.timeout().multipliedBy(maxTimeoutCount));

    assertThat(
            services.getAttempts().stream()
                .filter(attempt -> attempt.request().equals("healthy"))
                .count())
        .as("healthy calls that were sent")
        .isEqualTo(healthyCount);
  }

  @ParameterizedTest
  @CsvSource({"8, 4", "64, 32", "64, 48", "1024, 768"})
  void steadyTimeoutsWithinMaxConcurrencyDelayNoOtherCalls(
      int maxConcurrency, int countPerTimeout) {
    assertThat(measureDuringSteadyTimeouts(maxConcurrency, countPerTimeout))
        .as("longest latency")
        .isLessThan(LATENCY.multipliedBy(2));
  }

  @Test
  @ExpectedFailure(bugs = "K16", message = "longest latency")
  void steadyTimeoutsBeyondMaxConcurrencyDelayNoOtherCalls() {
    assertThat(measureDuringSteadyTimeouts(/* maxConcurrency= */ 64, /* countPerTimeout= */ 70))
        .as("longest latency")
        .isLessThan(LATENCY.multipliedBy(2));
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

  @Test
  void failingCallsBeyondTheMemoryBudgetBlockNoOthersAndGetAttemptsInTurn() {
    nodeSettings = nodeSettings.withMaxBufferBytes(1 << 20);
    List<String> keys = createNames("failing", 1_000);
    Set<String> failingKeys = new HashSet<>(keys);
    services.latency = LATENCY;
    services.responder =
        attempt ->
            failingKeys.contains(attempt.request())
                ? RecordingServices.UNAVAILABLE
                : RecordingServices.answerWithIndex(attempt);
    eventHandler = (context, event) -> context.call("hold", PAYMENTS, event);
    startCluster();
    keys.forEach(
        key -> {
          var _ = submitEvent(key, key);
        });

    var _ = measureHealthyCalls("first", Duration.ofMillis(300));
    assertThat(measureHealthyCalls("second", Duration.ofMillis(50)).getLast())
        .isLessThan(LATENCY.multipliedBy(2));

    failingKeys.remove("failing900");
    var _ = measureHealthyCalls("third", Duration.ofSeconds(2));
    assertThat(readKey("failing900").openCalls()).isEmpty();
    failingKeys.clear();
    pollUntil("all calls have ended", () -> readPartitionStatus().backlogBytes() == 0);
  }

  @Test
  void largeFailingCallsWithinTheWindowDelayNoOtherCalls() {
    assertHealthyCallOvertakesLargeFailingCalls(/* failingCount= */ 100);
  }

  @Test
  void largeFailingCallsBeyondTheWindowDelayNoOtherCalls() {
    assertHealthyCallOvertakesLargeFailingCalls(/* failingCount= */ 400);
  }

  private void assertHealthyCallOvertakesLargeFailingCalls(int failingCount) {
    String largeRequest = "x".repeat(50_000);
    Map<String, Integer> failureCounts = new HashMap<>();
    services.responder =
        attempt -> {
          if (attempt.request().equals("healthy")) {
            return RecordingServices.answerWithIndex(attempt);
          }
          failureCounts.merge(attempt.callId(), 1, Integer::sum);
          return RecordingServices.UNAVAILABLE;
        };
    eventHandler =
        (context, event) ->
            context.call("hold", PAYMENTS, event.equals("healthy") ? event : largeRequest);
    startCluster();
    for (String key : createNames("failing", failingCount)) {
      var _ = submitEvent(key, "failing");
    }
    waitUntil(
        "100 calls have failed over three times",
        () -> failureCounts.values().stream().filter(count -> count > 3).count() >= 100);

    assertThat(measureHealthyCalls("first", Duration.ofMillis(10)).getLast())
        .as("longest latency")
        .isLessThan(Duration.ofSeconds(5));
  }

  @Test
  void evictedCallsWaitForTheirRetryAfter() {
    Duration retryAfter = Duration.ofSeconds(100);
    nodeSettings = nodeSettings.withMaxBufferBytes(1 << 20);
    Map<String, Long> firstAttemptNanos = new HashMap<>();
    List<Duration> retryDelays = new ArrayList<>();
    services.responder =
        attempt -> {
          Long firstNanos = firstAttemptNanos.putIfAbsent(attempt.callId(), attempt.nanos());
          if (firstNanos == null) {
            return AttemptResult.classifyHttpResponse(429, new byte[0], retryAfter.toMillis());
          }
          retryDelays.add(Duration.ofNanos(attempt.nanos() - firstNanos));
          return RecordingServices.answerWithIndex(attempt);
        };
    eventHandler = (context, event) -> context.call("hold", PAYMENTS, event);
    startCluster();
    List<String> keys = createNames("throttled", 600);

    for (String key : keys) {
      var _ = submitEvent(key, key);
    }
    simulator.runUntil(() -> retryDelays.size() == keys.size(), retryAfter.multipliedBy(6));

    assertThat(retryDelays).hasSameSizeAs(keys);
    assertThat(Collections.min(retryDelays)).isGreaterThanOrEqualTo(retryAfter);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void evictedCallIsNotRefusedWhileItsEarlierAttemptMayRun(boolean handsOver) {
    paymentPolicy = ServicePolicy.DEFAULT.withMaxProcessingTime(Duration.ofSeconds(100));
    List<String> keys =
        startCallsThatFailOnce(/* status= */ 503, new AttemptResult.Refused(400, new byte[0]));
    runFor(Duration.ofSeconds(25));
    assertThat(services.getAttempts()).hasSameSizeAs(keys);
    if (handsOver) {
      findLeader().startHandover();
    }

    runFor(Duration.ofSeconds(60));

    assertThat(keys).flatMap(key -> readKey(key).openCalls()).hasSameSizeAs(keys);
    runFor(Duration.ofSeconds(400));
    assertThat(keys).flatMap(key -> readKey(key).openCalls()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"0, false", "300, false", "0, true"})
  void callsThatWaitForARefusalBlockNoOthersAndEnd(int failingCount, boolean failsOver) {
    nodeSettings = nodeSettings.withMaxBufferBytes(1 << 20);
    startFailingCalls(failingCount, RecordingServices.UNAVAILABLE);
    Map<String, Instant> failureTimes = new HashMap<>();
    services.responder =
        attempt -> {
          if (attempt.request().equals("healthy")) {
            return RecordingServices.answerWithIndex(attempt);
          }
          return attempt.request().equals("failing")
                  || failureTimes.putIfAbsent(attempt.request(), getTrueTime()) == null
              ? RecordingServices.UNAVAILABLE
              : new AttemptResult.Refused(400, new byte[0]);
        };
    List<String> keys = createNames("refused", 600);
    Map<String, Duration> waits = new HashMap<>();
    eventHandler =
        (context, event) -> {
          try {
            context.call("hold", PAYMENTS, event);
          } catch (CallOutcomeUnknownException _) {
            waits.put(event, Duration.between(failureTimes.get(event), getTrueTime()));
          }
        };
    for (String key : keys) {
      var _ = submitEvent(key, key);
      runFor(Duration.ofMillis(100));
    }

    var _ = measureHealthyCalls("first", Duration.ofMillis(100));
    assertThat(measureHealthyCalls("second", Duration.ofMillis(50)).getLast())
        .isLessThan(LATENCY.multipliedBy(2));

    if (failsOver) {
      // The successor must assume that each call had an attempt in flight.
      failureTimes.replaceAll((_, _) -> getTrueTime());
      findLeader().losePower();
    }
    Duration maxProcessingTime = paymentPolicy.maxProcessingTime();
    simulator.runUntil(() -> waits.size() == keys.size(), maxProcessingTime.multipliedBy(2));
    assertThat(waits).hasSameSizeAs(keys);
    assertThat(Collections.min(waits.values())).isGreaterThanOrEqualTo(maxProcessingTime);
  }

  @Test
  void repeatedRefusalEndsCallsThatAreEvicted() {
    nodeSettings = nodeSettings.withMaxBufferBytes(1 << 20);
    paymentPolicy = ServicePolicy.DEFAULT.withMaxProcessingTime(Duration.ofMinutes(1));
    startFailingCalls(600, AttemptResult.classifyHttpResponse(404, new byte[0], 0));

    runFor(Duration.ofMinutes(4));

    assertThat(awaitResult(client.getAdmin().listDeadLetters(1_000))).hasSize(600);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unknownOutcomeOfAnEvictedCallDoesNotSpreadToOthers(boolean handsOver) {
    nodeSettings = nodeSettings.withMaxBufferBytes(1 << 20);
    Set<String> callIds = new HashSet<>();
    services.responder =
        attempt ->
            callIds.add(attempt.callId())
                ? AttemptResult.classifyHttpResponse(
                    attempt.request().endsWith("0") ? 503 : 429, new byte[0], 60_000)
                : new AttemptResult.Refused(402, new byte[0]);
    eventHandler =
        (context, event) -> {
          try {
            context.call("hold", PAYMENTS, event);
          } catch (CallRefusedException _) {
            context.emit(LOG, "refused");
          } catch (CallOutcomeUnknownException _) {
            context.emit(LOG, "unknown");
          }
        };
    startCluster();
    List<String> keys = createNames("key", 400);
    for (String key : keys) {
      var _ = submitEvent(key, key);
      runFor(Duration.ofMillis(100));
    }
    if (handsOver) {
      findLeader().startHandover();
    }

    runFor(Duration.ofMinutes(10));

    keys.forEach(key -> assertEmits(key, key.endsWith("0") ? "unknown" : "refused"));
  }

  @Test
  void evictedAtMostOnceCallIsSentAgainIfItHadNoEffect() {
    paymentPolicy = ServicePolicy.DEFAULT.withAtMostOnceDelivery();

    List<String> keys =
        startCallsThatFailOnce(/* status= */ 429, new AttemptResult.Definite(0, new byte[0]));

    assertEmitsOfEach(keys, "answered");
    assertThat(services.getAttempts()).hasSize(2 * keys.size());
  }

  /** Starts more calls than fit in memory. Each first fails with a Retry-After of 40 s. */
  private List<String> startCallsThatFailOnce(int status, AttemptResult laterResult) {
    nodeSettings = nodeSettings.withMaxBufferBytes(1 << 20);
    Set<String> callIds = new HashSet<>();
    services.responder =
        attempt ->
            callIds.add(attempt.callId())
                ? AttemptResult.classifyHttpResponse(status, new byte[0], 40_000)
                : laterResult;
    eventHandler =
        (context, event) -> {
          context.call("hold", PAYMENTS, event);
          context.emit(LOG, "answered");
        };
    startCluster();
    List<String> keys = createNames("failing", 400);
    for (String key : keys) {
      var _ = submitEvent(key, key);
    }
    return keys;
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

  /** Returns the longest latency of healthy calls, while calls that time out keep arriving. */
  private Duration measureDuringSteadyTimeouts(int maxConcurrency, int countPerTimeout) {
    paymentPolicy = ServicePolicy.DEFAULT.withMaxConcurrency(maxConcurrency);
    startFailingCalls(0, null);
    long intervalNanos = paymentPolicy.timeout().toNanos() / countPerTimeout;
    for (int index = 0; index < 6 * countPerTimeout; index++) {
      String key = "failing" + index;
      simulator.schedule(
          index * intervalNanos,
          () -> {
            var _ = submitEvent(key, "failing");
          });
    }
    return measureHealthyCalls("first", Duration.ofMillis(300)).getLast();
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
