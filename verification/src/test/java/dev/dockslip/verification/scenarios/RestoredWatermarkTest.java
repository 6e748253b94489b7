package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.FiredTimer;
import dev.dockslip.archive.restore.RestoreTarget;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A restore may have lost any input after its cut, until the producers have resent it. */
class RestoredWatermarkTest extends KeySetScenario {
  @Test
  void firingsAreIncompleteUntilAMinuteAfterTheLossIsAccepted() throws IOException {
    List<FiredTimer> firings = new ArrayList<>();
    eventHandler = (context, _) -> context.timers().set("report", Duration.ofSeconds(10));
    timerHandler =
        (context, timer) -> {
          firings.add(timer);
          context.timers().set("report", Duration.ofSeconds(10));
        };
    startCluster();
    processEvent("key", "arm");
    runFor(Duration.ofSeconds(3));
    Instant lossTime = getTrueTime();

    restoreCluster(RestoreTarget.LATEST, /* nodeCount= */ 3);
    runFor(Duration.ofSeconds(100));
    enableCalls();
    runFor(Duration.ofSeconds(55));

    assertThat(firings)
        .hasSizeGreaterThan(14)
        .allMatch(firing -> !firing.inputWatermark().isAfter(lossTime));
    runFor(Duration.ofSeconds(20));
    assertThat(firings.getLast().hasCompleteInputs()).isTrue();
  }
}
