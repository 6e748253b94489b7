package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.client.LossReport;
import dev.dockslip.verification.simulation.kernel.NodeStorage;
import dev.dockslip.verification.simulation.kernel.SimulatedArchive;
import dev.dockslip.verification.simulation.kernel.SimulatedClient;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The lost interval and the lost calls of a child that gets its keys after a recovery. */
final class SplitLostCallTest extends SplitScenario {
  /** The copies are taken {@code offsetMillis} after the start of the split. */
  @ParameterizedTest
  @ValueSource(ints = {0, 40, 160, 320, 640})
  void childPausesTheKeysOfItsLostCalls(int offsetMillis) {
    archive = SimulatedArchive.createEmpty(simulator);
    startsConsumer = false;
    eventHandler = (context, event) -> context.callAsync("text", TEXTS, event);
    startCluster();
    String quietKey = findKey("quiet", MIDDLE_HASH, Long.MAX_VALUE);
    processEvent(quietKey, "kept");
    runFor(Duration.ofSeconds(10));
    startSplit(MIDDLE_HASH);
    runFor(Duration.ofMillis(offsetMillis));
    List<NodeStorage> copies = copyStorages(NodeStorage::copyFiles);
    waitUntil("the split has finished", () -> isCutOver(MIDDLE_HASH));
    runFor(Duration.ofSeconds(2));
    Instant callTime = getTrueTime();
    processEvents(List.of(KEPT_KEY, MOVED_KEY), "lost");
    runFor(Duration.ofSeconds(5));

    stopAllNodes();
    startCopies(copies, 1, 2, 3);
    applyRecovery(createOperator().ignoreArchive());
    client = connectClient(new SimulatedClient(cluster, "later-client"));
    waitUntil("the split has finished again", () -> isCutOver(MIDDLE_HASH));

    assertThat(readKey(KEPT_KEY).paused()).isTrue();
    assertThat(readKey(MOVED_KEY).paused()).as("the pause of the child's key").isTrue();
    assertThat(readKey(quietKey).paused()).isFalse();
    assertThat(awaitResult(client.getAdmin().getLossReport()).partitions())
        .extracting(LossReport.PartitionLoss::lostAfter)
        .hasSize(2)
        .allSatisfy(time -> assertThat(time).isBefore(callTime));
  }
}
