package dev.dockslip.engine.input;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.engine.processor.LeaderFixture;
import dev.dockslip.engine.processor.PartitionProcessor;
import dev.dockslip.protocol.message.Request;
import org.junit.jupiter.api.Test;

/** A partition that a release of format 2 has recovered, during the rolling upgrade. */
class EarlierRecoveryTest {
  private final LeaderFixture fixture = new LeaderFixture();

  /**
   * Leaders of format 2 store settled positions without an epoch, which a first epoch would void.
   */
  @Test
  void openingOfFormat2SucceedsAndStoresNoFirstEpoch() {
    fixture.journal.getHeader().recoveryId = 7;
    PartitionProcessor leader = fixture.createLeader((_, _) -> {});

    fixture.handleRequest(
        leader, new Request.OpenProducer(0, "gateway", 0, 1, /* ephemeral= */ false));
    fixture.runUntilIdle(leader);

    ProducerRow stored =
        new ProducerRow(
            "cgateway", fixture.journal.get(ProducerTable.createProducerKey("cgateway")), 0);
    assertThat(stored.epoch).isPositive();
    assertThat(stored.recoveryId).isEqualTo(7);
    assertThat(stored.firstEpoch).as("firstEpoch").isZero();
  }
}
