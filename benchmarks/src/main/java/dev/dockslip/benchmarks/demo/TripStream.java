package dev.dockslip.benchmarks.demo;

import dev.dockslip.client.Outcome;
import dev.dockslip.client.Producer;
import dev.dockslip.examples.freight.FreightApplication;
import dev.dockslip.examples.freight.ShipmentEvent;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/** Submits the events of overlapping trips in ticks, and keeps their outcomes. */
final class TripStream {
  /** The number of trips that start in each tick. Every started trip submits one event per tick. */
  private static final int TRIPS_PER_TICK = 10;

  private record Submitted(String eventId, long submitNanos, CompletableFuture<Answer> answer) {}

  private record Answer(Outcome outcome, long arrivalNanos) {}

  private final Producer producer;
  private final List<Trip> trips;
  private final Map<String, List<Submitted>> submittedByShipmentId = new TreeMap<>();
  private final AtomicInteger answeredCount = new AtomicInteger();

  TripStream(Producer producer, List<Trip> trips) {
    this.producer = producer;
    this.trips = trips;
  }

  int getTickCount() {
    return IntStream.range(0, trips.size())
        .map(index -> index / TRIPS_PER_TICK + trips.get(index).events().size())
        .max()
        .orElse(0);
  }

  int getAnsweredCount() {
    return answeredCount.get();
  }

  void submitTick(int tick) {
    for (int index = 0; index < trips.size(); index++) {
      Trip trip = trips.get(index);
      int step = tick - index / TRIPS_PER_TICK;
      if (step >= 0 && step < trip.events().size()) {
        submitEvent(trip.shipmentId(), trip.events().get(step));
      }
    }
  }

  /** Returns the shipments whose events took {@code interval} or longer from first to last. */
  Set<String> findDelayedShipmentIds(Duration interval) {
    Set<String> shipmentIds = new TreeSet<>();
    submittedByShipmentId.forEach(
        (shipmentId, events) -> {
          if (events.getLast().answer().join().arrivalNanos() - events.getFirst().submitNanos()
              >= interval.toNanos()) {
            shipmentIds.add(shipmentId);
          }
        });
    return shipmentIds;
  }

  Comparison compareAcknowledgements() {
    Comparison comparison = new Comparison("events acknowledged");
    trips.forEach(
        trip ->
            trip.events()
                .forEach(event -> comparison.addExpected(trip.shipmentId(), event.eventId(), 1)));
    submittedByShipmentId.forEach(
        (shipmentId, events) ->
            events.stream()
                .filter(
                    event -> event.answer().join().outcome().status() == Outcome.Status.PROCESSED)
                .forEach(event -> comparison.addObserved(shipmentId, event.eventId(), 1)));
    return comparison;
  }

  private void submitEvent(String shipmentId, ShipmentEvent event) {
    long submitNanos = System.nanoTime();
    CompletableFuture<Answer> answer =
        producer
            .submit(FreightApplication.SHIPMENTS, shipmentId, event)
            .thenApply(
                outcome -> {
                  answeredCount.incrementAndGet();
                  return new Answer(outcome, System.nanoTime());
                });
    submittedByShipmentId
        .computeIfAbsent(shipmentId, _ -> new ArrayList<>())
        .add(new Submitted(event.eventId(), submitNanos, answer));
  }
}
