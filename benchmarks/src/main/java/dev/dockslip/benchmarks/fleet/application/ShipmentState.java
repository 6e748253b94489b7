package dev.dockslip.benchmarks.fleet.application;

import dev.dockslip.benchmarks.workload.Workload;
import dev.dockslip.examples.freight.SnakeCaseJson;
import org.jspecify.annotations.Nullable;

/** The value that every invocation updates, about 300 bytes as JSON. */
@SnakeCaseJson
public final class ShipmentState {
  public String shipmentId = "";
  public long eventCount;
  public long checksum;
  public String lastEventId = "";
  public String status = "booked";
  public double lat;
  public double lon;
  public double speedKph;
  public int heading;
  public String deviceId = "";
  public int firingCount;
  public @Nullable String holdId;
  public @Nullable String textId;
  public long recordedAt;
  public long checkInDueAt;

  /** Counts {@code event}, and copies its position or status. */
  public void applyEvent(String key, FleetEvent event) {
    shipmentId = key;
    eventCount++;
    checksum = Workload.updateChecksum(checksum, event.eventId());
    lastEventId = event.eventId();
    recordedAt = event.recordedAt();
    switch (event) {
      case FleetEvent.GpsPing ping -> {
        lat = ping.lat();
        lon = ping.lon();
        speedKph = ping.speedKph();
        heading = ping.heading();
        deviceId = ping.deviceId();
      }
      case FleetEvent.CarrierMessage message -> status = message.status();
      case FleetEvent.DockScan _ -> status = "at_dock";
      case FleetEvent.Booking booking -> {
        lat = booking.origin().lat();
        lon = booking.origin().lon();
        deviceId = booking.deviceId();
      }
      case FleetEvent.Delivery _ -> status = "delivered";
    }
  }

  /** Returns the emit of the latest event. */
  public FleetUpdate createEventUpdate(@Nullable String detail) {
    return new FleetUpdate(shipmentId, lastEventId, eventCount, checksum, detail, null);
  }

  /** Returns the emit of the firing that was due at {@code dueAt}. */
  public FleetUpdate createFiringUpdate(long dueAt) {
    return new FleetUpdate(shipmentId, lastEventId, eventCount, checksum, null, dueAt);
  }
}
