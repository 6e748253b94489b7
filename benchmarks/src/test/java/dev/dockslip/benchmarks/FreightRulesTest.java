package dev.dockslip.benchmarks;

import static dev.dockslip.benchmarks.Polling.waitUntil;
import static dev.dockslip.examples.freight.FreightApplication.HUBS;
import static dev.dockslip.examples.freight.FreightApplication.SHIPMENTS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.Outcome;
import dev.dockslip.client.Producer;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.client.Submission;
import dev.dockslip.examples.freight.FreightApplication;
import dev.dockslip.examples.freight.Hub;
import dev.dockslip.examples.freight.Services;
import dev.dockslip.examples.freight.Shipment;
import dev.dockslip.examples.freight.ShipmentEvent;
import dev.dockslip.examples.freight.ShipmentEvent.CarrierMessage;
import dev.dockslip.examples.freight.ShipmentEvent.DockScan;
import dev.dockslip.examples.freight.ShipmentEvent.GpsPing;
import dev.dockslip.examples.freight.ShipmentEvent.TenderAccepted;
import dev.dockslip.examples.freight.mock.Attempt;
import dev.dockslip.examples.freight.mock.AttemptLog;
import dev.dockslip.examples.freight.mock.MockServer;
import dev.dockslip.examples.freight.mock.ServiceName;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.server.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The business rules of the freight example that the demo does not reach, on one node. */
@Timeout(120)
class FreightRulesTest {
  @TempDir static Path directory;
  private static MockServer services;
  private static LocalCluster cluster;
  private static DockslipClient client;
  private static Producer producer;

  @BeforeAll
  static void startCluster() throws IOException {
    services = MockServer.start(0, directory.resolve("services"), 1, Map.of());
    cluster =
        LocalCluster.builder(directory.resolve("cluster"))
            .nodeCount(1)
            .applicationProvider(FreightApplication.class)
            .applicationProperty(FreightApplication.SERVICES_URL, services.getUri().toString())
            .start();
    client = DockslipClient.connect(cluster.getClientAddresses());
    producer = client.openProducer(ProducerSettings.named("test"));
  }

  @AfterAll
  static void stopCluster() throws IOException {
    client.close();
    cluster.close();
    services.close();
  }

  @Test
  void pingArmsTwoHourCheckInAndDeliveryReplacesItWithExpiry() throws Exception {
    long earliestDueTime = System.currentTimeMillis() + Duration.ofHours(2).toMillis();
    processEvent("A", createPing(1, 10));
    assertThat(readTimers("A"))
        .singleElement()
        .satisfies(
            timer -> {
              assertThat(timer.name()).isEqualTo("check-in");
              assertThat(timer.dueTimeMillis())
                  .isBetween(earliestDueTime, earliestDueTime + 120_000);
            });

    processEvent("A", createMessage(CarrierMessage.DELIVERED));
    processEvent("A", createPing(2, 20));
    processEvent("A", createMessage("in_transit"));
    assertThat(readTimers("A")).extracting(Response.Timer::name).containsExactly("expiry");
    assertThat(readShipment("A").status).isEqualTo(CarrierMessage.DELIVERED);
    assertThat(readShipment("A").eventCount).isEqualTo(4);
  }

  @Test
  void latePingDoesNotMoveShipment() throws Exception {
    processEvent("B", createPing(1, 20));
    processEvent("B", createPing(2, 10));
    assertThat(readShipment("B").position.lat()).isEqualTo(1);
  }

  @Test
  void repeatedApproachBooksOneDock() throws Exception {
    processEvent("C", new TenderAccepted("e", "CAR-1", "+15550100", "DALLAS", 100, 0));
    processEvent("C", createMessage(CarrierMessage.APPROACHING));
    processEvent("C", createMessage(CarrierMessage.APPROACHING));
    Attempt booking =
        AttemptLog.readAttempts(directory.resolve("services"), ServiceName.DOCKS).getLast();
    assertThat(booking.decodeResponse(Services.DOCKS).id())
        .isEqualTo("booking-1")
        .isEqualTo(readShipment("C").dockBookingId);
  }

  @Test
  void scanAtAnotherHubMovesPallets() throws Exception {
    processEvent("D", new DockScan("e1", "FIRST", null, 3, 0));
    processEvent("D", new DockScan("e2", "FIRST", null, 4, 0));
    processEvent("E", new DockScan("e3", "FIRST", null, 5, 0));
    processEvent("D", new DockScan("e4", "SECOND", null, 7, 0));
    waitUntil(() -> readHub("FIRST").eventCount() == 4 && readHub("SECOND").eventCount() == 1);
    assertThat(readHub("FIRST").palletCount()).isEqualTo(5);
    assertThat(readHub("SECOND").palletCount()).isEqualTo(7);
  }

  @Test
  void invalidEventFailsAndChangesNothing() throws Exception {
    processEvent("F", createPing(1, 0));
    byte[] json = "{\"type\":\"gps_ping\",\"event_id\":\"e\",\"lat\":91,\"lon\":0}".getBytes(UTF_8);
    Outcome outcome = producer.submit(Submission.ofBytes(SHIPMENTS.name(), "F", json)).get();
    assertThat(outcome.status()).isEqualTo(Outcome.Status.FAILED);
    assertThat(outcome.error()).contains("lat is 91.0");
    assertThat(readShipment("F").eventCount).isEqualTo(1);
  }

  private static GpsPing createPing(double lat, long recordedAt) {
    return new GpsPing("ping", lat, 0, 0, 0, "DEV-1", recordedAt);
  }

  private static CarrierMessage createMessage(String status) {
    return new CarrierMessage("message", null, status, null, 0);
  }

  private static void processEvent(String key, ShipmentEvent event) throws Exception {
    assertThat(producer.submit(SHIPMENTS, key, event).get().status())
        .isEqualTo(Outcome.Status.PROCESSED);
  }

  private static Shipment readShipment(String key) throws Exception {
    return client.getStateReader().readValue(SHIPMENTS, key, Shipment.STATE).get().orElseThrow();
  }

  private static Hub readHub(String key) throws Exception {
    return client.getStateReader().readValue(HUBS, key, Hub.STATE).get().orElse(new Hub(0, 0));
  }

  private static List<Response.Timer> readTimers(String key) throws Exception {
    return client.getStateReader().readKey(SHIPMENTS.name(), key).get().timers();
  }
}
