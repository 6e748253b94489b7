package dev.dockslip.benchmarks.workload;

import static java.util.Objects.requireNonNull;

import dev.dockslip.api.Application;
import dev.dockslip.api.ApplicationProvider;
import dev.dockslip.api.KeyType;
import dev.dockslip.api.MapState;
import dev.dockslip.api.Output;
import dev.dockslip.api.Service;
import dev.dockslip.api.ValueState;
import dev.dockslip.examples.freight.FreightApplication;
import dev.dockslip.examples.freight.Services;
import dev.dockslip.examples.freight.SnakeCaseJson;
import java.net.URI;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The application that the benchmark measures. It is separate from the freight example, whose calls
 * follow business rules instead of a fixed share of the events. Its one property is {@value
 * FreightApplication#SERVICES_URL}.
 */
public final class WorkloadApplication implements ApplicationProvider {
  public static final KeyType<Event> SHIPMENTS = KeyType.of("shipment", Event.class);
  public static final ValueState<State> STATE = ValueState.of("shipment", State.class);
  public static final MapState<Long> PALLET_SCANS = MapState.of("pallet-scans", Long.class);
  public static final Output<Progress> PROGRESS = Output.of("progress", Progress.class);
  public static final Service<CallRequest, Services.Confirmation> PAYMENTS =
      Service.of("payments", CallRequest.class, Services.Confirmation.class);
  public static final String SUBSCRIPTION = "bench";

  /** The fields of all three event types. */
  @SnakeCaseJson
  public static final class Event {
    public String type = "";
    public String eventId = "";
    public @Nullable String shipmentId;
    public double lat;
    public double lon;
    public double speedKph;
    public int heading;
    public @Nullable String deviceId;
    public @Nullable String carrierId;
    public @Nullable String status;
    public @Nullable String text;
    public @Nullable String facilityId;
    public @Nullable String dockId;
    public int palletCount;

    // The fields of a Variation.
    public int milestoneCount;
    public boolean needsHold;
    public @Nullable String palletId;
    public @Nullable String notes;

    public long recordedAt;
  }

  /** A shipment, about 300 bytes as JSON. */
  @SnakeCaseJson
  public static final class State {
    public @Nullable String shipmentId;
    public long eventCount;
    public long checksum;
    public @Nullable String lastEventId;
    public @Nullable String status = "in_transit";
    public double lat;
    public double lon;
    public double speedKph;
    public int heading;
    public @Nullable String deviceId;
    public @Nullable String carrierId;
    public @Nullable String facilityId;
    public @Nullable String callResult;
    public long recordedAt;
    public long checkInDueAt;
  }

  /** The emit of one event, about 100 bytes as JSON. */
  @SnakeCaseJson
  public record Progress(String key, String eventId, long eventCount, long checksum) {}

  /** The request of the call that an event makes. */
  @SnakeCaseJson
  public record CallRequest(String shipmentId, String eventId) {}

  @Override
  public Application createApplication(Map<String, String> properties) {
    String servicesUrl =
        requireNonNull(
            properties.get(FreightApplication.SERVICES_URL),
            "property " + FreightApplication.SERVICES_URL + " is required");
    return Application.builder()
        .addKeyType(SHIPMENTS, new WorkloadHandler())
        .addOutput(PROGRESS, SUBSCRIPTION)
        .addService(PAYMENTS, URI.create(servicesUrl).resolve("/" + PAYMENTS.name()))
        .build();
  }
}
