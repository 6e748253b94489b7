package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.archive.restore.RestoreTarget;
import dev.dockslip.client.ConsumerSettings;
import dev.dockslip.client.Cursor;
import dev.dockslip.client.DockslipException;
import dev.dockslip.client.EmitBatch;
import dev.dockslip.client.Emitted;
import dev.dockslip.client.ManualConsumer;
import dev.dockslip.client.OutputConsumer;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.testsupport.ExpectedFailure;
import dev.dockslip.verification.simulation.kernel.NodeStorage;
import dev.dockslip.verification.simulation.kernel.SimulatedClient;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After a restore or a recovery, no sequence means two emits, and no lost emit goes unnoticed. */
final class RestoredOutputTest extends KeySetScenario {
  private static final Duration UPLOAD_DURATION = Duration.ofSeconds(12);
  private static final String KEPT_KEY = SplitScenario.KEPT_KEY;
  private static final String MOVED_KEY = SplitScenario.MOVED_KEY;

  RestoredOutputTest() {
    partitionCount = 1;
    eventHandler = SimulatedScenario::countAndEmit;
  }

  @Test
  void eachRestoreContinuesAboveAllLostSequences() {
    Instant cutTime = startWithKeptEmit();
    List<Long> sequences = new ArrayList<>(List.of(1L));

    for (int count = 0; count < 3; count++) {
      processEvent(KEPT_KEY, "lost");
      // A later leader continues the range.
      restartLeader();
      processEvent(KEPT_KEY, "lost");
      List<Long> current = readSequences(/* partition= */ 0, /* afterSequence= */ 0);
      assertThat(current).containsExactly(1L, current.get(1), current.get(1) + 1);
      assertThat(readSequences(0, sequences.getLast())).isEqualTo(current.subList(1, 3));
      assertThat(readSequences(0, current.get(1))).containsExactly(current.get(2));
      sequences.addAll(current.subList(1, 3));
      runFor(UPLOAD_DURATION);
      restoreState(cutTime);
      // This leader writes the stream's row, and appends nothing.
      awaitResult(openManualConsumer().claimPartition(0));
      restartLeader();
    }

    assertThat(sequences).isSorted().doesNotHaveDuplicates().allMatch(value -> value < 1L << 53);
  }

  @Test
  @ExpectedFailure(bugs = "BACKUP-F8", message = "sequence after the restore.*expected: 2L")
  void restoreThatLosesNoEmitLeavesNoGap() {
    restoreState(startWithKeptEmit());

    processEvent(KEPT_KEY, "new");

    List<Long> sequences = readSequences(/* partition= */ 0, /* afterSequence= */ 0);
    assertThat(sequences).hasSize(2).startsWith(1L);
    assertThat(sequences.getLast()).as("sequence after the restore").isEqualTo(2);
  }

  @Test
  void recoveryContinuesAboveTheLostSequences() {
    var _ = startWithKeptEmit();
    assertRecoveryContinuesAboveTheLostSequences();
  }

  @Test
  @ExpectedFailure(bugs = "OPS4-F1", message = "sequences above the lost ones")
  void recoveryAtFormat4ContinuesAboveTheLostSequences() {
    startClusterAtFormat(4);
    processEvent(KEPT_KEY, "kept");
    assertRecoveryContinuesAboveTheLostSequences();
  }

  private void assertRecoveryContinuesAboveTheLostSequences() {
    List<NodeStorage> copies =
        cluster.getNodes().stream().map(node -> node.getStorage().copyFiles()).toList();
    processEvents(List.of(KEPT_KEY, KEPT_KEY), "lost");
    for (SimulatedNode node : cluster.getNodes()) {
      node.replaceStorage(copies.get(node.getId() - 1));
    }
    cluster.getNodes().forEach(SimulatedNode::start);
    runFor(Duration.ofSeconds(10));
    applyRecovery(createOperator().ignoreArchive());

    producer = openProducer(ProducerSettings.named("other"));
    processEvent(KEPT_KEY, "new");

    assertThat(readSequences(/* partition= */ 0, /* afterSequence= */ 3))
        .as("sequences above the lost ones")
        .hasSize(1);
  }

  /** A leader of format 4 would drop the offset of a range. */
  @Test
  void upgradedLeaderStartsNoRangeWhileTheClusterHasFormat4() throws IOException {
    startClusterAtFormat(4);
    runFor(UPLOAD_DURATION);
    destroyCluster(3);
    long planId = savePlan(RestoreTarget.LATEST).timelineId();
    for (SimulatedNode node : cluster.getNodes()) {
      node.setMaxFormatVersion(4);
      node.restoreStorage(planId);
    }
    startRestoredNodes();
    SimulatedNode upgradedNode = findFollowers().getFirst();
    upgradedNode.kill();
    upgradedNode.setMaxFormatVersion(5);
    upgradedNode.start();
    waitUntilReady();
    transferLeadership(upgradedNode);
    producer = openProducer(ProducerSettings.named("main"));

    processEvent(KEPT_KEY, "first");

    assertThat(readSequences(/* partition= */ 0, /* afterSequence= */ 0)).containsExactly(1L);
  }

  @Test
  void cursorsAtAnEmitsSequenceAndAtItsPositionBothContinue() {
    restoreState(startWithKeptEmit());
    processEvents(List.of(KEPT_KEY, KEPT_KEY), "new");
    Cursor start = awaitResult(openManualConsumer().claimPartition(0));

    EmitBatch<String> batch = fetchEmits(fetchEmits(start).getNextCursor());

    Emitted<String> first = batch.emits().getFirst();
    Emitted<String> second = batch.emits().getLast();
    assertThat(batch.getNextCursor().sequence()).isEqualTo(second.sequence());
    for (long sequence : List.of(first.sequence(), /* as an earlier client counts */ 2L)) {
      Cursor cursor = new Cursor(start.epoch(), sequence, batch.historyId());
      assertThat(fetchEmits(cursor).emits())
          .extracting(Emitted::sequence)
          .containsExactly(second.sequence());
    }
    awaitResult(openManualConsumer().acknowledgeEmits(0, batch.getNextCursor()));
    assertThat(awaitResult(openManualConsumer().claimPartition(0)).sequence())
        .isEqualTo(second.sequence());
  }

  @Test
  void peeksAfterALostSequenceAndAfterAnEqualPositionBothContinue() {
    restoreState(startWithKeptEmit());
    processEvents(List.of(KEPT_KEY, KEPT_KEY), "new");

    // A client of format 4 counts positions.
    Response.PeekedEmits page =
        new RawConnection(cluster, cluster.findLeader(0).orElseThrow())
            .exchangeRequest(
                new Request.PeekEmits(
                    0,
                    LOG.name(),
                    /* afterSequence= */ 2,
                    /* historyId= */ 0,
                    /* maxWaitMillis= */ 0),
                Response.PeekedEmits.class);

    assertThat(page.previousSequence()).isEqualTo(2);
    assertThat(readSequences(/* partition= */ 0, /* afterSequence= */ 2)).hasSize(2);
  }

  @Test
  void childWithTheIdOfAnUndoneOneHasOtherSequences() {
    Instant cutTime = startWithKeptEmit();
    splitPartition();
    processEvent(MOVED_KEY, "lost");
    runFor(UPLOAD_DURATION);
    restoreState(cutTime);

    splitPartition();
    processEvent(MOVED_KEY, "new");

    assertThat(readSequences(SplitScenario.CHILD, /* afterSequence= */ 1)).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void consumerOfAnUndoneSplitFailsIfItHasHandledTheChildsEmits(boolean hasLostEmit) {
    Instant cutTime = startWithKeptEmit();
    splitPartition();
    OutputConsumer earlier = subscribe();
    if (hasLostEmit) {
      processEvent(MOVED_KEY, "lost");
      assertEmits(MOVED_KEY, "lost");
    }
    runFor(UPLOAD_DURATION);
    awaitResult(earlier.closeAsync());
    restoreState(cutTime);
    processEvent(MOVED_KEY, "resent");

    OutputConsumer later = subscribe();

    if (hasLostEmit) {
      assertThatThrownBy(() -> awaitResult(later.getTermination()))
          .hasMessageContaining("has handled emits of partitions [1], whose split");
      assertThat(later.getTermination().exceptionNow())
          .isInstanceOfSatisfying(
              DockslipException.class,
              failure ->
                  assertThat(failure.getReason()).isEqualTo(DockslipException.Reason.CONFLICT));
      assertEmits(MOVED_KEY, "lost");
    } else {
      assertEmits(MOVED_KEY, "resent");
      splitPartition();
      processEvent(MOVED_KEY, "in the new child");
      assertEmits(MOVED_KEY, "resent", "in the new child");
      assertEmits(KEPT_KEY, "kept");
    }
  }

  /** Returns a time whose cut has that emit. */
  private Instant startWithKeptEmit() {
    startCluster();
    processEvent(KEPT_KEY, "kept");
    runFor(Duration.ofSeconds(2));
    Instant cutTime = getTrueTime();
    runFor(UPLOAD_DURATION);
    return cutTime;
  }

  private void splitPartition() {
    startSplit(SplitScenario.MIDDLE_HASH);
    awaitResult(
        client.getClusterAdmin().waitForSplit(SplitScenario.MIDDLE_HASH, Duration.ofMinutes(1)));
  }

  private void restartLeader() {
    SimulatedNode leader = cluster.findLeader(0).orElseThrow();
    leader.losePower();
    leader.start();
    waitUntilReady();
  }

  private OutputConsumer subscribe() {
    SimulatedClient process = new SimulatedClient(cluster, CONSUMER_HOST);
    return consumer.subscribe(
        connectClient(process),
        LOG,
        ConsumerSettings.named(SUBSCRIPTION).withExecutor(process.getProcess()));
  }

  private ManualConsumer<String> openManualConsumer() {
    return client.getManualConsumer(LOG, SUBSCRIPTION);
  }

  private EmitBatch<String> fetchEmits(Cursor cursor) {
    return awaitResult(
        openManualConsumer().fetchEmits(0, cursor, /* maxBytes= */ 1 << 20, Duration.ZERO));
  }

  private List<Long> readSequences(int partition, long afterSequence) {
    List<Long> sequences = new ArrayList<>();
    for (var page = awaitResult(client.peekEmits(LOG, partition, afterSequence, Duration.ZERO));
        !page.emits().isEmpty();
        page = awaitResult(client.peekNextEmits(LOG, partition, page, Duration.ZERO))) {
      page.emits().forEach(emit -> sequences.add(emit.sequence()));
    }
    return sequences;
  }
}
