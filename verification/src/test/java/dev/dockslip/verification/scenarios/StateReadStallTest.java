package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.CallOutcomeUnknownException;
import dev.dockslip.api.ServicePolicy;
import dev.dockslip.engine.limit.EngineLimits;
import dev.dockslip.testsupport.ExpectedFailure;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Reads of the leader's state store block, while its log and its followers keep working. */
class StateReadStallTest extends SimulatedScenario {
  private static final String READ_STALL = "a read of its state store does not complete";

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
  void leaderWithBlockedReadsHandsOver() {
    startCluster();
    processEvents(createNames("before", 40), "event");

    SimulatedNode stalled = findLeader();
    stalled.stallStateReads(TimeUnit.MINUTES.toNanos(1));
    var outcomes = createNames("cold", 40).stream().map(key -> submitEvent(key, "event")).toList();
    runFor(Duration.ofSeconds(3));

    assertThat(outcomes.stream().filter(outcome -> outcome.isDone()).count())
        .as("inputs processed during the stall")
        .isEqualTo(outcomes.size());
    awaitProcessed(outcomes);
    assertThat(stalled.isReady()).isFalse();
    assertThat(stalled.listWaitReasons()).contains(READ_STALL);
    waitUntil("the node leads again", () -> findLeader().equals(stalled));
  }

  @Test
  void blockedPartitionDoesNotWaitForItsCalls() {
    startCluster();
    startSlowCall("caller");

    findLeader().stallStateReads(TimeUnit.MINUTES.toNanos(1));
    var outcomes = createNames("cold", 40).stream().map(key -> submitEvent(key, "event")).toList();
    runFor(Duration.ofSeconds(3));

    assertThat(outcomes).allMatch(outcome -> outcome.isDone());
  }

  @Test
  @ExpectedFailure(bugs = "NODE2-F3", message = "\\[\"unknown\"]")
  void slowReadOfItsOwnPartitionLeavesNoCallUnknown() {
    textPolicy = ServicePolicy.DEFAULT.withAtMostOnceDelivery();
    startCluster();
    startSlowCall("caller");

    findLeader().stallStateReads(TimeUnit.SECONDS.toNanos(4));
    var outcomes = createNames("cold", 40).stream().map(key -> submitEvent(key, "event")).toList();
    awaitProcessed(outcomes);

    assertEmits("caller", "sent");
  }

  @Test
  void blockedReadOfAnotherPartitionLeavesNoCallUnknown() {
    partitionCount = 6;
    textPolicy = ServicePolicy.DEFAULT.withAtMostOnceDelivery();
    startCluster();
    runFor(Duration.ofSeconds(15));
    SimulatedNode stalled = findLeader();
    int otherId =
        IntStream.range(1, partitionCount)
            .filter(id -> stalled.getLeadingTerm(id) != 0)
            .findFirst()
            .orElseThrow();
    String callerKey = findKey(otherId);
    startSlowCall(callerKey);

    stalled.stallStateReads(TimeUnit.MINUTES.toNanos(1));
    var outcome = submitEvent(findKey(0), "event");
    runFor(Duration.ofSeconds(3));

    assertThat(outcome).isDone();
    assertThat(findLeader()).isNotEqualTo(stalled);
    assertEmits(callerKey, "sent");
    assertThat(stalled.getLeadingTerm(otherId)).isZero();
  }

  @Test
  void stallIsReportedWithItsCauseAfterFiveSeconds() {
    startCluster();
    processEvents(createNames("before", 40), "event");
    SimulatedNode node = findLeader();
    assertThat(node.sampleStalls()).isEmpty();
    runFor(Duration.ofSeconds(6));
    assertThat(node.sampleStalls()).as("stalls of an idle node").isEmpty();
    cluster.getNodes().forEach(each -> each.stallStateReads(TimeUnit.SECONDS.toNanos(30)));

    var outcomes = createNames("cold", 40).stream().map(key -> submitEvent(key, "event")).toList();
    runFor(Duration.ofSeconds(10));
    SimulatedNode lastLeader = findLeader();
    for (int second = 0; second < 5; second++) {
      assertThat(lastLeader.sampleStalls()).isEmpty();
      runFor(Duration.ofSeconds(1));
    }

    assertThat(lastLeader.sampleStalls())
        .containsExactly("partitions [0]: requests are queued", READ_STALL);
    awaitProcessed(outcomes);
    assertThat(lastLeader.sampleStalls()).isEmpty();
  }

  private String findKey(int partition) {
    return createNames("key", 100).stream()
        .filter(key -> client.getPlacement().findPartition(key).id() == partition)
        .findFirst()
        .orElseThrow();
  }

  private void startSlowCall(String key) {
    services.latency = Duration.ofSeconds(6);
    eventHandler =
        (context, _) -> {
          if (context.key().equals(key)) {
            try {
              context.call("text", TEXTS, key);
              context.emit(LOG, "sent");
            } catch (CallOutcomeUnknownException _) {
              context.emit(LOG, "unknown");
            }
          }
        };
    var _ = submitEvent(key, "event");
    waitUntil("the call is in flight", () -> !services.getAttempts().isEmpty());
  }
}
