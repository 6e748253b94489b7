package dev.dockslip.benchmarks.demo;

import static java.util.Objects.requireNonNull;

import dev.dockslip.api.Output;
import dev.dockslip.benchmarks.RunDirectory;
import dev.dockslip.client.ConsumerSettings;
import dev.dockslip.client.Cursor;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.Producer;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.examples.freight.FreightApplication;
import dev.dockslip.examples.freight.HubUpdate;
import dev.dockslip.examples.freight.Shipment;
import dev.dockslip.examples.freight.ShipmentUpdate;
import dev.dockslip.examples.freight.mock.Attempt;
import dev.dockslip.examples.freight.mock.AttemptLog;
import dev.dockslip.examples.freight.mock.Behavior;
import dev.dockslip.examples.freight.mock.MockProcess;
import dev.dockslip.examples.freight.mock.ServiceName;
import dev.dockslip.server.cluster.LocalCluster;
import dev.dockslip.server.cluster.LocalNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Streams trips through a cluster whose leader is killed midway, and audits what they caused. */
final class Demo {
  private static final int TRIP_COUNT = 1_000;
  private static final Duration TICK_DURATION = Duration.ofMillis(60);
  private static final int TICKS_PER_PROGRESS_LINE = 20;
  private static final Duration CHECK_IN_INTERVAL = Duration.ofSeconds(5);

  /** How long timers, retried calls and emits may take after the last event. */
  private static final Duration SETTLE_TIMEOUT = Duration.ofSeconds(60);

  private static final Duration SETTLE_POLL_INTERVAL = Duration.ofMillis(500);
  private static final Behavior UNRELIABLE =
      Behavior.HEALTHY.withLatencyMs(20).withFaults(0.02, 0.04, 0.03);

  /** The load is small, and on two cores the optimizing compiler would only compete with it. */
  private static final List<String> NODE_JVM_OPTIONS = List.of("-XX:TieredStopAtLevel=1");

  private final long seed;
  private final RunDirectory directory;
  private final PrintWriter output;
  private final List<Trip> trips;
  private final int eventCount;
  private final Queue<ShipmentUpdate> shipmentUpdates = new ConcurrentLinkedQueue<>();
  private final Queue<HubUpdate> hubUpdates = new ConcurrentLinkedQueue<>();
  private final long startNanos = System.nanoTime();

  Demo(long seed, RunDirectory directory, PrintWriter output) {
    this.seed = seed;
    this.directory = directory;
    this.output = output;
    RandomGenerator random = new SplittableRandom(seed);
    long recordedAt = System.currentTimeMillis();
    trips =
        IntStream.range(0, TRIP_COUNT)
            .mapToObj(index -> Trip.generate(index, random, recordedAt))
            .toList();
    eventCount = trips.stream().mapToInt(trip -> trip.events().size()).sum();
  }

  List<Comparison> run() throws IOException, InterruptedException {
    printProgress(
        "Starting three nodes, and mock services that fail 9% of their calls (seed " + seed + ")");
    Map<ServiceName, Behavior> behaviors =
        Map.of(
            ServiceName.TEXTS,
            UNRELIABLE,
            ServiceName.PAYMENTS,
            UNRELIABLE,
            ServiceName.DOCKS,
            UNRELIABLE);
    try (MockProcess services =
            MockProcess.start(directory.getServiceLogDirectory(), seed, behaviors);
        LocalCluster cluster = startCluster(services.getUri());
        DockslipClient client = DockslipClient.connect(cluster.getClientAddresses())) {
      collectEmits(client, FreightApplication.SHIPMENT_UPDATES, shipmentUpdates);
      collectEmits(client, FreightApplication.HUB_UPDATES, hubUpdates);
      Producer producer =
          client.openProducer(ProducerSettings.named("demo").withDeliveryTimeout(SETTLE_TIMEOUT));
      TripStream stream = new TripStream(producer, trips);
      streamTrips(stream, client, cluster);
      producer.close();
      printProgress("All events are acknowledged. Waiting for the last check-in timers and texts");
      // Any timer that should have been cancelled is due by then.
      Thread.sleep(CHECK_IN_INTERVAL.plusSeconds(1));
      cluster.awaitReady(SETTLE_TIMEOUT);

      List<Comparison> comparisons = new ArrayList<>(List.of(stream.compareAcknowledgements()));
      comparisons.addAll(
          auditUntilSettled(client, stream.findDelayedShipmentIds(CHECK_IN_INTERVAL)));
      List<Attempt> attempts = readAttempts();
      printProgress(
          "The services got %,d attempts and executed %,d"
              .formatted(attempts.size(), attempts.stream().filter(Attempt::executed).count()));
      return comparisons;
    }
  }

  private LocalCluster startCluster(URI servicesUri) {
    return LocalCluster.builder(directory.getClusterDirectory())
        .applicationProvider(FreightApplication.class)
        .applicationProperty(FreightApplication.SERVICES_URL, servicesUri.toString())
        .applicationProperty(FreightApplication.TEXTS_DEDUPLICATE, "true")
        .applicationProperty(FreightApplication.CHECK_IN_INTERVAL, CHECK_IN_INTERVAL.toString())
        .jvmOptions(NODE_JVM_OPTIONS)
        .start();
  }

  private static <T> void collectEmits(DockslipClient client, Output<T> output, Queue<T> log) {
    // The cursors are kept where the effects are. One thread runs both functions.
    Map<Integer, Cursor> cursors = new HashMap<>();
    client.subscribe(
        output,
        ConsumerSettings.named("demo"),
        (partition, offered) ->
            cursors.merge(partition, offered, (stored, _) -> stored.claim(offered.epoch())),
        batch -> {
          cursors.put(
              batch.partition(), requireNonNull(cursors.get(batch.partition())).advance(batch));
          batch.emits().forEach(emit -> log.add(emit.value()));
        });
  }

  private void streamTrips(TripStream stream, DockslipClient client, LocalCluster cluster)
      throws InterruptedException {
    printProgress("Streaming %,d events of %,d shipments".formatted(eventCount, TRIP_COUNT));
    int tickCount = stream.getTickCount();
    int killTick = tickCount * 2 / 5;
    submitTicks(stream, 0, killTick);

    int partition = client.getPlacement().findPartition(trips.getFirst().shipmentId()).id();
    LocalNode leader = cluster.getNode(client.getAdmin().findLeaderId(partition).join());
    // One more tick, so that the node dies with events and calls in flight.
    stream.submitTick(killTick);
    leader.kill();
    printProgress(
        "Killed node %d (SIGKILL to process %d), the leader of partition %d"
            .formatted(leader.getId(), leader.getPid(), partition));
    int restartTick = tickCount * 4 / 5;
    submitTicks(stream, killTick + 1, restartTick);

    leader.start();
    printProgress("Restarted node " + leader.getId());
    submitTicks(stream, restartTick, tickCount);
  }

  private void submitTicks(TripStream stream, int firstTick, int endTick)
      throws InterruptedException {
    for (int tick = firstTick; tick < endTick; tick++) {
      stream.submitTick(tick);
      Thread.sleep(TICK_DURATION);
      if ((tick + 1) % TICKS_PER_PROGRESS_LINE == 0) {
        printProgress(
            "  %,6d events acknowledged, %,6d emits consumed"
                .formatted(stream.getAnsweredCount(), shipmentUpdates.size() + hubUpdates.size()));
      }
    }
  }

  /** Returns the first audit in which everything matches, or the last one before the timeout. */
  private List<Comparison> auditUntilSettled(DockslipClient client, Set<String> delayedShipmentIds)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + SETTLE_TIMEOUT.toNanos();
    while (true) {
      List<Comparison> comparisons =
          new Audit(
                  trips,
                  delayedShipmentIds,
                  readShipments(client),
                  List.copyOf(shipmentUpdates),
                  List.copyOf(hubUpdates),
                  readAttempts())
              .compareAll();
      if (comparisons.stream().allMatch(comparison -> comparison.summarize().matches())
          || System.nanoTime() - deadlineNanos > 0) {
        return comparisons;
      }
      Thread.sleep(SETTLE_POLL_INTERVAL);
    }
  }

  private Map<String, Shipment> readShipments(DockslipClient client) {
    Map<String, CompletableFuture<Optional<Shipment>>> reads = new TreeMap<>();
    for (Trip trip : trips) {
      reads.put(
          trip.shipmentId(),
          client
              .getStateReader()
              .readValue(FreightApplication.SHIPMENTS, trip.shipmentId(), Shipment.STATE));
    }
    Map<String, Shipment> shipments = new TreeMap<>();
    reads.forEach(
        (shipmentId, read) ->
            read.join().ifPresent(shipment -> shipments.put(shipmentId, shipment)));
    return shipments;
  }

  private List<Attempt> readAttempts() throws IOException {
    List<Attempt> attempts = new ArrayList<>();
    for (ServiceName service : ServiceName.values()) {
      AttemptLog.forEachAttempt(directory.getServiceLogDirectory(), service, attempts::add);
    }
    return attempts;
  }

  private void printProgress(String message) {
    output.printf(Locale.ROOT, "%5.1f s  %s%n", (System.nanoTime() - startNanos) / 1e9, message);
  }
}
