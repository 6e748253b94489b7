package dev.dockslip.engine.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class AdmissionPermitsTest {
  private final List<String> wakeUps = new ArrayList<>();
  private final AdmissionPermits permits = new AdmissionPermits(/* permitCount= */ 1);
  private final AdmissionPermits.Holder first = permits.createHolder(() -> wakeUps.add("first"));
  private final AdmissionPermits.Holder second = permits.createHolder(() -> wakeUps.add("second"));
  private final AdmissionPermits.Holder third = permits.createHolder(() -> wakeUps.add("third"));

  @Test
  void saturatedPartitionsTakeTurnsWhateverTheirOtherRounds() {
    assertThat(runSaturatedRound(first)).isTrue();
    assertThat(runSaturatedRound(second)).isFalse();
    assertThat(runSaturatedRound(third)).isFalse();
    assertThat(runSaturatedRound(second)).isFalse();

    assertThat(runSaturatedRound(first)).isTrue();
    assertThat(runSaturatedRound(first)).isFalse();
    assertThat(runSaturatedRound(second)).isTrue();
    assertThat(runSaturatedRound(third)).isTrue();

    assertThat(wakeUps).containsExactly("first", "second", "third", "first");
  }

  @Test
  void permitThatArrivesDuringARoundIsKeptForTheNext() {
    assertThat(first.beginRound()).isTrue();
    assertThat(runSaturatedRound(second)).isFalse();
    assertThat(second.beginRound()).isFalse();

    first.endRound(/* needsPermit= */ true);
    second.endRound(/* needsPermit= */ true);

    assertThat(wakeUps).containsExactly("second");
    assertThat(second.beginRound()).isTrue();
  }

  @Test
  void partitionThatStopsLeadingPassesItsPermitOn() {
    assertThat(first.beginRound()).isTrue();
    assertThat(runSaturatedRound(second)).isFalse();
    assertThat(runSaturatedRound(third)).isFalse();
    first.endRound(/* needsPermit= */ false);

    second.endRound(/* needsPermit= */ false);

    assertThat(wakeUps).containsExactly("second", "third");
    assertThat(third.beginRound()).isTrue();
  }

  private static boolean runSaturatedRound(AdmissionPermits.Holder holder) {
    boolean hasPermit = holder.beginRound();
    holder.endRound(/* needsPermit= */ true);
    return hasPermit;
  }
}
