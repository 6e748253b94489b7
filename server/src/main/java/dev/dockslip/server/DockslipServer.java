package dev.dockslip.server;

import com.sun.management.OperatingSystemMXBean;
import dev.dockslip.api.Application;
import dev.dockslip.archive.Archive;
import dev.dockslip.archive.store.ObjectStore;
import dev.dockslip.archive.upload.NodeArchive;
import dev.dockslip.archive.upload.UploadEnvironment;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.netty.BufferBudget;
import dev.dockslip.client.netty.NettyEventLoop;
import dev.dockslip.client.netty.NettyNetwork;
import dev.dockslip.engine.GracefulShutdown;
import dev.dockslip.engine.Node;
import dev.dockslip.engine.NodeEnvironment;
import dev.dockslip.engine.archive.LogArchive;
import dev.dockslip.engine.call.ServiceBindings;
import dev.dockslip.engine.trace.InvocationTracer;
import dev.dockslip.protocol.message.Crash;
import dev.dockslip.protocol.message.Shortage;
import dev.dockslip.server.api.HttpApi;
import dev.dockslip.server.calls.ThreadedServiceTransport;
import dev.dockslip.server.config.ArchiveSettings;
import dev.dockslip.server.config.ConfigurationException;
import dev.dockslip.server.config.ListenAddresses;
import dev.dockslip.server.config.ServerConfiguration;
import dev.dockslip.server.containment.RunningInputs;
import dev.dockslip.server.deployment.JarStore;
import dev.dockslip.server.http.HttpServer;
import dev.dockslip.server.logging.AsyncStandardError;
import dev.dockslip.server.metrics.NodeMetrics;
import dev.dockslip.server.scheduling.ThreadedWorkerScheduler;
import dev.dockslip.server.security.NodeSecurity;
import dev.dockslip.server.startup.WarmUp;
import dev.dockslip.server.tracing.SpanExport;
import dev.dockslip.storage.log.LogStore;
import dev.dockslip.storage.log.WriteAheadLog;
import dev.dockslip.storage.state.RocksDbStateStore;
import dev.dockslip.storage.state.StateStoreException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One running node. {@code dockslip server} starts one, and so can any application:
 *
 * {@snippet :
 * ServerConfiguration configuration = ServerConfiguration.load(file);
 * DockslipServer.bootstrap(configuration); // only once, when the cluster is created
 * DockslipServer server = DockslipServer.start(configuration, application);
 * }
 *
 * <p>A failed disk or a broken invariant halts the JVM with status {@value #FATAL_EXIT_STATUS},
 * because a node that continued could acknowledge what it has not stored. Its threads are daemons.
 */
public final class DockslipServer implements AutoCloseable {
  /** The exit status after a fatal error. */
  public static final int FATAL_EXIT_STATUS = 70;

  private static final Logger LOGGER = LoggerFactory.getLogger(DockslipServer.class);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(2);

  /** Also the time in which clients learn of the last handover. */
  private static final Duration HANDOVER_POLL_INTERVAL = Duration.ofMillis(100);

  private static final Duration LOAD_POLL_INTERVAL = Duration.ofMillis(10);
  private static final int LOG_THREAD_COUNT = 2;
  private static final int ARCHIVE_THREAD_COUNT = 8;
  private static final int ARCHIVE_ROW_THREAD_COUNT = 2;
  private static final int HEAP_BYTES_PER_CLIENT_BUFFER_BYTE = 16;

  /** The entries of a journal page are read in parallel, mostly waiting for the disk. */
  private static final int SCAN_THREAD_COUNT = 32;

  private final ServerConfiguration configuration;
  private final InstantSource wallClock;
  private final DataDirectory dataDirectory;
  private final NettyEventLoop eventLoop = new NettyEventLoop("node", this::haltAfterFatalError);

  /** The actions that release what has been started, most recent first. */
  private final Deque<AutoCloseable> closeActions = new ArrayDeque<>(List.of(eventLoop));

  private final ReadinessSampler readiness = new ReadinessSampler(eventLoop);
  private final ShortageSampler shortageSampler;
  private final NodeMetrics metrics;
  private final CompletableFuture<Void> shutdownStart = new CompletableFuture<>();

  private volatile Supplier<@Nullable Application> applicationSupplier = () -> null;
  private @Nullable DeletedDataPurge purge;
  private volatile RunningInputs runningInputs = RunningInputs.DISABLED;
  private volatile boolean isClosing;
  private volatile boolean isWarm;
  private volatile boolean isCertificateExpired;

  /** Whether the node can still commit, as it does during the handover of a shutdown. */
  private volatile boolean isNodeOpen;

  private DockslipServer(ServerConfiguration configuration, InstantSource wallClock) {
    this.wallClock = wallClock;
    this.configuration = configuration;
    dataDirectory = new DataDirectory(configuration);
    shortageSampler = new ShortageSampler(configuration, eventLoop);
    metrics =
        new NodeMetrics(
            this::isReady, () -> shortageSampler.getShortages().contains(Shortage.DISK_SPACE));
  }

  /**
   * Makes the empty data directory that of a founding member. Do this once on every node of a new
   * cluster, and never to replace a lost disk: the node would vote without its earlier promises.
   *
   * @throws ConfigurationException if the directory already holds a node's data
   */
  public static void bootstrap(ServerConfiguration configuration) throws IOException {
    new DataDirectory(configuration).bootstrap();
  }

  /**
   * Marks the data directory of a stopped node as a copy, after a restore that leaves no trace in
   * it. Its replicas then vote only after they have caught up, or after a recovery.
   *
   * @throws ConfigurationException if the directory's log is empty or corrupt
   */
  public static void markRestored(ServerConfiguration configuration) throws IOException {
    new DataDirectory(configuration).markRestored();
  }

  /**
   * Starts a node, and returns once it listens. With an empty or damaged data directory, the node
   * copies its partitions from the other replicas before it votes.
   *
   * @throws ConfigurationException if the stored data belongs to another node or placement
   * @throws IOException if the data directory is in use or unreadable, or a port is taken
   */
  public static DockslipServer start(ServerConfiguration configuration, Application application)
      throws IOException {
    return start(configuration, application, InstantSource.system());
  }

  static DockslipServer start(
      ServerConfiguration configuration, Application application, InstantSource wallClock)
      throws IOException {
    new RestoreMarker(configuration.dataDirectory()).checkAbsent();
    configuration.checkArchiveRequirement(application);
    DockslipServer server = new DockslipServer(configuration, wallClock);
    try {
      server.startNode(application);
    } catch (IOException | RuntimeException exception) {
      server.close();
      throw exception;
    }
    return server;
  }

  /** Returns whether every partition of this node has a leader and the node has caught up. */
  public boolean isReady() {
    return !isClosing && isWarm && !isCertificateExpired && readiness.isReady();
  }

  /**
   * Hands over what the node leads, and stops it. Whatever it has acknowledged is already durable.
   */
  @Override
  public void close() {
    shutdownStart.complete(null);
    closeAfterExit();
  }

  /**
   * Like {@link #close}, after the application has called {@code exit}. That may have been the
   * candidate of a deployment, so its check is not passed on to another node.
   */
  public synchronized void closeAfterExit() {
    runningInputs.recordCause(RunningInputs.Cause.UNRELATED);
    isClosing = true;
    while (!closeActions.isEmpty()) {
      try {
        closeActions.pop().close();
      } catch (Exception exception) {
        LOGGER.warn("A step of the shutdown failed", exception);
      }
    }
  }

  private void startNode(Application application) throws IOException {
    CompletableFuture<?> warmUp = WarmUp.startFirstPass();
    closeActions.push(metrics);
    ListenAddresses addresses = configuration.listenAddresses();
    NodeSecurity security = NodeSecurity.load(configuration);
    metrics.addSecurity(security::getCertificateExpiryTime, security::hasReloadFailed);
    HttpApi httpApi =
        new HttpApi(
            configuration.nodeId(),
            () -> applicationSupplier.get(),
            this::isReady,
            metrics,
            security);
    closeActions.push(httpApi);
    HttpServer httpServer = httpApi.listen(addresses.http());
    closeActions.push(httpServer);
    NettyNetwork network = security.createPeerNetwork(eventLoop);
    NodeEnvironment environment = createEnvironment(application, network, httpApi::getConnection);
    Node node =
        callOnEventLoop(
            () -> {
              Node newNode =
                  new Node(
                      configuration.nodeId(),
                      configuration.placement(),
                      application,
                      configuration.nodeSettings(),
                      configuration.clusterSettings(),
                      environment);
              // The node has read the log's position, by which peers detect a rollback.
              dataDirectory.recordManifestMirror(environment.logStore());
              runningInputs.getPreviousCrash().ifPresent(crash -> reportCrash(newNode, crash));
              return newNode;
            });
    isNodeOpen = true;
    closeActions.push(() -> runOnEventLoop(() -> closeNode(node)));
    if (configuration.warmsUpHandlers()) {
      runOnEventLoop(node::enableHandlerWarmUp);
    }
    runOnEventLoop(node::start);
    // The elections and the replay do not wait for the warm-up, but the readiness does.
    var _ =
        warmUp.whenComplete(
            (_, failure) -> {
              if (failure != null) {
                LOGGER.warn("The warm-up on the built-in application failed", failure);
              }
              isWarm = true;
              WarmUp.startFurtherPasses(
                  () -> !isClosing && node.getMetrics().getLeaderSamples().isEmpty());
            });
    metrics.addNode(node, eventLoop);
    closeActions.push(network.listen(addresses.peer(), callOnEventLoop(node::getPeerListener)));
    // Clients would otherwise learn the key types of the configured version.
    while (callOnEventLoop(() -> node.getDeployments().isLoadingLocally())) {
      LockSupport.parkNanos(LOAD_POLL_INTERVAL.toNanos());
    }
    applicationSupplier = node::getApplication;
    closeActions.push(
        security
            .createClientNetwork(eventLoop)
            .listenForClients(
                addresses.client(),
                security.authorizeClients(callOnEventLoop(node::getClientListener), eventLoop),
                BufferBudget.ofHeapFraction(HEAP_BYTES_PER_CLIENT_BUFFER_BYTE)));
    security.startReloading(
        startThreadPool("security", 1),
        eventLoop,
        isExpired -> {
          isCertificateExpired = isExpired;
          node.getReplication().setCertificateExpired(isExpired);
        });
    // The client may need this node's listener and votes to unregister.
    closeActions.push(httpApi::closeClient);
    closeActions.push(httpServer);
    closeActions.push(() -> handOverLeadership(node));
    eventLoop.execute(() -> readiness.startSampling(node));
    new IdleCpuSampler(
            Path.of("/proc"),
            ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class)::getProcessCpuLoad)
        .startSampling(
            startThreadPool("idle-cpu", 1), eventLoop, node.getReplication()::addCpuSample);
    StallLogger stallLogger =
        new StallLogger(
            configuration.nodeId(),
            eventLoop,
            node.getReplication().getStallDetector()::sampleStalls,
            eventLoop::getNanoTime);
    closeActions.push(
        Thread.ofPlatform().name("stall-logger").daemon().start(stallLogger::pollUntilInterrupted)
            ::interrupt);
    DeletedDataPurge startedPurge = purge;
    if (startedPurge != null) {
      eventLoop.execute(() -> startedPurge.poll(node));
      closeActions.push(() -> runOnEventLoop(startedPurge::stop));
    }
    httpApi.connect(configuration.getMember().clientAddress());
    LOGGER.info(
        "Node {} of cluster {} listens for clients on {}, for peers on {} and for HTTP on {}",
        configuration.nodeId(),
        configuration.placement().clusterId(),
        addresses.client(),
        addresses.peer(),
        addresses.http());
  }

  private static void reportCrash(Node node, Crash crash) {
    LOGGER.warn(
        "The previous process of node {} {} while it ran {} inputs",
        crash.nodeId(),
        crash.isSelfInflicted() ? "exited or exhausted its heap" : "was killed or crashed",
        crash.inputs().size());
    node.reportCrash(crash);
  }

  private NodeEnvironment createEnvironment(
      Application application,
      NettyNetwork network,
      Supplier<CompletableFuture<DockslipClient>> client)
      throws IOException {
    WriteAheadLog log = openLog();
    runningInputs = dataDirectory.openRunningInputs(wallClock.millis());
    RocksDbStateStore stateStore = dataDirectory.openStateStore();
    // This thread ends after the store, whose closing aborts its work.
    Executor purgeExecutor = startThreadPool("purge", 1);
    closeActions.push(stateStore);
    Duration erasureDeadline = configuration.nodeSettings().erasureDeadline();
    if (erasureDeadline != null) {
      purge =
          callOnEventLoop(
              () ->
                  new DeletedDataPurge(
                      erasureDeadline, log, stateStore, eventLoop, purgeExecutor, wallClock));
    }
    metrics.addPurge(
        purge == null ? () -> 0 : purge::getLagSeconds,
        erasureDeadline == null ? Duration.ZERO : erasureDeadline);

    // Checkpoints take long, so they do not share the log's threads.
    Executor backgroundExecutor =
        startThreadPool("background", Math.max(2, configuration.workerThreadCount() / 2));
    ThreadedServiceTransport serviceTransport =
        new ThreadedServiceTransport(new ServiceBindings(application).listAll(), runningInputs);
    closeActions.push(serviceTransport);
    ThreadedWorkerScheduler scheduler =
        new ThreadedWorkerScheduler(
            configuration.workerThreadCount(),
            configuration.nodeSettings().handlerTimeout(),
            runningInputs,
            this::haltAfterFatalError);
    closeActions.push(
        () -> {
          if (!scheduler.stop(STOP_TIMEOUT)) {
            LOGGER.warn("A handler ignores interrupts and is still running");
          }
        });
    new DiskReserveKeeper(log, configuration, eventLoop, startThreadPool("disk-reserve", 1))
        .startPolling();
    shortageSampler.startSampling(startThreadPool("shortages", 1));
    metrics.addRowIndex(
        stateStore::estimateIndexBytes, configuration.stateSettings().rowIndexBytes());
    DiskUsageSampler diskUsageSampler =
        new DiskUsageSampler(configuration.dataDirectory(), configuration.minFreeDiskBytes());
    diskUsageSampler.startSampling(startThreadPool("disk-usage", 1), eventLoop);

    LongSupplier wallClockNanos =
        () -> ChronoUnit.NANOS.between(Instant.EPOCH, wallClock.instant());
    SpanExport spans = startSpanExport();
    return new NodeEnvironment(
        eventLoop,
        network,
        wallClockNanos,
        new SplittableRandom(new SecureRandom().nextLong()),
        log,
        stateStore,
        backgroundExecutor,
        startThreadPool("scan", SCAN_THREAD_COUNT),
        scheduler,
        spans == null ? serviceTransport : spans.traceAttempts(serviceTransport),
        new JarStore(
            configuration,
            application,
            serviceTransport,
            client,
            startThreadPool("jars", 1),
            shutdownStart),
        shortageSampler::getShortages,
        shortageSampler::getMaxRowBytes,
        diskUsageSampler::getDiskUsage,
        spans == null ? InvocationTracer.OFF : spans.createInvocationTracer(),
        openArchive(),
        this::haltAfterFatalError);
  }

  private @Nullable SpanExport startSpanExport() {
    if (configuration.tracing() == null) {
      return null;
    }
    SpanExport spans =
        new SpanExport(
            configuration.tracing(), configuration.placement().clusterId(), configuration.nodeId());
    closeActions.push(spans);
    return spans;
  }

  private @Nullable LogArchive openArchive() {
    ArchiveSettings settings = configuration.archive();
    if (settings == null) {
      return null;
    }
    ObjectStore store = settings.openStore();
    closeActions.push(store);
    return new NodeArchive(
        new Archive(store, configuration.placement().clusterId()),
        configuration.nodeId(),
        settings.uploads(),
        new UploadEnvironment(
            eventLoop,
            startThreadPool("archive", ARCHIVE_THREAD_COUNT),
            startThreadPool("archive-rows", ARCHIVE_ROW_THREAD_COUNT),
            startThreadPool("archive-journals", ARCHIVE_THREAD_COUNT),
            startThreadPool("archive-calls", UploadEnvironment.MAX_CALL_WRITE_COUNT),
            new SplittableRandom(new SecureRandom().nextLong())));
  }

  private WriteAheadLog openLog() throws IOException {
    WriteAheadLog log =
        dataDirectory.openLog(
            eventLoop,
            startThreadPool("log-sync", 1),
            startThreadPool("log", LOG_THREAD_COUNT),
            metrics::recordLogSync);
    closeActions.push(() -> runOnEventLoop(() -> closeLog(log)));
    runOnEventLoop(
        () -> {
          if (log.getCondition() != LogStore.Condition.INTACT) {
            LOGGER.warn(
                "The log in {} is {}, so this node copies its partitions from its peers before it votes. A new cluster needs 'dockslip bootstrap' on an empty directory first",
                configuration.dataDirectory(),
                log.getCondition());
          }
          dataDirectory.checkOrRecordPlacement(log);
        });
    return log;
  }

  /** The queue is unbounded because each user limits its own tasks, such as one per partition. */
  private Executor startThreadPool(String name, int threadCount) {
    ThreadFactory factory =
        Thread.ofPlatform()
            .name(name + "-", 0)
            .daemon()
            .uncaughtExceptionHandler((_, failure) -> haltAfterFatalError(failure))
            .factory();
    ExecutorService pool =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            factory,
            new ThreadPoolExecutor.DiscardPolicy());
    closeActions.push(
        () -> {
          pool.shutdown();
          if (!pool.awaitTermination(STOP_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)) {
            LOGGER.warn("A task of thread pool {} is still running", name);
          }
        });
    return pool;
  }

  private void handOverLeadership(Node node) throws InterruptedException {
    GracefulShutdown shutdown = node.getShutdown();
    runOnEventLoop(shutdown::start);
    do {
      Thread.sleep(HANDOVER_POLL_INTERVAL);
    } while (!callOnEventLoop(() -> shutdown.isComplete() || shutdown.hasTimedOut()));
    Thread.sleep(HANDOVER_POLL_INTERVAL);
  }

  private void closeNode(Node node) {
    node.close();
    isNodeOpen = false;
  }

  private void closeLog(WriteAheadLog log) {
    try {
      log.close();
    } catch (UncheckedIOException failure) {
      haltProcess(failure);
    }
  }

  private void runOnEventLoop(Runnable task) {
    var _ =
        callOnEventLoop(
            () -> {
              task.run();
              return true;
            });
  }

  private <T> T callOnEventLoop(Supplier<T> task) {
    try {
      return CompletableFuture.supplyAsync(task, eventLoop).join();
    } catch (CompletionException exception) {
      throw exception.getCause() instanceof RuntimeException cause ? cause : exception;
    }
  }

  private void haltAfterFatalError(Throwable failure) {
    // Tasks that outlive the node fail on closed resources. Only a disk failure still matters then.
    if (isClosing && !isNodeOpen && !(failure instanceof StateStoreException)) {
      LOGGER.debug("A task failed during the shutdown", failure);
    } else {
      haltProcess(failure);
    }
  }

  private void haltProcess(Throwable failure) {
    try {
      runningInputs.recordFailure(failure);
      LOGGER.error("Node {} stops after a fatal error", configuration.nodeId(), failure);
      AsyncStandardError.awaitDrained();
    } catch (OutOfMemoryError _) {
      AsyncStandardError.reportOutOfMemory();
      AsyncStandardError.awaitDrained();
    } finally {
      Runtime.getRuntime().halt(FATAL_EXIT_STATUS);
    }
  }
}
