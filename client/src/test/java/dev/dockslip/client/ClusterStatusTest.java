package dev.dockslip.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.Response;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClusterStatusTest {
  @Test
  void leavingReplicaDoesNotCountForOneThatIsOutOfSync() {
    assertThat(isUnderReplicated(List.of(2, 3, 4))).isTrue();
    assertThat(isUnderReplicated(List.of(1, 2, 3))).isTrue();
    assertThat(isUnderReplicated(List.of(1, 2, 4))).isFalse();
  }

  /** The partition moves from node 3 to node 4. */
  private static boolean isUnderReplicated(List<Integer> inSyncReplicas) {
    List<Placement.Member> members =
        IntStream.rangeClosed(1, 4)
            .mapToObj(id -> new Placement.Member(id, "peer:" + id, "node:" + id))
            .toList();
    List<Integer> founders = List.of(1, 2, 3);
    Placement placement =
        new Placement(
            new UUID(1, 1),
            2,
            1,
            members,
            List.of(new Placement.Partition(0, 0, founders).startMove(List.of(1, 2, 4))),
            new Placement.Partition(Placement.CONTROL_GROUP_ID, 0, founders));
    var group =
        new Response.GroupStatus(
            0, 1, 1, false, inSyncReplicas, 0, 0, 0, List.of(), false, false, 0, 0, 0);
    var report = new Response.NodeStatus(members.get(1), 2, 1, 0, List.of(group), List.of());
    return ClusterStatus.create(placement, Map.of(2, report), nodeId -> "")
        .groups()
        .get(0)
        .underReplicated();
  }
}
