package dev.dockslip.verification.scenarios;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.CallTimeoutException;
import dev.dockslip.api.Context;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UnboundedWaitWarningTest extends SimulatedScenario {
  @ParameterizedTest
  @CsvSource({"true, false, 3", "true, true, 0", "false, false, 0"})
  void callWithoutMaxWaitOnAKeyWithATimerIsReportedOncePerNode(
      boolean hasTimer, boolean hasMaxWait, int expectedCount) {
    eventHandler =
        (context, event) -> {
          if (hasTimer) {
            context.timers().set("check-in", Duration.ofHours(2));
          }
          placeHold(context, event, hasMaxWait);
        };
    partitionCount = 12;
    startCluster();
    PrintStream standardError = System.err;
    ByteArrayOutputStream log = new ByteArrayOutputStream();

    System.setErr(new PrintStream(log, true, UTF_8));
    try {
      processEvents(createNames("key", 100), "hold");
    } finally {
      System.setErr(standardError);
    }

    assertThat(log.toString(UTF_8).lines())
        .filteredOn(line -> line.contains("Call 'hold' of key type 'item' has no maxWait"))
        .hasSize(expectedCount);
  }

  private static void placeHold(Context context, String request, boolean hasMaxWait) {
    try {
      var _ =
          hasMaxWait
              ? context.call("hold", PAYMENTS, request, Duration.ofSeconds(10))
              : context.call("hold", PAYMENTS, request);
    } catch (CallTimeoutException timeout) {
      throw new AssertionError(timeout);
    }
  }
}
