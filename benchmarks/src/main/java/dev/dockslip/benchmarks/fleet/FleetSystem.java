package dev.dockslip.benchmarks.fleet;

import dev.dockslip.benchmarks.fleet.application.FleetUpdate;
import dev.dockslip.benchmarks.fleet.verify.ShipmentReader;
import dev.dockslip.benchmarks.load.EmitReader;
import dev.dockslip.benchmarks.load.EventSubmitter;
import java.util.List;
import java.util.function.Consumer;

/** The clients of a system that runs the fleet application: Dockslip or a peer. */
public interface FleetSystem {
  EventSubmitter createSubmitter(int senderIndex);

  EmitReader createEmitReader(Consumer<FleetUpdate> listener);

  ShipmentReader createShipmentReader();

  /** Waits for the other generators, and returns the {@code value} of each, this one's included. */
  default <T> List<T> exchangeValues(String name, Class<T> type, T value)
      throws InterruptedException {
    return List.of(value);
  }
}
