package dev.dockslip.server.startup;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class HeapPopulatorTest {
  private static final String HEAP_INFO =
      "garbage-first heap   total reserved 1048576K, committed %dK, used 9358K [0x00000000c0000000, 0x0000000100000000)\n region size 1024K";

  @Test
  void committedHeapHasItsWholeRange() {
    MemorySegment heap =
        HeapPopulator.findCommittedHeap(HEAP_INFO.formatted(1_048_576)).orElseThrow();

    assertThat(heap.address()).isEqualTo(0xc0000000L);
    assertThat(heap.byteSize()).isEqualTo(1L << 30);
  }

  @Test
  void partlyCommittedHeapAndOtherCollectorsAreRefused() {
    assertThat(HeapPopulator.findCommittedHeap(HEAP_INFO.formatted(104_857))).isEmpty();
    assertThat(HeapPopulator.findCommittedHeap("ZHeap used 8M, capacity 1024M")).isEmpty();
  }

  @Test
  void heapInfoOfThisJvmHasAnAddressRange() {
    assertThat(HeapPopulator.readHeapInfo()).containsPattern("\\[0x\\p{XDigit}+, ?0x");
  }

  @Test
  void touchingPagesPreservesTheirContents() {
    byte[] contents = new byte[6 << 20];
    new SplittableRandom(1).nextBytes(contents);
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment heap = arena.allocate(contents.length, Integer.BYTES);
      heap.copyFrom(MemorySegment.ofArray(contents));

      HeapPopulator.touchPages(heap);

      assertThat(heap.toArray(ValueLayout.JAVA_BYTE)).isEqualTo(contents);
    }
  }
}
