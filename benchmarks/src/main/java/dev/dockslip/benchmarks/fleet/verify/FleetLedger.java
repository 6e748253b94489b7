package dev.dockslip.benchmarks.fleet.verify;

import static java.util.Objects.requireNonNull;

import dev.dockslip.benchmarks.fleet.FleetWorkload;
import dev.dockslip.benchmarks.fleet.application.FleetEvent;
import dev.dockslip.benchmarks.fleet.application.FleetUpdate;
import dev.dockslip.benchmarks.fleet.application.ServiceRequest;
import dev.dockslip.benchmarks.load.EmitRecorder;
import dev.dockslip.benchmarks.verify.Violations;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Checks each emit against the workload as it arrives, and keeps every shipment's history.
 * Thread-safe.
 *
 * <p>An event's emit must be on the event's key, and have a higher sequence number than the key's
 * previous one. If there are also as many emits as events, each event took effect once and in
 * order.
 */
public final class FleetLedger {
  private static final int PAGE_SIZE = 1 << 16;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);
  private static final Duration FIRING_TIMEOUT = Duration.ofMinutes(2);

  final FleetWorkload workload;
  final InstantSource clock;

  /** The calls that the checked emits imply. */
  final Set<ServiceRequest> expectedHolds = ConcurrentHashMap.newKeySet();

  final Set<ServiceRequest> expectedTexts = ConcurrentHashMap.newKeySet();
  final LongAdder eventCount = new LongAdder();
  final LongAdder firingCount = new LongAdder();
  final LongAdder deliveryCount = new LongAdder();

  private final Violations violations;
  private final Map<Integer, AtomicReferenceArray<@Nullable ShipmentHistory>> pages =
      new ConcurrentHashMap<>();
  private final LongAdder shipmentCount = new LongAdder();

  public FleetLedger(FleetWorkload workload, InstantSource clock, Violations violations) {
    this.workload = workload;
    this.clock = clock;
    this.violations = violations;
  }

  /** Starts the history of a shipment whose booking is about to be sent. */
  public void addShipment(int shipmentNumber, long bookedAt) {
    ShipmentHistory history = new ShipmentHistory(shipmentNumber, bookedAt);
    history.nextDueAt = history.computeDueAt(workload, 0);
    getPage(shipmentNumber).set(shipmentNumber % PAGE_SIZE, history);
    shipmentCount.increment();
  }

  /** Checks the next emit of its key, and reports its arrival to {@code recorder}. */
  public void checkEmit(FleetUpdate emit, EmitRecorder recorder) {
    int shipmentNumber = workload.parseShipmentNumber(emit.key());
    int sequence = workload.parseSequence(emit.eventId());
    ShipmentHistory history = shipmentNumber < 0 ? null : findHistory(shipmentNumber);
    if (history == null || sequence < 0 || workload.getShipmentNumber(sequence) != shipmentNumber) {
      violations.add("emit " + emit + " belongs to no event of its key");
      return;
    }
    synchronized (history) {
      if (history.isDelivered) {
        violations.add("emit " + emit + " follows the deletion of its key");
      } else if (emit.dueAt() != null) {
        checkFiring(history, emit, recorder);
      } else if (sequence <= history.lastSequence) {
        violations.add("emit " + emit + " is repeated or out of order");
      } else {
        checkEvent(history, sequence, emit, recorder);
      }
    }
  }

  /**
   * Waits for the emit of every timer that is due by now, and returns that time in epoch
   * milliseconds. No booking may be in flight.
   *
   * @throws IllegalStateException if a timer does not fire
   */
  public long awaitDueFirings() throws InterruptedException {
    long now = clock.millis();
    int count = getShipmentCount();
    for (int shipmentNumber = 0; shipmentNumber < count; shipmentNumber++) {
      while (hasUnfiredTimer(getHistory(shipmentNumber), now)) {
        if (clock.millis() - now > FIRING_TIMEOUT.toMillis()) {
          throw new IllegalStateException(
              "a timer of %s has not fired %d s after its due time"
                  .formatted(workload.formatKey(shipmentNumber), FIRING_TIMEOUT.toSeconds()));
        }
        Thread.sleep(POLL_INTERVAL);
      }
    }
    return now;
  }

  /** Returns the number of shipments that were ever booked. */
  int getShipmentCount() {
    return shipmentCount.intValue();
  }

  ShipmentHistory getHistory(int shipmentNumber) {
    return requireNonNull(findHistory(shipmentNumber));
  }

  private void checkEvent(
      ShipmentHistory history, int sequence, FleetUpdate emit, EmitRecorder recorder) {
    FleetEvent event = workload.createEvent(sequence, emit.key(), /* recordedAt= */ 0);
    history.addEvent(sequence, event, workload.getRules().maxRouteLength());
    String detail =
        switch (event) {
          case FleetEvent.CarrierMessage _ ->
              workload.createLoad(history.shipmentNumber).describeRate();
          case FleetEvent.DockScan scan ->
              workload.createLoad(history.shipmentNumber).describeStop(scan.facilityId());
          default -> null;
        };
    compareEmits(
        emit,
        new FleetUpdate(
            emit.key(), event.eventId(), history.eventCount, history.checksum, detail, null));
    if (workload.getRules().requiresHold(emit.key(), event.eventId())) {
      history.lastHoldSequence = sequence;
      expectedHolds.add(new ServiceRequest(emit.key(), event.eventId()));
    }
    if (history.isDelivered && history.nextDueAt < clock.millis()) {
      // A deletion must not hide the lateness of the timer that it cancels.
      recorder.recordFiring(Duration.ofMillis(clock.millis() - history.nextDueAt));
    }
    if (history.isDelivered) {
      deliveryCount.increment();
    }
    eventCount.increment();
    recorder.recordEmit(sequence);
  }

  private void checkFiring(ShipmentHistory history, FleetUpdate emit, EmitRecorder recorder) {
    long dueAt = history.nextDueAt;
    compareEmits(
        emit,
        new FleetUpdate(
            emit.key(),
            workload.formatEventId(history.lastSequence),
            history.eventCount,
            history.checksum,
            null,
            dueAt));
    Duration lateness = Duration.ofMillis(clock.millis() - dueAt);
    if (lateness.toMillis() < -workload.getClockToleranceMs()) {
      violations.add("emit " + emit + " arrived " + -lateness.toMillis() + " ms early");
    }
    if (workload.getRules().requiresText(emit.key(), dueAt)) {
      history.lastTextDueAt = dueAt;
      expectedTexts.add(ServiceRequest.createText(emit.key(), dueAt));
    }
    history.firingCount++;
    history.nextDueAt = history.computeDueAt(workload, history.firingCount);
    firingCount.increment();
    recorder.recordFiring(lateness);
  }

  private void compareEmits(FleetUpdate actual, FleetUpdate expected) {
    if (!actual.equals(expected)) {
      violations.add("emit " + actual + ", expected " + expected);
    }
  }

  private static boolean hasUnfiredTimer(ShipmentHistory history, long maxDueAt) {
    synchronized (history) {
      return !history.isDelivered && history.nextDueAt <= maxDueAt;
    }
  }

  private @Nullable ShipmentHistory findHistory(int shipmentNumber) {
    return getPage(shipmentNumber).get(shipmentNumber % PAGE_SIZE);
  }

  private AtomicReferenceArray<@Nullable ShipmentHistory> getPage(int shipmentNumber) {
    return pages.computeIfAbsent(
        shipmentNumber / PAGE_SIZE, _ -> new AtomicReferenceArray<>(PAGE_SIZE));
  }
}
