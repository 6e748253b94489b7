package dev.dockslip.benchmarks.fleet;

import dev.dockslip.benchmarks.fleet.application.FleetUpdate;
import dev.dockslip.benchmarks.fleet.verify.ShipmentReader;
import dev.dockslip.benchmarks.load.EmitReader;
import dev.dockslip.benchmarks.load.EventSubmitter;
import java.util.function.Consumer;

/** The clients of a system that runs the fleet application: Dockslip or a peer. */
public interface FleetSystem {
  EventSubmitter createSubmitter(int senderIndex);

  EmitReader createEmitReader(Consumer<FleetUpdate> listener);

  ShipmentReader createShipmentReader();
}
