package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.engine.limit.EngineLimits;
import dev.dockslip.testsupport.ExpectedFailure;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Reads of the leader's state store block, while its log and its followers keep working. */
class StateReadStallTest extends SimulatedScenario {
  StateReadStallTest() {
    EngineLimits limits = nodeSettings.limits();
    // Every load then runs on a scan thread, as it does after a read that has waited for the disk.
    nodeSettings =
        nodeSettings.withLimits(
            new EngineLimits(
                limits.fullEntryBytes(),
                limits.maxEntryBytes(),
                limits.maxUncommittedEntryCount(),
                limits.maxRoundStepCount(),
                limits.maxDetachedRunCount(),
                /* pageRowCount= */ 1,
                limits.maxBlockBytes(),
                limits.maxDetailBytes(),
                limits.maxCallWindowCount(),
                limits.maxUndeliveredBytesPerKey()));
  }

  @Test
  @ExpectedFailure(bugs = "REPLICA-F1", message = "inputs processed during the stall")
  void leaderWithBlockedReadsHandsOver() {
    startCluster();
    processEvents(createNames("before", 40), "event");

    findLeader().stallStateReads(TimeUnit.MINUTES.toNanos(1));
    var outcomes = createNames("cold", 40).stream().map(key -> submitEvent(key, "event")).toList();
    runFor(Duration.ofSeconds(15));

    assertThat(outcomes.stream().filter(outcome -> outcome.isDone()).count())
        .as("inputs processed during the stall")
        .isEqualTo(outcomes.size());
    awaitProcessed(outcomes);
  }
}
