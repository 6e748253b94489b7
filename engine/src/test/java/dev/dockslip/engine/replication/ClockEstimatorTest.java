package dev.dockslip.engine.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

final class ClockEstimatorTest {
  private static final List<Integer> REPLICAS = List.of(1, 2, 3);
  private static final long SECOND = 1_000_000_000L;
  private static final long MINUTE = 60 * SECOND;

  private final ClockEstimator estimator = new ClockEstimator();

  @Test
  void needsMajorityOfRecentSamples() {
    estimator.addSample(1, 0, 0, 0);
    assertThat(estimator.estimateBounds(REPLICAS, 0)).isNull();
    estimator.addSample(2, 0, 0, 0);
    assertThat(estimator.estimateBounds(REPLICAS, 1_000_000))
        .isEqualTo(new ClockBounds(-1_000, 1_000));
    assertThat(estimator.estimateBounds(REPLICAS, 600_000_000)).isNull();
  }

  @Test
  void spansDisagreementUntilThirdClockDecides() {
    estimator.addSample(1, 0, MINUTE, 0);
    estimator.addSample(2, -10, 0, 0);
    assertThat(estimator.estimateBounds(REPLICAS, 0)).isEqualTo(new ClockBounds(0, MINUTE));
    estimator.addSample(3, -20, 5, 0);
    assertThat(estimator.estimateBounds(REPLICAS, 0)).isEqualTo(new ClockBounds(5, 25));
  }

  @Test
  void witnessDecidesOnlyWhileAReplicaIsSilent() {
    addExactSamples(0, 0, MINUTE, 2 * MINUTE, 0);
    assertThat(estimator.estimateBounds(REPLICAS, 0)).isEqualTo(new ClockBounds(MINUTE, MINUTE));

    assertThat(estimator.estimateBounds(List.of(1, 2, 9), 0)).isEqualTo(new ClockBounds(0, MINUTE));
    estimator.addSample(3, 0, 0, 0);
    assertThat(estimator.estimateBounds(List.of(1, 2, 9), 0)).isEqualTo(new ClockBounds(0, 0));
  }

  @Test
  void witnessesDoNotOutvoteReplicasThatAgree() {
    addExactSamples(0, 0, 0, MINUTE, MINUTE, MINUTE);

    assertThat(estimator.estimateBounds(List.of(1, 2, 9), 0)).isEqualTo(new ClockBounds(0, 0));
  }

  @Test
  void twoWrongClocksOfFiveDoNotDecideWhileTwoReplicasAreDown() {
    List<Integer> replicaIds = List.of(1, 2, 3, 8, 9);

    addExactSamples(0, 0, SECOND, MINUTE);
    assertThat(estimator.estimateBounds(replicaIds, 0)).isEqualTo(new ClockBounds(0, MINUTE));
    addExactSamples(0, 0, -SECOND, -MINUTE);
    assertThat(estimator.estimateBounds(replicaIds, 0)).isEqualTo(new ClockBounds(-MINUTE, 0));
    // Nodes 4 and 5 are witnesses.
    addExactSamples(0, 0, -SECOND, -MINUTE, 0, 0);
    assertThat(estimator.estimateBounds(replicaIds, 0)).isEqualTo(new ClockBounds(0, 0));
  }

  @Test
  void stalledPeerStillOutvotesClockThatIsAhead() {
    addExactSamples(0, 0, MINUTE, 0);
    addExactSamples(2 * SECOND, 0, MINUTE);
    assertThat(estimator.estimateBounds(REPLICAS, 2 * SECOND))
        .isEqualTo(new ClockBounds(0, 2_000_000));
  }

  @Test
  void peerThatIsDownStillOutvotesClockThatIsAhead() {
    addExactSamples(0, 0, MINUTE, 0);
    addExactSamples(10 * MINUTE, 0, MINUTE);
    assertThat(estimator.estimateBounds(REPLICAS, 10 * MINUTE))
        .isEqualTo(new ClockBounds(0, 600_000_000));
  }

  @Test
  void peerThatIsDownStillOutvotesClockThatIsBehind() {
    addExactSamples(0, 0, -MINUTE, 0);
    addExactSamples(10 * MINUTE, 0, -MINUTE);
    assertThat(estimator.estimateBounds(REPLICAS, 10 * MINUTE))
        .isEqualTo(new ClockBounds(-600_000_000, 0));
  }

  @Test
  void expiredSampleDoesNotConfirmClockThatDriftedLater() {
    addExactSamples(0, 0, 0, MINUTE);
    addExactSamples(10 * MINUTE, 0, 300_000_000);
    assertThat(estimator.estimateBounds(REPLICAS, 10 * MINUTE))
        .isEqualTo(new ClockBounds(0, 300_000_000));
  }

  @Test
  void expiredSampleDoesNotConfirmClockThatJumpedLater() {
    addExactSamples(0, 0, 0, -MINUTE);
    addExactSamples(2 * SECOND, 0, -MINUTE);
    assertThat(estimator.estimateBounds(REPLICAS, 2 * SECOND))
        .isEqualTo(new ClockBounds(-MINUTE, 0));
  }

  @Test
  void keepsTighterSampleUnlessClockJumps() {
    estimator.addSample(1, 0, 5, 10);
    estimator.addSample(1, 100, 300, 500);
    assertThat(estimator.estimateBounds(List.of(1), 500)).isEqualTo(new ClockBounds(-5, 5));
    estimator.addSample(1, 600, MINUTE, 900);
    assertThat(estimator.estimateBounds(List.of(1), 900))
        .isEqualTo(new ClockBounds(MINUTE - 900, MINUTE - 600));
  }

  /** Samples the clocks of nodes 1, 2 and so on, which have {@code offsets}. */
  private void addExactSamples(long now, long... offsets) {
    for (int index = 0; index < offsets.length; index++) {
      estimator.addSample(index + 1, now, now + offsets[index], now);
    }
  }
}
