package dev.dockslip.experiments;

import static dev.dockslip.benchmarks.workload.WorkloadApplication.PROGRESS;
import static dev.dockslip.benchmarks.workload.WorkloadApplication.SHIPMENTS;
import static dev.dockslip.benchmarks.workload.WorkloadApplication.STATE;
import static dev.dockslip.benchmarks.workload.WorkloadApplication.SUBSCRIPTION;
import static dev.dockslip.experiments.PartitionEvents.PARTITION;
import static dev.dockslip.experiments.PartitionEvents.PLACEMENT;

import dev.dockslip.engine.NodeSettings;
import dev.dockslip.engine.call.PendingCall;
import dev.dockslip.engine.call.PendingCalls;
import dev.dockslip.engine.invocation.InvocationEnvironment;
import dev.dockslip.engine.journal.Journal;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.leader.*;
import dev.dockslip.engine.metrics.EngineMetrics;
import dev.dockslip.engine.metrics.InvocationKind;
import dev.dockslip.engine.replication.ClockBounds;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.*;
import dev.dockslip.storage.state.InMemoryStateStore;
import dev.dockslip.storage.state.RowCache;
import dev.dockslip.storage.state.RowReader;
import java.util.*;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * Runs the production {@link Leader} and the benchmark's handler in simulated time, and passes on
 * the log entries. Each entry commits at once, and emits are acknowledged every 20 ms.
 */
public final class LogGenerator {
  private static final long ACKNOWLEDGE_INTERVAL_NANOS = 20_000_000;
  private static final int PRELOAD_BATCH_SIZE = 256;

  private record OpenCall(long dueNanos, PendingCall call) {}

  private final PartitionEvents events = new PartitionEvents();
  private final Journal journal =
      new Journal(new RowCache(new InMemoryStateStore().openPartition(PARTITION)), 0);
  private final EngineMetrics metrics = new EngineMetrics();
  private final Queue<OpenCall> openCalls = new ArrayDeque<>();
  private final Queue<byte[]> proposals = new ArrayDeque<>();
  private final String producer = UUID.randomUUID().toString();
  private final Host host = new Host();
  private final Caller caller = new Caller(host, 1);
  private final Leader leader =
      new Leader(
          PARTITION,
          PLACEMENT,
          NodeSettings.DEFAULT,
          new InvocationEnvironment(PLACEMENT.clusterId(), PartitionEvents.APPLICATION, host),
          host,
          journal);
  private Response lastResponse;
  private long nowNanos;
  private long nextAcknowledgeNanos;
  private long position;
  private long committedIndex;

  /** Opens the producer and the subscription, and sends one event to each key. */
  public void preloadKeys(Consumer<byte[]> log) {
    sendRequest(new Request.OpenProducer(PARTITION, producer, 1, 1, true));
    sendRequest(new Request.Claim(PARTITION, PROGRESS.name(), SUBSCRIPTION));
    runRounds(log);
    generateEntries(events.getKeyCount(), PRELOAD_BATCH_SIZE, log);
  }

  /** Submits {@code eventCount} events in batches, and waits for their calls. */
  public void generateEntries(int eventCount, int batchSize, Consumer<byte[]> log) {
    for (int remaining = eventCount; remaining > 0; remaining -= batchSize) {
      List<Input> inputs = events.takeInputs(Math.min(batchSize, remaining));
      nowNanos = Math.max(nowNanos, PartitionEvents.getArrivalNanos(inputs.getLast()));
      if (nowNanos >= nextAcknowledgeNanos) {
        nextAcknowledgeNanos = nowNanos + ACKNOWLEDGE_INTERVAL_NANOS;
        long emitCount = metrics.getInvocationCount(InvocationKind.EVENT);
        sendRequest(new Request.Acknowledge(PARTITION, PROGRESS.name(), SUBSCRIPTION, 1, emitCount,
            emitCount == 0 ? 0 : readHistoryId()));
      }
      // A producer settles a position one round trip after the acknowledgement of its outcome.
      long settledPosition = Math.max(0, position - 50_000);
      sendRequest(new Request.Produce(PARTITION, producer, 1, position, settledPosition, inputs));
      position = inputs.getLast().position();
      runRounds(log);
    }
    while (!openCalls.isEmpty()) {
      nowNanos = Math.max(nowNanos, openCalls.element().dueNanos());
      runRounds(log);
    }
  }

  /** Checks the leader's state against the inputs. */
  public void verifyLeader(Consumer<byte[]> log) {
    events.verifyStates(
        key -> {
          sendRequest(new Request.ReadKey(PARTITION, SHIPMENTS.name(), key, STATE.name()));
          runRounds(log);
          return ((Response.KeyState) lastResponse).values().getFirst().value();
        });
  }

  /** Checks that a follower has the leader's main row for each key. */
  public void verifyFollower(UnaryOperator<byte[]> readRow) {
    for (String key : events.listKeys()) {
      byte[] rowKey = new KeyId(SHIPMENTS.name(), key).getRowKey();
      if (!Arrays.equals(journal.getExisting(rowKey), readRow.apply(rowKey))) {
        throw new IllegalStateException("the follower's row of key " + key + " is not the leader's");
      }
    }
  }

  private void sendRequest(Request.ToPartition request) {
    leader.handleRequest(caller, request, nowNanos, 1);
  }

  private void runRounds(Consumer<byte[]> log) {
    while (!openCalls.isEmpty() && openCalls.element().dueNanos() <= nowNanos) {
      PendingCalls.completeCall(openCalls.remove().call(), PartitionEvents::createResponse);
    }
    do {
      leader.beginRound(nowNanos);
      for (Execution run = leader.startNextRun(); run != null; run = leader.startNextRun()) {
        run.execute();
        leader.completeRun(run);
      }
      leader.proposeEntry();
      while (!proposals.isEmpty()) {
        log.accept(proposals.remove());
        leader.onEntryCommitted(++committedIndex);
      }
    } while (leader.hasWork());
  }

  private long readHistoryId() {
    sendRequest(new Request.PeekEmits(PARTITION, PROGRESS.name(), Long.MAX_VALUE, 0, 0));
    return ((Response.PeekedEmits) lastResponse).historyId();
  }

  private final class Host implements LeaderHost, InvocationEnvironment.PreviewSink, Session {
    @Override
    public void propose(Supplier<byte[]> command) {
      proposals.add(command.get());
    }

    @Override
    public Runnable prepareResponse(Caller caller, Response response) {
      if (response instanceof Response.Failure) {
        throw new IllegalStateException("the leader refused a request: " + response);
      }
      return () -> lastResponse = response;
    }

    @Override
    public void submitCall(PendingCall call) {
      openCalls.add(new OpenCall(nowNanos + PartitionEvents.SERVICE_LATENCY_NANOS, call));
    }

    @Override
    public long getLeaderlessNanos() {
      return 0;
    }

    @Override
    public long getMaxCleanBytes() {
      return Long.MAX_VALUE;
    }

    @Override
    public ClockBounds getClockBounds() {
      long offsetNanos = PartitionEvents.START_MILLIS * 1_000_000;
      return new ClockBounds(offsetNanos, offsetNanos);
    }

    @Override public void post(Runnable task) { task.run(); }
    @Override public RowReader getSynchronizedRows() { return journal; }
    @Override public Placement getPlacement() { return PLACEMENT; }
    @Override public long getNanoTime() { return nowNanos; }
    @Override public EngineMetrics getMetrics() { return metrics; }
    @Override public List<Integer> getLowDiskNodeIds() { return List.of(); }
    @Override public long getUnsentResponseBytes() { return 0; }
    @Override public int getRecoveryCount() { return 0; }
    @Override public boolean areCallsSuspended() { return false; }
    @Override public boolean isLeading() { return true; }
    @Override public boolean hasLease() { return true; }
    @Override public boolean isWatched(String output) { return false; }
    @Override public boolean isOpen() { return true; }
    @Override public boolean isPeer() { return false; }
    @Override public void setCallsSuspended(boolean areSuspended) {}
    @Override public void scanLog(Caller caller, LogScan scan) {}
    @Override public void sendToNode(int nodeId, Frame frame) {}
    @Override public void publishPreview(Response.Preview preview) {}
    @Override public void sendFrame(byte[] frame) {}
  }
}
