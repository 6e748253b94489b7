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
import dev.dockslip.benchmarks.workload.ReminderHandler;
import dev.dockslip.benchmarks.workload.RendezvousHandler;
import dev.dockslip.benchmarks.workload.WorkloadApplication;
import dev.dockslip.examples.freight.FreightApplication;
import dev.dockslip.examples.freight.Services;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Tracks shipments from booking to delivery. Its properties are {@value
 * FreightApplication#SERVICES_URL} with one URL per generator, and {@value #RULES} with {@link
 * FleetRules} as JSON.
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
  public static final Output<FleetUpdate> UPDATES = Endpoints.of(0).updates();
  public static final Service<ServiceRequest, Services.Confirmation> PAYMENTS =
      Endpoints.of(0).payments();
  public static final Service<ServiceRequest, Services.Confirmation> TEXTS =
      Endpoints.of(0).texts();

  /** Replies to any event with the {@link FleetRules} of the node. */
  public static final KeyType<Boolean> RULES_QUERY = KeyType.of("rules-query", Boolean.class);

  /** The output and the services of one consumer's shipments. */
  public record Endpoints(
      Output<FleetUpdate> updates,
      Service<ServiceRequest, Services.Confirmation> payments,
      Service<ServiceRequest, Services.Confirmation> texts) {
    public static Endpoints of(int index) {
      String suffix = index == 0 ? "" : "-" + index;
      return new Endpoints(
          Output.of("updates" + suffix, FleetUpdate.class),
          Service.of("payments" + suffix, ServiceRequest.class, Services.Confirmation.class),
          Service.of("texts" + suffix, ServiceRequest.class, Services.Confirmation.class));
    }
  }

  @Override
  public Application createApplication(Map<String, String> properties) {
    String[] urls = requireProperty(properties, FreightApplication.SERVICES_URL).split(",", -1);
    FleetRules rules = FleetRules.parseJson(requireProperty(properties, RULES));
    if (urls.length != rules.generatorCount()) {
      throw new IllegalArgumentException(
          "property %s has %d URLs; expected one for each of the %d generators in property %s"
              .formatted(
                  FreightApplication.SERVICES_URL, urls.length, rules.generatorCount(), RULES));
    }
    List<Endpoints> allEndpoints =
        IntStream.range(0, urls.length * rules.consumerCount()).mapToObj(Endpoints::of).toList();
    Application.Builder builder =
        Application.builder()
            .addKeyType(SHIPMENTS, new FleetHandler(rules, allEndpoints))
            .addKeyType(RULES_QUERY, (context, _) -> context.reply(rules))
            .addKeyType(WorkloadApplication.REMINDERS, new ReminderHandler())
            .addOutput(WorkloadApplication.FIRED_REMINDERS, WorkloadApplication.SUBSCRIPTION)
            .addKeyType(WorkloadApplication.RENDEZVOUS, new RendezvousHandler());
    for (int index = 0; index < allEndpoints.size(); index++) {
      URI uri = URI.create(urls[index % urls.length].strip());
      Endpoints endpoints = allEndpoints.get(index);
      builder
          .addOutput(endpoints.updates(), WorkloadApplication.SUBSCRIPTION)
          .addService(endpoints.payments(), uri.resolve("/" + PAYMENTS.name()))
          .addService(
              endpoints.texts(),
              uri.resolve("/" + TEXTS.name()),
              ServicePolicy.DEFAULT.withMaxRatePerSecond(rules.maxTextsPerSecond()));
    }
    return builder.build();
  }

  private static String requireProperty(Map<String, String> properties, String name) {
    return requireNonNull(properties.get(name), "property " + name + " is required");
  }
}
