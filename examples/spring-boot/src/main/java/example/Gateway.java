package example;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.dockslip.api.KeyType;
import dev.dockslip.api.Output;
import dev.dockslip.client.ClientConfiguration;
import dev.dockslip.client.ConsumerSettings;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.Outcome;
import dev.dockslip.client.OutputConsumer;
import dev.dockslip.client.Submission;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.springframework.beans.factory.annotation.Value;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.context.annotation.Bean;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RequestBody;
import org.springframework.web.bind.annotation.RestController;

/** Forwards pings to the freight example, and logs its updates. */
@SpringBootApplication
public class Gateway {
  record Ping(String type, @JsonProperty("event_id") String eventId, double lat, double lon) {}

  record Update(
      @JsonProperty("shipment_id") String shipmentId,
      @JsonProperty("event_count") long eventCount) {}

  record PingResponse(Outcome.Status status) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(Gateway.class);
  private static final KeyType<Ping> SHIPMENTS = KeyType.of("shipment", Ping.class);
  private static final Output<Update> UPDATES = Output.of("shipment-updates", Update.class);
  private static final Duration MAX_WAIT = Duration.ofSeconds(5);

  public static void main(String[] arguments) {
    SpringApplication.run(Gateway.class, arguments);
  }

  /** Spring closes both beans when it stops. */
  @Bean
  DockslipClient connectClient(@Value("${dockslip.client-config}") String clientFile) {
    return DockslipClient.connect(ClientConfiguration.load(Path.of(clientFile)));
  }

  @Bean
  OutputConsumer subscribeToUpdates(DockslipClient client) {
    return client.subscribe(
        UPDATES,
        ConsumerSettings.named("gateway"),
        batch -> batch.emits().forEach(emit -> LOGGER.info("Received {}", emit.value())));
  }

  @RestController
  static class PingController {
    private final DockslipClient client;

    PingController(DockslipClient client) {
      this.client = client;
    }

    /** A repeated request applies nothing, because the event's id is its idempotency key. */
    @PostMapping("/shipments/{id}/pings")
    CompletableFuture<PingResponse> submitPing(@PathVariable String id, @RequestBody Ping ping) {
      return client
          .submitEvent(Submission.of(SHIPMENTS, id, ping), ping.eventId(), MAX_WAIT)
          .thenApply(outcome -> new PingResponse(outcome.status()));
    }
  }
}
