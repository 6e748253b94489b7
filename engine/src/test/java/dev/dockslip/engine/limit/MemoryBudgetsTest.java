package dev.dockslip.engine.limit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MemoryBudgetsTest {
  private static final long TOTAL_BYTES = 100 << 20;
  private static final int ITEM_BYTES = 256;

  private final MemoryBudgets budgets = new MemoryBudgets(TOTAL_BYTES);

  @ParameterizedTest
  @ValueSource(ints = {1, 24, 240, 2400})
  void allAccountsTogetherStayWithinTheTotalAndEachGetsAShare(int partitionCount) {
    List<MemoryAccount> accounts = new ArrayList<>();
    for (MemoryUse use : MemoryUse.values()) {
      Stream.generate(() -> budgets.openAccount(use)).limit(partitionCount).forEach(accounts::add);
    }

    accounts.forEach(MemoryBudgetsTest::fillAccount);

    assertThat(accounts.stream().mapToLong(account -> account.getUsedBytes() - ITEM_BYTES).sum())
        .isBetween(TOTAL_BYTES / 3, TOTAL_BYTES);
    assertThat(accounts)
        .allMatch(account -> account.getUsedBytes() >= TOTAL_BYTES / 100 / partitionCount);
  }

  @Test
  void closedAccountReturnsItsBytesOnce() {
    MemoryAccount closed = budgets.openAccount(MemoryUse.UNSENT_RESPONSES);
    MemoryAccount successor = budgets.openAccount(MemoryUse.UNSENT_RESPONSES);
    budgets.openAccount(MemoryUse.UNSENT_RESPONSES);
    fillAccount(closed);
    long sharedBytes = closed.getUsedBytes();

    closed.close();
    closed.releaseBytes(sharedBytes);
    fillAccount(successor);

    assertThat(successor.getUsedBytes()).isEqualTo(sharedBytes);
  }

  private static void fillAccount(MemoryAccount account) {
    while (!account.isExhausted()) {
      account.addBytes(ITEM_BYTES);
    }
  }
}
