package dev.dockslip.verification.simulation.kernel;

import java.time.Duration;
import java.util.ArrayDeque;

/** Finds the slow syncs of one process's log, independently of the node's own measurement. */
final class SyncTimer {
  /** The threshold of "Slow nodes" in docs/cluster.md. */
  private static final long SLOW_SYNC_NANOS = Duration.ofMillis(100).toNanos();

  private record Write(long position, long startNanos) {}

  private final Simulator simulator;
  private final ArrayDeque<Write> writes = new ArrayDeque<>();
  private long lastSlowSyncNanos = Long.MIN_VALUE;

  SyncTimer(Simulator simulator) {
    this.simulator = simulator;
  }

  void startWrite(long position) {
    if (writes.isEmpty() || writes.getLast().position() < position) {
      writes.add(new Write(position, simulator.getNowNanos()));
    }
  }

  void finishWrites(long durablePosition) {
    while (!writes.isEmpty() && writes.element().position() <= durablePosition) {
      if (simulator.getNowNanos() - writes.remove().startNanos() >= SLOW_SYNC_NANOS) {
        lastSlowSyncNanos = simulator.getNowNanos();
      }
    }
  }

  boolean hasSlowSyncWithin(Duration duration) {
    return lastSlowSyncNanos >= simulator.getNowNanos() - duration.toNanos();
  }
}
