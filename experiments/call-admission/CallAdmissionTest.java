package dev.dockslip.verification.scenarios;

import dev.dockslip.api.CallOutcomeUnknownException;
import dev.dockslip.api.ServicePolicy;
import dev.dockslip.engine.spi.AttemptResult;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Measures what a limit on at-most-once calls in flight gains at a shutdown on slow links, and what
 * it costs before. Copy it to the scenarios of the verification module to run it.
 */
class CallAdmissionTest extends SimulatedScenario {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4, 8, 16, 40, 256})
  void measureLimit(int maxCallCount) {
    paymentPolicy = ServicePolicy.DEFAULT.withAtMostOnceDelivery().withMaxConcurrency(maxCallCount);
    services.latency = Duration.ofMillis(500);
    eventHandler =
        (context, event) -> {
          try {
            context.call("hold", PAYMENTS, event);
            context.emit(LOG, "answered");
          } catch (CallOutcomeUnknownException _) {
            context.emit(LOG, "unknown");
          }
        };
    startCluster();
    long startMillis = getTrueTime().toEpochMilli();
    processEvents(createNames("small", 512), "event");
    long callsPerSecond = 512_000 / (getTrueTime().toEpochMilli() - startMillis);

    byte[] randomBytes = new byte[150_000];
    new SplittableRandom(1).nextBytes(randomBytes);
    var response = new AttemptResult.Definite(0, Base64.getEncoder().encode(randomBytes));
    services.responder = _ -> response;
    List<String> keys = createNames("large", 40);
    for (String key : keys) {
      var _ = submitEvent(key, "event");
    }
    runFor(Duration.ofMillis(300));
    cluster.getNetwork().limitBandwidth(6e4);
    var leader = findLeader();
    leader.startHandover();
    runFor(Duration.ofSeconds(20));
    leader.kill();
    cluster.getNetwork().limitBandwidth(Double.POSITIVE_INFINITY);
    waitUntil("all calls end", () -> keys.stream().noneMatch(key -> consumer.getEmits(key).isEmpty()));

    System.out.printf(
        "limit %d: %d calls/s, %d unknown%n",
        maxCallCount,
        callsPerSecond,
        keys.stream().filter(key -> consumer.getEmits(key).contains("unknown")).count());
  }
}
