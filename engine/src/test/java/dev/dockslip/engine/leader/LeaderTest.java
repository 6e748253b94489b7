package dev.dockslip.engine.leader;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.Application;
import dev.dockslip.api.Codec;
import dev.dockslip.api.KeyType;
import dev.dockslip.api.KeyedHandler;
import dev.dockslip.api.MapState;
import dev.dockslip.api.TerminalException;
import dev.dockslip.api.ValueState;
import dev.dockslip.engine.NodeSettings;
import dev.dockslip.engine.call.PendingCall;
import dev.dockslip.engine.invocation.InvocationEnvironment;
import dev.dockslip.engine.journal.EntryCursor;
import dev.dockslip.engine.journal.EntryFormat;
import dev.dockslip.engine.journal.Journal;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.engine.metrics.EngineMetrics;
import dev.dockslip.engine.replication.ClockBounds;
import dev.dockslip.engine.spi.OptionalTask;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.Frame;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.raft.Entry;
import dev.dockslip.storage.state.InMemoryStateStore;
import dev.dockslip.storage.state.RowCache;
import dev.dockslip.storage.state.RowReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Drives one leader directly, for what depends on the exact timing of its worker threads. */
class LeaderTest {
  private static final int EVENT_BYTES = 256 << 10;

  private final Journal journal =
      new Journal(new RowCache(new InMemoryStateStore().openPartition(0)), 0);
  private final List<byte[]> proposals = new ArrayList<>();
  private long nowNanos;
  private int committedCount;

  @Test
  void runsThatTimeOutTogetherArePausedInEntriesOfBoundedSize() {
    Leader leader = createLeader((_, _) -> {});
    List<Execution> runs = new ArrayList<>();
    for (int number = 0; number < 40; number++) {
      byte[] event = new byte[EVENT_BYTES];
      new SplittableRandom(number).nextBytes(event);
      leader.handleRequest(
          new Caller(new ClosedSession(), 1),
          new Request.SubmitEvent(0, "item", "key" + number, "id", event, 0),
          nowNanos,
          EVENT_BYTES);
      leader.beginRound(nowNanos);
      runs.add(leader.startNextRun());
      leader.detachRun(runs.getLast());
      runs.getLast().execute();
      finishRound(leader);
    }

    for (int count = 0; count < 30; count++) {
      nowNanos += NodeSettings.DEFAULT.handlerTimeout().toNanos();
      leader.beginRound(nowNanos);
      finishRound(leader);
    }

    assertThat(runs).allMatch(Execution::isAbandoned);
    assertThat(proposals)
        .map(command -> command.length)
        .allMatch(length -> length < 4 * EVENT_BYTES);
  }

  @Test
  void aRunSeesOnlyTheStoredChangesOfThePreviousRunsOfItsKey() {
    ValueState<Integer> total = ValueState.of("total", Integer.class);
    MapState<Integer> amounts = MapState.of("amounts", Integer.class);
    List<Integer> seenTotals = new ArrayList<>();
    Leader leader =
        createLeader(
            (context, event) -> {
              int amount = event[0];
              seenTotals.add(context.state(total).orElse(0));
              context.state(total).set(seenTotals.getLast() + amount);
              context.state(amounts).put("entry" + amount, amount);
              if (amount < 0) {
                throw new TerminalException("amount " + amount + " is negative");
              }
            });

    for (byte amount : new byte[] {1, 2, -50, 4}) {
      leader.handleRequest(
          new Caller(new ClosedSession(), 1),
          new Request.SubmitEvent(0, "item", "key", "id" + amount, new byte[] {amount}, 0),
          nowNanos,
          1);
      leader.beginRound(nowNanos);
      Execution run = requireNonNull(leader.startNextRun());
      run.execute();
      leader.completeRun(run);
      finishRound(leader);
    }

    assertThat(seenTotals).containsExactly(0, 1, 3, 3);
    assertThat(proposals).map(LeaderTest::countMapWrites).containsExactly(1, 1, 0, 1);
  }

  private static int countMapWrites(byte[] command) {
    int writeCount = 0;
    for (EntryCursor cursor = new EntryFormat().openCursor(command); cursor.advance(); ) {
      if (cursor.hasKeyPrefix(Table.KEY_DATA.getPrefix())) {
        writeCount++;
      }
    }
    return writeCount;
  }

  @Test
  void journalPageOf100EntriesTakesAtMost21SerialReads() {
    Leader leader = createLeader((_, _) -> {});
    for (int entryCount = 1; entryCount <= 125; entryCount++) {
      leader.handleRequest(
          new Caller(new ClosedSession(), 1),
          new Request.SubmitEvent(0, "item", "key", "id" + entryCount, new byte[1], 0),
          nowNanos,
          1);
      leader.beginRound(nowNanos);
      Execution run = leader.startNextRun();
      run.execute();
      leader.completeRun(run);
      finishRound(leader);

      assertThat(readJournal(/* maxStepCount= */ 21).records())
          .map(record -> (int) record.invocationId())
          .isEqualTo(
              IntStream.rangeClosed(Math.max(1, entryCount - 99), entryCount)
                  .boxed()
                  .toList()
                  .reversed());
    }
  }

  /** In each step, the scan and each of its read-ahead scans read one entry. */
  private Response.JournalPage readJournal(int maxStepCount) {
    var request = new Request.ReadJournal(0, "item", "key", new byte[0], 100, false);
    Queue<LogScan> scans = new ArrayDeque<>();
    scans.add(new JournalScan(new KeyId("item", "key"), request, proposals.size(), 0));
    for (int step = 0; step < maxStepCount; step++) {
      for (int count = scans.size(); count > 0; count--) {
        LogScan scan = scans.remove();
        int index = (int) scan.getNextIndex();
        Response response =
            scan.visitEntry(new Entry(index, 1, Entry.Type.COMMAND, proposals.get(index - 1)));
        if (response instanceof Response.JournalPage page) {
          return page;
        }
        Optional.ofNullable(scan.takeReadAhead()).ifPresent(scans::add);
        if (response == null) {
          scans.add(scan);
        }
      }
    }
    throw new AssertionError("the page is incomplete after " + maxStepCount + " steps");
  }

  private void finishRound(Leader leader) {
    leader.proposeEntry();
    while (committedCount < proposals.size()) {
      leader.onEntryCommitted(++committedCount);
    }
  }

  private Leader createLeader(KeyedHandler<byte[]> handler) {
    Placement placement = new Host().getPlacement();
    Application application =
        Application.builder().addKeyType(new KeyType<>("item", Codec.bytes()), handler).build();
    Host host = new Host();
    return new Leader(
        0,
        placement,
        NodeSettings.DEFAULT,
        new InvocationEnvironment(placement.clusterId(), application, host),
        host,
        journal);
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
    @Override
    public Placement getPlacement() {
      return Placement.createUniform(
          new UUID(1, 1), List.of(new Placement.Member(1, "node:1", "node:2")), 1, 1);
    }

    @Override
    public int getRecoveryCount() {
      return 0;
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
      return () -> {};
    }

    @Override
    public long getUnsentResponseBytes() {
      return 0;
    }

    @Override
    public void scanLog(Caller caller, LogScan scan) {
      throw new UnsupportedOperationException("this host keeps no log");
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
      return nowNanos;
    }

    @Override
    public List<Integer> getLowDiskNodeIds() {
      return List.of();
    }

    @Override
    public EngineMetrics getMetrics() {
      return new EngineMetrics();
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
      return 0;
    }

    @Override
    public boolean offerOptionalTask(OptionalTask task) {
      return false;
    }

    @Override
    public long getMaxCleanBytes() {
      return Long.MAX_VALUE;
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
