package dev.dockslip.storage.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RowArenaTest {
  @ParameterizedTest
  @ValueSource(ints = {40, 1000, 100_000})
  void allocatesAtMostAnEighthMoreThanItReports(int valueBytes) {
    RowArena arena = new RowArena();
    Set<byte[]> slabs = Collections.newSetFromMap(new IdentityHashMap<>());
    long allocatedBytes = 0;
    while (arena.getUsedBytes() < 20 << 20) {
      byte[] slab =
          arena
              .getRow(0, arena.allocateRow(new byte[8], valueBytes, /* isStored= */ false))
              .buffer();
      if (slabs.add(slab)) {
        allocatedBytes += slab.length;
        assertThat(allocatedBytes).isLessThan(arena.getUsedBytes() * 9 / 8 + 4096);
      }
    }
  }
}
