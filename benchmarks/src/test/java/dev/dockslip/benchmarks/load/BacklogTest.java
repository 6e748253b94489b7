package dev.dockslip.benchmarks.load;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BacklogTest {
  @Test
  void steadyDeficitIsGrowthButOneStallIsNot() {
    Backlog growing = new Backlog();
    Backlog stalled = new Backlog();
    for (int index = 0; index < 100; index++) {
      growing.addSample(1_000 + index * 100);
      stalled.addSample(index == 98 ? 50_000 : 1_000);
    }
    assertThat(growing.isGrowing(100_000)).isTrue();
    assertThat(stalled.isGrowing(100_000)).isFalse();
  }
}
