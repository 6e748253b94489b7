package dev.dockslip.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PlacementTest {
  private static final List<Placement.Member> MEMBERS =
      List.of(
          new Placement.Member(1, "a:1", "a:2"),
          new Placement.Member(2, "b:1", "b:2"),
          new Placement.Member(3, "c:1", "c:2"));

  @Test
  void spreadsSequentialKeysEvenly() {
    Placement placement = Placement.createUniform(new UUID(1, 2), MEMBERS, 12, 3);
    int[] keyCounts = new int[12];
    for (int index = 0; index < 120_000; index++) {
      keyCounts[placement.findPartition("SHP-" + index).id()]++;
    }

    assertThat(Arrays.stream(keyCounts))
        .allSatisfy(count -> assertThat(count).isBetween(9500, 10_500));
  }

  @Test
  void hashesWithXxh3() {
    // XXH3-64 of no bytes is 0x2D06800538D394C2.
    long hash = 0x2D06800538D394C2L >>> 1;
    Placement placement =
        new Placement(
            new UUID(1, 2),
            1,
            FormatVersions.MIN,
            MEMBERS,
            List.of(
                new Placement.Partition(0, 0, List.of(1)),
                new Placement.Partition(1, hash, List.of(1)),
                new Placement.Partition(2, hash + 1, List.of(1))),
            new Placement.Partition(Placement.CONTROL_GROUP_ID, 0, List.of(1)));

    assertThat(placement.findPartition("").id()).isEqualTo(1);
  }

  @Test
  void findsPartitionsByIdWhateverTheirIndex() {
    Placement placement = createPlacement(900, 0, 2);
    assertThat(placement.findPartitionById(900)).isEqualTo(placement.partitions().get(0));
    assertThat(placement.getGroup(0)).isEqualTo(placement.partitions().get(1));
    assertThat(placement.findPartitionById(1)).isNull();
  }

  @Test
  void rejectsDuplicateAndReservedPartitionIds() {
    assertThatThrownBy(() -> createPlacement(4, 9, 4)).hasMessage("two partitions have id 4");
    assertThatThrownBy(() -> createPlacement(Placement.CONTROL_GROUP_ID))
        .hasMessage("partition id 65535 is not from 0 to 65534");
  }

  @Test
  void rejectsMoreReplicasThanMembers() {
    assertThatThrownBy(() -> Placement.createUniform(new UUID(1, 2), MEMBERS, 4, 5))
        .hasMessage("cannot place 4 partitions with 5 replicas on 3 nodes");
  }

  private static Placement createPlacement(int... partitionIds) {
    return new Placement(
        new UUID(1, 2),
        1,
        FormatVersions.MIN,
        MEMBERS,
        IntStream.range(0, partitionIds.length)
            .mapToObj(index -> new Placement.Partition(partitionIds[index], index, List.of(1)))
            .toList(),
        new Placement.Partition(Placement.CONTROL_GROUP_ID, 0, List.of(1)));
  }
}
