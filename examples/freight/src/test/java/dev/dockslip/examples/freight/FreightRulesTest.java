package dev.dockslip.examples.freight;

import static dev.dockslip.examples.freight.FreightApplication.HUBS;
import static dev.dockslip.examples.freight.FreightApplication.POSITIONS;
import static dev.dockslip.examples.freight.FreightApplication.SHIPMENTS;
import static dev.dockslip.examples.freight.FreightApplication.SHIPMENT_UPDATES;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.Application;
import dev.dockslip.api.CallRefusedException;
import dev.dockslip.api.Codec;
import dev.dockslip.examples.freight.Services.Confirmation;
import dev.dockslip.examples.freight.ShipmentEvent.CarrierMessage;
import dev.dockslip.examples.freight.ShipmentEvent.DockScan;
import dev.dockslip.examples.freight.ShipmentEvent.GpsPing;
import dev.dockslip.examples.freight.ShipmentEvent.TenderAccepted;
import dev.dockslip.examples.freight.ShipmentUpdate.Cause;
import dev.dockslip.protocol.message.JournalRecord;
import dev.dockslip.testkit.EventResult;
import dev.dockslip.testkit.Scenarios;
import dev.dockslip.testkit.TestRuntime;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FreightRulesTest {
  private static final String KEY = "SHP-1";

  private final TestRuntime runtime = TestRuntime.start(FreightRulesTest::createApplication);

  @BeforeEach
  void addFakes() {
    fakeServices(runtime);
  }

  @Test
  void textsTheDriverOnceAfterTwoHoursWithoutAPing() {
    submit(createTender("CAR-1"));
    submit(createPing(1, 0));
    runtime.advanceTime(Duration.ofMinutes(90));
    submit(createPing(2, 1));
    runtime.advanceTime(Duration.ofMinutes(119));
    assertThat(runtime.getCalls(Services.TEXTS)).isEmpty();

    runtime.advanceTime(Duration.ofDays(1));

    assertThat(runtime.getCalls(Services.TEXTS))
        .extracting(call -> call.request().findFormField("To").orElseThrow())
        .containsExactly("+15550100");
    assertThat(runtime.getEmits(SHIPMENT_UPDATES))
        .extracting(ShipmentUpdate::cause)
        .endsWith(Cause.CHECK_IN_MISSED, Cause.DRIVER_TEXTED);
  }

  @Test
  void pingOfALaggingProducerPreventsTheText() {
    submit(createPing(1, 0));
    runtime.advanceTime(Duration.ofMinutes(149), runtime.getTime());
    submit(createPing(2, 1));
    runtime.advanceTime(Duration.ofMinutes(119));

    assertThat(runtime.getCalls(Services.TEXTS)).isEmpty();
  }

  @Test
  void textFollowsOnceTheInputsAreCompleteUpToTheFirstDueTime() {
    submit(createPing(1, 0));
    Instant dueTime = runtime.getTime().plus(Duration.ofHours(2));
    runtime.advanceTime(Duration.ofMinutes(130), dueTime.minusMillis(1));
    runtime.crash();
    assertThat(runtime.getCalls(Services.TEXTS)).isEmpty();

    runtime.advanceTime(Duration.ofMinutes(1), dueTime);

    assertThat(runtime.getCalls(Services.TEXTS)).hasSize(1);
    assertThat(runtime.getJournal(SHIPMENTS, KEY).get(1).trigger())
        .isInstanceOfSatisfying(
            JournalRecord.Timer.class,
            firing ->
                assertThat(firing.inputWatermarkMillis()).isEqualTo(dueTime.toEpochMilli() - 1));
  }

  @Test
  void textWaitsForIncompleteInputsForAQuarterOfTheIntervalAtMost() {
    submit(createPing(1, 0));
    runtime.advanceTime(Duration.ofMinutes(150), runtime.getTime());

    assertThat(runtime.getCalls(Services.TEXTS)).hasSize(1);
  }

  @Test
  void textWithAnUnknownOutcomeIsNotSentAgain() {
    runtime.fakeService(Services.TEXTS, FreightRulesTest::failAttempt);
    submit(createPing(1, 0));

    runtime.advanceTime(Duration.ofHours(3));

    assertThat(runtime.getCalls(Services.TEXTS).getFirst().attemptCount()).isOne();
    assertThat(runtime.getEmits(SHIPMENT_UPDATES).getLast().cause())
        .isEqualTo(Cause.TEXT_UNCONFIRMED);
    submit(createPing(2, 1));
  }

  @Test
  void deliveryIsFinalAndExpiresAfterThirtyDays() {
    submit(createPing(1, 10));
    submit(createMessage(CarrierMessage.DELIVERED));
    submit(createPing(2, 20));
    submit(createMessage("in_transit"));

    assertThat(runtime.getTimers(SHIPMENTS, KEY))
        .isEqualTo(Map.of("expiry", runtime.getTime().plus(Duration.ofDays(30))));
    assertThat(getShipment().status).isEqualTo(CarrierMessage.DELIVERED);
    assertThat(getShipment().eventCount).isEqualTo(4);
    runtime.advanceTime(Duration.ofDays(30));
    assertThat(runtime.getState(SHIPMENTS, KEY, Shipment.STATE)).isEmpty();
  }

  @Test
  void eventsAfterDeletionBecomeDeadLetters() {
    submit(createTender("CAR-1"));
    submit(createMessage(CarrierMessage.DELIVERED));
    runtime.advanceTime(Duration.ofDays(31));

    runtime.submitBatch(SHIPMENTS, KEY, List.of(createTender("CAR-2"), createPing(1, 0)));
    runtime.advanceTime(Duration.ofDays(1));

    assertThat(runtime.getCalls(Services.PAYMENTS)).hasSize(1);
    assertThat(runtime.getCalls(Services.TEXTS)).isEmpty();
    assertThat(runtime.getDeadLetters()).hasSize(2);
  }

  @Test
  void tenderAfterDeliveryPlacesNoHold() {
    submit(createMessage(CarrierMessage.DELIVERED));
    submit(createTender("CAR-1"));

    assertThat(runtime.getCalls(Services.PAYMENTS)).isEmpty();
  }

  @Test
  void checkInFiresWhileHoldIsOpen() {
    runtime.fakeService(Services.PAYMENTS, FreightRulesTest::failAttempt);
    submit(createPing(1, 0));
    runtime.advanceTime(Duration.ofHours(2).minusSeconds(10));
    runtime.submitBatch(
        SHIPMENTS,
        KEY,
        List.of(createTender("CAR-1"), createTender("CAR-2"), createTender("CAR-3")));
    runtime.advanceTime(Duration.ofSeconds(15));
    assertThat(runtime.getCalls(Services.TEXTS)).hasSize(1);
    assertThat(runtime.getCalls(Services.PAYMENTS)).hasSize(1);

    runtime.fakeService(
        Services.PAYMENTS,
        (_, hold) -> {
          if (hold.findFormField("metadata[carrier_id]").orElseThrow().equals("CAR-1")) {
            throw new CallRefusedException(402, "no credit");
          }
          return new Confirmation("hold-2");
        });
    runtime.advanceTime(Duration.ofMinutes(20));

    assertThat(runtime.getCalls(Services.PAYMENTS)).hasSize(2);
    assertThat(getShipment().contract.carrierId()).isEqualTo("CAR-2");
  }

  @Test
  void approachDuringOpenHoldBooksDockOnceItIsPlaced() {
    submitDuringPaymentOutage(
        createMessage(CarrierMessage.APPROACHING),
        createMessage(CarrierMessage.APPROACHING),
        createMessage("delayed"));

    assertThat(runtime.getCalls(Services.DOCKS)).hasSize(1);
    assertThat(getShipment().dockBookingId).isEqualTo("booking-1");
  }

  @Test
  void shipmentThatIsDeliveredDuringOpenHoldBooksNoDock() {
    submitDuringPaymentOutage(
        createMessage(CarrierMessage.APPROACHING), createMessage(CarrierMessage.DELIVERED));

    assertThat(runtime.getCalls(Services.DOCKS)).isEmpty();
  }

  @Test
  void checkInWithoutDeviceTextsDriverOfOpenHold() {
    submitDuringPaymentOutage(new GpsPing("ping", 1, 0, 0, 0, null, 0));

    assertThat(runtime.getCalls(Services.TEXTS))
        .extracting(call -> call.request().findFormField("To").orElseThrow())
        .containsExactly("+15550100");
  }

  private void submitDuringPaymentOutage(ShipmentEvent... events) {
    runtime.fakeService(Services.PAYMENTS, FreightRulesTest::failAttempt);
    runtime.submitBatch(SHIPMENTS, KEY, List.of(createTender("CAR-1")));
    runtime.advanceTime(Duration.ofMinutes(2));
    List.of(events).forEach(this::submit);
    runtime.advanceTime(Duration.ofMinutes(121));
    assertThat(getShipment().contract).isNull();

    fakeServices(runtime);
    runtime.advanceTime(Duration.ofMinutes(20));
    assertThat(getShipment().contract).isNotNull();
  }

  @Test
  void checkInFiresWhileBookingIsOpen() {
    runtime.fakeService(Services.DOCKS, FreightRulesTest::failAttempt);
    submit(createTender("CAR-1"));
    CarrierMessage approach = createMessage(CarrierMessage.APPROACHING);
    runtime.submitBatch(SHIPMENTS, KEY, List.of(approach, approach, createPing(1, 0)));
    runtime.advanceTime(Duration.ofMinutes(122));
    assertThat(runtime.getCalls(Services.TEXTS)).hasSize(1);

    fakeServices(runtime);
    runtime.advanceTime(Duration.ofMinutes(20));

    assertThat(runtime.getCalls(Services.DOCKS)).hasSize(1);
    assertThat(getShipment().dockBookingId).isEqualTo("booking-1");
  }

  @Test
  void latePingDoesNotMoveShipment() {
    submit(createPing(1, 20));
    submit(createPing(2, 10));

    assertThat(getShipment().position.lat()).isEqualTo(1);
    assertThat(runtime.getPreviews(POSITIONS)).containsExactly(getShipment().position);
  }

  @Test
  void firstCarrierWhosePaymentIsHeldWins() {
    runtime.fakeService(
        Services.PAYMENTS,
        (_, hold) -> {
          if (hold.findFormField("metadata[carrier_id]").orElseThrow().equals("CAR-1")) {
            throw new CallRefusedException(402, "no credit");
          }
          return new Confirmation("hold-1");
        });

    List<EventResult> results =
        runtime.submitBatch(
            SHIPMENTS,
            KEY,
            List.of(createTender("CAR-1"), createTender("CAR-2"), createTender("CAR-3")));

    assertThat(results.getFirst().status()).isEqualTo(EventResult.Status.FAILED);
    assertThat(results.getLast().decodeReply(Codec.json(Shipment.Contract.class)).carrierId())
        .isEqualTo("CAR-2");
    assertThat(runtime.getCalls(Services.PAYMENTS)).hasSize(2);
    assertThat(runtime.getDeadLetters()).hasSize(1);
  }

  @Test
  void repeatedApproachBooksOneDock() {
    submit(createTender("CAR-1"));
    submit(createMessage(CarrierMessage.APPROACHING));
    submit(createMessage(CarrierMessage.APPROACHING));

    assertThat(runtime.getCalls(Services.DOCKS)).hasSize(1);
    assertThat(getShipment().dockBookingId).isEqualTo("booking-1");
  }

  @Test
  void scanAtAnotherHubMovesPallets() {
    submit(new DockScan("e1", "FIRST", null, 3, 0));
    submit(new DockScan("e2", "FIRST", null, 4, 0));
    runtime.submit(SHIPMENTS, "SHP-2", new DockScan("e3", "FIRST", null, 5, 0));
    submit(new DockScan("e4", "SECOND", null, 7, 0));

    assertThat(runtime.getState(HUBS, "FIRST", Hub.STATE)).contains(new Hub(4, 5));
    assertThat(runtime.getState(HUBS, "SECOND", Hub.STATE)).contains(new Hub(1, 7));
  }

  @Test
  void invalidEventFailsAndChangesNothing() {
    submit(createPing(1, 0));
    byte[] json = "{\"type\":\"gps_ping\",\"event_id\":\"e\",\"lat\":91,\"lon\":0}".getBytes(UTF_8);

    EventResult result = runtime.submitBytes(SHIPMENTS, KEY, json);

    assertThat(result.status()).isEqualTo(EventResult.Status.FAILED);
    assertThat(result.error()).contains("lat is 91.0");
    assertThat(getShipment().eventCount).isEqualTo(1);
  }

  @Test
  void wholeTripIsDeterministicAndSurvivesAnyCrash() {
    Supplier<Application> factory =
        () -> createApplication(Map.of(FreightApplication.TEXTS_DEDUPLICATE, "true"));
    Scenarios.assertDeterministic(factory, FreightRulesTest::runTrip);
    Scenarios.assertSameOutcomeAfterAnyCrash(factory, FreightRulesTest::runTrip);
  }

  private static void runTrip(TestRuntime runtime) {
    fakeServices(runtime);
    runtime.submitBatch(SHIPMENTS, KEY, List.of(createTender("CAR-1"), createPing(1, 0)));
    runtime.advanceTime(Duration.ofHours(3));
    runtime.submit(SHIPMENTS, KEY, createMessage(CarrierMessage.APPROACHING));
    runtime.submit(SHIPMENTS, KEY, new DockScan("scan", "DALLAS", null, 3, 0));
    runtime.submit(SHIPMENTS, KEY, createMessage(CarrierMessage.DELIVERED));
    runtime.advanceTime(Duration.ofDays(31));

    assertThat(runtime.getCalls(Services.PAYMENTS)).hasSize(1);
    assertThat(runtime.getCalls(Services.TEXTS)).hasSize(1);
    assertThat(runtime.getCalls(Services.DOCKS)).hasSize(1);
    assertThat(runtime.getState(HUBS, "DALLAS", Hub.STATE)).contains(new Hub(2, 0));
  }

  private static Application createApplication() {
    return createApplication(Map.of());
  }

  private static Application createApplication(Map<String, String> extraProperties) {
    Map<String, String> properties = new HashMap<>(extraProperties);
    properties.put(FreightApplication.SERVICES_URL, "http://services.invalid");
    return new FreightApplication().createApplication(properties);
  }

  private static void fakeServices(TestRuntime runtime) {
    runtime.fakeService(Services.PAYMENTS, (_, _) -> new Confirmation("hold-1"));
    runtime.fakeService(Services.TEXTS, (_, _) -> new Confirmation("text-1"));
    runtime.fakeService(Services.DOCKS, (_, _) -> new Confirmation("booking-1"));
  }

  private static Confirmation failAttempt(String callId, Object request) throws IOException {
    throw new IOException("the service is down");
  }

  private static TenderAccepted createTender(String carrierId) {
    return new TenderAccepted("tender", carrierId, "+15550100", "DALLAS", 100, 0);
  }

  private static GpsPing createPing(double lat, long recordedAt) {
    return new GpsPing("ping", lat, 0, 0, 0, "DEV-1", recordedAt);
  }

  private static CarrierMessage createMessage(String status) {
    return new CarrierMessage("message", null, status, null, 0);
  }

  private void submit(ShipmentEvent event) {
    assertThat(runtime.submit(SHIPMENTS, KEY, event).status())
        .isEqualTo(EventResult.Status.PROCESSED);
  }

  private Shipment getShipment() {
    return runtime.getState(SHIPMENTS, KEY, Shipment.STATE).orElseThrow();
  }
}
