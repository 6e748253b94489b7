package dev.dockslip.benchmarks.fleet.application;

import static java.util.Objects.requireNonNull;

import dev.dockslip.api.Application;
import dev.dockslip.api.ApplicationProvider;
import dev.dockslip.api.KeyType;
import dev.dockslip.api.MapState;
import dev.dockslip.api.Output;
import dev.dockslip.api.Service;
import dev.dockslip.api.ServicePolicy;
import dev.dockslip.api.ValueState;
import dev.dockslip.benchmarks.workload.WorkloadApplication;
import dev.dockslip.examples.freight.FreightApplication;
import dev.dockslip.examples.freight.Services;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Tracks shipments from booking to delivery. Its properties are {@value
 * FreightApplication#SERVICES_URL}, and {@value #RULES} with {@link FleetRules} as JSON.
 */
public final class FleetApplication implements ApplicationProvider {
  public static final String RULES = "rules";
  public static final int MAX_DOCUMENT_COUNT = 16;

  public static final KeyType<FleetEvent> SHIPMENTS =
      KeyType.of(WorkloadApplication.SHIPMENTS.name(), FleetEvent.class);
  public static final ValueState<ShipmentState> STATE =
      ValueState.of("shipment", ShipmentState.class);
  public static final ValueState<Load> LOAD = ValueState.of("load", Load.class);

  /** The progress of each stop, by facility id. */
  public static final MapState<StopProgress> STOPS = MapState.of("stops", StopProgress.class);

  public static final ValueState<Manifest> MANIFEST = ValueState.of("manifest", Manifest.class);
  public static final ValueState<Route> ROUTE = ValueState.of("route", Route.class);
  public static final List<ValueState<Document>> DOCUMENTS =
      IntStream.range(0, MAX_DOCUMENT_COUNT)
          .mapToObj(index -> ValueState.of("document-" + index, Document.class))
          .toList();
  public static final Output<FleetUpdate> UPDATES = Output.of("updates", FleetUpdate.class);
  public static final Service<ServiceRequest, Services.Confirmation> PAYMENTS =
      Service.of("payments", ServiceRequest.class, Services.Confirmation.class);
  public static final Service<ServiceRequest, Services.Confirmation> TEXTS =
      Service.of("texts", ServiceRequest.class, Services.Confirmation.class);

  @Override
  public Application createApplication(Map<String, String> properties) {
    URI servicesUri = URI.create(requireProperty(properties, FreightApplication.SERVICES_URL));
    FleetRules rules = FleetRules.parseJson(requireProperty(properties, RULES));
    return Application.builder()
        .addKeyType(SHIPMENTS, new FleetHandler(rules))
        .addOutput(UPDATES, WorkloadApplication.SUBSCRIPTION)
        .addService(PAYMENTS, servicesUri.resolve("/" + PAYMENTS.name()))
        .addService(
            TEXTS,
            servicesUri.resolve("/" + TEXTS.name()),
            ServicePolicy.DEFAULT.withMaxRatePerSecond(rules.maxTextsPerSecond()))
        .build();
  }

  private static String requireProperty(Map<String, String> properties, String name) {
    return requireNonNull(properties.get(name), "property " + name + " is required");
  }
}
