package dev.dockslip.benchmarks.fleet.verify;

import dev.dockslip.benchmarks.fleet.FleetWorkload;
import dev.dockslip.benchmarks.fleet.application.FleetEvent;
import dev.dockslip.benchmarks.fleet.application.Position;
import dev.dockslip.benchmarks.workload.Workload;
import org.jspecify.annotations.Nullable;

/**
 * A summary of one shipment's checked emits. It holds sequence numbers instead of values, because a
 * run has millions of histories. Callers synchronize on the instance.
 */
final class ShipmentHistory {
  static final int NONE = -1;

  final int shipmentNumber;
  final long bookedAt;
  int eventCount;
  long checksum;
  int pingCount;
  int firingCount;
  long nextDueAt;
  boolean isDelivered;
  int lastSequence = NONE;
  int lastPingSequence = NONE;
  int lastStatusSequence = NONE;
  int lastHoldSequence = NONE;
  long lastTextDueAt = NONE;

  /** The {@link List#hashCode} of the route's positions. */
  int routeHash;

  @Nullable Scan lastScan;

  /** A node of the list of a shipment's dock scans. */
  record Scan(int sequence, @Nullable Scan previous) {}

  ShipmentHistory(int shipmentNumber, long bookedAt) {
    this.shipmentNumber = shipmentNumber;
    this.bookedAt = bookedAt;
  }

  void addEvent(int sequence, FleetEvent event, int maxRouteLength) {
    eventCount++;
    checksum = Workload.updateChecksum(checksum, event.eventId());
    lastSequence = sequence;
    switch (event) {
      case FleetEvent.GpsPing ping -> {
        if (maxRouteLength > 0) {
          int prefixHash = pingCount % maxRouteLength == 0 ? 1 : routeHash;
          routeHash = 31 * prefixHash + new Position(ping.lat(), ping.lon()).hashCode();
        }
        pingCount++;
        lastPingSequence = sequence;
      }
      case FleetEvent.CarrierMessage _ -> lastStatusSequence = sequence;
      case FleetEvent.DockScan _ -> {
        lastStatusSequence = sequence;
        lastScan = new Scan(sequence, lastScan);
      }
      case FleetEvent.Delivery _ -> isDelivered = true;
      case FleetEvent.Booking _ -> {}
    }
  }

  long computeDueAt(FleetWorkload workload, int firingIndex) {
    return bookedAt + workload.computeFiringDelayMs(shipmentNumber, firingIndex);
  }
}
