package dev.dockslip.examples.freight;

import dev.dockslip.api.Application;
import dev.dockslip.api.ApplicationProvider;
import dev.dockslip.api.KeyType;
import dev.dockslip.api.Output;
import dev.dockslip.api.Service;
import java.net.URI;
import java.time.Duration;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Map;

/**
 * Tracks shipments and the hubs that they pass through.
 *
 * <p>Properties: {@value #SERVICES_URL} (required) is the base URL of the outside services, and
 * {@value #CHECK_IN_INTERVAL} is an ISO-8601 duration, two hours by default.
 */
public final class FreightApplication implements ApplicationProvider {
  public static final String SERVICES_URL = "services.url";
  public static final String CHECK_IN_INTERVAL = "check-in.interval";

  public static final KeyType<ShipmentEvent> SHIPMENTS =
      KeyType.of("shipment", ShipmentEvent.class);
  public static final KeyType<HubEvent> HUBS = KeyType.of("hub", HubEvent.class);

  /** One emit for each event, missed check-in and asynchronous call result of a shipment. */
  public static final Output<ShipmentUpdate> SHIPMENT_UPDATES =
      Output.of("shipment-updates", ShipmentUpdate.class);

  /** One emit for each notification that a hub receives. */
  public static final Output<HubUpdate> HUB_UPDATES = Output.of("hub-updates", HubUpdate.class);

  /** Previews for a live map, where a dropped position does no harm. */
  public static final Output<Shipment.Position> POSITIONS =
      Output.of("positions", Shipment.Position.class);

  @Override
  public Application createApplication(Map<String, String> properties) {
    String servicesUrl = properties.get(SERVICES_URL);
    if (servicesUrl == null) {
      throw new IllegalArgumentException(
          "property " + SERVICES_URL + " is required, for example http://127.0.0.1:7190");
    }
    Application.Builder builder =
        Application.builder()
            .addKeyType(SHIPMENTS, new ShipmentHandler(parseCheckInInterval(properties)))
            .addKeyType(HUBS, new HubHandler())
            .addOutput(SHIPMENT_UPDATES)
            .addOutput(HUB_UPDATES)
            .addOutput(POSITIONS);
    String prefix = servicesUrl.endsWith("/") ? servicesUrl : servicesUrl + "/";
    for (Service<?, ?> service : List.of(Services.TEXTS, Services.PAYMENTS, Services.DOCKS)) {
      builder.addService(service, URI.create(prefix + service.name()));
    }
    return builder.build();
  }

  private static Duration parseCheckInInterval(Map<String, String> properties) {
    String text = properties.getOrDefault(CHECK_IN_INTERVAL, "PT2H");
    String error =
        "property "
            + CHECK_IN_INTERVAL
            + " is '"
            + text
            + "'; expected a positive ISO-8601 duration, such as PT2H";
    try {
      Duration interval = Duration.parse(text);
      if (!interval.isPositive()) {
        throw new IllegalArgumentException(error);
      }
      return interval;
    } catch (DateTimeParseException exception) {
      throw new IllegalArgumentException(error, exception);
    }
  }
}
