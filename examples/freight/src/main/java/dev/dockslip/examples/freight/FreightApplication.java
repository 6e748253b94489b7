package dev.dockslip.examples.freight;

import dev.dockslip.api.Application;
import dev.dockslip.api.ApplicationProvider;
import dev.dockslip.api.KeyType;
import dev.dockslip.api.OAuthClientCredentials;
import dev.dockslip.api.Output;
import dev.dockslip.api.ResponseClassifier;
import dev.dockslip.api.ServiceEndpoint;
import dev.dockslip.api.ServicePolicy;
import java.net.URI;
import java.time.Duration;
import java.time.format.DateTimeParseException;
import java.util.Locale;
import java.util.Map;

/**
 * Tracks shipments and the hubs that they pass through.
 *
 * <p>Properties: {@value #SERVICES_URL} (required) is the base URL of the outside services, and
 * {@value #CHECK_IN_INTERVAL} is an ISO-8601 duration, two hours by default. {@value
 * #TEXTS_DEDUPLICATE} is {@code true} only if the text service honors idempotency keys. The
 * example's README lists the providers' URLs and credentials, which default to those of the mocks.
 */
public final class FreightApplication implements ApplicationProvider {
  public static final String SERVICES_URL = "services.url";
  public static final String CHECK_IN_INTERVAL = "check-in.interval";
  public static final String TEXTS_DEDUPLICATE = "texts.deduplicate";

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
    String baseUrl = servicesUrl.replaceFirst("/$", "");
    return builder
        .addService(
            Services.TEXTS, createTextEndpoint(baseUrl, properties), selectTextPolicy(properties))
        .addService(
            Services.PAYMENTS, createPaymentEndpoint(baseUrl, properties), ServicePolicy.DEFAULT)
        .addService(Services.DOCKS, URI.create(baseUrl), ServicePolicy.DEFAULT)
        .build();
  }

  private static ServiceEndpoint createTextEndpoint(
      String baseUrl, Map<String, String> properties) {
    String accountUrl =
        properties.getOrDefault("texts.url", baseUrl + "/2010-04-01/Accounts/ACmock");
    return new ServiceEndpoint.Http(URI.create(accountUrl))
        .withOAuthClientCredentials(
            OAuthClientCredentials.of(
                    URI.create(properties.getOrDefault("texts.token-url", baseUrl + "/v2/token")),
                    properties.getOrDefault("texts.client-id", "mock-client"),
                    () -> properties.getOrDefault("texts.client-secret", "mock-secret"))
                .withCredentialsInBody());
  }

  /** Many text providers have no idempotency keys, so a retry could text a driver twice. */
  private static ServicePolicy selectTextPolicy(Map<String, String> properties) {
    String text = properties.getOrDefault(TEXTS_DEDUPLICATE, "false");
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "true" -> ServicePolicy.DEFAULT;
      case "false" -> ServicePolicy.DEFAULT.withAtMostOnceDelivery();
      default ->
          throw new IllegalArgumentException(
              "property %s is '%s'; expected true or false".formatted(TEXTS_DEDUPLICATE, text));
    };
  }

  /** The service stores a decline under the idempotency key, so no other attempt has succeeded. */
  private static ServiceEndpoint createPaymentEndpoint(
      String baseUrl, Map<String, String> properties) {
    return new ServiceEndpoint.Http(URI.create(properties.getOrDefault("payments.url", baseUrl)))
        .withBearerToken(() -> properties.getOrDefault("payments.api-key", "mock-api-key"))
        .withRedactedProperties("client_secret")
        .withClassifier(
            response ->
                response.status() == 402
                    ? ResponseClassifier.Verdict.CALL_REFUSED
                    : ResponseClassifier.classifyByStatus(response));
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
