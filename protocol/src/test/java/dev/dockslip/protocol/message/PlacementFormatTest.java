package dev.dockslip.protocol.message;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.FormatVersions;
import dev.dockslip.protocol.Placement;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class PlacementFormatTest {
  private static final Placement FOUNDING =
      Placement.createUniform(
          new UUID(1, 2), List.of(new Placement.Member(1, "host:1", "host:2")), 1, 1);

  @Test
  void keepsTheTimelineAndTheSourceOfEachRecovery() {
    Placement placement =
        FOUNDING
            .withTimelineId(7L << Integer.SIZE | 5)
            .mapGroups(group -> group.withRecovery(new Placement.Recovery(7, 1, -3, 40, 2)));

    assertThat(
            PlacementFormat.decodePlacement(
                PlacementFormat.encodePlacement(placement), FormatVersions.MAX))
        .isEqualTo(placement);
  }

  @Test
  void readsTheRecoveriesOfFormat3InTheFoundingTimeline() {
    ByteWriter writer = new ByteWriter();
    PlacementFormat.writePlacement(
        new Placement(
            FOUNDING.clusterId(),
            1,
            3,
            FOUNDING.members(),
            FOUNDING.partitions(),
            FOUNDING.controlGroup()),
        writer);
    // Each group has one recovery, with id 7 in generation 2.
    FOUNDING.listGroups().forEach(group -> writer.writeVarint(1).writeVarint(7).writeVarint(2));

    assertThat(PlacementFormat.decodePlacement(writer.toByteArray(), FormatVersions.MAX))
        .isEqualTo(FOUNDING.mapGroups(group -> group.withRecovery(7)));
  }
}
