package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.Placement.MemberState;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.verification.simulation.kernel.NodeStorage;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The control group loses its data, or its nodes, while the partitions keep theirs. */
class EmptyControlGroupTest extends RecoveryScenario {
  private static final List<String> KEYS = createNames("key", 30);

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void recoveryFromAKeptCopyFoundsTheControlGroup(int replacedFounderCount) {
    startsConsumer = false;
    joiningNodeCount = replacedFounderCount;
    startCluster();
    processAndWait("first");
    getNode(3).losePower();
    processAndWait("second");
    List<NodeStorage> copies = copyStorages(NodeStorage::copyFiles);
    getNode(1).losePower();
    clearNodes(2);
    startNodes(2, 3);
    recoverCluster(1);
    drainNodes(IntStream.rangeClosed(1, replacedFounderCount).toArray());
    startCopies(copies, 1);
    assertThat(describeWaits(1)).contains("may lack its events");
    int[] otherIds = IntStream.rangeClosed(2, 3 + joiningNodeCount).toArray();
    clearNodes(otherIds);
    startNodes(otherIds);

    recoverCluster();

    assertThat(readCountWithNewClient()).isEqualTo(2);
    assertControlGroupCompletesMoves();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void partitionsThatServeAreUnchanged(boolean restartsControlNodes) {
    startsConsumer = false;
    foundingNodeCount = 6;
    partitionCount = 6;
    startCluster();
    List<String> intactKeys =
        KEYS.stream()
            .filter(key -> cluster.getPlacement().findPartition(key).replicas().contains(4))
            .toList();
    processEvents(intactKeys, "first");
    long term = cluster.findLeader(3).orElseThrow().getLeadingTerm(3);
    clearNodes(1, 2, 3);
    if (restartsControlNodes) {
      startNodes(1, 2, 3);
    }

    Response.RecoveryPlan plan = recoverCluster(listStoppedNodeIds());

    assertThat(plan.partitions())
        .map(Response.PartitionRecovery::partition)
        .containsExactly(0, 1, 2);
    assertThat(plan.partitions()).allMatch(recovery -> recovery.sourceNodeId() == 0);
    processEvents(intactKeys, "second");
    assertThat(intactKeys).allSatisfy(key -> assertThat(readCount(key)).isEqualTo(2));
    assertThat(cluster.findLeader(3).orElseThrow().getLeadingTerm(3)).isEqualTo(term);
    assertThat(readStatus().groups().get(3).status().callsSuspended()).isFalse();
    awaitResult(client.getClusterAdmin().setMemberState(4, MemberState.ACTIVE));
  }

  private void assertControlGroupCompletesMoves() {
    waitUntil(
        "no group moves",
        () ->
            cluster.findNewestPlacement().listGroups().stream()
                .noneMatch(Placement.Partition::isMoving));
    runFor(Duration.ofSeconds(10));
    assertThat(cluster.getNodes())
        .flatMap(SimulatedNode::listWaitReasons)
        .as("wait reasons")
        .isEmpty();
  }
}
