package dev.dockslip.benchmarks.demo;

import static java.util.Objects.requireNonNull;

import dev.dockslip.examples.freight.HubUpdate;
import dev.dockslip.examples.freight.Services;
import dev.dockslip.examples.freight.Shipment;
import dev.dockslip.examples.freight.ShipmentUpdate;
import dev.dockslip.examples.freight.ShipmentUpdate.Cause;
import dev.dockslip.examples.freight.mock.Attempt;
import dev.dockslip.examples.freight.mock.ServiceName;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Compares what the trips must have caused with what the consumers, the mock services and the
 * stored state show.
 *
 * @param delayedShipmentIds the shipments whose events took longer than the check-in interval, and
 *     whose drivers may therefore rightly have been texted
 */
record Audit(
    List<Trip> trips,
    Set<String> delayedShipmentIds,
    Map<String, Shipment> storedShipments,
    List<ShipmentUpdate> shipmentUpdates,
    List<HubUpdate> hubUpdates,
    List<Attempt> attempts) {

  List<Comparison> compareAll() {
    return List.of(
        compareStoredEvents(),
        compareEmits(),
        compareTimers(),
        compareTexts(),
        compareHolds(),
        compareBookings(),
        compareCallResults(),
        compareHubNotifications());
  }

  private Comparison compareStoredEvents() {
    Comparison comparison = new Comparison("events applied to state");
    trips.forEach(trip -> comparison.addExpected(trip.shipmentId(), "event", trip.events().size()));
    storedShipments.forEach(
        (shipmentId, shipment) ->
            comparison.addObserved(shipmentId, "event", (int) shipment.eventCount));
    return comparison;
  }

  private Comparison compareEmits() {
    Comparison comparison = new Comparison("event emits, in order");
    for (Trip trip : trips) {
      for (int index = 0; index < trip.events().size(); index++) {
        comparison.addExpected(
            trip.shipmentId(), (index + 1) + ":" + trip.events().get(index).eventId(), 1);
      }
    }
    filterUpdates(Cause.EVENT)
        .forEach(
            update ->
                comparison.addObserved(
                    update.shipmentId(), update.eventCount() + ":" + update.sourceId(), 1));
    return comparison;
  }

  private Comparison compareTimers() {
    Comparison comparison = new Comparison("check-in timers fired");
    trips.forEach(
        trip -> comparison.addExpected(trip.shipmentId(), "timer", getExpectedTimerCount(trip)));
    filterUpdates(Cause.CHECK_IN_MISSED)
        .forEach(update -> comparison.addObserved(update.shipmentId(), "timer", 1));
    return comparison;
  }

  private Comparison compareTexts() {
    Comparison comparison = new Comparison("texts to drivers");
    trips.forEach(
        trip ->
            comparison.addExpected(
                trip.shipmentId(), trip.tender().driverPhone(), getExpectedTimerCount(trip)));
    addObservedCalls(comparison, ServiceName.TEXTS, "To");
    return comparison;
  }

  private Comparison compareHolds() {
    Comparison comparison = new Comparison("payment holds");
    trips.forEach(trip -> comparison.addExpected(trip.shipmentId(), trip.tender().carrierId(), 1));
    addObservedCalls(comparison, ServiceName.PAYMENTS, "metadata[carrier_id]");
    return comparison;
  }

  private Comparison compareBookings() {
    Comparison comparison = new Comparison("dock bookings");
    trips.forEach(
        trip ->
            comparison.addExpected(
                trip.shipmentId(), trip.tender().hubId(), trip.isDelivered() ? 1 : 0));
    addObservedCalls(comparison, ServiceName.DOCKS, "hub_id");
    return comparison;
  }

  /**
   * Compares, by confirmation id, the shipment that a service acted for with the one that knows.
   */
  private Comparison compareCallResults() {
    Comparison comparison = new Comparison("call results recorded");
    attempts.stream()
        .filter(Attempt::executed)
        .forEach(
            attempt ->
                comparison.addExpected(
                    attempt.decodeResponse(Services.PAYMENTS).id(), decodeShipmentId(attempt), 1));
    storedShipments.forEach(
        (shipmentId, shipment) -> {
          if (shipment.contract != null) {
            comparison.addObserved(shipment.contract.holdId(), shipmentId, 1);
          }
          if (shipment.dockBookingId != null) {
            comparison.addObserved(shipment.dockBookingId, shipmentId, 1);
          }
        });
    filterUpdates(Cause.DRIVER_TEXTED)
        .forEach(
            update ->
                comparison.addObserved(requireNonNull(update.sourceId()), update.shipmentId(), 1));
    return comparison;
  }

  private Comparison compareHubNotifications() {
    Comparison comparison = new Comparison("hub notifications");
    trips.forEach(
        trip ->
            comparison.addExpected(
                trip.shipmentId(), trip.tender().hubId(), trip.getHubNotificationCount()));
    hubUpdates.forEach(update -> comparison.addObserved(update.shipmentId(), update.hubId(), 1));
    return comparison;
  }

  private int getExpectedTimerCount(Trip trip) {
    if (!trip.isDelivered()) {
      return 1;
    }
    // Whether a delayed shipment missed a check-in depends on timing; its state has the answer.
    Shipment shipment = storedShipments.get(trip.shipmentId());
    return shipment != null && delayedShipmentIds.contains(trip.shipmentId())
        ? shipment.missedCheckInCount
        : 0;
  }

  private Stream<ShipmentUpdate> filterUpdates(Cause cause) {
    return shipmentUpdates.stream().filter(update -> update.cause() == cause);
  }

  /** Adds one observation for each distinct id and body that the service saw, executed or not. */
  private void addObservedCalls(Comparison comparison, ServiceName name, String parameterName) {
    Set<List<String>> seenCalls = new HashSet<>();
    attempts.stream()
        .filter(
            attempt ->
                attempt.service() == name && seenCalls.add(List.of(attempt.id(), attempt.body())))
        .forEach(
            attempt ->
                comparison.addObserved(
                    decodeShipmentId(attempt), attempt.getParameter(parameterName), 1));
  }

  private static String decodeShipmentId(Attempt attempt) {
    return switch (attempt.service()) {
      case TEXTS -> attempt.getParameter("Body").replaceFirst(".* shipment (.*)\\.", "$1");
      case PAYMENTS -> attempt.getParameter("metadata[shipment_id]");
      case DOCKS -> attempt.getParameter("shipment_id");
    };
  }
}
