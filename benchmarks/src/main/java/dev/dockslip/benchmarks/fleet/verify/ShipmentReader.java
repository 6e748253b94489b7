package dev.dockslip.benchmarks.fleet.verify;

import java.util.List;

/** Reads what a system stores for shipments. Used by one thread. */
public interface ShipmentReader extends AutoCloseable {
  /** Returns one element for each of {@code keys}, in the same order. */
  List<StoredShipment> readShipments(List<String> keys);

  @Override
  default void close() {}
}
