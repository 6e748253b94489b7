package dev.dockslip.verification.scenarios;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.Application;
import dev.dockslip.api.Attribute;
import dev.dockslip.api.CallResult;
import dev.dockslip.api.CallTimeoutException;
import dev.dockslip.api.Codec;
import dev.dockslip.api.Context;
import dev.dockslip.api.FailurePolicy;
import dev.dockslip.api.FiredTimer;
import dev.dockslip.api.KeyType;
import dev.dockslip.api.KeyedHandler;
import dev.dockslip.api.MapState;
import dev.dockslip.api.Output;
import dev.dockslip.api.Service;
import dev.dockslip.api.ServicePolicy;
import dev.dockslip.api.TerminalException;
import dev.dockslip.api.ValueState;
import dev.dockslip.client.ConsumerSettings;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.client.Submission;
import dev.dockslip.engine.NodeSettings;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.engine.spi.AttemptResult;
import dev.dockslip.engine.spi.Violation;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.Placement;
import dev.dockslip.storage.state.PartitionStore;
import dev.dockslip.verification.simulation.kernel.SimulatedClient;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * One partition with two groups of keys, each of which has rows in as many tables as possible. A
 * test erases, purges or moves the targets, and the controls must stay as they are.
 */
abstract class TableScenario extends KeySetScenario {
  /** The keys of one type, whose hashes are on one side of {@link SplitScenario#MIDDLE_HASH}. */
  record KeyGroup(KeyType<String> keyType, long firstHash, long lastHash) {
    String getKey(Role role) {
      return SplitScenario.findKey(keyType.name() + "-" + role, firstHash, lastHash);
    }

    List<String> listKeys() {
      return Arrays.stream(Role.values()).map(this::getKey).toList();
    }

    boolean isNamedBy(Row row) {
      return row.content().contains(keyType.name() + "-");
    }

    /** Returns whether {@code row} has the name or the hash of one of the keys. */
    boolean ownsRow(Row row) {
      return isNamedBy(row)
          || listKeys().stream()
              .map(key -> new ByteWriter().writeLong(Placement.hashKey(key)).toByteArray())
              .anyMatch(hash -> row.content().contains(new String(hash, ISO_8859_1)));
    }
  }

  /** The states that one key cannot have at the same time. */
  enum Role {
    /** Has state, timers, replies, a dead letter and asynchronous calls. */
    IDLE,
    /** Waits for a call, with an inbox and a due timer. */
    BLOCKED,
    /** Is paused, because its call was stopped. */
    STOPPED,
    /** Waits for its next attempt after an exception. */
    RETRYING,
    /** Was paused between two runs that have exhausted the heap. */
    SUSPECT,
    /** Was erased after the cut of a restore. */
    ERASED
  }

  /** {@code content} has the row's key and value, and the value of a call that it refers to. */
  record Row(String key, String content) {}

  static final KeyGroup TARGETS =
      new KeyGroup(
          new KeyType<>("target", Codec.utf8()), SplitScenario.MIDDLE_HASH, Long.MAX_VALUE);
  static final KeyGroup CONTROLS =
      new KeyGroup(new KeyType<>("control", Codec.utf8()), 0, SplitScenario.MIDDLE_HASH - 1);

  /** Has at-most-once delivery. */
  static final Service<String, String> MAILS = new Service<>("mails", Codec.utf8(), Codec.utf8());

  private static final Duration ERASURE_DEADLINE = Duration.ofDays(30);
  private static final ValueState<Row> RECORD = ValueState.of("record", Row.class);
  private static final Attribute<String> STATUS = Attribute.ofText("status");
  private static final MapState<String> ENTRIES = MapState.of("entries", String.class);
  private static final Output<String> NOTES = new Output<>("notes", Codec.utf8());
  private static final Service<String, String> HOLDS =
      new Service<>("holds", Codec.utf8(), Codec.utf8());
  private static final URI UNUSED_URI = URI.create("http://127.0.0.1/simulated");

  TableScenario() {
    partitionCount = 1;
    // Each entry is checkpointed at once, so the state stores show the current rows.
    nodeSettings =
        new NodeSettings(
            /* maxDirtyBytes= */ 1,
            nodeSettings.maxQueuedInputBytes(),
            nodeSettings.maxBufferBytes(),
            /* maxBacklogBytes= */ 1 << 20,
            nodeSettings.timerGracePeriod(),
            nodeSettings.handlerTimeout(),
            nodeSettings.limits(),
            ERASURE_DEADLINE);
    archive = requireNonNull(archive).withErasureDeadline(ERASURE_DEADLINE);
    services.responder = _ -> AttemptResult.classifyHttpResponse(429, new byte[0], 0);
    addControls(application).addKeyType(TARGETS.keyType(), new Handler());
  }

  static Application createApplicationWithoutTargets() {
    return addControls(Application.builder()).build();
  }

  void startClusterWithRows() {
    startCluster();
    repeatErasuresInRestore();
    producer = openProducer(ProducerSettings.named("retaining").withRetainedReplies());
    awaitResult(producer.advancePosition(1, "token".getBytes(UTF_8)));
    deleteSubscription();
    shareSchema();
    fillKeys(CONTROLS);
    fillKeys(TARGETS);
    runFor(Duration.ofSeconds(10));
  }

  Instant waitForCutTime() {
    runFor(Duration.ofSeconds(5));
    Instant time = getTrueTime();
    runFor(Duration.ofSeconds(1));
    return time;
  }

  void eraseKey(KeyGroup group, String key) {
    awaitResult(client.getAdmin().eraseKey(group.keyType().name(), key));
  }

  /** Returns the checkpointed rows of {@code table} on the leader of {@code partition}. */
  List<Row> readRows(int partition, Table table) {
    List<Row> calls =
        table == Table.CALL_TIMEOUT || table == Table.CALL_MARKER
            ? readRows(partition, Table.CALL)
            : List.of();
    List<Row> rows = new ArrayList<>();
    try (PartitionStore store = openStore(partition)) {
      store.scan(
          table.getPrefix(),
          table.getPrefix(),
          (key, value) -> isSampleOfEmits(key) || rows.add(createRow(key, value, calls)));
    }
    return rows;
  }

  /** Returns the keys' main rows, and the rows of their large values. */
  List<Row> readPointRows(int partition) {
    try (PartitionStore store = openStore(partition)) {
      return store.listPointKeys(0, Integer.MAX_VALUE).stream()
          .map(key -> createRow(key, store.get(key), List.of()))
          .toList();
    }
  }

  /** Such a sample exists only by chance, and stays with its emits instead of its key. */
  private static boolean isSampleOfEmits(byte[] rowKey) {
    return Table.BACKLOG_SAMPLE.hasRow(rowKey)
        && Table.STREAM_BLOCK.hasRow(Table.readFields(rowKey).readBytes());
  }

  private PartitionStore openStore(int partition) {
    return cluster
        .findLeader(partition)
        .orElseThrow()
        .getStorage()
        .stateStore()
        .openPartition(partition);
  }

  /** The key of a call's row, and that of each row that refers to it, end with its sequence. */
  private static Row createRow(byte[] keyBytes, byte[] value, List<Row> calls) {
    String key = new String(keyBytes, ISO_8859_1);
    StringBuilder content = new StringBuilder(key).append(new String(value, ISO_8859_1));
    calls.stream()
        .filter(call -> call.key().endsWith(key.substring(key.length() - Long.BYTES)))
        .forEach(call -> content.append(call.content()));
    return new Row(key, content.toString());
  }

  private void repeatErasuresInRestore() {
    Instant time = waitForCutTime();
    for (KeyGroup group : List.of(CONTROLS, TARGETS)) {
      sendEvent(group, Role.ERASED, "reply");
      runFor(Duration.ofSeconds(1));
      eraseKey(group, group.getKey(Role.ERASED));
    }
    runFor(Duration.ofSeconds(5));
    restoreState(time);
  }

  /** The row dictionary takes only what several keys use. */
  private void shareSchema() {
    eventHandler = (context, event) -> context.state(RECORD).set(new Row(event, event));
    processEvents(createNames("item", 20), "event");
  }

  private void deleteSubscription() {
    SimulatedClient process = new SimulatedClient(cluster, CONSUMER_HOST);
    consumer.subscribe(
        connectClient(process),
        NOTES,
        ConsumerSettings.named("obsolete").withExecutor(process.getProcess()));
    runFor(Duration.ofSeconds(1));
    process.kill();
    awaitResult(client.getAdmin().deleteSubscription(NOTES.name(), "obsolete"));
  }

  private void fillKeys(KeyGroup group) {
    String keyType = group.keyType().name();
    String idleKey = group.getKey(Role.IDLE);
    Stream.of("store", "reply", "reject", "notify").forEach(e -> sendEvent(group, Role.IDLE, e));
    awaitResult(
        client.submitEvent(
            Submission.of(group.keyType(), idleKey, "reply"), "single", Duration.ofSeconds(10)));
    awaitResult(client.getAdmin().broadcastEvent(group.keyType(), "backfill", "reply"));
    Stream.of("arm", "hold", "reply").forEach(e -> sendEvent(group, Role.BLOCKED, e));
    sendEvent(group, Role.RETRYING, "throw");
    sendEvent(group, Role.STOPPED, "hold");
    runFor(Duration.ofSeconds(1));
    String stoppedKey = group.getKey(Role.STOPPED);
    String callId =
        awaitResult(client.getStateReader().readKey(keyType, stoppedKey)).openCallIds().getFirst();
    awaitResult(client.getAdmin().stopCall(keyType, stoppedKey, callId));
    pauseSuspect(group);
    eraseKey(group, group.getKey(Role.ERASED));
  }

  private void pauseSuspect(KeyGroup group) {
    String key = group.getKey(Role.SUSPECT);
    cluster.setRunStartListener(
        (run, _) -> {
          if (run.getKey().equals(key)) {
            run.reportViolation(new Violation(new OutOfMemoryError(), /* isConclusive= */ false));
          }
        });
    sendEvent(group, Role.SUSPECT, "reply");
    runFor(Duration.ofMillis(500));
    awaitResult(client.getAdmin().pauseKey(group.keyType().name(), key));
  }

  private void sendEvent(KeyGroup group, Role role, String event) {
    assertThat(producer.trySubmit(Submission.of(group.keyType(), group.getKey(role), event)))
        .isPresent();
  }

  private static Application.Builder addControls(Application.Builder builder) {
    return builder
        .addKeyType(CONTROLS.keyType(), new Handler())
        .addOutput(NOTES, SUBSCRIPTION)
        .addService(HOLDS, UNUSED_URI)
        .addService(MAILS, UNUSED_URI, ServicePolicy.DEFAULT.withAtMostOnceDelivery());
  }

  private static final class Handler implements KeyedHandler<String> {
    @Override
    public void onEvent(Context context, String event) {
      switch (event) {
        case "store" -> {
          createNames("entry", 50)
              .forEach(name -> context.state(ENTRIES).put(name, context.key().repeat(50)));
          context.state(RECORD).set(new Row(context.key(), context.key().repeat(500)));
          context.attribute(STATUS).set("stored");
          context.timers().set("distant", Duration.ofDays(30));
          context.emit(NOTES, context.key());
          context.send(ITEMS, "item0", "message");
        }
        case "reply" -> context.reply(context.key());
        case "reject" -> throw new TerminalException(context.key());
        case "notify" -> {
          context.callAsync("hold", HOLDS, context.key().repeat(2_000));
          context.callAsync("mail", MAILS, context.key());
        }
        case "arm" -> context.timers().set("near", Duration.ofSeconds(3));
        case "hold" -> {
          try {
            context.call("hold", HOLDS, context.key(), /* maxWait= */ Duration.ofDays(1));
          } catch (CallTimeoutException timeout) {
            throw new IllegalStateException(timeout);
          }
        }
        default -> throw new IllegalStateException(context.key());
      }
    }

    @Override
    public void onTimer(Context context, FiredTimer timer) {}

    @Override
    public void onCallResult(Context context, CallResult result) {}

    @Override
    public List<Attribute<?>> getAttributes() {
      return List.of(STATUS);
    }

    @Override
    public FailurePolicy getFailurePolicy() {
      return new FailurePolicy(1_000, Duration.ofSeconds(10), FailurePolicy.Action.PAUSE_KEY);
    }
  }
}
