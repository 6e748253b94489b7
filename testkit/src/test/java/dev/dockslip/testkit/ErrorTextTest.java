package dev.dockslip.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.dockslip.api.Application;
import dev.dockslip.api.Output;
import dev.dockslip.api.ResponseClassifier;
import dev.dockslip.api.ServiceResponse;
import dev.dockslip.engine.spi.AttemptResult;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ErrorTextTest {
  @Test
  void excessiveDelayNamesItsTimer() {
    TestRuntime runtime =
        TestRuntime.start(
            () ->
                Applications.createApplication(
                    (context, _) ->
                        context.timers().set("check-in", Duration.ofSeconds(Long.MAX_VALUE))));

    runtime.submit(Applications.KEYS, "key", "ping");
    runtime.advanceTime(Duration.ofMinutes(1));

    assertThat(runtime.getKeyState(Applications.KEYS, "key").error())
        .contains("timer 'check-in': delay");
  }

  @Test
  void deadLetterOutputIsReserved() {
    Output<String> output = Output.of("dead-letters", String.class);
    TestRuntime runtime =
        TestRuntime.start(
            () -> Applications.createApplication((context, event) -> context.emit(output, event)));

    runtime.submit(Applications.KEYS, "key", "ping");
    runtime.advanceTime(Duration.ofMinutes(1));

    assertThat(runtime.getKeyState(Applications.KEYS, "key").error())
        .contains("only failure records emit");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Application.builder().addOutput(output))
        .withMessageContaining("is reserved");
  }

  @Test
  void redirectNamesItsLocationWithoutCredentials() {
    ServiceResponse response =
        new ServiceResponse(
            308,
            List.of(Map.entry("location", "https://a:b@pay.invalid/v2/holds?key=c")),
            new byte[0]);

    assertThat(
            AttemptResult.classifyHttpResponse(ResponseClassifier::classifyByStatus, response, 0))
        .hasFieldOrPropertyWithValue(
            "reason", "HTTP status 308 with Location https://pay.invalid/v2/holds");
  }
}
