package dev.dockslip.verification.chaos.application;

import static java.util.Objects.requireNonNull;

import dev.dockslip.api.Application;
import dev.dockslip.api.ApplicationProvider;
import dev.dockslip.api.Codec;
import dev.dockslip.api.KeyType;
import dev.dockslip.api.Output;
import dev.dockslip.api.Service;
import dev.dockslip.api.ValueState;
import dev.dockslip.examples.freight.mock.ServiceName;
import java.net.URI;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.Collectors;

/** The declarations of the application. Its keys are decimal numbers. */
public final class ChaosApplication implements ApplicationProvider {
  /** The property with the base URL of the mock services. */
  public static final String SERVICES_URL_PROPERTY = "services.url";

  /** The service of {@link RepairHandler} is a mock of its own, on the port after the others'. */
  public static final int REPAIR_SERVICE_PORT_OFFSET = 1;

  public static final ServiceName REPAIR_SERVICE_NAME = ServiceName.DOCKS;

  public static final String SUBSCRIPTION = "checker";
  public static final KeyType<Event> LEDGERS = KeyType.of("ledger", Event.class);
  public static final ValueState<Ledger> LEDGER = ValueState.of("ledger", Ledger.class);
  public static final Output<Receipt> RECEIPTS = Output.of("receipts", Receipt.class);
  public static final Output<Event> PREVIEWS = Output.of("previews", Event.class);
  public static final Codec<Ledger> REPLY_CODEC = Codec.json(Ledger.class);

  private static final Map<ServiceName, Service<CallRequest, Confirmation>> SERVICES =
      Arrays.stream(ServiceName.values())
          .collect(
              Collectors.toUnmodifiableMap(
                  name -> name,
                  name ->
                      Service.of(name.getPathSegment(), CallRequest.class, Confirmation.class)));

  public static Service<CallRequest, Confirmation> getService(ServiceName name) {
    return requireNonNull(SERVICES.get(name));
  }

  @Override
  public Application createApplication(Map<String, String> properties) {
    URI servicesUrl =
        URI.create(requireNonNull(properties.get(SERVICES_URL_PROPERTY), SERVICES_URL_PROPERTY));
    URI repairServiceUrl =
        URI.create(
            "http://%s:%d/%s"
                .formatted(
                    servicesUrl.getHost(),
                    servicesUrl.getPort() + REPAIR_SERVICE_PORT_OFFSET,
                    REPAIR_SERVICE_NAME.getPathSegment()));
    Application.Builder builder =
        Application.builder()
            .addKeyType(LEDGERS, new LedgerHandler())
            .addOutput(RECEIPTS, SUBSCRIPTION)
            .addOutput(PREVIEWS)
            .addKeyType(RepairHandler.KEY_TYPE, new RepairHandler())
            .addOutput(RepairHandler.RECEIPTS, SUBSCRIPTION)
            .addService(RepairHandler.SERVICE, repairServiceUrl, RepairHandler.SERVICE_POLICY);
    for (ServiceName name : ServiceName.values()) {
      builder.addService(getService(name), servicesUrl.resolve("/" + name.getPathSegment()));
    }
    PoisonHandler.addDeclarations(builder);
    return builder.build();
  }
}
