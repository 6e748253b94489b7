package dev.dockslip.benchmarks.fleet;

import dev.dockslip.benchmarks.fleet.application.FleetApplication;
import dev.dockslip.benchmarks.fleet.application.FleetUpdate;
import dev.dockslip.benchmarks.fleet.verify.ShipmentReader;
import dev.dockslip.benchmarks.fleet.verify.StoredShipment;
import dev.dockslip.benchmarks.load.EmitReader;
import dev.dockslip.benchmarks.load.EventSubmitter;
import dev.dockslip.benchmarks.load.ManyProducersSubmitter;
import dev.dockslip.benchmarks.load.ReaderGroup;
import dev.dockslip.benchmarks.load.Rendezvous;
import dev.dockslip.benchmarks.load.SubscriptionReader;
import dev.dockslip.benchmarks.workload.GeneratorId;
import dev.dockslip.client.ClientConfiguration;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.StateReader;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Reaches a Dockslip cluster through the Java client. */
public record DockslipFleet(
    ClientConfiguration configuration,
    FleetOptions options,
    int senderCount,
    GeneratorId generator,
    Rendezvous rendezvous)
    implements FleetSystem {
  @Override
  public EventSubmitter createSubmitter(int senderIndex) {
    int globalIndex = senderIndex * generator.count() + generator.index();
    return new ManyProducersSubmitter(
        configuration,
        globalIndex,
        options.getProducerCount(globalIndex, senderCount * generator.count()));
  }

  @Override
  public EmitReader createEmitReader(Consumer<FleetUpdate> listener) {
    return new ReaderGroup(
        IntStream.range(0, options.consumerCount)
            .mapToObj(
                index ->
                    FleetApplication.Endpoints.of(index * generator.count() + generator.index()))
            .<EmitReader>map(
                endpoints -> new SubscriptionReader(configuration, endpoints.updates(), listener))
            .toList());
  }

  @Override
  public ShipmentReader createShipmentReader() {
    return new ClientReader(DockslipClient.connect(configuration));
  }

  @Override
  public <T> List<T> exchangeValues(String name, Class<T> type, T value)
      throws InterruptedException {
    return rendezvous.exchangeValues(name, type, value);
  }

  private record ClientReader(DockslipClient client) implements ShipmentReader {
    private static final int MAX_STOP_COUNT = 100;

    @Override
    public List<StoredShipment> readShipments(List<String> keys) {
      return keys.stream().map(this::readShipment).toList().stream()
          .map(CompletableFuture::join)
          .toList();
    }

    private CompletableFuture<StoredShipment> readShipment(String key) {
      StateReader reader = client.getStateReader();
      return reader
          .readKey(FleetApplication.SHIPMENTS.name(), key)
          .thenCombine(
              reader.readMapPage(
                  FleetApplication.SHIPMENTS, key, FleetApplication.STOPS, "", MAX_STOP_COUNT),
              (keyState, stops) -> StoredShipment.fromKeyState(keyState, stops.entries()));
    }

    @Override
    public void close() {
      client.close();
    }
  }
}
