package dev.dockslip.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.protocol.message.PositionToken;
import dev.dockslip.protocol.message.Response.ProducerState;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ProducerIdentityTest {
  private static final long EPOCH = 9;

  @Test
  void backupResumesAtLowestSettledPositionOfRecoveredPartitions() {
    ProducerIdentity identity =
        createIdentity(
            createState(0, 0, EPOCH),
            createState(520, 500, EPOCH),
            createState(0, 700, EPOCH),
            createState(0, 900, 0));

    assertThat(identity.resumePosition()).isZero();
    assertThat(identity.findResumePositionOfBackup()).hasValue(500);
    assertThat(identity.isFirstSinceRecovery()).isTrue();
  }

  @Test
  void backupWithoutAnyPositionDoesNotResumeAtPositionOfSurvivingPartition() {
    ProducerIdentity identity = createIdentity(createState(0, 0, EPOCH), createState(0, 900, 0));

    assertThat(identity.findResumePositionOfBackup()).isEmpty();
  }

  @Test
  void sourceThatHasSettledNothingResumesAtZero() {
    ProducerIdentity identity = createIdentity(createState(0, 0, EPOCH - 1), createState(5, 0, 0));

    assertThat(identity.findResumePositionOfBackup()).hasValue(0);
    assertThat(identity.isFirstSinceRecovery()).isFalse();
  }

  private static ProducerState createState(
      long lastPosition, long settledPosition, long firstEpoch) {
    return new ProducerState(
        /* isOpen= */ true,
        EPOCH,
        lastPosition,
        settledPosition,
        /* settledEpoch= */ 1,
        firstEpoch,
        /* lastRefusedPosition= */ 0,
        PositionToken.NONE);
  }

  private static ProducerIdentity createIdentity(ProducerState... partitionStates) {
    Map<Integer, ProducerState> states = new HashMap<>();
    for (ProducerState state : partitionStates) {
      states.put(states.size(), state);
    }
    return new ProducerIdentity(
        "source",
        /* anonymous= */ false,
        EPOCH,
        /* instanceId= */ 1,
        ProducerIdentity.computeResumePosition(states),
        states);
  }
}
