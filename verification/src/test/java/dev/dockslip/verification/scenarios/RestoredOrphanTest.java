package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.archive.restore.RestoreTarget;
import dev.dockslip.client.Submission;
import dev.dockslip.verification.simulation.kernel.NodeStorage;
import dev.dockslip.verification.simulation.kernel.SimulatedArchive;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore to a time at which an intact receiver looks up the messages of a recovered sender. */
final class RestoredOrphanTest extends RecoveryScenario {
  @ParameterizedTest
  @ValueSource(ints = {0, 50, 4_000})
  void receiverDropsRepeatedMessagesAfterTheRestore(int offsetMillis) throws IOException {
    archive = SimulatedArchive.createEmpty(simulator);
    foundingNodeCount = 6;
    partitionCount = 6;
    startsConsumer = false;
    startCluster();
    String sender = findKeyOnNode(1);
    String receiver = findKeyOnNode(4);
    eventHandler =
        (context, event) -> {
          countAndEmit(context, event);
          if (context.key().equals(sender)) {
            context.send(ITEMS, receiver, event);
          }
        };
    processEventsInTurn(sender, "kept");
    List<NodeStorage> copies = copyStorages(NodeStorage::copyFiles);
    processEventsInTurn(sender, "first", "second");
    startCopies(copies, 1, 2, 3);
    applyRecovery(createOperator().ignoreArchive());
    runFor(Duration.ofSeconds(10));
    int senderId = cluster.getPlacement().findPartition(sender).id();
    Instant recoveryTime =
        awaitResult(client.getAdmin().getLossReport()).partitions().stream()
            .filter(loss -> loss.partition() == senderId)
            .findFirst()
            .orElseThrow()
            .recoveredAt();

    restoreFromArchive(
        new RestoreTarget(
            null, openArchive().findLastTimelineId(), recoveryTime.plusMillis(offsetMillis)));
    enableCalls();
    processEventsInTurn(sender, "first", "second", "new");

    assertThat(readCount(sender)).isEqualTo(4);
    assertThat(readCount(receiver)).as("messages after the restore").isEqualTo(4);
  }

  private void processEventsInTurn(String key, String... events) {
    for (String event : events) {
      awaitResult(
          client.submitEvent(Submission.of(ITEMS, key, event), event, Duration.ofSeconds(10)));
      runFor(Duration.ofSeconds(5));
    }
  }

  private String findKeyOnNode(int nodeId) {
    return createNames("key", 100).stream()
        .filter(key -> cluster.getPlacement().findPartition(key).replicas().contains(nodeId))
        .findFirst()
        .orElseThrow();
  }
}
