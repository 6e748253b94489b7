package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.dockslip.api.Codec;
import dev.dockslip.api.FailurePolicy;
import dev.dockslip.api.MapState;
import dev.dockslip.api.ServiceEndpoint;
import dev.dockslip.api.ServicePolicy;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.client.Submission;
import dev.dockslip.engine.NodeSettings;
import dev.dockslip.engine.control.ClusterSettings;
import dev.dockslip.engine.spi.AttemptResult;
import java.net.URI;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** An extreme duration or number either works, or is refused with its name where it is passed. */
class ExtremeValueTest extends SimulatedScenario {
  private static final Duration FOREVER = ChronoUnit.FOREVER.getDuration();
  private static final Duration YEAR = Duration.ofDays(365);

  static final List<Duration> EXTREME_DURATIONS =
      List.of(FOREVER, Duration.ofMillis(Long.MAX_VALUE), Duration.ofSeconds(Long.MIN_VALUE));

  @ParameterizedTest
  @FieldSource("EXTREME_DURATIONS")
  void settingsRefuseExtremeDurations(Duration duration) {
    assertRefused(
        "timeout",
        () -> ServicePolicy.DEFAULT.withIdempotencyWindow(FOREVER).withTimeout(duration));
    assertRefused("timerGracePeriod", () -> setTimerGracePeriod(duration));
    assertRefused(
        "handlerTimeout",
        () ->
            new NodeSettings(
                1,
                1,
                NodeSettings.DEFAULT.maxBufferBytes(),
                1,
                YEAR,
                duration,
                NodeSettings.DEFAULT.limits()));
    assertRefused("deadNodeTimeout", () -> new ClusterSettings(List.of(), duration, YEAR));
    assertRefused("rebalanceDelay", () -> new ClusterSettings(List.of(), YEAR, duration));
  }

  @ParameterizedTest
  @FieldSource("EXTREME_DURATIONS")
  void extremeTimerDelayPausesOnlyItsKey(Duration delay) {
    eventHandler = (context, _) -> context.timers().set("timer", delay);
    startCluster();

    var _ = submitEvent("key", "event");

    assertThat(waitUntilPaused("key").error()).contains("IllegalArgumentException", "delay");
  }

  @Test
  void endpointRefusesAPortOutOfRange() {
    assertRefused(
        "port", () -> new ServiceEndpoint.Http(URI.create("http://127.0.0.1:65536"), Map::of));
  }

  @Test
  void clusterWorksWithTheLargestValueOfEverySetting() {
    MapState<String> map = new MapState<>("map", Codec.utf8());
    nodeSettings =
        new NodeSettings(
            Long.MAX_VALUE,
            Long.MAX_VALUE,
            NodeSettings.DEFAULT.maxBufferBytes(),
            Long.MAX_VALUE,
            YEAR,
            YEAR,
            NodeSettings.DEFAULT.limits());
    failurePolicy = new FailurePolicy(Integer.MAX_VALUE, FOREVER, FailurePolicy.Action.PAUSE_KEY);
    paymentPolicy =
        new ServicePolicy(YEAR, FOREVER, Integer.MAX_VALUE, Double.MAX_VALUE)
            .withMaxProcessingTime(FOREVER);
    services.responder =
        attempt ->
            switch (attempt.index()) {
              case 0 -> new AttemptResult.Ambiguous("HTTP status 503", 5_000);
              case 1 -> AttemptResult.classifyHttpResponse(422, new byte[0], 0);
              default -> RecordingServices.answerWithIndex(attempt);
            };
    eventHandler =
        (context, event) -> {
          context.state(map).put("entry", context.call("hold", PAYMENTS, event));
          context.emit(LOG, context.state(map).getEntries("", Integer.MAX_VALUE).toString());
          context.reply(event);
        };
    startCluster();
    producer = openProducer(ProducerSettings.named("large").withMaxBufferedBytes(Long.MAX_VALUE));

    var outcome =
        producer.trySubmit(Submission.of(ITEMS, "key", "hold").withPosition(Long.MAX_VALUE));
    waitUntil("the call is sent", () -> !services.getAttempts().isEmpty());
    runFor(Duration.ofSeconds(1));
    failOver();

    awaitProcessed(List.of(outcome.orElseThrow()));
    assertEmits("key", "[entry=answer 2]");
    assertThat(awaitResult(client.getAdmin().listPausedKeys(Integer.MAX_VALUE))).isEmpty();
    assertThat(awaitResult(client.getAdmin().listDeadLetters(Integer.MAX_VALUE))).isEmpty();
  }

  private static void assertRefused(String parameterName, ThrowingCallable declaration) {
    assertThatIllegalArgumentException()
        .isThrownBy(declaration)
        .withMessageContaining(parameterName);
  }
}
