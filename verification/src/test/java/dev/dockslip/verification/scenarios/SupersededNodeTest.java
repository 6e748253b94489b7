package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.archive.Timeline;
import dev.dockslip.archive.restore.RestoreTarget;
import dev.dockslip.client.Outcome;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.testsupport.ExpectedFailure;
import dev.dockslip.verification.simulation.kernel.NodeStorage;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Nodes of the old cluster run beside the restored one. */
class SupersededNodeTest extends ArchiveScenario {
  private static final Duration SETTLE_DURATION = Duration.ofSeconds(10);

  /** The old node has the address of a member of the restored cluster. */
  @Test
  void restoredMajorityKeepsServingItsOwnHistory() throws IOException {
    startCluster();
    processEvent("key", "kept");
    runFor(SETTLE_DURATION);
    store.setAvailable(false);
    processEvent("key", "lost");
    processEvent("key", "lost");
    NodeStorage oldStorage = cluster.getNodes().getLast().getStorage();
    restoreCluster(RestoreTarget.LATEST, 3);

    SimulatedNode node = cluster.getNodes().getLast();
    node.replaceStorage(oldStorage);
    node.start();
    runFor(SETTLE_DURATION);

    assertThat(cluster.getNodes().subList(0, 2)).noneMatch(SimulatedNode::isRecovering);
    producer = openProducer(ProducerSettings.anonymous());
    processEvent("key", "new");
    assertThat(readCount("key")).isEqualTo(2);
    assertThat(node.listWaitReasons()).anyMatch(reason -> reason.contains("a copy is kept"));
  }

  @Test
  void nodeOfAClusterWithOtherFoundersStopsNoRestoredNode() throws IOException {
    foundingNodeCount = 4;
    partitionCount = 4;
    startCluster();
    processEvent("key", "kept");
    runFor(SETTLE_DURATION);
    NodeStorage oldStorage = cluster.getNodes().get(2).getStorage();
    restoreCluster(RestoreTarget.LATEST, 3);

    SimulatedNode node = cluster.getNodes().getLast();
    node.replaceStorage(oldStorage);
    node.start();
    runFor(SETTLE_DURATION);

    assertThat(cluster.getNodes()).allMatch(SimulatedNode::isRunning);
    assertThat(readCount("key")).isOne();
    assertThat(node.listWaitReasons()).anyMatch(reason -> reason.contains("a copy is kept"));
  }

  @Test
  @ExpectedFailure(bugs = "J1", message = "input of the old cluster.*not to be done")
  void oldClusterThatCannotReachTheArchiveAcknowledgesNoInput() throws IOException {
    startCluster();
    runFor(SETTLE_DURATION);
    long timelineId = savePlan(RestoreTarget.LATEST).timelineId();
    // The first upload of the restored cluster, which this one never reads.
    getArchive()
        .addTimeline(
            Timeline.create(
                cluster.getPlacement().withTimelineId(timelineId), getTrueTime().toEpochMilli()));
    store.setAvailable(false);
    runFor(Duration.ofMinutes(1));

    CompletableFuture<Outcome> outcome = submitEvent("key", "refused");
    runFor(SETTLE_DURATION);

    assertThat(outcome).as("input of the old cluster").isNotDone();
  }

  @Test
  void oldClusterStopsOnceTheRestoredOneHasStarted() throws IOException {
    eventHandler =
        (context, event) -> {
          countAndEmit(context, event);
          context.timers().set("due", Duration.ofSeconds(3));
        };
    timerHandler = (context, _) -> context.callAsync("text", TEXTS, "from timer");
    startCluster();
    runFor(SETTLE_DURATION);
    long timelineId = savePlan(RestoreTarget.LATEST).timelineId();
    runFor(SETTLE_DURATION);
    processEvent("key", "accepted while the plan can be abandoned");

    // The first upload of the restored cluster, which this one cannot reach.
    getArchive()
        .addTimeline(
            Timeline.create(
                cluster.getPlacement().withTimelineId(timelineId), getTrueTime().toEpochMilli()));
    runFor(archive.settings().uploadInterval().plusMillis(200));
    store.setAvailable(false);

    CompletableFuture<Outcome> outcome = submitEvent("key", "refused");
    CompletableFuture<?> state = client.getStateReader().readValue(ITEMS, "key", COUNT);
    runFor(SETTLE_DURATION);

    assertThat(outcome).isNotDone();
    assertThat(state).isNotDone();
    assertThat(services.getAttempts()).isEmpty();
    assertThat(cluster.findLeader(0)).isEmpty();
    for (SimulatedNode node : cluster.getNodes()) {
      assertThat(node.listWaitReasons())
          .anyMatch(reason -> reason.contains("timeline " + Timeline.formatId(timelineId)));
    }
  }
}
