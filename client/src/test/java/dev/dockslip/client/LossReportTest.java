package dev.dockslip.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.protocol.message.Response;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LossReportTest {
  @Test
  void addsTheGapThatASenderHasNotReportedYet() {
    var sender =
        new Response.PartitionLoss(
            false, 0, 0, 0, 0, 0, List.of(new Response.MessageFlow(1, 0, 12, 10)), List.of());
    var receiver =
        new Response.PartitionLoss(
            true, 7, 0, 1_000, 2_000, 1, List.of(), List.of(new Response.MessageFlow(0, 0, 4, 4)));
    Map<Integer, Response.PartitionLoss> losses = Map.of(0, sender, 1, receiver);

    LossReport report = LossReport.create(List.of(0, 1), losses, losses);

    assertThat(report.partitions())
        .singleElement()
        .extracting(LossReport.PartitionLoss::lostMessageCount)
        .isEqualTo(7L);
  }
}
