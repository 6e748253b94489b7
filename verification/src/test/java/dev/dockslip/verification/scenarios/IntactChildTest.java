package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.dockslip.archive.restore.RestoreTarget;
import dev.dockslip.client.LossReport;
import dev.dockslip.client.Submission;
import dev.dockslip.engine.control.ClusterSettings;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.testsupport.ExpectedFailure;
import dev.dockslip.verification.simulation.kernel.NodeStorage;
import dev.dockslip.verification.simulation.kernel.SimulatedArchive;
import dev.dockslip.verification.simulation.kernel.SimulatedClient;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * A parent is recovered from before its split, while its child is intact on other nodes. An event
 * names the key to which it sends a message.
 */
final class IntactChildTest extends SplitScenario {
  private static final String OTHER_KEPT_KEY = findKey("other-kept", 0, MIDDLE_HASH - 1);
  private static final String OTHER_MOVED_KEY = findKey("other-moved", MIDDLE_HASH, Long.MAX_VALUE);

  IntactChildTest() {
    joiningNodeCount = 3;
    startsConsumer = false;
    eventHandler =
        (context, event) -> {
          countAndEmit(context, event);
          if (!event.isEmpty()) {
            context.send(ITEMS, event, "");
          }
        };
  }

  @Test
  void reportBoundsTheLostMessagesOfTheChildsKeys() {
    startOnThreeNodes();
    sendMessage("kept", MOVED_KEY, OTHER_KEPT_KEY);
    List<NodeStorage> copies = copyStorages(NodeStorage::copyFiles);
    sendMessage("lost", MOVED_KEY, OTHER_KEPT_KEY);
    sendMessage("also lost", MOVED_KEY, OTHER_KEPT_KEY);
    splitAt(MIDDLE_HASH);
    sendMessage("after the split", KEPT_KEY, OTHER_MOVED_KEY);

    recoverParent(copies);

    assertThat(readCount(OTHER_KEPT_KEY)).isEqualTo(1);
    assertThat(readLosses())
        .extracting(
            LossReport.PartitionLoss::partition, LossReport.PartitionLoss::maxLostChildMessageCount)
        .containsExactly(tuple(0, 2L));
  }

  @Test
  void copyFromAfterTheSplitLosesNoMessageOfTheChildsKeys() {
    startOnThreeNodes();
    sendMessage("kept", MOVED_KEY, OTHER_KEPT_KEY);
    splitAt(MIDDLE_HASH);
    runFor(Duration.ofSeconds(2));
    List<NodeStorage> copies = copyStorages(NodeStorage::copyFiles);
    sendMessage("sent again", MOVED_KEY, OTHER_KEPT_KEY);

    recoverParent(copies);

    assertThat(readCount(OTHER_KEPT_KEY)).isEqualTo(2);
    assertThat(readLosses())
        .extracting(LossReport.PartitionLoss::maxLostChildMessageCount)
        .containsExactly(0L);
  }

  @Test
  @ExpectedFailure(bugs = "OPS5-F1", message = "messages of the child's key.*but was: 0")
  void messageOfTheChildsKeyIsSentAgainFromTheArchive() {
    recoverWithArchiveAndResend(MOVED_KEY, OTHER_KEPT_KEY);

    assertThat(readCount(OTHER_KEPT_KEY)).as("messages of the child's key").isEqualTo(1);
  }

  @Test
  @ExpectedFailure(bugs = "OPS5-F1", message = "emits of the child's key")
  void unreadEmitOfTheChildsKeyIsKept() {
    recoverWithArchiveAndResend(MOVED_KEY, OTHER_KEPT_KEY);

    var _ = startConsumer();
    waitUntil("the later emit arrives", () -> consumer.getEmits(MOVED_KEY).contains(""));

    assertThat(consumer.getEmits(MOVED_KEY))
        .as("emits of the child's key")
        .contains(OTHER_KEPT_KEY);
  }

  @Test
  void childDropsARepeatedMessageFromBeforeTheSplit() {
    recoverWithArchiveAndResend(KEPT_KEY, OTHER_MOVED_KEY);

    assertThat(readCount(OTHER_MOVED_KEY)).as("messages to the child's key").isEqualTo(1);
  }

  @Test
  void journalOfTheChildsKeyContinuesAfterARestore() throws IOException {
    Response.JournalPage page = restoreAndReadJournal(/* keepsFirstTimeline= */ true);

    assertThat(page.truncated()).isFalse();
    assertThat(page.records()).hasSize(2);
  }

  @Test
  void journalOfTheChildsKeyIsTruncatedWithoutTheDiscardedLog() throws IOException {
    Response.JournalPage page = restoreAndReadJournal(/* keepsFirstTimeline= */ false);

    assertThat(page.truncated()).isTrue();
    assertThat(page.records()).hasSize(1);
  }

  private Response.JournalPage restoreAndReadJournal(boolean keepsFirstTimeline)
      throws IOException {
    recoverWithArchiveAndResend(KEPT_KEY, OTHER_KEPT_KEY);
    // The recovered parent's log must extend past the indexes of the discarded records.
    for (String idempotencyKey : createNames("filler", 100)) {
      sendMessage(idempotencyKey, KEPT_KEY, "");
    }
    restoreFromArchive(RestoreTarget.LATEST);
    if (!keepsFirstTimeline) {
      openArchive()
          .deleteObjects(openArchive().listObjectsBefore(openArchive().listTimelineIds().get(1)));
    }
    return awaitResult(
        client
            .getJournalReader()
            .readJournal(ITEMS.name(), MOVED_KEY, new byte[0], /* limit= */ 10));
  }

  private void recoverWithArchiveAndResend(String sender, String receiver) {
    archive = SimulatedArchive.createEmpty(simulator);
    startOnThreeNodes();
    List<NodeStorage> copies = copyStorages(NodeStorage::copyFiles);
    sendMessage("resent", sender, receiver);
    // A row has the origins of the last messages, so only earlier ones need the log.
    sendMessage("last", KEPT_KEY, MOVED_KEY);
    splitAt(MIDDLE_HASH);
    recoverParent(copies);
    enableCalls();
    sendMessage("resent", sender, receiver);
    sendMessage("later", MOVED_KEY, "");
  }

  private void startOnThreeNodes() {
    startCluster();
    runFor(Duration.ofSeconds(3));
    drainNodes(4, 5, 6);
  }

  private void recoverParent(List<NodeStorage> copies) {
    activateNodes(4, 5, 6);
    drainNodes(1, 2, 3);
    activateNodes(1, 2, 3);
    runFor(ClusterSettings.DEFAULT.rebalanceDelay().multipliedBy(4));
    assertThat(cluster.findNewestPlacement().getGroup(0).replicas()).containsOnly(1, 2, 3);
    assertThat(cluster.findNewestPlacement().getGroup(CHILD).replicas()).containsOnly(4, 5, 6);
    startCopies(copies, 1, 2, 3);
    applyRecovery(createOperator().ignoreArchive());
    client = connectClient(new SimulatedClient(cluster, "later-client"));
    runFor(Duration.ofSeconds(10));
  }

  private void activateNodes(int... nodeIds) {
    for (int nodeId : nodeIds) {
      awaitResult(client.getClusterAdmin().setMemberState(nodeId, Placement.MemberState.ACTIVE));
    }
  }

  /** A repetition with the same {@code idempotencyKey} is the same input. */
  private void sendMessage(String idempotencyKey, String sender, String receiver) {
    awaitResult(
        client.submitEvent(
            Submission.of(ITEMS, sender, receiver), idempotencyKey, Duration.ofSeconds(10)));
    runFor(Duration.ofSeconds(3));
  }

  private List<LossReport.PartitionLoss> readLosses() {
    return awaitResult(client.getAdmin().getLossReport()).partitions();
  }
}
