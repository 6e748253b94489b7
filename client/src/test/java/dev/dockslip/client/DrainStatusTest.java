package dev.dockslip.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.protocol.FormatVersions;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.Response;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Node 2 is draining, and has given up its replicas of the parent and of the control group. */
final class DrainStatusTest {
  private static final int CHILD_ID = 1;
  private static final Placement.Member ACTIVE = new Placement.Member(1, "a:1", "a:2");
  private static final Placement.Member DRAINING =
      new Placement.Member(2, "b:1", "b:2").withState(Placement.MemberState.DRAINING, false);
  private static final Placement PLACEMENT =
      new Placement(
          new UUID(1, 1),
          1,
          FormatVersions.MIN,
          List.of(ACTIVE, DRAINING),
          List.of(new Placement.Partition(0, 0, List.of(1))),
          new Placement.Partition(Placement.CONTROL_GROUP_ID, 0, List.of(1)));

  @Test
  void pendingChildKeepsOnlyItsOwnNodeFromBeingDrained() {
    assertThat(isDrained(addChild(/* nodeId= */ 2), Placement.CONTROL_GROUP_ID)).isFalse();
    assertThat(isDrained(addChild(/* nodeId= */ 1), Placement.CONTROL_GROUP_ID)).isTrue();
  }

  @Test
  void reportedChildWhoseReplicasAreUnknownMayBeOnTheNode() {
    assertThat(isDrained(PLACEMENT, Placement.CONTROL_GROUP_ID, CHILD_ID)).isFalse();
  }

  @Test
  void placementMayBeOutdatedWithoutTheControllersReport() {
    assertThat(isDrained(PLACEMENT)).isFalse();
  }

  private static Placement addChild(int nodeId) {
    return PLACEMENT.addPartitions(
        List.of(
            new Placement.Partition(CHILD_ID, 1L << 62, List.of(nodeId))
                .withOrigin(new Placement.Origin(0, 0, /* pending= */ true))));
  }

  private static boolean isDrained(Placement placement, int... ledGroupIds) {
    List<Response.GroupStatus> ledGroups =
        IntStream.of(ledGroupIds)
            .mapToObj(
                id ->
                    new Response.GroupStatus(
                        id,
                        1,
                        0,
                        true,
                        List.of(1),
                        0,
                        0,
                        0,
                        List.of(),
                        false,
                        id == CHILD_ID,
                        0,
                        0,
                        0))
            .toList();
    var report = new Response.NodeStatus(ACTIVE, 1, FormatVersions.MAX, 1, ledGroups, List.of());
    return ClusterStatus.create(placement, Map.of(1, report), nodeId -> "unreachable")
        .isDrained(DRAINING.id());
  }
}
