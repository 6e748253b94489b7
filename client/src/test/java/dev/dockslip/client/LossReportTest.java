package dev.dockslip.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.Response;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class LossReportTest {
  @Test
  void addsTheGapThatASenderHasNotReportedYet() {
    var sender =
        new Response.PartitionLoss(
            false, 0, 0, 0, 0, 0, List.of(new Response.MessageFlow(1, 0, 12, 10, 0)), List.of());
    var receiver =
        new Response.PartitionLoss(
            true,
            7,
            0,
            1_000,
            2_000,
            1,
            List.of(),
            List.of(new Response.MessageFlow(0, 0, 4, 4, 0)));
    Map<Integer, Response.PartitionLoss> losses = Map.of(0, sender, 1, receiver);

    Placement placement =
        Placement.createUniform(
            new UUID(0, 0),
            List.of(new Placement.Member(1, "peer:1", "client:1")),
            /* partitionCount= */ 2,
            /* replicaCount= */ 1);
    LossReport report = LossReport.create(placement, losses, losses, List.of());

    assertThat(report.partitions())
        .singleElement()
        .extracting(LossReport.PartitionLoss::lostMessageCount)
        .isEqualTo(7L);
  }
}
