package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.protocol.Placement;
import dev.dockslip.testsupport.ExpectedFailure;
import dev.dockslip.verification.simulation.kernel.NodeStorage;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Follows "Two histories" and then "A control group without data" in docs/cluster.md. */
class EmptyControlGroupTest extends RecoveryScenario {
  @Test
  void waitReasonNamesTheProcedureThatKeepsAllEvents() {
    recoverPartitionsFromCopy(1);

    for (int nodeId : listControlNodeIds()) {
      assertThat(getNode(nodeId).listWaitReasons().toString())
          .as("wait reasons")
          .contains("A control group without data")
          .doesNotContain("force-recover");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void trustedEmptyReplicasElectALeader(int replacedFounderCount) {
    recoverPartitionsFromCopy(replacedFounderCount);

    trustControlNodes();

    assertControlGroupCompletesMoves();
  }

  @Test
  @ExpectedFailure(bugs = "RUNBOOK-F1", message = "wait reasons.*the control group: no leader")
  void trustedEmptyReplicasWithoutAFounderElectALeader() {
    trustedEmptyReplicasElectALeader(3);
  }

  /** Leaves all replicas of the control group empty, and three events in the partitions. */
  private void recoverPartitionsFromCopy(int replacedFounderCount) {
    startsConsumer = false;
    joiningNodeCount = replacedFounderCount;
    startCluster();
    processAndWait("first");
    getNode(3).losePower();
    processAndWait("second");
    List<NodeStorage> copies = copyStorages(NodeStorage::copyFiles);
    getNode(1).losePower();
    getNode(2).replaceStorage(NodeStorage.createEmpty(simulator));
    getNode(3).forceRecover(Set.of(1, 2));
    List<Integer> otherIds = IntStream.rangeClosed(2, 3 + joiningNodeCount).boxed().toList();
    startNodes(2, 3);
    drainNodes(IntStream.rangeClosed(1, replacedFounderCount).toArray());
    restoreNodes(copies, 1);
    assertThat(getNode(1).listWaitReasons().toString()).contains("Two histories");

    getNode(1).losePower();
    otherIds.forEach(id -> getNode(id).replaceStorage(NodeStorage.createEmpty(simulator)));
    getNode(1).trustStorage();
    otherIds.forEach(id -> getNode(id).start());
    startNodes(1);
    getNode(1).losePower();
    getNode(1).forceRecover(Set.copyOf(otherIds));
    startNodes(1);
    assertThat(readCountWithNewClient()).isEqualTo(2);
    processAndWait("third");
    assertThat(getNode(4).listWaitReasons().toString()).contains("the control group: no leader");
  }

  private void trustControlNodes() {
    List<Integer> nodeIds = listControlNodeIds();
    getNode(nodeIds.getFirst()).losePower();
    processAndWait("fourth");
    nodeIds.forEach(id -> getNode(id).losePower());
    nodeIds.forEach(id -> getNode(id).trustStorage());
    nodeIds.forEach(this::startNodes);
    runFor(Duration.ofSeconds(60));
    assertThat(readCountWithNewClient()).isEqualTo(4);
  }

  private void assertControlGroupCompletesMoves() {
    assertThat(cluster.getNodes())
        .flatMap(SimulatedNode::listWaitReasons)
        .as("wait reasons")
        .isEmpty();
    waitUntil(
        "no group moves",
        () ->
            cluster.findNewestPlacement().listGroups().stream()
                .noneMatch(Placement.Partition::isMoving));
  }

  private List<Integer> listControlNodeIds() {
    return cluster.findNewestPlacement().controlGroup().replicas();
  }
}
