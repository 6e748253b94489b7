package dev.dockslip.engine.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.testsupport.ExpectedFailure;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RecoveryIdsTest {
  private static final List<Integer> MEMBER_IDS = IntStream.rangeClosed(1, 12).boxed().toList();

  @Test
  void disjointNodesSelectDifferentIdsAboveTheLastOne() {
    for (int id = 100; id < 120; id++) {
      for (int lastId : List.of(0, id - 1)) {
        int first = RecoveryIds.selectExclusiveId(id, lastId, MEMBER_IDS, Set.of(3, 11));
        int second = RecoveryIds.selectExclusiveId(id, lastId, MEMBER_IDS, Set.of(1, 8, 12));

        assertThat(first).isNotEqualTo(second).isGreaterThan(lastId).isBetween(id - 7, id + 7);
        assertThat(RecoveryIds.selectExclusiveId(id, lastId, MEMBER_IDS, Set.copyOf(MEMBER_IDS)))
            .isEqualTo(id);
      }
    }
  }

  @Test
  @ExpectedFailure(bugs = "J17", message = "id of the second recovery")
  void nodesBeyondTheFirstEightSelectDifferentIds() {
    assertThat(RecoveryIds.selectExclusiveId(100, 0, MEMBER_IDS, Set.of(10)))
        .as("id of the second recovery")
        .isNotEqualTo(RecoveryIds.selectExclusiveId(100, 0, MEMBER_IDS, Set.of(9)));
  }
}
