package dev.dockslip.verification.chaos.load;

import static java.util.Objects.requireNonNull;

import dev.dockslip.client.ClientConfiguration;
import dev.dockslip.client.ClientSettings;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.verification.chaos.application.ChaosApplication;
import dev.dockslip.verification.chaos.application.Ledger;
import dev.dockslip.verification.chaos.checker.Violations;
import dev.dockslip.verification.chaos.history.HistoryRecorder;
import dev.dockslip.verification.chaos.history.RunClock;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The clients of one run: the live load, a reader, the consumer, and the loads that faults add. */
public final class Workload implements AutoCloseable {
  /** The name of the load that runs throughout, and whose latency is measured. */
  public static final String LIVE_LOAD = "live";

  /** How long a healed cluster may make no progress at all. */
  public static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(90);

  private static final ClientSettings CLIENT_SETTINGS =
      ClientSettings.DEFAULTS.withRequestTimeout(Duration.ofMinutes(3));
  private static final Duration READ_INTERVAL = Duration.ofMillis(2);
  private static final Duration SHORT_DELIVERY_TIMEOUT = Duration.ofMillis(700);
  private static final Duration MAX_CAUGHT_UP_LATENCY = Duration.ofSeconds(1);
  private static final int SECONDARY_LOAD_DIVISOR = 50;
  private static final int FINAL_READ_BATCH_SIZE = 2000;

  /** The live inputs that each partition must acknowledge in {@link #awaitAcknowledgements}. */
  private static final int MIN_ACKNOWLEDGED_COUNT = 10;

  private final ClientConfiguration clientConfiguration;
  private final HistoryRecorder recorder;
  private final SplittableRandom random;
  private final Duration maxTimerDelay;
  private final double maxBacklogSeconds;
  private final int[] liveKeys;
  private final DockslipClient client;
  private final RecordingConsumer consumer;
  private final LoadGenerator liveLoad;
  private final @Nullable InterfaceClients interfaceClients;
  private final List<LoadGenerator> generators = new ArrayList<>();
  private final List<ReadGenerator> readers = new ArrayList<>();
  private final Deque<Runnable> closeActions = new ArrayDeque<>();
  private int nextKey;

  /** The keys with a timer, an open invocation or a waiting input, at the last final read. */
  private int busyKeyCount;

  /**
   * The size of the live load.
   *
   * @param maxTimerDelay the longest delay of its timers
   * @param maxBacklogSeconds limits the pending requests of each reader and endless load, in
   *     seconds of its rate. It is infinite for an open loop
   */
  public record Settings(
      int eventsPerSecond, int keyCount, Duration maxTimerDelay, double maxBacklogSeconds) {}

  /**
   * Connects to {@code clientConfiguration}, and starts the clients, including any {@code
   * interfaceClients}.
   */
  public Workload(
      ClientConfiguration clientConfiguration,
      Settings settings,
      @Nullable InterfaceClients interfaceClients,
      SplittableRandom random,
      HistoryRecorder recorder,
      Violations.Reporter failureReporter) {
    this.clientConfiguration =
        clientConfiguration.withSettings(
            base -> base.withRequestTimeout(CLIENT_SETTINGS.requestTimeout()));
    this.recorder = recorder;
    this.random = random;
    this.interfaceClients = interfaceClients;
    maxTimerDelay = settings.maxTimerDelay();
    maxBacklogSeconds = settings.maxBacklogSeconds();
    liveKeys = IntStream.range(allocateKeys(settings.keyCount()), nextKey).toArray();
    client = openClient();
    consumer =
        new RecordingConsumer(
            () -> DockslipClient.connect(this.clientConfiguration), recorder, failureReporter);
    closeActions.push(consumer::close);

    EventMix mix = EventMixes.createStandard(liveKeys, maxTimerDelay);
    liveLoad = startLoad(Load.of(LIVE_LOAD, mix, settings.eventsPerSecond()));
    double secondaryRate = (double) settings.eventsPerSecond() / SECONDARY_LOAD_DIVISOR;
    ProducerSettings anonymous = ProducerSettings.anonymous();
    startLoad(
        Load.of("accepted", mix, secondaryRate)
            .withSettings(
                anonymous.withAcknowledgement(ProducerSettings.Acknowledgement.ACCEPTED)));
    // This producer fails in every outage, so its inputs end as unknown or not applied.
    startLoad(
        Load.of("short-timeout", mix, secondaryRate)
            .withSettings(anonymous.withDeliveryTimeout(SHORT_DELIVERY_TIMEOUT)));
    startReader(openClient(), recorder::getLastAcknowledgedKey);
    if (interfaceClients != null) {
      interfaceClients.startClients(mix, settings.eventsPerSecond());
    }
  }

  public DockslipClient getClient() {
    return client;
  }

  public RecordingConsumer getConsumer() {
    return consumer;
  }

  public InterfaceClients getInterfaceClients() {
    return requireNonNull(interfaceClients, "the run has only Java clients");
  }

  public LoadGenerator getLiveLoad() {
    return liveLoad;
  }

  /** Returns the first of {@code keyCount} consecutive keys that nothing else uses. */
  public int allocateKeys(int keyCount) {
    nextKey += keyCount;
    return nextKey - keyCount;
  }

  public int findPartition(int key) {
    return client.getPlacement().findPartition(Integer.toString(key)).id();
  }

  /** Returns the keys of the live load that are in {@code partitions}. */
  public int[] findLiveKeys(Set<Integer> partitions) {
    return Arrays.stream(liveKeys).filter(key -> partitions.contains(findPartition(key))).toArray();
  }

  /** Opens a client with its own event loop. It is closed with this workload. */
  public DockslipClient openClient() {
    DockslipClient newClient = DockslipClient.connect(clientConfiguration);
    closeActions.push(newClient::close);
    return newClient;
  }

  public LoadGenerator startLoad(Load load) {
    return startLoad(client, load);
  }

  public LoadGenerator startLoad(DockslipClient loadClient, Load load) {
    long maxPendingCount =
        load.isEndless() ? computeMaxPendingCount(load.eventsPerSecond()) : Long.MAX_VALUE;
    LoadGenerator generator =
        new LoadGenerator(loadClient, load, maxPendingCount, recorder, random.split());
    generators.add(generator);
    return generator;
  }

  public ReadGenerator startReader(DockslipClient readClient, IntSupplier keys) {
    ReadGenerator reader =
        new ReadGenerator(
            readClient,
            keys,
            READ_INTERVAL,
            computeMaxPendingCount(1e9 / READ_INTERVAL.toNanos()),
            recorder);
    readers.add(reader);
    return reader;
  }

  /**
   * Runs {@code action} while a {@link PinnedClient} sends inputs and reads for {@code keys} to the
   * node at {@code nodeAddress}. Their answers are checked like all others.
   */
  public void runWithPinnedClient(String nodeAddress, int[] keys, Runnable action) {
    PinnedClient pinned = new PinnedClient(nodeAddress, CLIENT_SETTINGS, random.nextLong());
    closeActions.push(pinned::close);
    int[] busyKeys = Arrays.copyOf(keys, Math.min(keys.length, 100));
    Load load =
        Load.of(
            "pinned-" + generators.size(), EventMixes.createStandard(busyKeys, maxTimerDelay), 500);
    LoadGenerator generator =
        startLoad(pinned.getClient(), load.withSettings(ProducerSettings.anonymous()));
    RandomGenerator keyRandom = random.split();
    try (ReadGenerator _ =
        startReader(pinned.getClient(), () -> busyKeys[keyRandom.nextInt(busyKeys.length)])) {
      RunClock.sleepFor(Duration.ofMillis(300));
      action.run();
    } finally {
      generator.stop();
      pinned.unpin();
    }
  }

  /** Waits until neither the live producer nor the consumer has a backlog. */
  public void awaitCatchUp() {
    BooleanSupplier isCaughtUp =
        () -> {
          RunClock.sleepFor(MAX_CAUGHT_UP_LATENCY);
          return recorder.takeMaxDeliveryLatencyUs(LIVE_LOAD).orElse(Long.MAX_VALUE)
              < TimeUnit.MICROSECONDS.convert(MAX_CAUGHT_UP_LATENCY);
        };
    if (!RunClock.waitUntil(isCaughtUp, PROGRESS_TIMEOUT)) {
      throw new IllegalStateException(liveLoad + " still has a backlog after " + PROGRESS_TIMEOUT);
    }
  }

  /**
   * Waits for a {@code condition} of the cluster, such as a handover or a move, under the full
   * load.
   *
   * @throws IllegalStateException after {@link #PROGRESS_TIMEOUT}
   */
  public void awaitClusterState(String description, BooleanSupplier condition) {
    if (!RunClock.waitUntil(condition, PROGRESS_TIMEOUT)) {
      throw new IllegalStateException(
          "timeout after " + PROGRESS_TIMEOUT + " while waiting until " + description);
    }
  }

  /** Waits until {@code generator} has ended, and all its inputs have an outcome. */
  public void awaitLoad(LoadGenerator generator) {
    Progress.awaitCompletion(
        generator::isFinished, generator::countRemainingInputs, generator::toString);
  }

  /**
   * Waits until each partition has acknowledged {@link #MIN_ACKNOWLEDGED_COUNT} live inputs whose
   * id is {@code firstInputId} or higher.
   */
  public void awaitAcknowledgements(int firstInputId) {
    Progress.awaitCompletion(
        () -> countMissingAcknowledgements(firstInputId).isEmpty(),
        () ->
            recorder.countUnacknowledgedInputs(firstInputId)
                + countMissingAcknowledgements(firstInputId).values().stream()
                    .mapToLong(count -> count)
                    .sum(),
        () ->
            "the missing acknowledgements of new live inputs, by partition, are "
                + countMissingAcknowledgements(firstInputId));
  }

  /**
   * Stops all loads, waits for their effects, and records the state of every key.
   *
   * @throws IllegalStateException if an input has no outcome or an effect does not arrive
   */
  public void finishRun() {
    readers.forEach(ReadGenerator::close);
    generators.forEach(LoadGenerator::stop);
    if (interfaceClients != null) {
      interfaceClients.finishInputs();
    }
    generators.forEach(this::awaitLoad);
    // An input with an unknown outcome may have effects that nobody is waiting for.
    Progress.awaitCompletion(
        this::recordFinalStatesIfIdle,
        () -> busyKeyCount,
        () -> "keys are still busy; " + describePendingWork());
    if (interfaceClients != null) {
      interfaceClients.finishOutputs();
    }
  }

  /** Returns the status of every partition. */
  public List<Response.PartitionStatus> readPartitionStatuses() {
    return client.getPlacement().partitions().stream()
        .map(partition -> client.getAdmin().getPartitionStatus(partition.id()).join())
        .toList();
  }

  @Override
  public void close() {
    readers.forEach(ReadGenerator::close);
    generators.forEach(LoadGenerator::stop);
    closeActions.forEach(Runnable::run);
  }

  private long computeMaxPendingCount(double requestsPerSecond) {
    return (long) Math.ceil(requestsPerSecond * maxBacklogSeconds);
  }

  private Map<Integer, Integer> countMissingAcknowledgements(int firstInputId) {
    Map<Integer, Integer> missingCounts = new TreeMap<>();
    client
        .getPlacement()
        .partitions()
        .forEach(partition -> missingCounts.put(partition.id(), MIN_ACKNOWLEDGED_COUNT));
    for (int key : recorder.listAcknowledgedKeys(LIVE_LOAD, firstInputId)) {
      missingCounts.computeIfPresent(
          findPartition(key), (_, count) -> count == 1 ? null : count - 1);
    }
    return missingCounts;
  }

  /**
   * Returns whether the recorded states are final, because no key was busy or had an invocation.
   */
  private boolean recordFinalStatesIfIdle() {
    awaitEffects();
    int deliveryCount = recorder.getDeliveryCount();
    recordFinalStates();
    awaitEffects();
    return busyKeyCount == 0 && deliveryCount == recorder.getDeliveryCount();
  }

  private void awaitEffects() {
    Progress.awaitCompletion(
        () -> recorder.countPendingEffects() + countUnacknowledgedEmits(),
        () -> "effects are missing; " + describePendingWork());
  }

  private String describePendingWork() {
    return "%d effects are pending, paused keys are %s, and the partitions report %s"
        .formatted(
            recorder.countPendingEffects(),
            client.getAdmin().listPausedKeys(3).join(),
            readPartitionStatuses());
  }

  private long countUnacknowledgedEmits() {
    return readPartitionStatuses().stream()
        .flatMap(status -> status.subscriptions().stream())
        .mapToLong(Response.SubscriptionLag::emitCount)
        .sum();
  }

  private void recordFinalStates() {
    int[] keys = recorder.getKeys();
    busyKeyCount = 0;
    for (int start = 0; start < keys.length; start += FINAL_READ_BATCH_SIZE) {
      List<CompletableFuture<Boolean>> reads =
          Arrays.stream(keys, start, Math.min(keys.length, start + FINAL_READ_BATCH_SIZE))
              .mapToObj(this::recordFinalState)
              .toList();
      for (CompletableFuture<Boolean> read : reads) {
        busyKeyCount += read.join() ? 0 : 1;
      }
    }
  }

  private CompletableFuture<Boolean> recordFinalState(int key) {
    return client
        .getStateReader()
        .readKey(ChaosApplication.LEDGERS.name(), Integer.toString(key))
        .thenApply(
            state -> {
              recorder.recordFinalState(
                  key,
                  state.values().isEmpty()
                      ? Ledger.EMPTY
                      : ChaosApplication.LEDGER.codec().decode(state.values().getFirst().value()));
              return state.timers().isEmpty()
                  && state.inboxSize() == 0
                  && state.openInvocationId() == 0;
            });
  }
}
