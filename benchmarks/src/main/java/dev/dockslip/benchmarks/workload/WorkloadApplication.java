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
 * follow business rules instead of a fixed share of the events. Its one property, {@value
 * FreightApplication#SERVICES_URL}, lists the mock service of each generator, separated by commas.
 * Each generator also has an output of its own, so that it can verify its keys by itself.
 */
public final class WorkloadApplication implements ApplicationProvider {
  public static final KeyType<Event> SHIPMENTS = KeyType.of("shipment", Event.class);
  public static final KeyType<Relay> RELAYS = KeyType.of("relay", Relay.class);
  public static final ValueState<Progress> LAST_PROGRESS =
      ValueState.of("last-progress", Progress.class);
  public static final ValueState<State> STATE = ValueState.of("shipment", State.class);
  public static final MapState<Long> PALLET_SCANS = MapState.of("pallet-scans", Long.class);
  public static final Output<Progress> PROGRESS = getOutput(0);
  public static final Service<CallRequest, Services.Confirmation> PAYMENTS = getService(0);
  public static final KeyType<Announcement> RENDEZVOUS =
      KeyType.of("rendezvous", Announcement.class);
  public static final MapState<byte[]> ANNOUNCEMENTS = MapState.of("announcements", byte[].class);
  public static final KeyType<Long> REMINDERS = KeyType.of("reminder", Long.class);
  public static final Output<Integer> FIRED_REMINDERS = Output.of("fired-reminders", Integer.class);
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
    public boolean needsReminder;
    public int generatorIndex;
    public @Nullable String palletId;
    public @Nullable String notes;
    public int notesHash;
    public boolean sendsProgress;
    public boolean callsAsynchronously;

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

  /** The emit of one event, about 100 bytes as JSON, or of its reminder, whose totals are 0. */
  @SnakeCaseJson
  public record Progress(String key, String eventId, long eventCount, long checksum) {
    static Progress createReminder(String key, String eventId) {
      return new Progress(key, eventId, 0, 0);
    }

    /** Not a getter, which would add a property to the JSON. */
    public boolean marksReminder() {
      return eventCount == 0;
    }
  }

  /** The message by which a shipment has another key emit its progress. */
  @SnakeCaseJson
  public record Relay(int generatorIndex, Progress progress) {}

  /** One part of what a generator tells the others. */
  @SuppressWarnings("ArrayRecordComponent") // Announcements are never compared.
  public record Announcement(String partName, byte[] content) {}

  /** The request of the call that an event makes. */
  @SnakeCaseJson
  public record CallRequest(String shipmentId, String eventId) {}

  /** Returns the output for the keys of one generator. */
  public static Output<Progress> getOutput(int generatorIndex) {
    return Output.of("progress-" + generatorIndex, Progress.class);
  }

  static Service<CallRequest, Services.Confirmation> getService(int generatorIndex) {
    return Service.of("payments-" + generatorIndex, CallRequest.class, Services.Confirmation.class);
  }

  @Override
  public Application createApplication(Map<String, String> properties) {
    String servicesUrls =
        requireNonNull(
            properties.get(FreightApplication.SERVICES_URL),
            "property " + FreightApplication.SERVICES_URL + " is required");
    String[] urls = servicesUrls.split(",", -1);
    WorkloadHandler handler = new WorkloadHandler(urls.length);
    Application.Builder builder =
        Application.builder()
            .addKeyType(SHIPMENTS, handler)
            .addKeyType(RELAYS, handler::relayProgress)
            .addKeyType(REMINDERS, new ReminderHandler())
            .addOutput(FIRED_REMINDERS, SUBSCRIPTION)
            .addKeyType(RENDEZVOUS, new RendezvousHandler());
    for (int index = 0; index < urls.length; index++) {
      URI uri = URI.create(urls[index].strip()).resolve("/" + Services.PAYMENTS.name());
      builder.addOutput(getOutput(index), SUBSCRIPTION).addService(getService(index), uri);
    }
    return builder.build();
  }
}
