package dev.dockslip.benchmarks.fleet.application;

import static dev.dockslip.benchmarks.fleet.application.FleetApplication.DOCUMENTS;
import static dev.dockslip.benchmarks.fleet.application.FleetApplication.LOAD;
import static dev.dockslip.benchmarks.fleet.application.FleetApplication.MANIFEST;
import static dev.dockslip.benchmarks.fleet.application.FleetApplication.ROUTE;
import static dev.dockslip.benchmarks.fleet.application.FleetApplication.STATE;
import static dev.dockslip.benchmarks.fleet.application.FleetApplication.STOPS;

import dev.dockslip.api.Attribute;
import dev.dockslip.api.Context;
import dev.dockslip.api.FiredTimer;
import dev.dockslip.api.KeyedHandler;
import dev.dockslip.api.StoredMap;
import dev.dockslip.api.StoredValue;
import java.time.Instant;
import java.util.List;

/** Handles the events and timers of one shipment. */
final class FleetHandler implements KeyedHandler<FleetEvent> {
  private static final Attribute<Long> LANE = Attribute.ofInteger("lane");

  private final FleetRules rules;
  private final List<FleetApplication.Endpoints> allEndpoints;

  FleetHandler(FleetRules rules, List<FleetApplication.Endpoints> allEndpoints) {
    this.rules = rules;
    this.allEndpoints = allEndpoints;
  }

  @Override
  public List<Attribute<?>> getAttributes() {
    return rules.laneCount() > 0 ? List.of(LANE) : List.of();
  }

  @Override
  public void onEvent(Context context, FleetEvent event) {
    String key = context.key();
    FleetApplication.Endpoints endpoints = findEndpoints(key);
    ShipmentState state = context.state(STATE).get().orElseGet(ShipmentState::new);
    state.applyEvent(key, event);
    if (rules.requiresHold(key, event.eventId())) {
      state.holdId =
          context
              .call("place-hold", endpoints.payments(), new ServiceRequest(key, event.eventId()))
              .id();
    }
    String detail = null;
    switch (event) {
      case FleetEvent.GpsPing ping -> {
        armCheckIn(context, state);
        extendRoute(context, ping);
      }
      case FleetEvent.CarrierMessage _ -> detail = readLoad(context).describeRate();
      case FleetEvent.DockScan scan -> {
        detail = readLoad(context).describeStop(scan.facilityId());
        StoredMap<StopProgress> stops = context.state(STOPS);
        stops.put(scan.facilityId(), stops.get(scan.facilityId()).orElseThrow().addScan(scan));
      }
      case FleetEvent.Booking booking -> {
        armCheckIn(context, state);
        storeBooking(context, booking);
      }
      case FleetEvent.Delivery _ -> {
        context.emit(endpoints.updates(), state.createEventUpdate(null));
        context.deleteKey();
        return;
      }
    }
    reviseManifest(context);
    context.state(STATE).set(state);
    context.emit(endpoints.updates(), state.createEventUpdate(detail));
  }

  /** Sets each timer again, so that a shipment's timer count stays constant. */
  @Override
  public void onTimer(Context context, FiredTimer timer) {
    ShipmentState state = context.state(STATE).get().orElseThrow();
    if (timer.name().equals(FleetRules.CHECK_IN_TIMER)) {
      armCheckIn(context, state);
    } else {
      FleetApplication.Endpoints endpoints = findEndpoints(context.key());
      long dueAt = timer.dueTime().toEpochMilli();
      if (rules.requiresText(context.key(), dueAt)) {
        state.textId =
            context
                .call(
                    "send-text", endpoints.texts(), ServiceRequest.createText(context.key(), dueAt))
                .id();
      }
      state.firingCount++;
      context.timers().set(timer.name(), timer.dueTime().plusMillis(rules.milestonePeriodMs()));
      context.emit(endpoints.updates(), state.createFiringUpdate(dueAt));
    }
    context.state(STATE).set(state);
  }

  private FleetApplication.Endpoints findEndpoints(String key) {
    return allEndpoints.get(rules.findEndpointsIndex(key));
  }

  private void storeBooking(Context context, FleetEvent.Booking booking) {
    context.state(LOAD).set(booking.load());
    if (rules.laneCount() > 0) {
      long shipmentNumber = ShipmentIds.parseShipmentNumber(context.key());
      context.attribute(LANE).set(shipmentNumber % rules.laneCount());
    }
    for (Load.Stop stop : booking.load().stops()) {
      context.state(STOPS).put(stop.facilityId(), StopProgress.UNVISITED);
    }
    for (int index = 0; index < booking.milestoneTimes().size(); index++) {
      Instant dueTime = Instant.ofEpochMilli(booking.milestoneTimes().get(index));
      context.timers().set(FleetRules.formatMilestoneName(index), dueTime);
    }
    for (int index = 0; index < booking.documents().size(); index++) {
      context.state(DOCUMENTS.get(index)).set(booking.documents().get(index));
    }
    if (booking.manifest() != null) {
      context.state(MANIFEST).set(booking.manifest());
    }
  }

  private static void armCheckIn(Context context, ShipmentState state) {
    Instant dueTime = context.timers().computeDueTime(FleetRules.CHECK_IN_INTERVAL);
    state.checkInDueAt = dueTime.toEpochMilli();
    context.timers().set(FleetRules.CHECK_IN_TIMER, dueTime);
  }

  private static Load readLoad(Context context) {
    return context.state(LOAD).get().orElseThrow();
  }

  private void extendRoute(Context context, FleetEvent.GpsPing ping) {
    if (rules.maxRouteLength() > 0) {
      StoredValue<Route> route = context.state(ROUTE);
      Position position = new Position(ping.lat(), ping.lon());
      route.set(route.orElse(Route.EMPTY).appendPosition(position, rules.maxRouteLength()));
    }
  }

  private void reviseManifest(Context context) {
    if (rules.revisesManifest()) {
      StoredValue<Manifest> manifest = context.state(MANIFEST);
      manifest.set(manifest.get().orElseThrow().incrementRevision());
    }
  }
}
