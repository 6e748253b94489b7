package dev.dockslip.engine.processor;

import dev.dockslip.api.Application;
import dev.dockslip.api.Codec;
import dev.dockslip.api.KeyType;
import dev.dockslip.api.KeyedHandler;
import dev.dockslip.engine.NodeSettings;
import dev.dockslip.engine.call.PendingCall;
import dev.dockslip.engine.crash.CrashSuspects;
import dev.dockslip.engine.history.LogScan;
import dev.dockslip.engine.input.Session;
import dev.dockslip.engine.invocation.Execution;
import dev.dockslip.engine.invocation.InvocationEnvironment;
import dev.dockslip.engine.journal.Journal;
import dev.dockslip.engine.limit.EngineLimits;
import dev.dockslip.engine.limit.MemoryAccount;
import dev.dockslip.engine.limit.MemoryBudgets;
import dev.dockslip.engine.limit.MemoryUse;
import dev.dockslip.engine.limit.PartitionShortage;
import dev.dockslip.engine.message.OutboxReports;
import dev.dockslip.engine.metrics.EngineMetrics;
import dev.dockslip.engine.output.ConsumerGroups;
import dev.dockslip.engine.replication.ClockBounds;
import dev.dockslip.engine.scheduler.BackgroundBudget;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.Frame;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.storage.state.InMemoryStateStore;
import dev.dockslip.storage.state.RowCache;
import dev.dockslip.storage.state.RowReader;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** Hosts the successive leaders of one partition, in virtual time and without replication. */
public final class LeaderFixture {
  public final List<byte[]> proposals = new ArrayList<>();
  public final List<LogScan> prefetchedScans = new ArrayList<>();
  public final List<LogScan> startedScans = new ArrayList<>();
  public final EngineMetrics metrics = new EngineMetrics();
  public final BackgroundBudget backgroundBudget =
      new BackgroundBudget(/* workerThreadCount= */ 1, () -> 1, /* nowNanos= */ 0);
  final List<Runnable> loadCompletions = new ArrayList<>();
  public final List<Response> responses = new ArrayList<>();
  public final Map<MemoryUse, MemoryAccount> firstAccountsByUse = new EnumMap<>(MemoryUse.class);
  public Runnable loadListener = () -> {};
  boolean areRowsCold;
  public final CrashSuspects crashSuspects = new CrashSuspects();
  public long nowNanos;

  /** Makes the engine's own work take time. */
  public long nanosPerClockReading;

  public long leaderlessNanos;
  int partitionCount = 1;

  /** Changes the founding placement, for example by adding the child of a split. */
  public UnaryOperator<Placement> placementEditor = UnaryOperator.identity();

  public final RowCache rowCache = new RowCache(new InMemoryStateStore().openPartition(0));
  public Journal journal = createJournal(rowCache, 0);
  private int committedCount;

  public static Journal createJournal(RowCache rows, long appliedIndex) {
    return new Journal(
        rows, appliedIndex, EngineLimits.DEFAULT, createAccount(MemoryUse.UNCOMMITTED_ENTRIES));
  }

  private static MemoryAccount createAccount(MemoryUse use) {
    return new MemoryBudgets(NodeSettings.DEFAULT.maxBufferBytes()).openAccount(use);
  }

  public void submitEvent(
      PartitionProcessor leader, String key, String idempotencyKey, byte[] event) {
    leader.handleRequest(
        new Caller(new ClosedSession(), 1),
        new Request.SubmitEvent(0, "item", key, idempotencyKey, event, 0),
        nowNanos,
        event.length);
  }

  public void handleRequest(PartitionProcessor leader, Request.ToPartition request) {
    leader.handleRequest(new Caller(new ClosedSession(), 1), request, nowNanos, 1);
  }

  /** Runs one round, and commits its entry. */
  public void runRound(PartitionProcessor leader) {
    leader.beginRound(nowNanos, /* hasPermit= */ true);
    for (Execution run; (run = leader.startNextRun()) != null; ) {
      run.execute();
      leader.completeRun(run);
    }
    finishRound(leader);
  }

  public void runUntilIdle(PartitionProcessor leader) {
    do {
      runRound(leader);
    } while (leader.findReadyClass() != null);
  }

  public void requestJournal(PartitionProcessor leader, String key) {
    requestJournal(leader, key, new byte[0], 100);
  }

  public void requestJournal(PartitionProcessor leader, String key, byte[] pageToken, int limit) {
    leader.handleRequest(
        new Caller(new ClosedSession(), 1),
        new Request.ReadJournal(0, "item", key, pageToken, limit, false),
        nowNanos,
        1);
  }

  public void finishRound(PartitionProcessor leader) {
    leader.proposeEntry();
    while (committedCount < proposals.size()) {
      leader.onEntryCommitted(++committedCount);
    }
  }

  public Placement createPlacement() {
    return placementEditor.apply(
        Placement.createUniform(
            new UUID(1, 1),
            List.of(new Placement.Member(1, "node:1", "node:2")),
            partitionCount,
            1));
  }

  /** Creates a leader that reads the header from the rows. */
  public PartitionProcessor createSuccessor(KeyedHandler<byte[]> handler) {
    journal = createJournal(rowCache, committedCount);
    return createLeader(handler);
  }

  public PartitionProcessor createLeader(KeyedHandler<byte[]> handler) {
    return createLeader(
        Application.builder().addKeyType(new KeyType<>("item", Codec.bytes()), handler).build());
  }

  public PartitionProcessor createLeader(Application application) {
    Placement placement = createPlacement();
    Host host = new Host();
    return new PartitionProcessor(
        0,
        placement,
        NodeSettings.DEFAULT,
        new InvocationEnvironment(placement.clusterId(), application, host),
        host,
        journal);
  }

  /** Creates the context for testing one part of a leader. */
  public LeaderContext createContext() {
    Placement placement = createPlacement();
    Host host = new Host();
    Application application =
        Application.builder()
            .addKeyType(new KeyType<>("item", Codec.bytes()), (_, _) -> {})
            .build();
    return new LeaderContext(
        0,
        placement,
        NodeSettings.DEFAULT,
        new InvocationEnvironment(placement.clusterId(), application, host),
        host,
        journal,
        new LeaderClock(host, journal.getHeader()));
  }

  private static final class ClosedSession implements Session {
    @Override
    public void sendFrame(byte[] frame) {}

    @Override
    public boolean isOpen() {
      return false;
    }

    @Override
    public boolean isPeer() {
      return false;
    }
  }

  /** Records proposals, and drops every other effect. */
  private final class Host implements LeaderHost, InvocationEnvironment.PreviewSink {
    private final OutboxReports outboxReports = new OutboxReports(/* nodeId= */ 1, (_, _) -> {});

    @Override
    public OutboxReports getOutboxReports() {
      return outboxReports;
    }

    @Override
    public long findConfirmationAge() {
      return 0;
    }

    @Override
    public CrashSuspects getCrashSuspects() {
      return crashSuspects;
    }

    @Override
    public Placement getPlacement() {
      return createPlacement();
    }

    @Override
    public int getRecoveryId() {
      return 0;
    }

    @Override
    public long getTerm() {
      return 1;
    }

    @Override
    public void setCallsSuspended(boolean areSuspended) {}

    @Override
    public boolean areCallsSuspended() {
      return false;
    }

    @Override
    public void propose(Supplier<byte[]> commandSupplier) {
      byte[] command = commandSupplier.get();
      proposals.add(command);
    }

    @Override
    public Runnable prepareResponse(Caller caller, Response response) {
      return () -> responses.add(response);
    }

    @Override
    public MemoryAccount getResponseMemory() {
      return createAccount(MemoryUse.UNSENT_RESPONSES);
    }

    @Override
    public MemoryAccount openAccount(MemoryUse use) {
      MemoryAccount account = createAccount(use);
      firstAccountsByUse.putIfAbsent(use, account);
      return account;
    }

    @Override
    public void scanLog(Caller caller, LogScan scan) {
      startedScans.add(scan);
    }

    @Override
    public void prefetchLog(LogScan scan) {
      prefetchedScans.add(scan);
    }

    @Override
    public void sendToNode(int nodeId, Frame frame) {}

    @Override
    public void submitCall(PendingCall call) {}

    @Override
    public void post(Runnable task) {}

    @Override
    public RowReader getSynchronizedRows() {
      return journal;
    }

    @Override
    public long getNanoTime() {
      nowNanos += nanosPerClockReading;
      return nowNanos;
    }

    @Override
    public PartitionShortage getShortage() {
      return null;
    }

    @Override
    public EngineMetrics getMetrics() {
      return metrics;
    }

    @Override
    public BackgroundBudget getBackgroundBudget() {
      return backgroundBudget;
    }

    @Override
    public boolean isLeading() {
      return true;
    }

    @Override
    public boolean hasLease() {
      return true;
    }

    @Override
    public long getLeaderlessNanos() {
      return leaderlessNanos;
    }

    @Override
    public boolean loadRows(List<byte[]> keys, long maxBytes, Runnable completion) {
      loadListener.run();
      return !areRowsCold || !loadCompletions.add(completion);
    }

    @Override
    public long getRowBytesPerLeader() {
      return Long.MAX_VALUE;
    }

    @Override
    public ConsumerGroups getConsumerGroups() {
      return new ConsumerGroups();
    }

    @Override
    public ClockBounds getClockBounds() {
      return new ClockBounds(TimeUnit.DAYS.toNanos(20_000), TimeUnit.DAYS.toNanos(20_000));
    }

    @Override
    public boolean isWatched(String output) {
      return false;
    }

    @Override
    public void publishPreview(Response.Preview preview) {}
  }
}
