package dev.dockslip.benchmarks.fleet.application;

import dev.dockslip.examples.freight.SnakeCaseJson;
import org.jspecify.annotations.Nullable;

/** The scans at one stop so far. {@code dockId} is that of the latest. */
@SnakeCaseJson
public record StopProgress(int scanCount, int palletCount, @Nullable String dockId) {
  public static final StopProgress UNVISITED = new StopProgress(0, 0, null);

  public StopProgress addScan(FleetEvent.DockScan scan) {
    return new StopProgress(scanCount + 1, palletCount + scan.palletCount(), scan.dockId());
  }
}
