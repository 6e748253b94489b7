package dev.dockslip.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.protocol.message.Shortage;
import org.junit.jupiter.api.Test;

class ResourceLimitsTest {
  private static final long MIB = 1L << 20;
  private static final long GIB = 1L << 30;

  private final ResourceLimits limits =
      new ResourceLimits(
          /* minFreeDiskBytes= */ GIB,
          /* maxRowIndexBytes= */ 3 * GIB,
          /* maxDirtyBytes= */ 7 * GIB);

  @Test
  void rowsInMemoryFitTheFreeDiskSpace() {
    assertThat(limits.computeMaxRowBytes(100 * GIB, 0)).isEqualTo(7 * GIB);
    assertThat(limits.computeMaxRowBytes(GIB, 0)).isEqualTo(512 * MIB);
    assertThat(limits.computeMaxRowBytes(0, 0)).isEqualTo(16 * MIB);
    assertThat(new ResourceLimits(GIB, GIB, MIB).computeMaxRowBytes(0, 0)).isEqualTo(MIB);
  }

  @Test
  void indexAboveItsLimitTakesMemoryFromTheRows() {
    assertThat(limits.computeMaxRowBytes(100 * GIB, 3 * GIB)).isEqualTo(7 * GIB);
    assertThat(limits.computeMaxRowBytes(100 * GIB, 5 * GIB)).isEqualTo(5 * GIB);
  }

  @Test
  void eachResourceHasTwoThresholds() {
    assertThat(limits.listShortages(GIB, 3 * GIB - 1)).isEmpty();
    assertThat(limits.listShortages(256 * MIB, 6 * GIB - 1))
        .containsExactly(Shortage.DISK_SPACE, Shortage.ROW_INDEX_MEMORY);
    assertThat(limits.listShortages(256 * MIB - 1, 6 * GIB)).containsExactly(Shortage.values());
  }

  @Test
  void handlersMayUseMostOfALargeDiskReserve() {
    assertThat(new ResourceLimits(100 * GIB, GIB, GIB).listShortages(256 * MIB, 0))
        .containsExactly(Shortage.DISK_SPACE);
  }
}
