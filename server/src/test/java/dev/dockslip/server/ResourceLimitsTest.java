package dev.dockslip.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.protocol.message.Shortage;
import org.junit.jupiter.api.Test;

class ResourceLimitsTest {
  private static final long MIB = 1L << 20;
  private static final long GIB = 1L << 30;

  private final ResourceLimits limits =
      new ResourceLimits(/* minFreeDiskBytes= */ GIB, /* maxDirtyBytes= */ 7 * GIB);

  @Test
  void rowsInMemoryFitTheFreeDiskSpace() {
    assertThat(limits.computeMaxRowBytes(100 * GIB)).isEqualTo(7 * GIB);
    assertThat(limits.computeMaxRowBytes(GIB)).isEqualTo(512 * MIB);
    assertThat(limits.computeMaxRowBytes(0)).isEqualTo(16 * MIB);
    assertThat(new ResourceLimits(GIB, MIB).computeMaxRowBytes(0)).isEqualTo(MIB);
  }

  @Test
  void diskSpaceHasTwoThresholds() {
    assertThat(limits.listShortages(GIB)).isEmpty();
    assertThat(limits.listShortages(256 * MIB)).containsExactly(Shortage.DISK_SPACE);
    assertThat(limits.listShortages(256 * MIB - 1)).containsExactly(Shortage.values());
  }

  @Test
  void logReserveLeavesHeadroomAboveTheMinimumFreeSpace() {
    assertThat(limits.computeSpareDiskBytes(GIB + 30 * MIB)).isZero();
    assertThat(limits.computeSpareDiskBytes(2 * GIB + 30 * MIB)).isEqualTo(30 * MIB);
    assertThat(limits.computeSpareDiskBytes(0)).isZero();
  }

  @Test
  void handlersMayUseMostOfALargeDiskReserve() {
    assertThat(new ResourceLimits(100 * GIB, GIB).listShortages(256 * MIB))
        .containsExactly(Shortage.DISK_SPACE);
  }
}
