package dev.dockslip.verification.simulation.kernel;

import dev.dockslip.archive.Archive;
import dev.dockslip.archive.upload.NodeArchive;
import dev.dockslip.archive.upload.UploadEnvironment;
import dev.dockslip.archive.upload.UploadSettings;
import dev.dockslip.engine.archive.LogArchive;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/** The store to which the nodes of a simulated cluster upload, and their settings for it. */
public record SimulatedArchive(SimulatedObjectStore store, UploadSettings settings) {
  /** Returns an empty archive with small objects, so that a short run has several checkpoints. */
  public static SimulatedArchive createEmpty(Simulator simulator) {
    UploadSettings defaults = UploadSettings.DEFAULT;
    return new SimulatedArchive(
        new SimulatedObjectStore(simulator),
        new UploadSettings(defaults.uploadInterval(), defaults.maxBacklogBytes(), 2 << 10));
  }

  /** Returns this archive for nodes that have the setting {@code erasure.deadline}. */
  public SimulatedArchive withErasureDeadline(Duration deadline) {
    return new SimulatedArchive(
        store,
        new UploadSettings(
            settings.uploadInterval(),
            settings.maxBacklogBytes(),
            settings.objectBytes(),
            deadline));
  }

  LogArchive createNodeArchive(
      UUID clusterId, int nodeId, SimulatedProcess process, RandomGenerator random) {
    Executor executor = process.createThreadPool(store::drawLatencyNanos);
    return new NodeArchive(
        new Archive(store, clusterId),
        nodeId,
        settings,
        new UploadEnvironment(process, executor, executor, executor, executor, random));
  }
}
