package dev.dockslip.examples.freight;

import static dev.dockslip.examples.freight.FreightApplication.HUBS;
import static dev.dockslip.examples.freight.FreightApplication.POSITIONS;
import static dev.dockslip.examples.freight.FreightApplication.SHIPMENT_UPDATES;

import dev.dockslip.api.CallOutcomeUnknownException;
import dev.dockslip.api.CallRefusedException;
import dev.dockslip.api.CallResult;
import dev.dockslip.api.CallTimeoutException;
import dev.dockslip.api.Codec;
import dev.dockslip.api.Context;
import dev.dockslip.api.FiredTimer;
import dev.dockslip.api.KeyedHandler;
import dev.dockslip.api.RestRequest;
import dev.dockslip.api.TerminalException;
import dev.dockslip.api.ValueState;
import dev.dockslip.examples.freight.Services.Confirmation;
import dev.dockslip.examples.freight.ShipmentEvent.CarrierMessage;
import dev.dockslip.examples.freight.ShipmentEvent.DockScan;
import dev.dockslip.examples.freight.ShipmentEvent.GpsPing;
import dev.dockslip.examples.freight.ShipmentEvent.TenderAccepted;
import dev.dockslip.examples.freight.ShipmentUpdate.Cause;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Follows one shipment from its tender to its delivery. */
final class ShipmentHandler implements KeyedHandler<ShipmentEvent> {
  private static final String CHECK_IN_TIMER = "check-in";
  private static final String EXPIRY_TIMER = "expiry";
  private static final Duration RETENTION_AFTER_DELIVERY = Duration.ofDays(30);
  private static final Duration APPROACH_DURATION = Duration.ofMinutes(45);
  private static final String WAITING_FOR_DOCK = "waiting_for_dock";
  private static final String HOLD_CALL = "place-hold";
  private static final String BOOKING_CALL = "book-dock";
  private static final long MIN_CALL_TIMEOUT_MILLIS = 1_000;
  private static final long MAX_CALL_TIMEOUT_MILLIS = 60_000;

  /** A text waits for missing inputs for a quarter of the check-in interval, in this many steps. */
  private static final int MAX_RECHECK_COUNT = 30;

  private static final int MAX_TEXT_DELAY_DIVISOR = 4;

  /** The payload of a check-in timer that was set again: its first due time. */
  private static final Codec<Instant> DEADLINE_CODEC = Codec.json(Instant.class);

  /** All that remains of a deleted shipment. Without it, a late event would start a new one. */
  private static final ValueState<Boolean> TOMBSTONE = ValueState.of("tombstone", Boolean.class);

  private static final ValueState<TenderQueue> TENDER_QUEUE =
      ValueState.of("tender-queue", TenderQueue.class);
  private static final ValueState<String> BOOKING_CALL_ID =
      ValueState.of("booking-call-id", String.class);

  /** Set if the shipment has approached while its hold had no result. */
  private static final ValueState<Boolean> DEFERRED_BOOKING =
      ValueState.of("deferred-booking", Boolean.class);

  /** The first tender's hold has no result yet. The others follow if it is refused. */
  record TenderQueue(List<TenderAccepted> tenders) {}

  private final Duration checkInInterval;

  ShipmentHandler(Duration checkInInterval) {
    this.checkInInterval = checkInInterval;
  }

  @Override
  public void onEvent(Context context, ShipmentEvent event) {
    Shipment shipment = loadShipment(context);
    shipment.eventCount++;
    switch (event) {
      case TenderAccepted tender -> acceptTender(context, shipment, tender);
      case GpsPing ping -> recordPosition(context, shipment, ping);
      case CarrierMessage message -> updateStatus(context, shipment, message.status());
      case DockScan scan -> recordScan(context, shipment, scan);
    }
    saveShipment(context, shipment, Cause.EVENT, event.eventId());
  }

  @Override
  public void onTimer(Context context, FiredTimer timer) {
    switch (timer.name()) {
      case CHECK_IN_TIMER -> handleMissedCheckIn(context, timer);
      case EXPIRY_TIMER -> {
        context.deleteKey();
        context.state(TOMBSTONE).set(true);
      }
      default -> throw new IllegalStateException("unknown timer '" + timer.name() + "'");
    }
  }

  @Override
  public void onCallResult(Context context, CallResult result) {
    Shipment shipment = loadShipment(context);
    switch (result.name()) {
      case HOLD_CALL -> applyHoldResult(context, shipment, result);
      case BOOKING_CALL -> applyBookingResult(context, shipment, result);
      default -> applyTextResult(context, shipment, result);
    }
  }

  private static void applyTextResult(Context context, Shipment shipment, CallResult result) {
    try {
      shipment.lastTextId = result.decodeResponse(Services.TEXTS).id();
      saveShipment(context, shipment, Cause.DRIVER_TEXTED, shipment.lastTextId);
    } catch (CallRefusedException refusal) {
      saveShipment(context, shipment, Cause.DRIVER_UNREACHABLE, null);
    } catch (CallOutcomeUnknownException unknown) {
      saveShipment(context, shipment, Cause.TEXT_UNCONFIRMED, null);
    }
  }

  /**
   * Awards the shipment to the first carrier whose payment can be held, and tells every carrier
   * which contract stands. If the payment service refuses, the tender becomes a dead letter and the
   * shipment stays open. If a hold's outcome is unknown, the key pauses for an operator.
   */
  private static void acceptTender(Context context, Shipment shipment, TenderAccepted tender) {
    if (shipment.contract == null && !isDelivered(shipment)) {
      placeHold(context, shipment, tender);
    }
    if (shipment.contract != null) {
      context.reply(shipment.contract);
    }
  }

  /** The next tender depends on the outcome, so at most one hold is open at a time. */
  private static void placeHold(Context context, Shipment shipment, TenderAccepted tender) {
    if (context.state(TENDER_QUEUE).get().isPresent()) {
      enqueueTender(context, tender);
      return;
    }
    try {
      Confirmation hold =
          context.call(
              HOLD_CALL,
              Services.PAYMENTS,
              createHoldRequest(context, tender),
              computeCallTimeout(context));
      shipment.contract = createContract(tender, hold);
    } catch (CallTimeoutException timeout) {
      enqueueTender(context, tender);
    }
  }

  private static void enqueueTender(Context context, TenderAccepted tender) {
    List<TenderAccepted> tenders = loadTenders(context);
    tenders.add(tender);
    context.state(TENDER_QUEUE).set(new TenderQueue(tenders));
  }

  private static List<TenderAccepted> loadTenders(Context context) {
    return new ArrayList<>(
        context.state(TENDER_QUEUE).orElse(new TenderQueue(List.of())).tenders());
  }

  private static void applyHoldResult(Context context, Shipment shipment, CallResult result) {
    List<TenderAccepted> tenders = loadTenders(context);
    TenderAccepted tender = tenders.removeFirst();
    context.state(TENDER_QUEUE).clear();
    try {
      shipment.contract = createContract(tender, result.decodeResponse(Services.PAYMENTS));
      saveShipment(context, shipment, Cause.HOLD_PLACED, tender.eventId());
      if (context.state(DEFERRED_BOOKING).get().isPresent() && !isDelivered(shipment)) {
        RestRequest request = createBookingRequest(context, shipment.contract);
        context
            .state(BOOKING_CALL_ID)
            .set(context.callAsync(BOOKING_CALL, Services.DOCKS, request));
      }
    } catch (CallRefusedException refusal) {
      saveShipment(context, shipment, Cause.HOLD_REFUSED, tender.eventId());
      if (!tenders.isEmpty() && !isDelivered(shipment)) {
        context.state(TENDER_QUEUE).set(new TenderQueue(tenders));
        context.callAsync(
            HOLD_CALL, Services.PAYMENTS, createHoldRequest(context, tenders.getFirst()));
        return;
      }
    }
    context.state(DEFERRED_BOOKING).clear();
  }

  private static RestRequest createHoldRequest(Context context, TenderAccepted tender) {
    return Services.createHold(context.key(), tender.carrierId(), tender.rateCents());
  }

  private static Shipment.Contract createContract(TenderAccepted tender, Confirmation hold) {
    return new Shipment.Contract(
        tender.carrierId(), tender.driverPhone(), tender.hubId(), tender.rateCents(), hold.id());
  }

  /** A call delays the shipment's pings and timers, so its wait ends when the check-in is due. */
  private static Duration computeCallTimeout(Context context) {
    long remainingMillis =
        context
            .timers()
            .getDueTime(CHECK_IN_TIMER)
            .map(dueTime -> Duration.between(context.now(), dueTime).toMillis())
            .orElse(MAX_CALL_TIMEOUT_MILLIS);
    return Duration.ofMillis(
        Math.clamp(remainingMillis, MIN_CALL_TIMEOUT_MILLIS, MAX_CALL_TIMEOUT_MILLIS));
  }

  private void recordPosition(Context context, Shipment shipment, GpsPing ping) {
    // Devices upload buffered pings late; those count as a check-in but do not move the truck.
    if (shipment.position == null || ping.recordedAt() >= shipment.position.recordedAt()) {
      shipment.position =
          new Shipment.Position(ping.lat(), ping.lon(), ping.speedKph(), ping.recordedAt());
      shipment.deviceId = ping.deviceId();
      context.preview(POSITIONS, shipment.position);
    }
    if (!isDelivered(shipment)) {
      context.timers().set(CHECK_IN_TIMER, checkInInterval);
    }
  }

  private static void updateStatus(Context context, Shipment shipment, String status) {
    if (isDelivered(shipment)) {
      return;
    }
    shipment.status = status;
    switch (status) {
      case CarrierMessage.APPROACHING -> bookDock(context, shipment);
      case CarrierMessage.DELIVERED -> {
        leaveHub(context, shipment);
        context.timers().cancel(CHECK_IN_TIMER);
        context.timers().set(EXPIRY_TIMER, RETENTION_AFTER_DELIVERY);
      }
      default -> {}
    }
  }

  private static void bookDock(Context context, Shipment shipment) {
    if (shipment.contract == null) {
      if (context.state(TENDER_QUEUE).get().isPresent()) {
        context.state(DEFERRED_BOOKING).set(true);
      }
      return;
    }
    if (shipment.dockBookingId != null || context.state(BOOKING_CALL_ID).get().isPresent()) {
      return;
    }
    RestRequest request = createBookingRequest(context, shipment.contract);
    try {
      shipment.dockBookingId =
          context.call(BOOKING_CALL, Services.DOCKS, request, computeCallTimeout(context)).id();
    } catch (CallRefusedException refusal) {
      shipment.status = WAITING_FOR_DOCK;
    } catch (CallTimeoutException timeout) {
      context.state(BOOKING_CALL_ID).set(timeout.getCallId());
    }
  }

  private static RestRequest createBookingRequest(Context context, Shipment.Contract contract) {
    // context.now() is the same in every replay, so the request is too.
    long arrivalTime = context.now().plus(APPROACH_DURATION).toEpochMilli();
    return Services.createBooking(context.key(), contract.hubId(), arrivalTime);
  }

  private static void applyBookingResult(Context context, Shipment shipment, CallResult result) {
    context.state(BOOKING_CALL_ID).clear();
    try {
      shipment.dockBookingId = result.decodeResponse(Services.DOCKS).id();
      saveShipment(context, shipment, Cause.DOCK_BOOKED, shipment.dockBookingId);
    } catch (CallRefusedException refusal) {
      if (shipment.status.equals(CarrierMessage.APPROACHING)) {
        shipment.status = WAITING_FOR_DOCK;
      }
      saveShipment(context, shipment, Cause.DOCK_REFUSED, null);
    }
  }

  private static void recordScan(Context context, Shipment shipment, DockScan scan) {
    if (isDelivered(shipment)) {
      return;
    }
    if (!scan.facilityId().equals(shipment.currentHubId)) {
      leaveHub(context, shipment);
    }
    shipment.currentHubId = scan.facilityId();
    shipment.status = "at_dock";
    context.send(
        HUBS, scan.facilityId(), new HubEvent.PalletsScanned(context.key(), scan.palletCount()));
  }

  private static void leaveHub(Context context, Shipment shipment) {
    if (shipment.currentHubId != null) {
      context.send(HUBS, shipment.currentHubId, new HubEvent.ShipmentDeparted(context.key()));
      shipment.currentHubId = null;
    }
  }

  /**
   * The ping may be on its way while the inputs are incomplete, so the text waits, up to a limit.
   */
  private void handleMissedCheckIn(Context context, FiredTimer timer) {
    Instant deadline =
        timer.payload().length == 0 ? timer.dueTime() : timer.decodePayload(DEADLINE_CODEC);
    Duration maxDelay = checkInInterval.dividedBy(MAX_TEXT_DELAY_DIVISOR);
    if (timer.inputWatermark().isBefore(deadline)
        && context.now().isBefore(deadline.plus(maxDelay))) {
      context
          .timers()
          .set(CHECK_IN_TIMER, maxDelay.dividedBy(MAX_RECHECK_COUNT), DEADLINE_CODEC, deadline);
    } else {
      textDriver(context);
    }
  }

  /** Texts once per missed check-in; the next ping arms the timer again. */
  private static void textDriver(Context context) {
    Shipment shipment = loadShipment(context);
    shipment.missedCheckInCount++;
    saveShipment(context, shipment, Cause.CHECK_IN_MISSED, null);
    String recipient = findRecipient(context, shipment);
    if (recipient == null) {
      saveShipment(context, shipment, Cause.DRIVER_UNREACHABLE, null);
      return;
    }
    // Nothing depends on the text, so pings keep flowing while the service is slow or down.
    String text = "Please check in for shipment " + context.key() + ".";
    context.callAsync("text-driver", Services.TEXTS, Services.createText(recipient, text));
  }

  /** A tender whose hold is open comes last, because it may still be refused. */
  private static @Nullable String findRecipient(Context context, Shipment shipment) {
    if (shipment.contract != null) {
      return shipment.contract.driverPhone();
    }
    return shipment.deviceId != null
        ? shipment.deviceId
        : loadTenders(context).stream().findFirst().map(TenderAccepted::driverPhone).orElse(null);
  }

  /** Delivery is final: events that arrive after it are counted, but change no status. */
  private static boolean isDelivered(Shipment shipment) {
    return shipment.status.equals(CarrierMessage.DELIVERED);
  }

  private static Shipment loadShipment(Context context) {
    return context.state(Shipment.STATE).get().orElseGet(() -> createShipment(context));
  }

  private static Shipment createShipment(Context context) {
    if (context.state(TOMBSTONE).get().isPresent()) {
      throw new TerminalException("shipment " + context.key() + " was delivered and deleted");
    }
    return new Shipment();
  }

  private static void saveShipment(
      Context context, Shipment shipment, Cause cause, @Nullable String sourceId) {
    context.state(Shipment.STATE).set(shipment);
    context.emit(
        SHIPMENT_UPDATES,
        new ShipmentUpdate(context.key(), cause, sourceId, shipment.eventCount, shipment.status));
  }
}
