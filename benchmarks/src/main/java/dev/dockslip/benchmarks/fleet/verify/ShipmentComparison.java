package dev.dockslip.benchmarks.fleet.verify;

import static java.util.Objects.requireNonNull;

import dev.dockslip.api.ValueState;
import dev.dockslip.benchmarks.fleet.FleetWorkload;
import dev.dockslip.benchmarks.fleet.application.Document;
import dev.dockslip.benchmarks.fleet.application.FleetApplication;
import dev.dockslip.benchmarks.fleet.application.FleetEvent;
import dev.dockslip.benchmarks.fleet.application.FleetRules;
import dev.dockslip.benchmarks.fleet.application.Load;
import dev.dockslip.benchmarks.fleet.application.Manifest;
import dev.dockslip.benchmarks.fleet.application.Position;
import dev.dockslip.benchmarks.fleet.application.Route;
import dev.dockslip.benchmarks.fleet.application.ServiceRequest;
import dev.dockslip.benchmarks.fleet.application.ShipmentState;
import dev.dockslip.benchmarks.fleet.application.StopProgress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Compares what is stored for one shipment with what its history and the services' logs imply. */
final class ShipmentComparison {
  private final FleetWorkload workload;
  private final ShipmentHistory history;
  private final StoredShipment stored;
  private final String key;
  private final List<String> differences = new ArrayList<>();

  ShipmentComparison(FleetWorkload workload, ShipmentHistory history, StoredShipment stored) {
    this.workload = workload;
    this.history = history;
    this.stored = stored;
    key = workload.formatKey(history.shipmentNumber);
  }

  /** Returns a description of each difference. */
  List<String> findDifferences(CallLog holds, CallLog texts) {
    if (history.isDelivered) {
      compareField("values after deletion", stored.values().keySet(), Set.of());
      compareField("stops after deletion", stored.stops(), Map.of());
      compareField("timers after deletion", stored.timers(), Map.of());
      return differences;
    }
    ShipmentState state = stored.decodeValue(FleetApplication.STATE);
    if (state == null) {
      return List.of(key + " has no state");
    }
    FleetEvent.Booking booking = workload.createBooking(history.shipmentNumber, history.bookedAt);
    compareState(state, booking);
    compareField(
        "hold_id",
        state.holdId,
        history.lastHoldSequence == ShipmentHistory.NONE
            ? null
            : holds.findResult(
                new ServiceRequest(key, workload.formatEventId(history.lastHoldSequence))));
    compareField(
        "text_id",
        state.textId,
        texts.findResult(ServiceRequest.createText(key, history.lastTextDueAt)));
    compareField("load", stored.decodeValue(FleetApplication.LOAD), booking.load());
    compareField("stops", stored.stops(), computeStops(booking.load()));
    compareField("timers", stored.timers(), computeTimers(state.checkInDueAt));
    compareOptionalValues(booking);
    return differences;
  }

  private void compareState(ShipmentState state, FleetEvent.Booking booking) {
    compareField("shipment_id", state.shipmentId, key);
    compareField("event_count", state.eventCount, (long) history.eventCount);
    compareField("checksum", state.checksum, history.checksum);
    compareField("firing_count", state.firingCount, history.firingCount);
    compareField("last_event_id", state.lastEventId, workload.formatEventId(history.lastSequence));
    compareField("device_id", state.deviceId, booking.deviceId());
    compareField(
        "status",
        state.status,
        switch (findEvent(history.lastStatusSequence)) {
          case null -> "booked";
          case FleetEvent.CarrierMessage message -> message.status();
          default -> "at_dock";
        });
    compareField(
        "position, speed and heading",
        List.of(state.lat, state.lon, state.speedKph, state.heading),
        findEvent(history.lastPingSequence) instanceof FleetEvent.GpsPing ping
            ? List.of(ping.lat(), ping.lon(), ping.speedKph(), ping.heading())
            : List.of(booking.origin().lat(), booking.origin().lon(), 0.0, 0));
  }

  private void compareOptionalValues(FleetEvent.Booking booking) {
    for (int index = 0; index < booking.documents().size(); index++) {
      ValueState<Document> document = FleetApplication.DOCUMENTS.get(index);
      compareField(document.name(), stored.decodeValue(document), booking.documents().get(index));
    }
    if (booking.manifest() != null) {
      compareField(
          "manifest",
          stored.decodeValue(FleetApplication.MANIFEST),
          new Manifest(history.eventCount, booking.manifest().items()));
    }
    int maxRouteLength = workload.getRules().maxRouteLength();
    if (maxRouteLength > 0 && history.pingCount > 0) {
      Route route = stored.decodeValue(FleetApplication.ROUTE);
      List<Position> positions = route == null ? List.of() : route.positions();
      compareField("route length", positions.size(), (history.pingCount - 1) % maxRouteLength + 1);
      compareField("route hash", positions.hashCode(), history.routeHash);
    }
  }

  private Map<String, StopProgress> computeStops(Load load) {
    Map<String, StopProgress> stops = new HashMap<>();
    for (var node = history.lastScan; node != null; node = node.previous()) {
      var scan = (FleetEvent.DockScan) requireNonNull(findEvent(node.sequence()));
      stops.merge(
          scan.facilityId(),
          new StopProgress(1, scan.palletCount(), scan.dockId()),
          (later, earlier) ->
              new StopProgress(
                  later.scanCount() + 1,
                  later.palletCount() + earlier.palletCount(),
                  later.dockId()));
    }
    load.stops().forEach(stop -> stops.putIfAbsent(stop.facilityId(), StopProgress.UNVISITED));
    return stops;
  }

  private Map<String, Long> computeTimers(long checkInDueAt) {
    Map<String, Long> timers = new HashMap<>();
    timers.put(FleetRules.CHECK_IN_TIMER, checkInDueAt);
    int milestoneCount = workload.getMilestoneCount();
    for (int index = history.firingCount; index < history.firingCount + milestoneCount; index++) {
      timers.put(
          FleetRules.formatMilestoneName(index % milestoneCount),
          history.computeDueAt(workload, index));
    }
    return timers;
  }

  private @Nullable FleetEvent findEvent(int sequence) {
    return sequence == ShipmentHistory.NONE
        ? null
        : workload.createEvent(sequence, key, /* recordedAt= */ 0);
  }

  private void compareField(String name, @Nullable Object actual, @Nullable Object expected) {
    if (!Objects.equals(actual, expected)) {
      differences.add("%s of %s: %s, expected %s".formatted(name, key, actual, expected));
    }
  }
}
