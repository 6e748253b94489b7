package dev.dockslip.verification.scenarios;

import dev.dockslip.archive.Archive;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.verification.simulation.kernel.SimulatedArchive;
import dev.dockslip.verification.simulation.kernel.SimulatedObjectStore;

/** A cluster that uploads to a simulated store. */
abstract class ArchiveScenario extends SimulatedScenario {
  final SimulatedObjectStore store;

  ArchiveScenario() {
    archive = SimulatedArchive.createEmpty(simulator);
    store = archive.store();
    startsConsumer = false;
  }

  Archive getArchive() {
    return new Archive(store, cluster.getPlacement().clusterId());
  }

  Response.ArchiveStatus readArchiveStatus() {
    return readPartitionStatus().archive();
  }

  /** Processes {@code count} incompressible events of 10 KB for {@code key}, one after another. */
  void processLargeEvents(String key, int count) {
    for (int index = 0; index < count; index++) {
      processEvent(key, createRandomText(10_000));
    }
  }
}
