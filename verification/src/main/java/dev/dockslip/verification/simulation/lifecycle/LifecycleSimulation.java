package dev.dockslip.verification.simulation.lifecycle;

import static dev.dockslip.verification.simulation.lifecycle.LifecycleApplication.KEY_TYPES;
import static dev.dockslip.verification.simulation.lifecycle.LifecycleApplication.LEGACY;
import static dev.dockslip.verification.simulation.lifecycle.LifecycleApplication.PROFILE;
import static dev.dockslip.verification.simulation.lifecycle.LifecycleApplication.SESSION;
import static java.util.Objects.requireNonNull;

import dev.dockslip.archive.Archive;
import dev.dockslip.archive.ArchiveStream;
import dev.dockslip.archive.SegmentRange;
import dev.dockslip.archive.restore.RestorePlan;
import dev.dockslip.client.ClientSettings;
import dev.dockslip.client.ConsumerSettings;
import dev.dockslip.client.Cursor;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.KeyQuery;
import dev.dockslip.engine.spi.AttemptResult;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.verification.simulation.application.KeyId;
import dev.dockslip.verification.simulation.checker.Violation;
import dev.dockslip.verification.simulation.fault.Deployments;
import dev.dockslip.verification.simulation.fault.FaultInjector;
import dev.dockslip.verification.simulation.fault.FaultType;
import dev.dockslip.verification.simulation.kernel.ClusterConfiguration;
import dev.dockslip.verification.simulation.kernel.SimulatedArchive;
import dev.dockslip.verification.simulation.kernel.SimulatedClient;
import dev.dockslip.verification.simulation.kernel.SimulatedCluster;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import dev.dockslip.verification.simulation.kernel.SimulatedObjectStore;
import dev.dockslip.verification.simulation.kernel.Simulator;
import dev.dockslip.verification.simulation.restore.RestoreOperator;
import dev.dockslip.verification.simulation.restore.RunWaiter;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * One seeded run of erasures, deletions, broadcasts, expiry and listings, in three phases with
 * faults, deployments and splits. The second phase purges a key type, and the third brings it back.
 * One phase may end with a restore.
 */
public final class LifecycleSimulation {
  private static final List<List<String>> KEY_TYPES_BY_PHASE =
      List.of(KEY_TYPES, List.of(PROFILE, SESSION), KEY_TYPES);
  private static final ClientSettings CLIENT_SETTINGS =
      ClientSettings.DEFAULTS.withRequestTimeout(Duration.ofSeconds(5));
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  /** The consumer starts last, so the partitions keep all emits. */
  private static final long MAX_BACKLOG_BYTES = 1 << 30;

  private static final List<FaultType> FAULT_TYPES =
      List.of(
          FaultType.CONNECTION_RESET,
          FaultType.CONNECTION_STALL,
          FaultType.PARTITION,
          FaultType.PEER_ISOLATION,
          FaultType.ONE_WAY_PARTITION,
          FaultType.KILL,
          FaultType.POWER_LOSS,
          FaultType.POWER_LOSS_OF_ALL_NODES,
          FaultType.PAUSE,
          FaultType.DISK_STALL,
          FaultType.EMPTY_DISK,
          FaultType.CLOCK_JUMP,
          FaultType.LEADERSHIP_TRANSFER,
          FaultType.GRACEFUL_RESTART,
          FaultType.DEPLOYMENT);

  private final Simulator simulator;
  private final boolean hasSplits;
  private final SimulatedObjectStore store;
  private final LifecycleHistory history;
  private final RunWaiter waiter;
  private final List<FaultType> faultTypes;
  private final int keyCountPerType;
  private SimulatedCluster cluster;

  public LifecycleSimulation(
      Simulator simulator, ClusterConfiguration configuration, boolean hasSplits) {
    this.simulator = simulator;
    this.hasSplits = hasSplits;
    history = new LifecycleHistory(simulator);
    waiter = new RunWaiter(simulator);
    faultTypes = FAULT_TYPES.stream().filter(_ -> simulator.drawChance(0.4)).toList();
    keyCountPerType = simulator.drawElement(List.of(2, 6, 16));
    Duration erasureDeadline = Duration.ofSeconds(simulator.drawElement(List.of(20, 86_400)));
    SimulatedArchive archive = SimulatedArchive.createEmpty(simulator);
    store = archive.store();
    cluster =
        new SimulatedCluster(
            simulator,
            configuration.withNodeSettings(
                configuration
                    .nodeSettings()
                    .withMaxBacklogBytes(MAX_BACKLOG_BYTES)
                    .withErasureDeadline(erasureDeadline)),
            createDeployments(KEY_TYPES).getFirstApplication(),
            (_, _, request, _, callback) ->
                simulator.schedule(
                    simulator.drawNanos(1, 1_000),
                    () -> callback.accept(new AttemptResult.Definite(0, request))),
            archive.withErasureDeadline(erasureDeadline));
  }

  /** Runs the simulation, and returns its violations. */
  public List<Violation> runPhases() {
    simulator.trace("simulation", () -> "key lifecycles in " + cluster.getConfiguration());
    int restorePhase = simulator.getRandom().nextInt(KEY_TYPES_BY_PHASE.size() + 1);
    try {
      for (int phase = 0; phase < KEY_TYPES_BY_PHASE.size(); phase++) {
        runPhase(KEY_TYPES_BY_PHASE.get(phase), phase == restorePhase);
      }
      checkDrainedCluster();
    } catch (TimeoutException | IOException failure) {
      history.addViolation(
          LifecycleCheck.LIFECYCLE_COMPLETES,
          "%s, with %s incomplete%s"
              .formatted(
                  failure.getMessage(), listIncompleteOperations(), cluster.describeNodes()));
    }
    return simulator.getFatalErrors().isEmpty()
        ? history.getViolations()
        : List.of(
            new Violation(
                LifecycleCheck.LIFECYCLE_COMPLETES.checkerName,
                simulator.getFatalErrors().getFirst()));
  }

  private void runPhase(List<String> keyTypes, boolean hasRestore)
      throws TimeoutException, IOException {
    Deployments deployments = createDeployments(keyTypes);
    for (SimulatedNode node : cluster.getNodes()) {
      node.setApplication(deployments.getFirstApplication());
      node.kill();
      node.start();
    }
    if (hasRestore) {
      waitUntilArchived();
    }
    long startNanos = simulator.getNowNanos();
    LifecycleWriter writer = startWriter(keyTypes);
    LifecycleReader reader = startReader(keyTypes);
    writer.startLoad();
    reader.startLoad();
    if (!keyTypes.contains(LEGACY)) {
      writer.schedulePurge(LEGACY);
    }
    runFaults(deployments);
    writer.stopLoad();
    reader.stop();
    if (hasRestore) {
      writer.stop();
      restoreCluster(deployments, startNanos);
      writer = startWriter(keyTypes);
    }
    waiter.waitUntil("all operations are complete", () -> listIncompleteOperations().isEmpty());
    writer.stop();
  }

  private void runFaults(Deployments deployments) {
    FaultInjector faults =
        new FaultInjector(
            cluster,
            List.of(LifecycleWriter.HOST, LifecycleReader.HOST),
            _ -> deployments.startRollout(cluster),
            faultTypes,
            /* meanIntervalMillis= */ 1_000);
    faults.start();
    if (hasSplits) {
      faults.startSplits();
    }
    simulator.runFor(Duration.ofNanos(simulator.drawNanos(3_000, 7_000)));
    faults.heal();
  }

  /**
   * Restores the latest point, or a time after {@code earliestNanos}, with all erasures archived.
   */
  private void restoreCluster(Deployments deployments, long earliestNanos)
      throws TimeoutException, IOException {
    long rewindNanos = simulator.getRandom().nextLong(simulator.getNowNanos() - earliestNanos);
    Instant time = Instant.EPOCH.plusNanos(simulator.getEpochNanos() - rewindNanos);
    waitUntilArchived();
    cluster.getNodes().forEach(SimulatedNode::destroy);
    RestoreOperator operator = new RestoreOperator(simulator, store);
    Archive archive = new Archive(store, cluster.getPlacement().clusterId());
    RestorePlan plan =
        operator.createPlan(archive, simulator.drawChance(0.75) && !hasGap(archive) ? time : null);
    simulator.trace("simulation", () -> "restore at " + plan.getCompleteTime());
    simulator.incrementCounter("lifecycle.restores");
    history.recordRestore(Simulator.toSimulationNanos(plan.getCompleteTime().toEpochMilli()));
    int nodeCount = simulator.drawElement(List.of(1, 3, 4));
    cluster = cluster.createSuccessor(nodeCount, Math.min(3, nodeCount));
    for (SimulatedNode node : cluster.getNodes()) {
      node.setApplication(deployments.getFirstApplication());
      operator.restoreNode(node, plan.timelineId());
      node.start();
    }
    SimulatedClient process = new SimulatedClient(cluster, "operator");
    var admin = connectClient(process, ClientSettings.DEFAULTS).getAdmin();
    var _ =
        waiter.awaitResult(
            "calls are enabled",
            admin.getLossReport().thenCompose(admin::enableCalls).thenApply(_ -> true));
    process.kill();
  }

  /** A restore to an earlier time cannot repeat the erasures in a gap. */
  private boolean hasGap(Archive archive) throws IOException {
    for (ArchiveStream stream : archive.listStreams(archive.findLastTimelineId())) {
      List<SegmentRange> ranges = stream.listAllSegments().reversed();
      long lastIndex = ranges.isEmpty() ? 0 : ranges.getFirst().lastIndex();
      for (SegmentRange range : ranges) {
        if (range.previousIndex() > lastIndex) {
          simulator.incrementCounter("lifecycle.archive_gaps");
          return true;
        }
        lastIndex = range.lastIndex();
      }
    }
    return false;
  }

  private void checkDrainedCluster() throws TimeoutException {
    var _ = startWriter(KEY_TYPES);
    SimulatedClient process = new SimulatedClient(cluster, "consumer");
    DockslipClient client = connectClient(process, ClientSettings.DEFAULTS);
    Map<KeyId, List<String>> emitsByKey = new HashMap<>();
    subscribeToEvents(process, client, emitsByKey);
    waitForPartitions(client, "the backlog is empty", status -> status.backlogBytes() == 0);
    listKeys(KEY_TYPES)
        .forEach(key -> history.checkEmits(key, emitsByKey.getOrDefault(key, List.of())));
    var reader = new LifecycleReader(simulator, process, client, history, listKeys(KEY_TYPES));
    for (String keyType : List.of(PROFILE, LEGACY)) {
      var _ = waiter.awaitResult(keyType + " keys are listed", reader.checkDrainedKeys(keyType));
    }
    // A deadline counts from the latest of the clocks, which a fault moves by hours.
    if (!faultTypes.contains(FaultType.CLOCK_JUMP)) {
      checkExpiry(client);
    }
  }

  private void subscribeToEvents(
      SimulatedClient process, DockslipClient client, Map<KeyId, List<String>> emitsByKey) {
    Map<Integer, Cursor> cursors = new HashMap<>();
    var _ =
        client.subscribe(
            LifecycleApplication.EVENTS,
            ConsumerSettings.named(LifecycleApplication.SUBSCRIPTION)
                .withExecutor(process.getProcess()),
            (partition, offered) -> {
              cursors.put(
                  partition, cursors.getOrDefault(partition, offered).claim(offered.epoch()));
              return requireNonNull(cursors.get(partition));
            },
            batch -> {
              cursors.put(
                  batch.partition(), requireNonNull(cursors.get(batch.partition())).advance(batch));
              for (var emit : batch.emits()) {
                emitsByKey
                    .computeIfAbsent(new KeyId(emit.keyType(), emit.key()), _ -> new ArrayList<>())
                    .add(emit.value());
              }
            });
  }

  private void checkExpiry(DockslipClient client) throws TimeoutException {
    long deadlineNanos = waiter.computeDeadlineNanos();
    KeyQuery query = KeyQuery.of(SESSION);
    while (waiter.awaitResult("the keys are counted", client.getKeyReader().countKeys(query)) > 0) {
      if (simulator.getNowNanos() >= deadlineNanos) {
        history.addViolation(LifecycleCheck.IDLE_KEYS_EXPIRE, "keys of type session remain");
        return;
      }
      simulator.runFor(LifecycleApplication.IDLE_TIMEOUT);
    }
    simulator.incrementCounter("lifecycle.complete_expiries");
  }

  /** Waits until the archive has all that is committed now. */
  private void waitUntilArchived() throws TimeoutException {
    SimulatedClient process = new SimulatedClient(cluster, "operator");
    DockslipClient client = connectClient(process, ClientSettings.DEFAULTS);
    Duration maxLag = Duration.ofSeconds(2);
    simulator.runFor(maxLag);
    waitForPartitions(
        client,
        "the archive is current",
        status ->
            status.archive().problem().isEmpty()
                && status.archive().lagMillis() < maxLag.toMillis());
    process.kill();
  }

  private void waitForPartitions(
      DockslipClient client, String description, Predicate<Response.PartitionStatus> condition)
      throws TimeoutException {
    long deadlineNanos = waiter.computeDeadlineNanos();
    List<Placement.Partition> partitions;
    boolean isMet;
    do {
      waiter.checkDeadline(deadlineNanos, description);
      simulator.runFor(POLL_INTERVAL);
      partitions = client.getPlacement().partitions();
      isMet = true;
      for (Placement.Partition partition : partitions) {
        isMet &=
            condition.test(
                waiter.awaitResult(
                    description, client.getAdmin().getPartitionStatus(partition.id())));
      }
    } while (!isMet || hasFurtherPartitions(partitions.size()));
  }

  /** A client does not know the child of a split until its cutover. */
  private boolean hasFurtherPartitions(int knownCount) {
    return cluster.getNodes().stream()
        .flatMap(node -> node.findPlacement().stream())
        .anyMatch(placement -> placement.partitions().size() > knownCount);
  }

  private LifecycleWriter startWriter(List<String> keyTypes) throws TimeoutException {
    SimulatedClient process = new SimulatedClient(cluster, LifecycleWriter.HOST);
    return new LifecycleWriter(
        simulator, process, connectClient(process, CLIENT_SETTINGS), history, listKeys(keyTypes));
  }

  private LifecycleReader startReader(List<String> keyTypes) throws TimeoutException {
    SimulatedClient process = new SimulatedClient(cluster, LifecycleReader.HOST);
    return new LifecycleReader(
        simulator, process, connectClient(process, CLIENT_SETTINGS), history, listKeys(keyTypes));
  }

  private DockslipClient connectClient(SimulatedClient process, ClientSettings settings)
      throws TimeoutException {
    waiter.waitUntil(
        "all nodes are ready",
        () -> cluster.getNodes().stream().allMatch(node -> node.isReady() && !node.isRecovering()));
    CompletableFuture<DockslipClient> connection = new CompletableFuture<>();
    process.connect(settings, connection::complete);
    return waiter.awaitResult("the client is connected", connection);
  }

  private List<Operation> listIncompleteOperations() {
    return history.getOperations().stream().filter(operation -> !operation.isComplete()).toList();
  }

  /** The types share their keys' names, and therefore their hashes. */
  private List<KeyId> listKeys(List<String> keyTypes) {
    return keyTypes.stream()
        .flatMap(
            keyType ->
                IntStream.range(0, keyCountPerType)
                    .mapToObj(index -> new KeyId(keyType, "k" + index)))
        .toList();
  }

  private static Deployments createDeployments(List<String> keyTypes) {
    return new Deployments(_ -> LifecycleApplication.createApplication(keyTypes));
  }
}
