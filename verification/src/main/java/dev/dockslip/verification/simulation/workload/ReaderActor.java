package dev.dockslip.verification.simulation.workload;

import dev.dockslip.api.KeyType;
import dev.dockslip.api.ValueState;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.DockslipException;
import dev.dockslip.client.JournalReader;
import dev.dockslip.client.StateReader;
import dev.dockslip.protocol.message.JournalRecord;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.verification.simulation.application.Command;
import dev.dockslip.verification.simulation.application.KeyId;
import dev.dockslip.verification.simulation.application.Payloads;
import dev.dockslip.verification.simulation.application.ScriptedApplication;
import dev.dockslip.verification.simulation.history.History;
import dev.dockslip.verification.simulation.history.StateFormat;
import dev.dockslip.verification.simulation.kernel.SimulatedClient;
import dev.dockslip.verification.simulation.kernel.Simulator;
import java.time.Duration;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Reads random keys and their journals under load, and all keys whenever the cluster has become
 * idle.
 */
final class ReaderActor {
  static final String HOST = "reader";

  private static final long IDLE_NANOS = Duration.ofSeconds(5).toNanos();
  private static final int MAX_PAGE_SIZE = 1_000;
  private static final int MAX_JOURNAL_PAGE_SIZE = 12;

  private final WorkloadContext context;
  private final Simulator simulator;
  private final SimulatedClient process;
  private boolean isLoadStopped;
  private long sweepStartNanos = -1;
  private int pendingCount;

  ReaderActor(WorkloadContext context) {
    this.context = context;
    this.simulator = context.getSimulator();
    this.process = new SimulatedClient(context.cluster(), HOST);
    process.connect(WorkloadContext.CLIENT_SETTINGS, this::onConnected);
  }

  void stopLoad() {
    isLoadStopped = true;
  }

  /** Returns whether every key has been read since the last activity. */
  boolean hasReadFinalState() {
    return pendingCount == 0 && sweepStartNanos > context.getLastActivityNanos();
  }

  private void onConnected(DockslipClient client) {
    client.watchPreviews(
        ScriptedApplication.NOTES, _ -> simulator.incrementCounter("client.previews"));
    startReads(client);
  }

  private void startReads(DockslipClient client) {
    StateReader reader = client.getStateReader();
    long lastActivityNanos = context.getLastActivityNanos();
    if (!isLoadStopped) {
      readKey(reader, context.drawKey(), simulator.drawChance(0.25));
      if (simulator.drawChance(0.25)) {
        readJournal(client.getJournalReader(), context.drawKey(), new byte[0]);
      }
    } else if (sweepStartNanos <= lastActivityNanos
        && context.getNowNanos() - lastActivityNanos > IDLE_NANOS) {
      sweepStartNanos = context.getNowNanos();
      context.keys().forEach(key -> readKey(reader, key, /* includesMaps= */ true));
    }
    process.getProcess().schedule(simulator.drawNanos(10, 300), () -> startReads(client));
  }

  private void readKey(StateReader reader, KeyId key, boolean includesMaps) {
    recordRead(key, "", reader.readKey(key.keyType(), key.key()), ReaderActor::formatKey);
    if (includesMaps) {
      ScriptedApplication application = context.application();
      KeyType<Command> keyType = application.getKeyType(key.keyType());
      for (String name : ScriptedApplication.MAP_NAMES) {
        var page =
            reader.readMapPage(keyType, key.key(), application.getMap(name), "", MAX_PAGE_SIZE);
        recordRead(key, name, page, ReaderActor::formatMap);
      }
    }
  }

  private void readJournal(JournalReader reader, KeyId key, byte[] pageToken) {
    int limit = simulator.getRandom().nextInt(1, MAX_JOURNAL_PAGE_SIZE + 1);
    process.awaitResult(
        reader.readJournal(key.keyType(), key.key(), pageToken, limit),
        page -> {
          for (JournalRecord record : page.records()) {
            context.history().journalReads.add(new History.JournalRead(key, record));
            simulator.incrementCounter("client.journal_records");
          }
          if (page.nextPageToken().length > 0 && simulator.drawChance(0.75)) {
            readJournal(reader, key, page.nextPageToken());
          }
        },
        this::recordFailure);
  }

  private void recordFailure(DockslipException failure) {
    if (failure.getReason() != DockslipException.Reason.TIMEOUT) {
      context.history().clientErrors.add(failure.getMessage());
    }
  }

  private <T> void recordRead(
      KeyId key, String mapName, CompletableFuture<T> future, Function<T, String> formatter) {
    long startNanos = context.getNowNanos();
    pendingCount++;
    process.awaitResult(
        future,
        result -> {
          pendingCount--;
          var read =
              new History.Read(
                  key, mapName, formatter.apply(result), startNanos, context.getNowNanos());
          context.history().reads.add(read);
          simulator.trace(HOST, read::toString);
        },
        failure -> {
          pendingCount--;
          sweepStartNanos = -1;
          recordFailure(failure);
        });
  }

  private static String formatKey(Response.KeyState state) {
    SortedMap<String, String> values = new TreeMap<>();
    for (Response.NamedValue value : state.values()) {
      String decoded = ValueState.of(value.name(), String.class).codec().decode(value.value());
      values.put(value.name(), Payloads.computeDigest(decoded));
    }
    return StateFormat.formatKey(values, state.timers());
  }

  private static String formatMap(StateReader.MapPage<String> page) {
    return page.entries().entrySet().stream()
        .map(entry -> entry.getKey() + "=" + Payloads.computeDigest(entry.getValue()))
        .toList()
        .toString();
  }
}
