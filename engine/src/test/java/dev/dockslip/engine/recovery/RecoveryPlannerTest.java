package dev.dockslip.engine.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.RecoveryMessage;
import dev.dockslip.protocol.message.Request;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class RecoveryPlannerTest {
  private static final Placement PLACEMENT =
      Placement.createUniform(
          new UUID(1, 2), List.of(new Placement.Member(1, "host:1", "host:2")), 1, 1);

  @Test
  void planIdChangesWithTheLogButNotWithItsTruncation() {
    long planId = computePlanId(/* lastIndex= */ 10, /* lastChangeIndex= */ 7);

    assertThat(computePlanId(/* lastIndex= */ 10, /* lastChangeIndex= */ 9)).isEqualTo(planId);
    assertThat(computePlanId(/* lastIndex= */ 11, /* lastChangeIndex= */ 11)).isNotEqualTo(planId);
  }

  private static long computePlanId(long lastIndex, long lastChangeIndex) {
    var copy =
        new RecoveryMessage.Copy(
            0,
            RecoveryMessage.CopyStatus.NOT_VOTING,
            new RecoveryMessage.Position(lastIndex, 1),
            new RecoveryMessage.Position(lastChangeIndex, 1),
            0,
            /* isComplete= */ true,
            List.of(1));
    return new RecoveryPlanner(
            PLACEMENT,
            new Request.Recover(
                List.of(),
                0,
                /* ignoresArchive= */ false,
                /* acceptsEmptyPartitions= */ false,
                0,
                0),
            Map.of(1, new RecoveryMessage.NodeState(0, 0, 0, 1, 0, 0, List.of(copy))),
            Map.of(),
            new ArchiveState(Placement.FOUNDING_TIMELINE_ID, Map.of(), null),
            new SplittableRandom(1))
        .createPlan(List.of())
        .id();
  }
}
