package dev.dockslip.server.cli;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.client.ClusterStatus;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.Placement.MemberState;
import dev.dockslip.protocol.message.Response;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A partition moves from node 3 to node 4. */
class DrainProgressTest {
  private static final long TIMEOUT_NANOS = DrainProgress.STALL_TIMEOUT.toNanos();

  private final DrainProgress progress = new DrainProgress(3, 0);

  @Test
  void slowMoveIsNoStall() {
    ClusterStatus status = createStatus(MemberState.DRAINING, List.of("copying from the leader"));

    assertThatNoException().isThrownBy(() -> progress.checkStatus(status, 10 * TIMEOUT_NANOS));
  }

  @Test
  void receiverWithoutDiskSpaceEndsTheWait() {
    ClusterStatus status =
        createStatus(MemberState.DRAINING, List.of(Response.NodeStatus.LOW_DISK_REASON));
    progress.checkStatus(status, TIMEOUT_NANOS - 1);

    assertThatThrownBy(() -> progress.checkStatus(status, TIMEOUT_NANOS))
        .hasMessageContainingAll("stays draining", "Node 4", "limits.min-free-disk");
  }

  @Test
  void activationEndsTheWait() {
    ClusterStatus status = createStatus(MemberState.ACTIVE, List.of());

    assertThatThrownBy(() -> progress.checkStatus(status, TIMEOUT_NANOS))
        .hasMessageContaining("has activated node 3");
  }

  private static ClusterStatus createStatus(MemberState state, List<String> receiverWaitReasons) {
    List<ClusterStatus.NodeState> nodes =
        IntStream.rangeClosed(1, 4)
            .mapToObj(
                id ->
                    new ClusterStatus.NodeState(
                        new Placement.Member(id, "peer:" + id, "node:" + id)
                            .withState(id == 3 ? state : MemberState.ACTIVE, false),
                        true,
                        3,
                        1,
                        0,
                        0,
                        id == 4 ? receiverWaitReasons : List.of()))
            .toList();
    var moving = new Placement.Partition(0, 0, List.of(1, 2, 3)).startMove(List.of(1, 2, 4));
    var control = new Placement.Partition(Placement.CONTROL_GROUP_ID, 0, List.of(1, 2, 4));
    return new ClusterStatus(
        2,
        3,
        nodes,
        List.of(
            new ClusterStatus.GroupState(moving, 1, null, true),
            new ClusterStatus.GroupState(control, 1, null, false)),
        List.of(),
        List.of());
  }
}
