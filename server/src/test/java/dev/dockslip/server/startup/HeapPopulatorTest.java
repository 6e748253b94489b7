package dev.dockslip.server.startup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

final class HeapPopulatorTest {
  private static final List<String> MAPS =
      List.of(
          "700000000-7ffe00000 rw-p 00000000 00:00 0 ",
          "7ffe00000-7fff21000 rw-p 00d70000 fd:00 1234      /jdk/lib/server/classes.jsa",
          "7f0000000000-7f0400000000 ---p 00000000 00:00 0 ",
          "7f1000000000-7f1400000000 rw-p 00000000 fd:00 99        /data/large file",
          "7f2000000000-7f2004000000 rw-p 00000000 00:00 0 ",
          "ffffffffff600000-ffffffffff601000 --xp 00000000 00:00 0  [vsyscall]");

  @Test
  void heapIsTheLargestWritableAnonymousMapping() {
    assertThat(HeapPopulator.findHeap(MAPS, 4L << 30))
        .contains(new HeapPopulator.Mapping(0x700000000L, 0x7ffe00000L));
  }

  @Test
  void mappingFarBelowTheHeapSizeIsNotTheHeap() {
    assertThat(HeapPopulator.findHeap(MAPS, 16L << 30)).isEmpty();
  }
}
