package dev.dockslip.engine;

import static java.util.Objects.requireNonNull;

import dev.dockslip.api.Application;
import dev.dockslip.engine.archive.ArchiveBarrier;
import dev.dockslip.engine.archive.LogArchive;
import dev.dockslip.engine.call.ArchivedIntentGate;
import dev.dockslip.engine.call.CallRecordGate;
import dev.dockslip.engine.call.CallScheduler;
import dev.dockslip.engine.control.ClusterSettings;
import dev.dockslip.engine.control.ControlPlane;
import dev.dockslip.engine.crash.CrashReporter;
import dev.dockslip.engine.crash.CrashSuspects;
import dev.dockslip.engine.deployment.Deployments;
import dev.dockslip.engine.invocation.InvocationEnvironment;
import dev.dockslip.engine.journal.EntryChanges;
import dev.dockslip.engine.journal.PartitionHeader;
import dev.dockslip.engine.limit.MemoryBudgets;
import dev.dockslip.engine.message.OutboxReports;
import dev.dockslip.engine.metrics.EngineMetrics;
import dev.dockslip.engine.partition.NodeServices;
import dev.dockslip.engine.partition.Partition;
import dev.dockslip.engine.recovery.RecoveryCoordinator;
import dev.dockslip.engine.replay.HandlerWarmUp;
import dev.dockslip.engine.replication.HostListener;
import dev.dockslip.engine.replication.Replica;
import dev.dockslip.engine.replication.ReplicaListener;
import dev.dockslip.engine.replication.ReplicationHost;
import dev.dockslip.engine.replication.SerialExecutor;
import dev.dockslip.engine.scheduler.AdmissionPermits;
import dev.dockslip.engine.scheduler.BackgroundBudget;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.Crash;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.protocol.message.ServiceSample;
import dev.dockslip.protocol.transport.ConnectionListener;
import dev.dockslip.storage.state.RowReader;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * One member of a cluster. Every method is called on the environment's event loop.
 *
 * <p>An event passes from {@link ClientConnections} through {@link Partition} to its partition's
 * {@code PartitionProcessor}, which runs the handler and proposes the record. {@link
 * ReplicationHost} replicates it, and its commit releases the acknowledgement and the emits.
 */
public final class Node {
  /** Bounds the journal pages in progress, however many partitions the node leads. */
  private static final int MAX_SCAN_COUNT = 32;

  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final int nodeId;
  private final Placement configuredPlacement;
  private final String configuredVersion;
  private final NodeSettings settings;
  private final MemoryBudgets memoryBudgets;
  private final NodeApplication application;
  private final Deployments deployments;
  private final NodeEnvironment environment;
  private final ReplicationHost replication;
  private final ControlPlane controlPlane;
  private final RecoveryCoordinator recovery;
  private final CallScheduler callScheduler;
  private final ArchivedIntentGate archivedIntents;
  private final CallRecordGate callRecords;
  private final Previews previews;
  private final LocalPartitions partitions;
  private final ClientConnections clients;
  private final PeerMessages peers;
  private final ShortageReports shortages;
  private final OutboxReports outboxReports;
  private final CrashSuspects crashSuspects = new CrashSuspects();
  private final CrashReporter crashReporter;
  private final GracefulShutdown shutdown;
  private final SerialExecutor checkpointExecutor;
  private final EngineMetrics metrics = new EngineMetrics();

  private final AtomicInteger leaderCount = new AtomicInteger();
  private final BackgroundBudget backgroundBudget;
  private final AdmissionPermits admissionPermits;
  private final HandlerWarmUp handlerWarmUp;
  private final Semaphore scanPermits = new Semaphore(MAX_SCAN_COUNT);

  /** Whether this process has taken part in founding the cluster. */
  private boolean isClosed;

  /**
   * Creates a node that continues from the placement in its log, or else fetches one.
   *
   * @param configuredPlacement the founding placement or, for a node that joins later, an empty
   *     one; its members include this node
   */
  public Node(
      int nodeId,
      Placement configuredPlacement,
      Application configuredApplication,
      NodeSettings settings,
      ClusterSettings clusterSettings,
      NodeEnvironment environment) {
    this.nodeId = nodeId;
    this.configuredPlacement = configuredPlacement;
    configuredVersion = configuredApplication.version();
    this.settings = settings;
    this.environment = environment;
    memoryBudgets = new MemoryBudgets(settings.maxBufferBytes());
    replication =
        new ReplicationHost(
            nodeId,
            configuredPlacement,
            clusterSettings.seeds(),
            clusterSettings.maxFormatVersion(),
            new ReplicationHost.Environment(
                environment.eventLoop(),
                environment.network(),
                environment.wallClockNanos(),
                environment.random(),
                environment.logStore(),
                environment.stateStore(),
                memoryBudgets,
                environment.backgroundExecutor(),
                environment.archive(),
                environment.fatalErrorHandler()),
            new ReplicationListener());

    partitions = new LocalPartitions(nodeId, replication.getPlacement());
    controlPlane =
        new ControlPlane(
            requireNonNull(configuredPlacement.findMember(nodeId)),
            clusterSettings,
            environment,
            replication,
            this::listLedGroups);
    admissionPermits = new AdmissionPermits(environment.workerScheduler().getThreadCount());
    backgroundBudget =
        new BackgroundBudget(
            environment.workerScheduler().getThreadCount(),
            leaderCount::get,
            environment.eventLoop().getNanoTime());
    callScheduler =
        new CallScheduler(
            configuredApplication,
            new NodePermitNetwork(nodeId, partitions, replication),
            environment.eventLoop(),
            environment.serviceTransport(),
            environment.random(),
            backgroundBudget,
            settings.maxBufferBytes(),
            replication::isDeliveringBacklog);
    archivedIntents = createArchivedIntentGate();
    callRecords =
        new CallRecordGate(
            environment.archive(),
            environment.eventLoop(),
            partitions::getPlacement,
            archivedIntents::submitCall);
    shutdown = new GracefulShutdown(nodeId, replication, environment.eventLoop(), callScheduler);
    recovery = new RecoveryCoordinator(replication, environment);
    previews = new Previews(environment.eventLoop());
    shortages = new ShortageReports(nodeId, environment, replication::sendToNode);
    outboxReports = new OutboxReports(nodeId, replication::sendToNode);
    crashReporter =
        new CrashReporter(
            nodeId,
            crashSuspects,
            environment.logStore(),
            replication::sendToNode,
            TimeUnit.NANOSECONDS.toMillis(environment.wallClockNanos().getAsLong()),
            environment.eventLoop().getNanoTime());
    application =
        new NodeApplication(
            nodeId,
            configuredApplication,
            replication,
            partitions,
            callScheduler,
            previews,
            this::announceApplication);
    handlerWarmUp = new HandlerWarmUp(application::getInvocations);
    deployments =
        new Deployments(
            configuredApplication,
            environment.applicationStore(),
            application,
            environment.eventLoop());
    clients =
        new ClientConnections(
            nodeId,
            application::getLatest,
            deployments,
            partitions,
            controlPlane,
            recovery,
            callScheduler,
            previews,
            environment.eventLoop(),
            replication::sendToNode,
            environment.workerScheduler().getThreadCount());
    peers =
        new PeerMessages(
            replication,
            partitions,
            controlPlane,
            recovery,
            callScheduler,
            archivedIntents,
            environment.eventLoop(),
            shortages,
            outboxReports,
            crashReporter,
            shutdown,
            deployments);
    checkpointExecutor =
        new SerialExecutor(environment.backgroundExecutor(), environment.fatalErrorHandler());
  }

  /** Starts replication and recovery. */
  public void start() {
    replication.start();
    tick();
  }

  /** Reports the end of this node's previous process. Called before {@link #start}. */
  public void reportCrash(Crash crash) {
    var _ = crashSuspects.mergeCrash(crash, environment.eventLoop().getNanoTime());
  }

  /** Lets handlers run on this node before it leads; see {@link HandlerWarmUp}. */
  public void enableHandlerWarmUp() {
    handlerWarmUp.start(
        environment.workerScheduler(),
        TimeUnit.NANOSECONDS.toMillis(environment.wallClockNanos().getAsLong()));
  }

  /** Returns the listener for connections that clients open. */
  public ConnectionListener getClientListener() {
    return clients;
  }

  /** Returns the listener for connections that other nodes open. */
  public ConnectionListener getPeerListener() {
    return replication.getPeerListener();
  }

  /**
   * Returns whether every local replica votes and has a leader that serves, unless it is moving. A
   * removed node is never ready.
   */
  public boolean isReady() {
    return replication.isCaughtUp()
        && application.getInvocations() != null
        && partitions.areReady()
        && !partitions.getPlacement().isRemoved(nodeId);
  }

  /** Returns the replication layer, for its status and for leadership transfers. */
  public ReplicationHost getReplication() {
    return replication;
  }

  /** Returns the node's counters. Unlike the other methods, this one is thread-safe. */
  public EngineMetrics getMetrics() {
    return metrics;
  }

  public List<ServiceSample> sampleServices() {
    return callScheduler.sampleServices();
  }

  /** Returns the application that the node runs, or null while it lacks it. Thread-safe. */
  public @Nullable Application getApplication() {
    InvocationEnvironment invocations = application.getInvocations();
    return invocations == null ? null : invocations.application();
  }

  public OutboxReports getOutboxReports() {
    return outboxReports;
  }

  public Deployments getDeployments() {
    return deployments;
  }

  public GracefulShutdown getShutdown() {
    return shutdown;
  }

  /** Stops the node. The caller then stops its executors and closes the stores. */
  public void close() {
    isClosed = true;
    replication.close();
    partitions.close();
    clients.close();
  }

  private void tick() {
    if (isClosed) {
      return;
    }
    long nowNanos = environment.eventLoop().getNanoTime();
    shortages.tick(nowNanos, partitions.getPlacement());
    replication.setDiskSpaceLow(shortages.isDiskSpaceLow());
    replication.setDiskReserveExhausted(shortages.isDiskReserveExhausted());
    outboxReports.tick(nowNanos, partitions.getPlacement());
    partitions.tick(nowNanos, shortages, getMaxRowBytes());
    callRecords.tick(nowNanos);
    archivedIntents.tick(nowNanos, partitions.getPlacement());
    backgroundBudget.tick(nowNanos);
    replication.setInputDelayed(backgroundBudget.isMostInputDelayed());
    crashReporter.tick(nowNanos, partitions.getPlacement());
    callScheduler.tick();
    deployments.tick(nowNanos);
    if (environment.archive() != null) {
      environment
          .archive()
          .recordDeployment(partitions.getPlacement(), configuredVersion, nowNanos);
    }
    shutdown.tick(nowNanos, partitions.getPlacement());
    controlPlane.tick(nowNanos, shortages::findLowDiskIds);
    environment.eventLoop().schedule(TICK_NANOS, this::tick);
  }

  private void announceApplication() {
    clients.announceApplication();
  }

  private ArchivedIntentGate createArchivedIntentGate() {
    LogArchive archive = environment.archive();
    long nowNanos = environment.eventLoop().getNanoTime();
    return new ArchivedIntentGate(
        callScheduler,
        archive == null
            ? null
            : new ArchiveBarrier(
                archive,
                nodeId,
                replication::sendToNode,
                environment.random().nextLong(),
                nowNanos),
        nowNanos);
  }

  private long getMaxRowBytes() {
    return Math.min(settings.maxDirtyBytes(), environment.maxRowBytes().getAsLong());
  }

  private List<Response.GroupStatus> listLedGroups() {
    return replication.listLedGroups().stream().map(partitions::createGroupStatus).toList();
  }

  private NodeServices createServices(int partition) {
    return new NodeServices(
        nodeId,
        partitions.createPlacementSupplier(partition),
        settings,
        partitions.computeShare(getMaxRowBytes()),
        memoryBudgets,
        environment,
        checkpointExecutor,
        leaderCount,
        backgroundBudget,
        admissionPermits,
        handlerWarmUp,
        crashSuspects,
        scanPermits,
        application::getInvocations,
        callScheduler,
        callRecords::submitCall,
        metrics,
        outboxReports,
        replication::sendToNode,
        clients::notifyClients,
        this::finishSplits);
  }

  private void finishSplits(List<Integer> childIds) {
    Placement previous = partitions.getPlacement();
    partitions.finishSplits(childIds);
    clients.announceSplits(previous);
  }

  private final class ReplicationListener implements HostListener {
    @Override
    public ReplicaListener createStateMachine(int group, Replica replica) {
      if (group == Placement.CONTROL_GROUP_ID) {
        return controlPlane.createStateMachine(replica);
      }
      Partition partition = new Partition(group, replica, createServices(group));
      partitions.addPartition(group, partition);
      return partition;
    }

    @Override
    public void onReplicaClosed(int group) {
      partitions.removePartition(group);
    }

    @Override
    public void onPlacementChanged(Placement newPlacement) {
      controlPlane.onPlacementChanged(newPlacement);
      Placement previous = partitions.getPlacement();
      partitions.setPlacement(newPlacement.withAddressesOf(configuredPlacement));
      deployments.setDeployment(newPlacement.deployment());
      clients.announceSplits(previous);
      clients.notifyClients(new Response.PlacementChanged(newPlacement.version()));
    }

    @Override
    public long findChangeTime(byte[] command, boolean isChild) {
      return EntryChanges.findChangeTime(command, isChild);
    }

    @Override
    public long readCommandTime(byte[] command, boolean isChild) {
      return EntryChanges.readTime(command, isChild);
    }

    @Override
    public long readTime(RowReader rows, boolean isChild) {
      return PartitionHeader.load(rows).getStateTime(isChild);
    }

    @Override
    public void onNodeMessage(int senderId, byte[] message) {
      peers.handleMessage(senderId, message);
    }
  }
}
