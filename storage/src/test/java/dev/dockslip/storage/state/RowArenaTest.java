package dev.dockslip.storage.state;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowArenaTest {
  @ParameterizedTest
  @ValueSource(ints = {40, 1000, 100_000})
  void allocatesAtMostAnEighthMoreThanItReports(int valueBytes) {
    RowArena arena = new RowArena();
    byte[] lastSlab = null;
    long allocatedBytes = 0;
    while (arena.getUsedBytes() < 20 << 20) {
      byte[] slab = arena.getRow(0, arena.allocateRow(new byte[8], valueBytes, false)).buffer();
      if (slab != lastSlab) {
        lastSlab = slab;
        allocatedBytes += slab.length;
        assertThat(allocatedBytes).isLessThan(arena.getUsedBytes() * 9 / 8 + 4096);
      }
    }
  }
}
