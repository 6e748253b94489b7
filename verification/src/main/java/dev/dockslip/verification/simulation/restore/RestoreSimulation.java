package dev.dockslip.verification.simulation.restore;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dockslip.archive.Archive;
import dev.dockslip.archive.ArchiveException;
import dev.dockslip.archive.restore.PartitionPlan;
import dev.dockslip.archive.restore.RestorePlan;
import dev.dockslip.client.ClientSettings;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.engine.NodeSettings;
import dev.dockslip.engine.archive.ArchivedEntry;
import dev.dockslip.engine.spi.AttemptResult;
import dev.dockslip.engine.split.ImportProgress;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.JournalRecord;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.verification.simulation.checker.Violation;
import dev.dockslip.verification.simulation.fault.FaultInjector;
import dev.dockslip.verification.simulation.fault.FaultType;
import dev.dockslip.verification.simulation.kernel.ClusterConfiguration;
import dev.dockslip.verification.simulation.kernel.NodeStorage;
import dev.dockslip.verification.simulation.kernel.SimulatedArchive;
import dev.dockslip.verification.simulation.kernel.SimulatedClient;
import dev.dockslip.verification.simulation.kernel.SimulatedCluster;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import dev.dockslip.verification.simulation.kernel.SimulatedObjectStore;
import dev.dockslip.verification.simulation.kernel.Simulator;
import dev.dockslip.verification.simulation.recovery.SimulatedOperator;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * One seeded run that repeatedly destroys all nodes under load and faults, and restores the cluster
 * onto another number of nodes.
 */
public final class RestoreSimulation {
  /** The checker name of a restore that fails, or whose cluster does not finish its work. */
  private static final String RESTORE_COMPLETES = "RestoreCompletes";

  private static final int RESTORE_COUNT = 3;
  private static final int JOURNAL_PAGE_SIZE = 10;
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);
  private static final List<String> PRODUCER_NAMES = List.of("left", "right");
  private static final List<FaultType> FAULT_TYPES =
      List.of(
          FaultType.CONNECTION_RESET,
          FaultType.PARTITION,
          FaultType.PEER_ISOLATION,
          FaultType.KILL,
          FaultType.POWER_LOSS,
          FaultType.POWER_LOSS_OF_ALL_NODES,
          FaultType.PAUSE,
          FaultType.DISK_STALL,
          FaultType.EMPTY_DISK,
          FaultType.CLOCK_JUMP,
          FaultType.LEADERSHIP_TRANSFER,
          FaultType.GRACEFUL_RESTART,
          FaultType.SERVICE_OUTAGE);

  private final Simulator simulator;
  private final SimulatedObjectStore store;
  private final RestoreHistory history = new RestoreHistory();
  private final RestoreOperator operator;
  private final RunWaiter waiter;
  private final List<SourceProducer> producers;
  private final boolean hasSplits;
  private SimulatedCluster cluster;

  public RestoreSimulation(
      Simulator simulator, ClusterConfiguration configuration, boolean hasSplits) {
    this.hasSplits = hasSplits;
    this.simulator = simulator;
    SimulatedArchive archive = SimulatedArchive.createEmpty(simulator);
    store = archive.store();
    store.setMaxLatencyMillis(simulator.drawElement(List.of(5.0, 50.0, 500.0)));
    operator = new RestoreOperator(simulator, store);
    waiter = new RunWaiter(simulator);
    producers =
        PRODUCER_NAMES.stream().map(name -> new SourceProducer(name, simulator, history)).toList();
    // A short handler timeout would pause keys, which nobody resumes in this run.
    cluster =
        new SimulatedCluster(
            simulator,
            configuration.withNodeSettings(NodeSettings.DEFAULT),
            RestoreApplication.createApplication(),
            (service, callId, request, _, callback) -> {
              history.recordCall(
                  service.name(), new String(request, UTF_8), callId, hasRecord(callId), getTime());
              simulator.schedule(
                  simulator.drawNanos(1, 100),
                  () -> callback.accept(new AttemptResult.Definite(0, request)));
            },
            archive);
  }

  /** Runs the simulation, and returns its violations. */
  public List<Violation> runRestores() {
    simulator.trace("simulation", () -> "restores of " + cluster.getConfiguration());
    try {
      for (int count = 0; count < RESTORE_COUNT && history.getViolations().isEmpty(); count++) {
        waitUntilArchived();
        Instant startTime = getTime();
        runLoadUntilDisaster(startTime);
        RestorePlan plan =
            restoreCluster(simulator.drawChance(0.25) ? drawTimeAfter(startTime) : null);
        if (simulator.drawChance(0.25)) {
          // The second disaster precedes the first backup of the new timeline, or follows it
          // closely.
          simulator.runFor(Duration.ofNanos(simulator.drawNanos(300, 4_000)));
          destroyNodes();
          plan = restoreCluster(/* time= */ null);
        }
        resumeAndCheck(plan);
        if (cluster.getNodes().size() == 3 && simulator.drawChance(0.5)) {
          recoverUntilDisaster();
          resumeAndCheck(restoreCluster(/* time= */ null));
        }
      }
    } catch (TimeoutException | IOException failure) {
      history.addViolation(RESTORE_COMPLETES, failure.getMessage() + cluster.describeNodes());
    }
    return simulator.getFatalErrors().isEmpty()
        ? history.getViolations()
        : List.of(new Violation(RESTORE_COMPLETES, simulator.getFatalErrors().getFirst()));
  }

  private void waitUntilArchived() throws TimeoutException {
    DockslipClient client = connectClient();
    for (Placement.Partition partition : client.getPlacement().partitions()) {
      long deadlineNanos = waiter.computeDeadlineNanos();
      Response.ArchiveStatus status;
      do {
        waiter.checkDeadline(deadlineNanos, "partition " + partition.id() + " is archived");
        simulator.runFor(POLL_INTERVAL);
        status =
            waiter
                .awaitResult(
                    "the status is read", client.getAdmin().getPartitionStatus(partition.id()))
                .archive();
      } while (!status.problem().isEmpty() || status.lagMillis() > POLL_INTERVAL.toMillis());
    }
  }

  private void runLoadUntilDisaster(Instant startTime) throws ArchiveException {
    producers.forEach(producer -> producer.setGrowing(true));
    producers.forEach(producer -> producer.start(cluster));
    FaultInjector faults =
        new FaultInjector(
            cluster,
            PRODUCER_NAMES,
            _ -> startStoreFault(),
            FAULT_TYPES.stream().filter(_ -> simulator.drawChance(0.4)).toList(),
            /* meanIntervalMillis= */ 1_000);
    faults.start();
    if (hasSplits) {
      faults.startSplits();
    }
    simulator.runFor(Duration.ofNanos(simulator.drawNanos(1_500, 4_000)));
    if (simulator.drawChance(0.3)) {
      operator.expireObjects(openArchive(), startTime);
    }
    simulator.runFor(Duration.ofNanos(simulator.drawNanos(1_500, 4_000)));
    // Healing starts the nodes that are down, but no time passes before they are destroyed.
    faults.heal();
    producers.forEach(SourceProducer::stop);
    producers.forEach(producer -> producer.setGrowing(false));
    destroyNodes();
  }

  /** Loses a majority, and then all nodes while the recovered timeline uploads its old entries. */
  private void recoverUntilDisaster() throws TimeoutException, IOException {
    waitUntilArchived();
    for (SimulatedNode node : cluster.getNodes().subList(0, 2)) {
      node.replaceStorage(NodeStorage.createEmpty(simulator));
      node.start();
    }
    long deadlineNanos = waiter.computeDeadlineNanos();
    Response.RecoveryPlan plan;
    do {
      waiter.checkDeadline(deadlineNanos, "the recovery is applied");
      simulator.runFor(POLL_INTERVAL);
      plan = new SimulatedOperator(cluster).recover();
      if (!plan.applied() && isBehindArchive(plan)) {
        simulator.incrementCounter("restore.survivors_behind_archive");
        destroyNodes();
        return;
      }
    } while (!plan.applied());
    waiter.waitUntil("the recovered timeline has segments", this::hasSegmentsOfLastTimeline);
    simulator.runFor(Duration.ofNanos(simulator.drawNanos(0.1, 1_000)));
    simulator.incrementCounter("restore.losses_after_recovery");
    destroyNodes();
  }

  /** The lost nodes can have uploaded an entry that the survivor lacks, which needs a restore. */
  private boolean isBehindArchive(Response.RecoveryPlan plan) throws IOException {
    for (Response.PartitionRecovery partition : plan.partitions()) {
      if (partition.newerArchiveTime() != 0) {
        ArchivedEntry last =
            openArchive().findLastEntry(openArchive().findLastTimelineId(), partition.partition());
        return last != null && last.index() > partition.lastIndex();
      }
    }
    return false;
  }

  private boolean hasSegmentsOfLastTimeline() {
    Placement placement = cluster.getNodes().getLast().findPlacement().orElseThrow();
    return placement.partitions().stream()
        .map(
            partition ->
                openArchive().getPartitionDirectory(placement.timelineId(), partition.id()))
        .allMatch(
            directory ->
                store.getObjects().tailMap(directory).keySet().stream()
                    .takeWhile(name -> name.startsWith(directory))
                    .anyMatch(name -> name.contains("/log/")));
  }

  private Runnable startStoreFault() {
    double probability = simulator.drawElement(List.of(0.1, 0.5, 1.0));
    store.setFailureProbability(probability);
    return () -> store.setFailureProbability(0);
  }

  private void destroyNodes() {
    cluster.getNodes().forEach(SimulatedNode::destroy);
    simulator.runFor(Duration.ofNanos(simulator.drawNanos(100, 10_000)));
  }

  private RestorePlan restoreCluster(@Nullable Instant time) throws IOException {
    if (simulator.drawChance(0.3)) {
      operator.expireObjects(openArchive(), time == null ? getTime() : time);
    }
    RestorePlan plan = operator.createPlan(openArchive(), time);
    if (time != null && plan.source().id() != openArchive().findLastTimelineId()) {
      history.addViolation(
          RESTORE_COMPLETES, "the timeline that ran at %s is not chosen".formatted(time));
    }
    history.recordRestore(plan);
    simulator.incrementCounter(
        plan.isComplete() ? "restore.latest_points" : "restore.earlier_points");
    if (time == null
        && plan.partitions().stream().anyMatch(partition -> partition.omittedEntryCount() > 0)) {
      simulator.incrementCounter("restore.cuts_moved_back");
    }
    for (PartitionPlan partition : plan.partitions()) {
      ImportProgress progress = partition.point().summary().getImportProgress();
      if (progress.batchCount() > 0) {
        simulator.incrementCounter(
            progress.isActive() ? "restore.active_children" : "restore.inactive_children");
      }
    }
    int nodeCount = simulator.drawElement(List.of(1, 3, 4, 6));
    cluster = cluster.createSuccessor(nodeCount, Math.min(3, nodeCount));
    // One node may be left empty, and then copies its partitions from the others.
    int emptyNodeId = nodeCount > 1 && simulator.drawChance(0.2) ? 2 : 0;
    if (nodeCount > 1 && simulator.drawChance(0.3)) {
      Duration offset = Duration.ofHours(simulator.drawElement(List.of(-1, 1)));
      simulator.drawElement(cluster.getNodes()).setClockOffset(offset.toNanos());
      simulator.incrementCounter("restore.starts_with_wrong_clock");
    }
    for (SimulatedNode node : cluster.getNodes()) {
      if (node.getId() != emptyNodeId) {
        operator.restoreNode(node, plan.timelineId());
      }
      simulator.schedule(simulator.drawNanos(1, 300), node::start);
    }
    return plan;
  }

  private void resumeAndCheck(RestorePlan plan) throws TimeoutException {
    DockslipClient client = connectClient();
    simulator.runFor(POLL_INTERVAL);
    cluster.getNodes().forEach(node -> node.setClockOffset(0));
    if (plan.isComplete() && simulator.drawChance(0.5)) {
      // Only the texts wait for an operator.
      resendSources(client);
      checkSteps(client, /* isResent= */ true, plan);
    }
    history.recordCallsEnabled();
    var _ =
        waiter.awaitResult(
            "calls are enabled",
            client
                .getAdmin()
                .getLossReport()
                .thenCompose(client.getAdmin()::enableCalls)
                .thenApply(_ -> true));
    checkSteps(client, /* isResent= */ false, plan);
    resendSources(client);
    checkSteps(client, /* isResent= */ true, plan);
    checkJournal(client, simulator.drawElement(RestoreApplication.KEYS));
  }

  /**
   * The records from before the restore are only in the archive, whose requests now fail at times.
   */
  private void checkJournal(DockslipClient client, String key) throws TimeoutException {
    List<String> steps =
        waiter.awaitResult("key " + key + " is read", RestoreApplication.readSteps(client, key));
    List<JournalRecord> records = new ArrayList<>();
    store.setFailureProbability(0.02);
    Response.JournalPage page;
    byte[] token = new byte[0];
    do {
      page =
          waiter.awaitResult(
              "the journal of key " + key + " is read",
              client
                  .getJournalReader()
                  .readJournal(RestoreApplication.ACCOUNTS.name(), key, token, JOURNAL_PAGE_SIZE));
      records.addAll(page.records());
      token = page.nextPageToken();
    } while (token.length > 0);
    store.setFailureProbability(0);
    history.checkJournal(
        steps, RestoreApplication.listRecordedSteps(records.reversed()), page.truncated());
    simulator.incrementCounter(
        page.truncated() ? "restore.truncated_journals" : "restore.whole_journals");
  }

  private Archive openArchive() {
    return new Archive(store, cluster.getPlacement().clusterId());
  }

  private boolean hasRecord(String callId) {
    return store.getObjects().entrySet().stream()
        .filter(object -> object.getKey().contains("/calls/"))
        .anyMatch(object -> new String(object.getValue(), ISO_8859_1).contains(callId));
  }

  private void resumeKeysOfLostCalls(DockslipClient client) throws TimeoutException {
    var _ =
        waiter.awaitResult(
            "the keys of lost calls are resumed",
            SimulatedOperator.resumeKeysOfLostCalls(
                client.getAdmin(),
                pause -> {
                  simulator.incrementCounter("restore.keys_with_lost_calls");
                  history.recordResumedKey(pause.key(), pause.error());
                }));
  }

  private void resendSources(DockslipClient client) throws TimeoutException {
    resumeKeysOfLostCalls(client);
    producers.forEach(producer -> producer.start(cluster));
    waiter.waitUntil(
        "the sources are sent", () -> producers.stream().allMatch(SourceProducer::isDone));
  }

  private void checkSteps(DockslipClient client, boolean isResent, RestorePlan plan)
      throws TimeoutException {
    long deadlineNanos = waiter.computeDeadlineNanos();
    List<Violation> violations;
    do {
      resumeKeysOfLostCalls(client);
      simulator.runFor(POLL_INTERVAL);
      List<String> steps = new ArrayList<>();
      for (String key : RestoreApplication.KEYS) {
        steps.addAll(
            waiter.awaitResult(
                "key " + key + " is read", RestoreApplication.readSteps(client, key)));
      }
      violations =
          history.checkSteps(
              steps, producers.stream().map(SourceProducer::getEvents).toList(), isResent);
    } while (!violations.isEmpty() && simulator.getNowNanos() < deadlineNanos);
    violations.forEach(
        violation ->
            history.addViolation(
                violation.checker(),
                "%s, after the restore at %s"
                    .formatted(violation.description(), plan.getCompleteTime())));
  }

  private DockslipClient connectClient() throws TimeoutException {
    CompletableFuture<DockslipClient> connection = new CompletableFuture<>();
    new SimulatedClient(cluster, "operator").connect(ClientSettings.DEFAULTS, connection::complete);
    waiter.waitUntil(
        "all nodes are ready", () -> cluster.getNodes().stream().allMatch(SimulatedNode::isReady));
    return waiter.awaitResult("the client is connected", connection);
  }

  private Instant drawTimeAfter(Instant startTime) {
    return startTime.plusNanos(
        simulator.getRandom().nextLong(Duration.between(startTime, getTime()).toNanos()));
  }

  private Instant getTime() {
    return Instant.EPOCH.plusNanos(simulator.getEpochNanos());
  }
}
