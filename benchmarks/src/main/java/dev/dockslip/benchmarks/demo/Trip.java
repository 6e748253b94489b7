package dev.dockslip.benchmarks.demo;

import dev.dockslip.benchmarks.workload.Workload;
import dev.dockslip.examples.freight.ShipmentEvent;
import dev.dockslip.examples.freight.ShipmentEvent.CarrierMessage;
import dev.dockslip.examples.freight.ShipmentEvent.DockScan;
import dev.dockslip.examples.freight.ShipmentEvent.GpsPing;
import dev.dockslip.examples.freight.ShipmentEvent.TenderAccepted;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * The events of one shipment, in order. Most trips end with a delivery. In the others, the driver
 * stops reporting after the first ping, and so misses one check-in.
 *
 * @param tender the first tender, which wins over any competing one
 */
record Trip(
    String shipmentId, TenderAccepted tender, boolean isDelivered, List<ShipmentEvent> events) {
  private static final List<String> HUB_IDS =
      List.of("LONG-BEACH", "CHICAGO", "SAVANNAH", "DALLAS");
  private static final int PING_COUNT = 15;

  static Trip generate(int index, RandomGenerator random, long recordedAt) {
    String shipmentId = Workload.formatKey(index);
    String hubId = HUB_IDS.get(random.nextInt(HUB_IDS.size()));
    List<ShipmentEvent> events = new ArrayList<>();
    Supplier<String> nextId = () -> shipmentId + "-" + events.size();

    TenderAccepted tender =
        new TenderAccepted(nextId.get(), "CAR-" + index, "+15550100", hubId, 180_000, recordedAt);
    events.add(tender);
    if (random.nextInt(4) == 0) {
      events.add(
          new TenderAccepted(nextId.get(), "CAR-SECOND", "+15550199", hubId, 175_000, recordedAt));
    }
    boolean isDelivered = random.nextInt(10) != 0;
    for (int count = isDelivered ? PING_COUNT : 1; count > 0; count--) {
      events.add(
          new GpsPing(
              nextId.get(),
              random.nextDouble(25, 49),
              random.nextDouble(-124, -67),
              90,
              270,
              "DEV-" + index,
              recordedAt));
    }
    if (isDelivered) {
      events.add(
          new CarrierMessage(
              nextId.get(),
              tender.carrierId(),
              CarrierMessage.APPROACHING,
              "45 minutes out",
              recordedAt));
      for (int count = random.nextInt(1, 4); count > 0; count--) {
        events.add(new DockScan(nextId.get(), hubId, "DOCK-7", random.nextInt(1, 10), recordedAt));
      }
      events.add(
          new CarrierMessage(
              nextId.get(), tender.carrierId(), CarrierMessage.DELIVERED, "Unloaded", recordedAt));
    }
    return new Trip(shipmentId, tender, isDelivered, List.copyOf(events));
  }

  /** Returns the number of notifications to the hub: one per scan, and one for the departure. */
  int getHubNotificationCount() {
    return isDelivered ? (int) events.stream().filter(DockScan.class::isInstance).count() + 1 : 0;
  }
}
