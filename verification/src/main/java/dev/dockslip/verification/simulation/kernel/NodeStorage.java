package dev.dockslip.verification.simulation.kernel;

import dev.dockslip.storage.state.InMemoryStateStore;
import dev.dockslip.verification.simulation.disk.SimulatedDisk;

/** A node's data directory, which outlives its processes. */
public record NodeStorage(SimulatedDisk logDisk, InMemoryStateStore stateStore) {
  public static NodeStorage createEmpty(Simulator simulator) {
    return new NodeStorage(
        new SimulatedDisk(simulator.getRandom().nextLong()), new InMemoryStateStore());
  }

  /** Returns the size of the log, without the files that it has set aside as damaged. */
  public long getLogBytes() {
    return logDisk.listFiles().stream()
        .filter(name -> !name.startsWith("damaged-"))
        .mapToLong(name -> logDisk.readFile(name).length)
        .sum();
  }

  /** Returns a file-level backup, which the log recognizes as a copy. */
  public NodeStorage copyFiles() {
    return new NodeStorage(logDisk.copyFiles(), stateStore.copy());
  }

  /** Returns a block-level snapshot, whose restoration only peers can detect. */
  public NodeStorage takeSnapshot() {
    return new NodeStorage(logDisk.takeSnapshot(), stateStore.copy());
  }
}
