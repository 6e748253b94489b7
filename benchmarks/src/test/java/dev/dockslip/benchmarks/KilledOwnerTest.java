package dev.dockslip.benchmarks;

import static dev.dockslip.benchmarks.Polling.waitUntil;
import static dev.dockslip.examples.freight.FreightApplication.SHIPMENTS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.Codec;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.Outcome;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.examples.freight.FreightApplication;
import dev.dockslip.examples.freight.Services;
import dev.dockslip.examples.freight.Shipment;
import dev.dockslip.examples.freight.ShipmentEvent.TenderAccepted;
import dev.dockslip.examples.freight.mock.Attempt;
import dev.dockslip.examples.freight.mock.AttemptLog;
import dev.dockslip.examples.freight.mock.Behavior;
import dev.dockslip.examples.freight.mock.MockProcess;
import dev.dockslip.examples.freight.mock.ServiceName;
import dev.dockslip.server.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Kills the owner of a shipment between its payment hold and the commit of its record. */
@Timeout(180)
class KilledOwnerTest {
  private static final String SHIPMENT_ID = "SHP-00000042";

  @TempDir Path directory;

  /**
   * With stable ids alone, the new owner would run the second tender first, and place a second hold
   * under that tender's id. The replicated intent makes it finish the first tender instead.
   */
  @Test
  void holdOfKilledOwnerWinsOverCompetingTender() throws Exception {
    try (MockProcess services =
            MockProcess.start(
                directory.resolve("services"),
                1,
                Map.of(ServiceName.PAYMENTS, Behavior.HOLD_RESPONSES));
        LocalCluster cluster =
            LocalCluster.builder(directory.resolve("cluster"))
                .applicationProvider(FreightApplication.class)
                .applicationProperty(FreightApplication.SERVICES_URL, services.getUri().toString())
                .start();
        DockslipClient client = DockslipClient.connect(cluster.getClientAddresses())) {
      CompletableFuture<Outcome> firstOutcome;
      try (DockslipClient firstClient = DockslipClient.connect(cluster.getClientAddresses())) {
        firstOutcome = submitTender(firstClient, "CAR-FIRST");
        waitUntil(() -> !readHoldAttempts().isEmpty());
      }
      Attempt executedHold = readHoldAttempts().getFirst();
      assertThat(executedHold.executed()).isTrue();
      assertThat(firstOutcome.get().status()).isIn(Outcome.Status.ACCEPTED, Outcome.Status.UNKNOWN);
      assertThat(readShipment(client)).isEmpty();

      int partition = client.getPlacement().findPartition(SHIPMENT_ID).id();
      cluster.getNode(client.getAdmin().findLeaderId(partition).get()).kill();

      // The service still holds its responses, so the first tender cannot commit before this one
      // arrives.
      CompletableFuture<Outcome> secondOutcome = submitTender(client, "CAR-SECOND");
      waitUntil(
          () ->
              client.getStateReader().readKey(SHIPMENTS.name(), SHIPMENT_ID).get().inboxSize()
                  == 1);
      assertThat(readShipment(client)).isEmpty();
      services.setBehavior(ServiceName.PAYMENTS, Behavior.HEALTHY);

      Shipment.Contract contract =
          secondOutcome.get().decodeReply(Codec.json(Shipment.Contract.class)).orElseThrow();
      assertThat(contract.carrierId()).isEqualTo("CAR-FIRST");
      assertThat(contract.holdId()).isEqualTo(executedHold.decodeResponse(Services.PAYMENTS).id());
      Shipment shipment = readShipment(client).orElseThrow();
      assertThat(shipment.contract).isEqualTo(contract);
      assertThat(shipment.eventCount).isEqualTo(2);
      assertThat(readHoldAttempts())
          .hasSizeGreaterThan(1)
          .allMatch(
              attempt ->
                  attempt.id().equals(executedHold.id())
                      && attempt.body().equals(executedHold.body()))
          .filteredOn(Attempt::executed)
          .hasSize(1);
    }
  }

  private static CompletableFuture<Outcome> submitTender(DockslipClient client, String carrierId) {
    TenderAccepted tender =
        new TenderAccepted("tender-" + carrierId, carrierId, "+15550100", "CHICAGO", 180_000, 0);
    return client
        .openProducer(ProducerSettings.named(carrierId))
        .submit(SHIPMENTS, SHIPMENT_ID, tender);
  }

  private static Optional<Shipment> readShipment(DockslipClient client) throws Exception {
    return client.getStateReader().readValue(SHIPMENTS, SHIPMENT_ID, Shipment.STATE).get();
  }

  private List<Attempt> readHoldAttempts() throws IOException {
    return AttemptLog.readAttempts(directory.resolve("services"), ServiceName.PAYMENTS);
  }
}
