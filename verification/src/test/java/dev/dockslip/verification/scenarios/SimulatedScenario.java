package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.Application;
import dev.dockslip.api.CallResult;
import dev.dockslip.api.Codec;
import dev.dockslip.api.Context;
import dev.dockslip.api.FailurePolicy;
import dev.dockslip.api.FiredTimer;
import dev.dockslip.api.KeyType;
import dev.dockslip.api.KeyedHandler;
import dev.dockslip.api.Output;
import dev.dockslip.api.Service;
import dev.dockslip.api.ServicePolicy;
import dev.dockslip.api.ValueState;
import dev.dockslip.client.ClientSettings;
import dev.dockslip.client.ConsumerSettings;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.Outcome;
import dev.dockslip.client.Producer;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.client.Submission;
import dev.dockslip.engine.NodeSettings;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.verification.simulation.kernel.ClusterConfiguration;
import dev.dockslip.verification.simulation.kernel.SimulatedArchive;
import dev.dockslip.verification.simulation.kernel.SimulatedClient;
import dev.dockslip.verification.simulation.kernel.SimulatedCluster;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import dev.dockslip.verification.simulation.kernel.Simulator;
import dev.dockslip.verification.simulation.recovery.SimulatedOperator;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Production nodes and a production client in virtual time. A test sets the fields that it needs,
 * calls {@link #startCluster}, and then scripts inputs and faults. There is one partition by
 * default, so that all keys share whatever a faulty key could damage.
 */
abstract class SimulatedScenario {
  static final KeyType<String> ITEMS = new KeyType<>("item", Codec.utf8());
  static final Output<String> LOG = new Output<>("log", Codec.utf8());
  static final ValueState<Integer> COUNT = ValueState.of("count", Integer.class);
  static final Service<String, String> PAYMENTS =
      new Service<>("payments", Codec.utf8(), Codec.utf8());
  static final Service<String, String> TEXTS = new Service<>("texts", Codec.utf8(), Codec.utf8());
  static final String SUBSCRIPTION = "audit";
  static final String CLIENT_HOST = "client";
  static final String CONSUMER_HOST = "consumer";

  private static final long SEED = 1;
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final URI UNUSED_URI = URI.create("http://127.0.0.1/simulated");

  final Simulator simulator = new Simulator(SEED, null);
  final RecordingServices services = new RecordingServices(simulator);
  final RecordingConsumer consumer = new RecordingConsumer();
  final Application.Builder application = Application.builder();

  int foundingNodeCount = 3;
  int joiningNodeCount;
  int partitionCount = 1;
  NodeSettings nodeSettings = NodeSettings.DEFAULT;
  FailurePolicy failurePolicy = FailurePolicy.DEFAULT;
  ServicePolicy paymentPolicy = ServicePolicy.DEFAULT;
  ServicePolicy textPolicy = ServicePolicy.DEFAULT;
  boolean startsConsumer = true;
  @Nullable SimulatedArchive archive;

  /** The handler's code. Replacing it while the cluster runs models a deployment. */
  BiConsumer<Context, String> eventHandler = SimulatedScenario::countAndEmit;

  BiConsumer<Context, FiredTimer> timerHandler =
      (context, timer) -> context.emit(LOG, "timer " + timer.name());

  SimulatedCluster cluster;
  DockslipClient client;
  Producer producer;

  /** The default handler: counts the event in {@link #COUNT}, and emits it to {@link #LOG}. */
  static void countAndEmit(Context context, String event) {
    context.state(COUNT).set(context.state(COUNT).orElse(0) + 1);
    context.emit(LOG, event);
  }

  /** Returns {@code prefix} followed by each number from 0 to {@code count}, exclusive. */
  static List<String> createNames(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(index -> prefix + index).toList();
  }

  String createRandomText(int length) {
    StringBuilder text = new StringBuilder(length);
    simulator.getRandom().ints(length, ' ', '~').forEach(text::appendCodePoint);
    return text.toString();
  }

  void limitBacklog(long maxBacklogBytes) {
    nodeSettings = nodeSettings.withMaxBacklogBytes(maxBacklogBytes);
  }

  void setTimerGracePeriod(Duration gracePeriod) {
    nodeSettings = nodeSettings.withTimerGracePeriod(gracePeriod);
  }

  ClusterConfiguration createConfiguration() {
    return ClusterConfiguration.createDefault(foundingNodeCount, partitionCount);
  }

  /** Runs before the nodes have exchanged a message. */
  void configureNodes() {}

  void startCluster() {
    startCluster(this::configureNodes);
  }

  /** Starts a cluster whose nodes support the formats up to {@code formatVersion}. */
  void startClusterAtFormat(int formatVersion) {
    startCluster(
        () -> {
          for (SimulatedNode node : cluster.getNodes()) {
            node.kill();
            node.setMaxFormatVersion(formatVersion);
            node.start();
          }
        });
  }

  void startCluster(Runnable nodeConfigurer) {
    application
        .addKeyType(ITEMS, new Handler())
        .addOutput(LOG, SUBSCRIPTION)
        .addService(PAYMENTS, UNUSED_URI, paymentPolicy)
        .addService(TEXTS, UNUSED_URI, textPolicy);
    cluster =
        new SimulatedCluster(
            simulator,
            createConfiguration().withJoiningNodes(joiningNodeCount).withNodeSettings(nodeSettings),
            application.build(),
            services,
            archive);
    nodeConfigurer.run();
    waitUntil(
        "the running nodes are ready",
        () -> cluster.getNodes().stream().allMatch(node -> node.isReady() || !node.isRunning()));
    client = connectClient(new SimulatedClient(cluster, CLIENT_HOST));
    producer = openProducer(ProducerSettings.named("main"));
    if (startsConsumer) {
      startConsumer();
    }
  }

  /** Starts an instance of {@link #consumer} in a process of its own, and returns that process. */
  SimulatedClient startConsumer() {
    SimulatedClient process = new SimulatedClient(cluster, CONSUMER_HOST);
    consumer.subscribe(
        connectClient(process),
        LOG,
        ConsumerSettings.named(SUBSCRIPTION).withExecutor(process.getProcess()));
    return process;
  }

  Producer openProducer(ProducerSettings settings) {
    return awaitResult(client.openProducerAsync(settings));
  }

  /** Opens a connection, without the client library, to the leader of partition 0. */
  RawConnection connectToLeader() {
    return new RawConnection(cluster, findLeader());
  }

  CompletableFuture<Outcome> submitEvent(String key, String event) {
    return producer.trySubmit(Submission.of(ITEMS, key, event)).orElseThrow();
  }

  Outcome processEvent(String key, String event) {
    return awaitResult(submitEvent(key, event));
  }

  /** Submits {@code event} to every key, and waits until all are processed. */
  void processEvents(List<String> keys, String event) {
    awaitProcessed(keys.stream().map(key -> submitEvent(key, event)).toList());
  }

  void awaitProcessed(List<CompletableFuture<Outcome>> outcomes) {
    for (CompletableFuture<Outcome> outcome : outcomes) {
      assertThat(awaitResult(outcome).status()).isEqualTo(Outcome.Status.PROCESSED);
    }
  }

  Response.KeyState readKey(String key) {
    return awaitResult(client.getStateReader().readKey(ITEMS.name(), key));
  }

  int readCount(String key) {
    return awaitResult(client.getStateReader().readValue(ITEMS, key, COUNT)).orElse(0);
  }

  Response.PartitionStatus readPartitionStatus() {
    return awaitResult(client.getAdmin().getPartitionStatus(0));
  }

  Response.KeyState waitUntilPaused(String key) {
    pollUntil("key " + key + " is paused", () -> readKey(key).paused());
    return readKey(key);
  }

  /** Asserts the key's whole output, after a delay in which a surplus emit would have arrived. */
  void assertEmits(String key, List<String> expected) {
    waitUntil(
        "key " + key + " has " + expected.size() + " emits",
        () -> consumer.getEmits(key).size() >= expected.size());
    runFor(Duration.ofSeconds(2));
    assertThat(consumer.getEmits(key)).isEqualTo(expected);
  }

  void assertEmits(String key, String... expected) {
    assertEmits(key, List.of(expected));
  }

  /** Like {@link #assertEmits}, for many keys with the same output. */
  void assertEmitsOfEach(List<String> keys, String... expected) {
    for (String key : keys) {
      waitUntil(
          "key " + key + " has emitted", () -> consumer.getEmits(key).size() >= expected.length);
    }
    runFor(Duration.ofSeconds(2));
    keys.forEach(key -> assertThat(consumer.getEmits(key)).as(key).containsExactly(expected));
  }

  SimulatedNode findLeader() {
    waitUntil("partition 0 has a leader", () -> cluster.findLeader(0).isPresent());
    return cluster.findLeader(0).orElseThrow();
  }

  List<SimulatedNode> findFollowers() {
    SimulatedNode leader = findLeader();
    return cluster.getNodes().stream().filter(node -> !node.equals(leader)).toList();
  }

  void transferLeadership(SimulatedNode target) {
    findLeader().transferLeadership(0, target);
    waitUntil("node %s leads".formatted(target.getId()), () -> target.getLeadingTerm(0) != 0);
  }

  /** Cuts the power of the leader of partition 0, and restarts it once it has a successor. */
  void failOver() {
    SimulatedNode leader = findLeader();
    leader.losePower();
    waitUntil(
        "a successor serves",
        () -> cluster.findLeader(0).filter(SimulatedNode::isReady).isPresent());
    leader.start();
    waitUntilReady();
  }

  /** Cuts the power of all nodes for {@code outage}. */
  void restartAllNodes(Duration outage) {
    cluster.getNodes().forEach(SimulatedNode::losePower);
    runFor(outage);
    cluster.getNodes().forEach(SimulatedNode::start);
    waitUntilReady();
  }

  SimulatedOperator createOperator(Integer... lostIds) {
    return new SimulatedOperator(cluster).setLostNodes(Set.of(lostIds));
  }

  /** Runs {@code dockslip recover --yes}, and leaves time for the replicas to catch up. */
  Response.RecoveryPlan recoverCluster(Integer... lostIds) {
    return applyRecovery(createOperator(lostIds));
  }

  Response.RecoveryPlan applyRecovery(SimulatedOperator operator) {
    Response.RecoveryPlan plan = operator.recover();
    assertThat(plan.applied()).as("%s is applied", plan).isTrue();
    runFor(Duration.ofSeconds(10));
    return plan;
  }

  /** Runs {@code dockslip enable-calls}, and accepts the loss. */
  void enableCalls() {
    awaitResult(client.getAdmin().getLossReport().thenCompose(client.getAdmin()::enableCalls));
  }

  /** Sets all wall clocks {@code offset} ahead, which spares simulating an idle period. */
  void setClockOffsets(Duration offset) {
    cluster.getNodes().forEach(node -> node.setClockOffset(offset.toNanos()));
    runFor(Duration.ofSeconds(1));
  }

  Instant getTrueTime() {
    return Instant.EPOCH.plusNanos(simulator.getEpochNanos());
  }

  void waitUntilReady() {
    waitUntil(
        "all nodes are ready", () -> cluster.getNodes().stream().allMatch(SimulatedNode::isReady));
  }

  <T> T awaitResult(CompletableFuture<T> future) {
    waitUntil("the operation completes", future::isDone);
    return future.join();
  }

  void runFor(Duration duration) {
    simulator.runFor(duration);
    assertNoNodeFailed();
  }

  void waitUntil(String description, BooleanSupplier condition) {
    boolean isMet = simulator.runUntil(condition, TIMEOUT);
    assertNoNodeFailed();
    if (!isMet) {
      throw new AssertionError("timeout after " + TIMEOUT + " while waiting until " + description);
    }
  }

  /** Like {@link #waitUntil}, for a {@code condition} that itself sends requests. */
  void pollUntil(String description, BooleanSupplier condition) {
    Instant deadline = getTrueTime().plus(TIMEOUT);
    while (!condition.getAsBoolean()) {
      assertThat(getTrueTime()).as("time until %s", description).isBefore(deadline);
      runFor(Duration.ofMillis(100));
    }
  }

  private void assertNoNodeFailed() {
    if (!simulator.getFatalErrors().isEmpty()) {
      throw new AssertionError(simulator.getFatalErrors().getFirst());
    }
  }

  DockslipClient connectClient(SimulatedClient process) {
    return connectClient(process, cluster.getClientAddresses());
  }

  DockslipClient connectClient(SimulatedClient process, List<String> addresses) {
    return connectClient(process, addresses, ClientSettings.DEFAULTS);
  }

  DockslipClient connectClient(
      SimulatedClient process, List<String> addresses, ClientSettings settings) {
    CompletableFuture<DockslipClient> connected = new CompletableFuture<>();
    process.connect(addresses, settings, connected::complete);
    return awaitResult(connected);
  }

  private final class Handler implements KeyedHandler<String> {
    @Override
    public void onEvent(Context context, String event) {
      eventHandler.accept(context, event);
    }

    @Override
    public void onTimer(Context context, FiredTimer timer) {
      timerHandler.accept(context, timer);
    }

    @Override
    public void onCallResult(Context context, CallResult result) {
      context.emit(LOG, "result " + result.decodeResponse(TEXTS));
    }

    @Override
    public FailurePolicy getFailurePolicy() {
      return failurePolicy;
    }
  }
}
