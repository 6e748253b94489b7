package dev.dockslip.engine.partition;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ReadBudgetTest {
  private static final int BUDGET_BYTES = (int) ReadBudget.MAX_RESPONSE_BYTES;

  private final ReadBudget budget = new ReadBudget();
  private final ReadBudget.Account first = budget.openAccount();
  private final ReadBudget.Account second = budget.openAccount();

  @Test
  void fullBudgetLeavesOtherPartitionsOnlySmallReads() {
    assertThat(first.tryReserveBytes(BUDGET_BYTES)).isTrue();

    assertThat(second.tryReserveBytes(1 << 20)).isFalse();
    assertThat(second.tryReserveBytes(1000)).isTrue();
    first.releaseBytes(2 << 20);
    assertThat(second.tryReserveBytes(1 << 20)).isTrue();
  }

  @Test
  void endOfTermReleasesEachResponseOnce() {
    assertThat(first.tryReserveBytes(BUDGET_BYTES)).isTrue();

    first.close();
    first.releaseBytes(BUDGET_BYTES / 2);

    assertThat(second.tryReserveBytes(BUDGET_BYTES)).isTrue();
    assertThat(second.tryReserveBytes(1)).isFalse();
  }
}
