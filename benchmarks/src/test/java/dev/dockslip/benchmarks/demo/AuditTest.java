package dev.dockslip.benchmarks.demo;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.examples.freight.Hub;
import dev.dockslip.examples.freight.HubUpdate;
import dev.dockslip.examples.freight.Shipment;
import dev.dockslip.examples.freight.ShipmentEvent;
import dev.dockslip.examples.freight.ShipmentEvent.TenderAccepted;
import dev.dockslip.examples.freight.ShipmentUpdate;
import dev.dockslip.examples.freight.ShipmentUpdate.Cause;
import dev.dockslip.examples.freight.mock.Attempt;
import dev.dockslip.examples.freight.mock.ServiceName;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Audits one trip, whose driver misses a check-in, with one fault at a time. */
class AuditTest {
  private static final String ID = "SHP-1";

  private final TenderAccepted tender =
      new TenderAccepted("e1", "CAR-1", "+15550100", "HUB", 100, 0);
  private final Trip trip =
      new Trip(
          ID, tender, false, List.of(tender, new ShipmentEvent.GpsPing("e2", 0, 0, 0, 0, null, 0)));
  private final Shipment shipment = new Shipment();
  private final List<HubUpdate> hubUpdates = new ArrayList<>();
  private final List<ShipmentUpdate> updates =
      new ArrayList<>(
          List.of(
              new ShipmentUpdate(ID, Cause.EVENT, "e1", 1, ""),
              new ShipmentUpdate(ID, Cause.EVENT, "e2", 2, ""),
              new ShipmentUpdate(ID, Cause.CHECK_IN_MISSED, null, 2, ""),
              new ShipmentUpdate(ID, Cause.DRIVER_TEXTED, "text-1", 2, "")));
  private final List<Attempt> attempts =
      new ArrayList<>(
          List.of(
              createHoldAttempt("call-1", true),
              createHoldAttempt("call-1", false),
              new Attempt(
                  0,
                  ServiceName.TEXTS,
                  "call-2",
                  "{\"Body\":\"Please check in for shipment SHP-1.\",\"To\":\"+15550100\"}",
                  true,
                  200,
                  "{\"id\":\"text-1\"}")));

  @BeforeEach
  void storeShipment() {
    shipment.eventCount = 2;
    shipment.contract = new Shipment.Contract("CAR-1", "+15550100", "HUB", 100, "hold-1");
  }

  @Test
  void correctRunMatches() {
    assertThat(findMismatchedRows()).isEmpty();
  }

  @Test
  void secondHoldIdIsReportedEvenIfNotExecuted() {
    attempts.add(createHoldAttempt("call-3", false));
    assertThat(findMismatchedRows()).containsExactly("payment holds");
  }

  @Test
  void reorderedEmitsAreReported() {
    Collections.swap(updates, 0, 1);
    assertThat(findMismatchedRows()).containsExactly("event emits, in order");
  }

  @Test
  void repeatedTimerIsReported() {
    updates.add(updates.get(2));
    assertThat(findMismatchedRows()).containsExactly("check-in timers fired");
  }

  @Test
  void wrongStateIsReported() {
    shipment.eventCount = 3;
    shipment.contract = null;
    assertThat(findMismatchedRows())
        .containsExactly("events applied to state", "call results recorded");
  }

  @Test
  void unexpectedHubNotificationIsReported() {
    hubUpdates.add(new HubUpdate("HUB", ID, new Hub(1, 1)));
    assertThat(findMismatchedRows()).containsExactly("hub notifications");
  }

  private List<String> findMismatchedRows() {
    return new Audit(List.of(trip), Set.of(), Map.of(ID, shipment), updates, hubUpdates, attempts)
        .compareAll().stream()
            .map(Comparison::summarize)
            .filter(summary -> !summary.matches())
            .map(Comparison.Summary::name)
            .toList();
  }

  private static Attempt createHoldAttempt(String callId, boolean executed) {
    return new Attempt(
        0,
        ServiceName.PAYMENTS,
        callId,
        "{\"metadata[shipment_id]\":\"SHP-1\",\"metadata[carrier_id]\":\"CAR-1\"}",
        executed,
        200,
        "{\"id\":\"hold-1\"}");
  }
}
