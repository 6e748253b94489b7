package dev.dockslip.verification.simulation.kernel;

import static java.util.Objects.requireNonNull;

import dev.dockslip.api.Application;
import dev.dockslip.archive.Archive;
import dev.dockslip.archive.restore.NodeRestore;
import dev.dockslip.archive.restore.RestorePlan;
import dev.dockslip.engine.Node;
import dev.dockslip.engine.NodeEnvironment;
import dev.dockslip.engine.control.ClusterSettings;
import dev.dockslip.engine.metrics.EngineMetrics;
import dev.dockslip.engine.replication.CpuSample;
import dev.dockslip.engine.replication.LogTrust;
import dev.dockslip.engine.replication.PartitionStatus;
import dev.dockslip.engine.replication.ReplicationHost;
import dev.dockslip.engine.replication.StallDetector;
import dev.dockslip.protocol.FormatVersions;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.FrameCodec;
import dev.dockslip.protocol.message.Shortage;
import dev.dockslip.raft.Timeouts;
import dev.dockslip.storage.log.LogStore;
import dev.dockslip.storage.log.WriteAheadLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One machine: its storage, its wall clock and the production node that runs on it, if any. */
public final class SimulatedNode {
  private static final double MIN_DISK_LATENCY_MILLIS = 0.02;

  /** Small, so that a restore writes several checkpoints. */
  private static final long RESTORE_DIRTY_BYTES = 16 << 10;

  private final SimulatedApplicationStore applicationStore = new SimulatedApplicationStore();
  private final SimulatedCluster cluster;
  private final Simulator simulator;
  private final Placement.Member member;

  /** The addresses on which the node listens, which differ from those of a duplicated member. */
  private final Placement.Member listener;

  private NodeStorage storage;
  private @Nullable SimulatedProcess process;
  private @Nullable Node node;
  private int startCount;
  private boolean isDestroyed;
  private long maxStoppedPlacementVersion;
  private Application application;
  private @Nullable SimulatedArchive archive;
  private int maxFormatVersion = FormatVersions.MAX;
  private long clockOffsetNanos;
  private long maxRowBytes = Long.MAX_VALUE;
  private boolean warmsUpHandlers;
  private int cpuSampleGeneration;
  private long diskDelayNanos;
  private long diskStalledUntilNanos;
  private long extraSyncCount;
  private @Nullable SyncTimer syncTimer;
  private SimulatedWorkerScheduler.Costs workerCosts = SimulatedWorkerScheduler.Costs.NONE;
  private long stateStoreStalledUntilNanos;
  private long stateStoreDelayNanos;
  private long stateReadsStalledUntilNanos;
  private final Set<Shortage> shortages = EnumSet.noneOf(Shortage.class);
  private Predicate<Throwable> expectedFailure = _ -> false;

  SimulatedNode(SimulatedCluster cluster, Placement.Member member) {
    this(cluster, member, member);
  }

  SimulatedNode(SimulatedCluster cluster, Placement.Member member, Placement.Member listener) {
    this.listener = listener;
    this.cluster = cluster;
    application = cluster.getApplication();
    archive = cluster.getArchive();
    this.simulator = cluster.getSimulator();
    this.member = member;
    this.storage = NodeStorage.createEmpty(simulator);
  }

  /** Marks the empty storage as that of a founding member. */
  public void bootstrap() {
    updateLog(
        log -> {
          LogTrust.bootstrap(log, member.id(), cluster.getPlacement());
          return true;
        });
  }

  /** Runs {@code mark-restored} on the storage of this node, which must be down. */
  public void markRestored() {
    updateLog(
        log -> {
          LogTrust.markRestored(
              log, member.id(), cluster.getPlacement().clusterId(), getWallClockTime());

          return true;
        });
  }

  /** Runs {@code restore --plan} on new, empty storage. */
  public void restoreStorage(long planId) throws IOException {
    replaceStorage(NodeStorage.createEmpty(simulator));
    Archive source =
        new Archive(requireNonNull(archive).store(), cluster.getPlacement().clusterId());
    NodeRestore restore =
        new NodeRestore(
            RestorePlan.load(source, planId),
            source,
            source,
            member.id(),
            cluster.getPlacement(),
            maxFormatVersion);
    restore.restoreRows(storage.stateStore(), Runnable::run, Runnable::run, RESTORE_DIRTY_BYTES);
    updateLog(
        log -> {
          restore.writeLog(log);
          return true;
        });
  }

  /** Cuts the power for good: no later {@link #start}, as by a pending fault, has an effect. */
  public void destroy() {
    losePower();
    isDestroyed = true;
  }

  /** Starts a process on the current storage, unless one is running. */
  public void start() {
    if (process == null && !isDestroyed) {
      simulator.trace(getHost(), () -> "starts");
      SimulatedProcess newProcess = new SimulatedProcess(simulator, getHost(), this::handleError);
      process = newProcess;
      startCount++;
      newProcess.runTask(() -> startNode(newProcess));
    }
  }

  /** Kills the process. Its unsynced writes stay in the page cache, and peers see resets. */
  public void kill() {
    stopProcess(/* isPowerLoss= */ false);
    storage.logDisk().crashProcess();
  }

  /** Cuts the power. Unsynced writes are lost or torn, and peers see silence. */
  public void losePower() {
    stopProcess(/* isPowerLoss= */ true);
    storage.logDisk().losePower();
  }

  /** Pauses the process, if there is one. */
  public void pause() {
    if (process != null) {
      process.pause();
    }
  }

  /** Resumes the process, if it is paused. */
  public void resume() {
    if (process != null) {
      process.resume();
    }
  }

  /** Delays every disk operation that starts within {@code durationNanos} until their end. */
  public void stallDisk(long durationNanos) {
    diskStalledUntilNanos = simulator.getNowNanos() + durationNanos;
  }

  /** Adds {@code delayNanos} to every later disk operation. */
  public void setDiskDelay(long delayNanos) {
    diskDelayNanos = delayNanos;
  }

  /** Lets the log report a completed fsync, although its write is still delayed. */
  public void reportSyncProgress() {
    extraSyncCount++;
  }

  /** Like {@link #setDiskDelay}, but delays only checkpoints and the steps of snapshots. */
  public void setStateStoreDelay(long delayNanos) {
    stateStoreDelayNanos = delayNanos;
  }

  /** Like {@link #stallDisk}, but delays only checkpoints and the steps of snapshots. */
  public void stallStateStore(long durationNanos) {
    stateStoreStalledUntilNanos = simulator.getNowNanos() + durationNanos;
  }

  /** Like {@link #stallDisk}, but delays only the reads of the scan threads. */
  public void stallStateReads(long durationNanos) {
    stateReadsStalledUntilNanos = simulator.getNowNanos() + durationNanos;
  }

  /**
   * Lets the current process stop on a matching error, which is otherwise a fatal error of the run.
   */
  public void expectFailure(Predicate<Throwable> matcher) {
    expectedFailure = matcher;
  }

  /** Sets the application that the node runs from its next start on. */
  public void setApplication(Application newApplication) {
    application = newApplication;
  }

  /** Models another release, from the node's next start on. */
  public void setMaxFormatVersion(int version) {
    maxFormatVersion = version;
  }

  /** Sets the archive that the node uses from its next start on, or none. */
  public void setArchive(@Nullable SimulatedArchive newArchive) {
    archive = newArchive;
  }

  /** See {@link NodeEnvironment#maxRowBytes}. */
  public void setMaxRowBytes(long byteCount) {
    maxRowBytes = byteCount;
  }

  public void setWorkerCosts(SimulatedWorkerScheduler.Costs costs) {
    workerCosts = costs;
  }

  public void setDiskSpaceLow(boolean isLow) {
    setShortage(Shortage.DISK_SPACE, isLow);
  }

  public void setShortage(Shortage shortage, boolean isPresent) {
    if (isPresent) {
      shortages.add(shortage);
    } else {
      shortages.remove(shortage);
    }
  }

  /** Makes the wall clock jump to the true time plus {@code offsetNanos}. */
  public void setClockOffset(long offsetNanos) {
    clockOffsetNanos = offsetNanos;
  }

  public SimulatedApplicationStore getApplicationStore() {
    return applicationStore;
  }

  public NodeStorage getStorage() {
    return storage;
  }

  /** Cuts the power and exchanges the storage. The node stays down until {@link #start}. */
  public void replaceStorage(NodeStorage newStorage) {
    losePower();
    storage = newStorage;
  }

  public int getId() {
    return member.id();
  }

  public String getHost() {
    return listener.peerAddress().substring(0, listener.peerAddress().lastIndexOf(':'));
  }

  public String getClientAddress() {
    return member.clientAddress();
  }

  public int getStartCount() {
    return startCount;
  }

  public boolean isRunning() {
    return node != null;
  }

  /** Returns whether the node runs, votes in all its partitions and knows their leaders. */
  public boolean isReady() {
    return node != null && node.isReady();
  }

  /** Returns whether the node runs, and knows that it is no member any more. */
  public boolean isRemoved() {
    return node != null && node.getReplication().getPlacement().isRemoved(getId());
  }

  /** Returns whether the node runs, and has a replica that recovers from a loss of data. */
  public boolean isRecovering() {
    return node != null && node.getReplication().isRecovering();
  }

  /** Returns the placement that the running node has seen last. */
  public Optional<Placement> findPlacement() {
    return Optional.ofNullable(node).map(running -> running.getReplication().getPlacement());
  }

  /** Returns whether an earlier process of this node had a newer placement than it has now. */
  public boolean hasPlacementRegressed() {
    return getPlacementVersion() < maxStoppedPlacementVersion;
  }

  /** Returns the status of each replica, or nothing if the node is down. */
  public List<PartitionStatus> getStatus() {
    return node == null ? List.of() : node.getReplication().getStatus();
  }

  /** Describes what the replicas wait for, or returns nothing if the node is down. */
  public List<String> listWaitReasons() {
    return node == null ? List.of() : node.getReplication().listWaitReasons();
  }

  /** Returns the term in which this node believes it leads {@code partition}, or 0. */
  public long getLeadingTerm(int partition) {
    return getStatus().stream()
        .filter(status -> status.partition() == partition && status.leaderId() == getId())
        .mapToLong(PartitionStatus::term)
        .findAny()
        .orElse(0);
  }

  /** Returns the term of this node's lease of {@code partition}, or 0. A paused node has none. */
  public long getLeaseTerm(int partition) {
    return node == null || requireNonNull(process).isPaused()
        ? 0
        : node.getReplication().getLeaseTerm(partition);
  }

  public boolean isReportingOutboxes() {
    return node != null && node.getOutboxReports().isReporting();
  }

  /** Returns whether the running process takes no partitions, because it is slow or saturated. */
  public boolean isHeldAsSlow() {
    return requireNonNull(node).getReplication().getRemainingHoldNanos() > 0;
  }

  /**
   * Returns whether a write to the log has taken 100 ms or more, and ended within {@code duration}.
   */
  public boolean hasSlowSyncWithin(Duration duration) {
    return syncTimer != null && syncTimer.hasSlowSyncWithin(duration);
  }

  /** Returns the metrics of the running process. */
  public EngineMetrics getMetrics() {
    return requireNonNull(node).getMetrics();
  }

  /** Makes the running process take {@code sample} at each tick, instead of an earlier one. */
  public void repeatCpuSample(CpuSample sample) {
    repeatCpuSample(sample, ++cpuSampleGeneration);
  }

  private void repeatCpuSample(CpuSample sample, int generation) {
    if (generation == cpuSampleGeneration) {
      requireNonNull(node).getReplication().addCpuSample(sample);
      requireNonNull(process).schedule(Timeouts.TICK, () -> repeatCpuSample(sample, generation));
    }
  }

  /** Makes this process, and every later one, warm up its handlers until it leads. */
  public void enableHandlerWarmUp() {
    warmsUpHandlers = true;
    requireNonNull(node).enableHandlerWarmUp();
  }

  /** Starts a graceful stop of the process, if there is one. */
  public void startHandover() {
    if (process != null && node != null) {
      process.execute(node.getShutdown()::start);
    }
  }

  /** Tells the running process that its certificate has expired. */
  public void expireCertificate() {
    ReplicationHost host = requireNonNull(node).getReplication();
    requireNonNull(process).execute(() -> host.setCertificateExpired(true));
  }

  /** See {@link StallDetector#sampleStalls}. */
  public List<String> sampleStalls() {
    return requireNonNull(node).getReplication().getStallDetector().sampleStalls();
  }

  /** Returns whether a real node would now exit, after {@link #startHandover}. */
  public boolean isShutdownComplete() {
    return isRunning() && requireNonNull(node).getShutdown().isComplete();
  }

  public boolean hasShutdownTimedOut() {
    return isRunning() && requireNonNull(node).getShutdown().hasTimedOut();
  }

  /** Asks this node to hand {@code partition} over to {@code target}, if it is the leader. */
  public void transferLeadership(int partition, SimulatedNode target) {
    if (process != null && node != null) {
      ReplicationHost host = node.getReplication();
      process.execute(() -> host.transferLeadership(partition, target.getId()));
    }
  }

  private Instant getWallClockTime() {
    return Instant.EPOCH.plusNanos(simulator.getEpochNanos() + clockOffsetNanos);
  }

  private <T> T updateLog(Function<LogStore, T> update) {
    Queue<Runnable> tasks = new ArrayDeque<>();
    try (WriteAheadLog log = openLog(tasks::add, tasks::add, tasks::add)) {
      log.setListener(new BootstrapListener());
      T result = update.apply(log);
      log.flush();
      while (!tasks.isEmpty()) {
        tasks.remove().run();
      }
      return result;
    }
  }

  private void startNode(SimulatedProcess process) {
    ClusterConfiguration configuration = cluster.getConfiguration();
    SimulatedNetwork network = cluster.getNetwork();
    Executor diskExecutor = process.createThreadPool(this::drawDiskLatencyNanos);
    WriteAheadLog log = openLog(process, diskExecutor, diskExecutor);
    simulator.incrementCounter("disk.opened_" + log.getCondition().name().toLowerCase(Locale.ROOT));
    syncTimer = new SyncTimer(simulator);
    NodeEnvironment environment =
        new NodeEnvironment(
            process,
            network.attachProcess(process),
            () -> simulator.getEpochNanos() + clockOffsetNanos,
            simulator.getRandom().split(),
            new SyncProgressLogStore(log, () -> extraSyncCount, syncTimer),
            new ObservedStateStore(
                storage.stateStore(), simulator, configuration.snapshotChunkBytes()),
            process.createThreadPool(this::drawStateStoreLatencyNanos),
            task -> runStateRead(process, task),
            new SimulatedWorkerScheduler(
                simulator,
                process,
                configuration.workerSettings(),
                () -> workerCosts,
                storage.logDisk()::getWrittenDataBytes,
                (run, partition) -> cluster.notifyHandlerRun(this, run, partition),
                cluster::notifyAbandonedRun),
            (service, callId, request, traceContext, callback) ->
                cluster
                    .getServices()
                    .send(
                        service,
                        callId,
                        request,
                        traceContext,
                        new ProcessReceiver(process, callback)),
            applicationStore,
            () -> EnumSet.copyOf(shortages),
            () -> maxRowBytes,
            archive == null
                ? null
                : archive.createNodeArchive(
                    cluster.getPlacement().clusterId(),
                    getId(),
                    process,
                    simulator.getRandom().split()),
            this::handleError);
    Placement founding = cluster.getPlacement();
    boolean isFounder = founding.members().contains(member);
    List<String> seeds =
        isFounder
            ? List.of()
            : founding.members().stream().map(Placement.Member::peerAddress).toList();
    ClusterSettings clusterSettings = configuration.clusterSettings();
    Node newNode =
        new Node(
            member.id(),
            isFounder ? founding : Placement.createEmpty(founding.clusterId(), List.of(member)),
            application,
            configuration.nodeSettings(),
            new ClusterSettings(
                seeds,
                clusterSettings.deadNodeTimeout(),
                clusterSettings.rebalanceDelay(),
                maxFormatVersion,
                clusterSettings.splits()),
            environment);
    node = newNode;
    if (warmsUpHandlers) {
      newNode.enableHandlerWarmUp();
    }
    newNode.start();
    network.listen(
        listener.peerAddress(),
        process,
        newNode.getPeerListener(),
        ReplicationHost::formatPeerFrame);
    network.listen(
        listener.clientAddress(),
        process,
        newNode.getClientListener(),
        frame -> FrameCodec.decode(frame).toString());
  }

  private WriteAheadLog openLog(
      Executor eventLoop, Executor syncExecutor, Executor backgroundExecutor) {
    try {
      return WriteAheadLog.open(
          storage.logDisk().open(),
          cluster.getConfiguration().logSettings(),
          eventLoop,
          syncExecutor,
          backgroundExecutor);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private long drawDiskLatencyNanos() {
    return Math.max(0, diskStalledUntilNanos - simulator.getNowNanos())
        + diskDelayNanos
        + simulator.drawNanos(
            MIN_DISK_LATENCY_MILLIS, cluster.getConfiguration().maxDiskLatencyMillis());
  }

  private long drawStateStoreLatencyNanos() {
    return Math.max(0, stateStoreStalledUntilNanos - simulator.getNowNanos())
        + stateStoreDelayNanos
        + drawDiskLatencyNanos();
  }

  /** A stalled task counts as a blocked read, although its reads run only at its end. */
  private void runStateRead(SimulatedProcess process, Runnable task) {
    long stallNanos = Math.max(0, stateReadsStalledUntilNanos - simulator.getNowNanos());
    if (stallNanos > 0) {
      simulator.schedule(stallNanos, storage.stateStore().getReadTracker().startRead()::finishRead);
    }
    process.schedule(stallNanos + drawDiskLatencyNanos(), task);
  }

  private void handleError(Throwable error) {
    if (expectedFailure.test(error)) {
      simulator.incrementCounter("node.stops_on_expected_error");
      simulator.trace(getHost(), () -> "stops: " + error);
    } else {
      simulator.reportFatalError(getHost(), error);
    }
    kill();
  }

  private long getPlacementVersion() {
    return findPlacement().map(Placement::version).orElse(0L);
  }

  private void stopProcess(boolean isPowerLoss) {
    if (process != null) {
      simulator.trace(getHost(), () -> isPowerLoss ? "loses power" : "is killed");
      cluster.getNetwork().killProcess(process, isPowerLoss);
      maxStoppedPlacementVersion = Math.max(maxStoppedPlacementVersion, getPlacementVersion());
      process = null;
      node = null;
      expectedFailure = _ -> false;
    }
  }

  private static final class BootstrapListener implements LogStore.Listener {
    @Override
    public void onDurable(long position) {}

    @Override
    public void onCheckpointNeeded(int partition, long index) {}

    @Override
    public void onFailure(Throwable cause) {
      throw new IllegalStateException("the bootstrap of an empty disk failed", cause);
    }
  }
}
