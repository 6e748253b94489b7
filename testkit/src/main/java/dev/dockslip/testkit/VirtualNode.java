package dev.dockslip.testkit;

import dev.dockslip.api.Application;
import dev.dockslip.engine.NodeSettings;
import dev.dockslip.engine.call.CallScheduler;
import dev.dockslip.engine.call.PermitNetwork;
import dev.dockslip.engine.crash.CrashSuspects;
import dev.dockslip.engine.input.Session;
import dev.dockslip.engine.invocation.InvocationEnvironment;
import dev.dockslip.engine.limit.EngineLimits;
import dev.dockslip.engine.limit.MemoryBudgets;
import dev.dockslip.engine.message.OutboxReports;
import dev.dockslip.engine.message.OutboxRoute;
import dev.dockslip.engine.metrics.EngineMetrics;
import dev.dockslip.engine.partition.NodeServices;
import dev.dockslip.engine.partition.Partition;
import dev.dockslip.engine.processor.Caller;
import dev.dockslip.engine.replay.HandlerWarmUp;
import dev.dockslip.engine.replication.ClockBounds;
import dev.dockslip.engine.replication.SerialExecutor;
import dev.dockslip.engine.scheduler.AdmissionPermits;
import dev.dockslip.engine.scheduler.BackgroundBudget;
import dev.dockslip.engine.spi.AttemptResult;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.TraceContext;
import dev.dockslip.protocol.message.Frame;
import dev.dockslip.protocol.message.FrameCodec;
import dev.dockslip.protocol.message.PermitMessage;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.raft.Entry;
import dev.dockslip.storage.state.InMemoryStateStore;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The production engine of one partition, from its start to its crash. Messages between keys and
 * calls wait until nothing else can happen, so that a restart does not change their order.
 */
final class VirtualNode {
  static final int PARTITION = 0;
  static final int NODE_ID = 1;

  private static final long SOURCE_ID = 1;

  private static final Placement PLACEMENT =
      Placement.createUniform(
          new UUID(0, 1), List.of(new Placement.Member(NODE_ID, "test:1", "test:2")), 1, 1);

  /** A restart takes no time, so there is no outage that should lower the watermark. */
  static final NodeSettings SETTINGS = NodeSettings.DEFAULT.withTimerGracePeriod(Duration.ZERO);

  /** Ends each log entry at its first record, so that a crash can separate any two. */
  static final NodeSettings SINGLE_RECORD_SETTINGS =
      SETTINGS.withLimits(EngineLimits.DEFAULT.withFullEntryBytes(1));

  /** How often calls without a result are checked for the end of their backoff. */
  private static final long CALL_TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private record Attempt(
      Application.ServiceBinding service,
      String callId,
      byte[] request,
      Consumer<AttemptResult> callback) {}

  private record LocalSession(boolean isPeer, Consumer<Frame> receiver) implements Session {
    @Override
    public void sendFrame(byte[] frame) {
      receiver.accept(FrameCodec.decode(frame));
    }

    @Override
    public boolean isOpen() {
      return true;
    }
  }

  /** Grants every demand at once, so that a rate limit makes no test wait for virtual time. */
  private final class UnlimitedPermits implements PermitNetwork {
    @Override
    public List<Integer> listIssuerCandidates(String service) {
      return List.of(NODE_ID);
    }

    @Override
    public long getLeaseTerm(String service) {
      return replica.getTerm();
    }

    @Override
    public void sendMessage(int nodeId, PermitMessage message) {
      PermitMessage.Demand demand = (PermitMessage.Demand) message;
      PermitMessage grant =
          new PermitMessage.Grant(
              demand.service(), demand.isBacklog(), demand.permitCount(), demand.timestamp());
      process.execute(() -> callScheduler.handlePermitMessage(NODE_ID, grant));
    }
  }

  private final VirtualProcess process;
  private final MemoryReplica replica;
  private final FakeServices services;
  private final CallScheduler callScheduler;
  private final Partition partition;
  private final Queue<byte[]> messageBatches = new ArrayDeque<>();
  private final SortedMap<String, Queue<Attempt>> attemptsByService = new TreeMap<>();

  /** Recovers from {@code log}. */
  VirtualNode(
      Application application,
      List<Entry> log,
      VirtualProcess process,
      NodeSettings settings,
      FakeServices services,
      InvocationEnvironment.PreviewSink previews) {
    this.services = services;
    this.process = process;
    replica = new MemoryReplica(log);
    EngineMetrics metrics = new EngineMetrics();
    // Without input to delay, it needs no limit.
    BackgroundBudget backgroundBudget = BackgroundBudget.createUnlimited();
    callScheduler =
        new CallScheduler(
            application,
            new UnlimitedPermits(),
            process,
            this::queueAttempt,
            new SplittableRandom(0),
            backgroundBudget,
            settings.maxBufferBytes(),
            /* isDeliveringBacklog= */ () -> false);

    InvocationEnvironment invocations =
        new InvocationEnvironment(PLACEMENT.clusterId(), application, previews);
    partition =
        new Partition(
            PARTITION,
            replica,
            new NodeServices(
                NODE_ID,
                () -> PLACEMENT,
                settings,
                settings.maxDirtyBytes(),
                new MemoryBudgets(settings.maxBufferBytes()),
                process,
                new SerialExecutor(process, process.fatalErrorHandler()),
                new AtomicInteger(),
                backgroundBudget,
                new AdmissionPermits(/* permitCount= */ 1),
                new HandlerWarmUp(() -> null),
                CrashSuspects.NONE,
                new Semaphore(1),
                () -> invocations,
                callScheduler,
                callScheduler::submitCall,
                metrics,
                new OutboxReports(NODE_ID, (_, _) -> {}),
                (_, frame) -> messageBatches.add(frame),
                _ -> {},
                _ -> {}));
    partition.onStoreOpened(new InMemoryStateStore().openPartition(PARTITION));
    partition.onElected(replica.getTerm());
    partition.onClockUpdated(new ClockBounds(0, 0));
    partition.onCommitted(List.copyOf(log));
  }

  void sendRequest(Request.ToPartition request, Consumer<Response> receiver) {
    Session session =
        new LocalSession(/* isPeer= */ false, frame -> receiver.accept((Response) frame.message()));
    partition.handleRequest(new Caller(session, 1), request, 0);
  }

  /** Runs until the node is idle or has an entry to commit, and returns whether it has one. */
  boolean runUntilProposal() {
    while (process.runNextTask()
        || (!replica.hasProposal() && (deliverMessages() || answerAttempt()))) {}
    return replica.hasProposal();
  }

  /** Makes the oldest proposal durable. The engine finds out in its next step. */
  void commitProposal() {
    partition.onCommitted(List.of(replica.commitProposal()));
  }

  /**
   * Lets the node notice that the clock has advanced, while a source lags at {@code sourceTime}.
   */
  void tick(@Nullable Instant sourceTime) {
    partition.skipIdleTime(process.getNanoTime());
    // After a jump of the clock, only a new registration makes timers wait for the source's answer.
    sendRequest(
        new Request.RegisterClient(PARTITION, SOURCE_ID, /* isRegistered= */ false), _ -> {});
    if (sourceTime != null) {
      sendRequest(
          new Request.RegisterClient(PARTITION, SOURCE_ID, /* isRegistered= */ true),
          response -> reportSourceTime(response, sourceTime));
    }
    partition.tick(process.getNanoTime(), /* shortageDescription= */ null);
    callScheduler.tick();
  }

  /** Returns for how long the idle node has nothing to do. */
  long getIdleNanos() {
    return Math.min(
        partition.getIdleNanos(), callScheduler.hasCalls() ? CALL_TICK_NANOS : Long.MAX_VALUE);
  }

  private void reportSourceTime(Response response, Instant sourceTime) {
    if (response instanceof Response.InputQuery query) {
      long nowNanos = process.getNanoTime();
      sendRequest(
          new Request.ReportInputs(
              PARTITION,
              SOURCE_ID,
              query.queryNanos(),
              nowNanos,
              nowNanos,
              nowNanos,
              sourceTime.toEpochMilli(),
              List.of()),
          next -> reportSourceTime(next, sourceTime));
    }
  }

  private void queueAttempt(
      Application.ServiceBinding service,
      String callId,
      byte[] request,
      @Nullable TraceContext traceContext,
      Consumer<AttemptResult> callback) {
    attemptsByService
        .computeIfAbsent(service.name(), _ -> new ArrayDeque<>())
        .add(new Attempt(service, callId, request, callback));
  }

  private boolean answerAttempt() {
    for (Queue<Attempt> attempts : attemptsByService.values()) {
      Attempt attempt = attempts.poll();
      if (attempt != null) {
        attempt
            .callback()
            .accept(services.runAttempt(attempt.service(), attempt.callId(), attempt.request()));
        return true;
      }
    }
    return false;
  }

  private boolean deliverMessages() {
    byte[] bytes = messageBatches.poll();
    if (bytes == null) {
      return false;
    }
    Frame frame = FrameCodec.decode(bytes);
    Session session =
        new LocalSession(
            /* isPeer= */ true,
            answer ->
                partition.handleOutboxResponse(
                    OutboxRoute.fromRequestId(answer.requestId()),
                    NODE_ID,
                    (Response) answer.message()));
    partition.handleRequest(
        new Caller(session, frame.requestId()), (Request.Produce) frame.message(), bytes.length);
    return true;
  }
}
