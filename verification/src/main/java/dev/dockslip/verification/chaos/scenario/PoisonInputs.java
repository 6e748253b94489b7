package dev.dockslip.verification.chaos.scenario;

import static dev.dockslip.verification.chaos.application.PoisonHandler.CPU_BOUND_KEY_TYPE;
import static dev.dockslip.verification.chaos.application.PoisonHandler.KEY_TYPE;
import static dev.dockslip.verification.chaos.scenario.PoisonClient.awaitProcessed;
import static dev.dockslip.verification.chaos.scenario.PoisonClient.createKeys;

import dev.dockslip.api.KeyType;
import dev.dockslip.client.Outcome;
import dev.dockslip.client.netty.NettyNetwork;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.message.Frame;
import dev.dockslip.protocol.message.FrameCodec;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.server.cluster.LocalNode;
import dev.dockslip.verification.chaos.application.PoisonEvent;
import dev.dockslip.verification.chaos.application.PoisonEvent.Action;
import dev.dockslip.verification.chaos.application.PoisonHandler;
import dev.dockslip.verification.chaos.fault.FaultyCluster;
import dev.dockslip.verification.chaos.fault.MemorySample;
import dev.dockslip.verification.chaos.history.Interval;
import dev.dockslip.verification.chaos.load.Progress;
import dev.dockslip.verification.chaos.load.Workload;
import dev.dockslip.verification.chaos.run.Measurements;
import dev.dockslip.verification.chaos.run.RunSettings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Inputs and clients that could stop nodes. None may cost a node, or make other keys unavailable.
 */
final class PoisonInputs {
  /** The limit of a failover, although none is needed. */
  private static final long MAX_UNAVAILABLE_MS = 2000;

  private static final int SLOW_READER_COUNT = 44;
  private static final int LARGE_EVENT_BYTES = 64 << 10;

  private interface Fault {
    void inject() throws IOException;
  }

  private final ScenarioContext context;
  private final Measurements measurements;
  private final PoisonClient client;

  PoisonInputs(ScenarioContext context) {
    this.context = context;
    measurements = context.getMeasurements();
    client = new PoisonClient(context.workload().openClient());
  }

  /** A burst of messages fills one open block per target partition, so a full run has many. */
  static Map<String, String> createNodeSettings(RunSettings settings) {
    return Map.of(
        "cluster.partitions",
        settings.chooseBySize("240", "6"),
        "log.cache-size",
        settings.chooseBySize("32MiB", "4MiB"),
        "limits.backlog",
        getBacklogMebibytes(settings) + "MiB");
  }

  void runScenario() {
    injectFault("unsettled_replies", this::settleManyReplies);
    injectFault("message_burst", this::endDetachedRunsTogether);
    injectFault("fatal_handlers", this::runFatalHandlers);
    injectFault("slow_readers", this::requestWithoutReading);
    injectFault("blocked_runs", this::blockCpuBoundRuns);
    injectFault("paused_key", this::submitToPausedKey);
    injectFault("full_inbox", this::fillInbox);
    injectFault("message_loop", this::startMessageLoop);
    injectFault("failing_calls", this::makeFailingCalls);
    injectFault("paused_node", this::pauseNodeWithSlowRuns);
  }

  private void injectFault(String name, Fault fault) {
    Interval interval;
    try {
      interval = context.injectFault(name, () -> runFault(name, fault));
    } finally {
      long downCount =
          context.cluster().getNodes().stream().filter(node -> !node.isAlive()).count();
      measurements.requireZero("node_exit_count", _ -> downCount);
    }
    context.cluster().awaitReady();
    measurements.requireAtMost(
        name + "_unavailable_ms",
        MAX_UNAVAILABLE_MS,
        statistics -> statistics.computeMaxUnavailableMs(interval));
    measurements.addFigure(
        name + "_p99_ms", statistics -> statistics.computeP99Ms(Workload.LIVE_LOAD, interval));
  }

  private static void runFault(String name, Fault fault) {
    try {
      fault.inject();
    } catch (IOException exception) {
      throw new IllegalStateException("a socket of fault " + name + " failed", exception);
    }
  }

  /** A paused key holds the producer's settled position, which then passes all replies at once. */
  private void settleManyReplies() {
    int replyCount = context.chooseBySize(700_000, 2000);
    List<String> keys = client.createKeysInPartitionOf("unsettled", 100);
    PoisonEvent event = PoisonEvent.of(Action.REPLY);
    client.pauseKey("unsettled");
    CompletableFuture<Outcome> oldest = client.submitEvent("unsettled", event);
    awaitProcessed(client.submitAtRate(keys, event, replyCount, getAddedRate()));
    client.resumeKey("unsettled");
    awaitProcessed(List.of(oldest));
    client.processEvent("unsettled", event);
    client.requireEventCount(keys, replyCount);
  }

  private void endDetachedRunsTogether() {
    List<String> keys = client.createKeysInPartitionOf("burst", context.chooseBySize(300, 10));
    awaitProcessed(
        client.submitToEach(KEY_TYPE, keys, createEventWithDeadline(Action.SEND_BURST, 5)));
    client.requireEventCount(
        createKeys(PoisonHandler.RECEIVER_PREFIX, PoisonHandler.RECEIVER_COUNT),
        (long) keys.size() * PoisonHandler.BURST_MESSAGE_COUNT);
  }

  private void runFatalHandlers() {
    requirePause(PoisonEvent.of(Action.ALLOCATE_WITHOUT_BOUND), "OutOfMemoryError");
    requirePause(PoisonEvent.of(Action.ALLOCATE_LARGEST_ARRAY), "OutOfMemoryError");
    requirePause(PoisonEvent.of(Action.EXIT_JVM), "tried to stop the JVM");
  }

  private void requestWithoutReading() throws IOException {
    String key = "large";
    for (int count = 0; count < context.chooseBySize(8, 1); count++) {
      client.processEvent(key, PoisonEvent.of(Action.STORE_ENTRIES, 4));
    }
    Request read =
        new Request.ReadMapEntries(
            client.findPartition(key), KEY_TYPE.name(), key, PoisonHandler.ENTRIES.name(), "", 100);
    ByteWriter requests = new ByteWriter();
    for (long requestId = 1; requestId <= 20; requestId++) {
      byte[] frame = FrameCodec.encode(new Frame(requestId, read));
      requests.writeInt(frame.length).writeRaw(frame);
    }
    LocalNode leader = context.cluster().getNode(client.findLeaderId(key));
    int port = NettyNetwork.parseAddress(leader.getClientAddress()).getPort();
    List<Socket> sockets = new ArrayList<>();
    try {
      while (sockets.size() < SLOW_READER_COUNT) {
        sockets.add(new Socket(InetAddress.getLoopbackAddress(), port));
        sockets.getLast().getOutputStream().write(requests.toByteArray());
        context.sleepScaled(0.25);
      }
      long directBytes = MemorySample.readDirectBytes(leader);
      measurements.addFigure("slow_readers_direct_mib", _ -> directBytes >> 20);
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  /** More runs than a node has cores block where their threads still count as runnable. */
  private void blockCpuBoundRuns() throws IOException {
    List<String> keys =
        createKeys(
            "blocked-", 2 * FaultyCluster.NODE_COUNT * Runtime.getRuntime().availableProcessors());
    for (String key : keys) {
      awaitProcessed(
          client.submitToEach(
              CPU_BOUND_KEY_TYPE, List.of(key), PoisonEvent.of(Action.COMPUTE, 30)));
    }
    try (ServerSocket server =
        new ServerSocket(0, 2 * keys.size(), InetAddress.getLoopbackAddress())) {
      var blocked =
          client.submitToEach(
              CPU_BOUND_KEY_TYPE, keys, PoisonEvent.of(Action.READ_SOCKET, server.getLocalPort()));
      context.sleepScaled(5);
      requirePromptProcessing(
          "blocked_runs", CPU_BOUND_KEY_TYPE, PoisonEvent.of(Action.COMPUTE, 30));
      Thread.startVirtualThread(() -> closeAcceptedSockets(server));
      awaitProcessed(blocked);
    }
  }

  private static void closeAcceptedSockets(ServerSocket server) {
    try {
      while (true) {
        server.accept().close();
      }
    } catch (IOException _) {
      // The fault has ended, and has closed the server socket.
    }
  }

  /**
   * Submits more than the producer's buffer holds, and what 5,000 events/s amount to in minutes.
   */
  private void submitToPausedKey() {
    int eventCount = context.chooseBySize(800_000, 2000);
    List<String> keys = List.of("paused");
    client.pauseKey(keys.getFirst());
    var waiting =
        client.submitAtRate(keys, PoisonEvent.of(Action.NONE), eventCount, getAddedRate());
    requirePromptProcessing("paused_key", KEY_TYPE, PoisonEvent.of(Action.NONE));
    client.resumeKey(keys.getFirst());
    // The producer completes the oldest as accepted, so only the count shows that they were
    // applied. It also shows progress, while the next outcome waits for all of them.
    client.requireEventCount(keys, eventCount);
    PoisonClient.awaitOutcomes(waiting, Outcome.Status.PROCESSED, Outcome.Status.ACCEPTED);
  }

  /** Offers one paused key more than its partition's whole backlog quota. */
  private void fillInbox() {
    String key = "full-inbox";
    int eventCount =
        (getBacklogMebibytes(context.run().getSettings()) << 20) / LARGE_EVENT_BYTES * 5 / 4;
    client.pauseKey(key);
    PoisonEvent event =
        PoisonEvent.of(Action.NONE).withPadding(LARGE_EVENT_BYTES, context.random());
    var outcomes = client.submitAtRate(List.of(key), event, eventCount, 300);
    CompletableFuture<Outcome> last = outcomes.getLast();
    Progress.awaitCompletion(
        () ->
            last.isDone()
                && last.join().status() == Outcome.Status.NOT_APPLIED
                && String.valueOf(last.join().error()).contains(key),
        () -> outcomes.stream().filter(outcome -> !outcome.isDone()).count(),
        () ->
            "expected a refusal of the last input that names key "
                + key
                + "; its outcome is "
                + last.getNow(null));
    awaitProcessed(client.submitToEach(KEY_TYPE, client.createKeysInPartitionOf(key, 10), event));
    client.purgeInbox(key);
  }

  private void startMessageLoop() {
    PoisonEvent event =
        PoisonEvent.of(Action.SEND_TWO_COPIES).withPadding(2 << 10, context.random());
    requirePause(event, "message loop");
    client.purgeInbox(event.action().name());
  }

  private void makeFailingCalls() {
    var failing =
        client.submitToEach(
            KEY_TYPE,
            createKeys("failing-", context.chooseBySize(600, 60)),
            createEventWithDeadline(Action.CALL, 20));
    context.holdFault(10);
    requirePromptProcessing("failing_calls", KEY_TYPE, PoisonEvent.of(Action.CALL));
    awaitProcessed(failing);
  }

  /**
   * The node loses its terms while they have slow runs. {@link MemoryCheck} finds what it retains.
   */
  private void pauseNodeWithSlowRuns() {
    var slow =
        client.submitToEach(
            KEY_TYPE, createKeys("slow-", 60), createEventWithDeadline(Action.SEND_BURST, 5));
    new ProcessFaults(context).pauseNode(context.chooseNode(), () -> context.holdFault(30));
    awaitProcessed(slow);
  }

  /** Submits {@code event} to the key that is named after its action. */
  private void requirePause(PoisonEvent event, String expectedError) {
    var _ = client.submitEvent(event.action().name(), event);
    client.awaitPaused(
        event.action().name(),
        expectedError,
        /* mayLoseLeaders= */ event.action() == Action.ALLOCATE_WITHOUT_BOUND
            && context.run().getSettings().isShort());
  }

  /** Limits the latency of other keys that share the fault's producer, key type or service. */
  private void requirePromptProcessing(
      String faultName, KeyType<PoisonEvent> keyType, PoisonEvent event) {
    for (String key : createKeys("other-", 10)) {
      Interval interval =
          Interval.measureAction(
              () -> awaitProcessed(client.submitToEach(keyType, List.of(key), event)));
      measurements.requireAtMost(
          faultName + "_other_key_ms",
          MAX_UNAVAILABLE_MS,
          _ -> (interval.endUs() - interval.startUs()) / 1000);
    }
  }

  /** Returns an event whose argument is {@code seconds} from now, or one second in a short run. */
  private PoisonEvent createEventWithDeadline(Action action, int seconds) {
    return PoisonEvent.of(
        action, System.currentTimeMillis() + 1000L * context.chooseBySize(seconds, 1));
  }

  private int getAddedRate() {
    return context.chooseBySize(25_000, 2000);
  }

  private static int getBacklogMebibytes(RunSettings settings) {
    return settings.chooseBySize(256, 16);
  }
}
