package dev.dockslip.engine.journal;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PartitionHeaderTest {
  @Test
  void onlyARecoveryOfThisReleaseSuspendsMessages() {
    PartitionHeader header = new PartitionHeader();
    header.recoveryId = 1;
    header.areCallsSuspended = true;
    assertThat(header.areMessagesSuspended()).isFalse();

    header.recordRecovery(2);

    assertThat(header.areMessagesSuspended()).isTrue();
  }
}
