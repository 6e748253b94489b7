package dev.dockslip.client;

import static java.util.Objects.requireNonNull;

import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.BufferedKey;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Tells the partitions which input this client holds for them, so that timers fire in order with
 * it. The client is registered with all partitions from its first producer or single event until it
 * is closed.
 */
final class InputReporter {
  /** The time after which a caller that was blocked or refused counts as having caught up. */
  private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** Exceeds the interval between calls of {@link #onTick}. */
  private static final long MIN_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final class PartitionState implements Route.Observer {
    final Route route;

    boolean needsRegistration = true;
    boolean hasDelay;
    long delayStartNanos;
    long delayEndNanos;

    PartitionState(Route route) {
      this.route = route;
    }

    @Override
    public void onRouteReset() {
      needsRegistration = true;
      sendRegistration();
    }

    void sendRegistration() {
      if (needsRegistration && route.isConnected()) {
        needsRegistration = false;
        sendRequest(
            new Request.RegisterClient(route.getPartition(), clientId, /* isRegistered= */ true));
      }
    }

    void sendRequest(Request.ToPartition request) {
      if (route.isConnected()) {
        route.send(request, response -> needsRegistration |= response instanceof Response.Failure);
      }
    }
  }

  /** An unanswered single event, with the {@link Placement#hashKey} of its key. */
  private record SingleEvent(long placementHash, BufferedKey key) {}

  private final ClientLoop loop;
  private final Map<Integer, PartitionState> statesByPartition = new LinkedHashMap<>();
  private final Supplier<Placement> placementSupplier;

  /**
   * By founding partition, so that no split moves one, and oldest first. Each map guards itself.
   */
  private final Map<Integer, Map<Object, SingleEvent>> singleEvents = new HashMap<>();

  private final Set<ProducerSession> producers = new LinkedHashSet<>();

  private volatile boolean hasSource;
  private long lastRunNanos;

  /** 0 until the client registers. */
  private long clientId;

  InputReporter(ClientLoop loop, Iterable<Route> routes, Supplier<Placement> placementSupplier) {
    this.placementSupplier = placementSupplier;
    placementSupplier
        .get()
        .listFoundingPartitions()
        .forEach(partition -> singleEvents.put(partition.id(), new LinkedHashMap<>()));
    this.loop = loop;
    lastRunNanos = loop.getNanoTime();
    routes.forEach(route -> statesByPartition.put(route.getPartition(), new PartitionState(route)));
  }

  /** Registers the client, unless it has done so. */
  void start() {
    if (clientId == 0) {
      clientId = loop.createCommandId();
      for (PartitionState state : statesByPartition.values()) {
        state.route.addObserver(state);
        state.sendRegistration();
      }
    }
  }

  /** See {@link Router.NodeObserver#onSplit}. */
  void onSplit(Route parent, Route child) {
    PartitionState inherited = getState(parent.getPartition());
    PartitionState state = new PartitionState(child);
    state.hasDelay = inherited.hasDelay;
    state.delayStartNanos = inherited.delayStartNanos;
    state.delayEndNanos = inherited.delayEndNanos;
    statesByPartition.put(child.getPartition(), state);
    if (clientId != 0) {
      child.addObserver(state);
    }
  }

  /** Repeats the registrations that were refused. */
  void onTick() {
    detectPause();
    if (clientId != 0) {
      statesByPartition.values().forEach(PartitionState::sendRegistration);
    }
  }

  /**
   * Records that a producer reads a source, whose events keep arriving after {@link #close}.
   * Thread-safe.
   */
  void recordSource() {
    hasSource = true;
  }

  /**
   * Makes one attempt to unregister, unless the client reads a source. Otherwise a partition
   * forgets the silent client later.
   */
  void close() {
    if (clientId != 0 && !hasSource) {
      statesByPartition.forEach(
          (partition, state) ->
              state.sendRequest(
                  new Request.RegisterClient(partition, clientId, /* isRegistered= */ false)));
    }
  }

  void addProducer(ProducerSession producer) {
    producers.add(producer);
  }

  void removeProducer(ProducerSession producer) {
    producers.remove(producer);
  }

  /** Returns the submit time of a single event that {@code id} identifies. Thread-safe. */
  long addSingleEvent(Object id, Submission submission) {
    long keyHash = BufferedKey.hashKey(submission.keyType(), submission.key());
    long placementHash = Placement.hashKey(submission.key());
    Map<Object, SingleEvent> events = getSingleEvents(placementHash);
    synchronized (events) {
      long submitNanos = loop.getNanoTime();
      events.put(id, new SingleEvent(placementHash, new BufferedKey(keyHash, submitNanos)));
      return submitNanos;
    }
  }

  /** Thread-safe. */
  void removeSingleEvent(Object id, String key) {
    Map<Object, SingleEvent> events = getSingleEvents(Placement.hashKey(key));
    synchronized (events) {
      events.remove(id);
    }
  }

  /**
   * Records that input from {@code startNanos} on has been kept out of the client, or returned to
   * its caller. That lowers the watermark until what the caller submits next has been accepted.
   */
  void recordDelay(int partition, long startNanos) {
    PartitionState state = getState(partition);
    state.delayStartNanos =
        state.hasDelay ? Math.min(state.delayStartNanos, startNanos) : startNanos;
    state.delayEndNanos = loop.getNanoTime() + RETRY_NANOS;
    state.hasDelay = true;
  }

  /**
   * Answers only the node that the route leads to, because an answer repeats a time of the asking
   * node's clock, and its receiver takes that for a sample. A change of the route registers the
   * client again, which causes a new query.
   */
  void answerQuery(NodeLink link, Response.InputQuery query) {
    PartitionState state = getState(query.partition());
    if (!state.route.isConnectedBy(link)) {
      return;
    }
    detectPause();
    // Read first: an input that the report misses has a later submit time.
    InputReport report = new InputReport(query, loop.getNanoTime());
    producers.forEach(producer -> producer.reportInputs(report));
    reportSingleEvents(state.route, report);
    state.hasDelay &= report.getOldestNanos() < state.delayEndNanos;
    if (state.hasDelay) {
      report.addDelayedInputs(state.delayStartNanos);
    }
    state.sendRequest(report.createRequest(clientId));
  }

  /**
   * A source that had caught up before a pause of this process has not yet seen what has arrived
   * since.
   */
  private void detectPause() {
    long nowNanos = loop.getNanoTime();
    if (hasSource && nowNanos - lastRunNanos > MIN_PAUSE_NANOS) {
      statesByPartition.keySet().forEach(partition -> recordDelay(partition, lastRunNanos));
    }
    lastRunNanos = nowNanos;
  }

  private void reportSingleEvents(Route route, InputReport report) {
    Placement placement = placementSupplier.get();
    Map<Object, SingleEvent> events = getSingleEvents(route.getFirstHash());
    Map<Long, BufferedKey> keysByHash = new LinkedHashMap<>();
    synchronized (events) {
      for (SingleEvent event : events.values()) {
        if (placement.findPartitionByHash(event.placementHash()).id() == route.getPartition()) {
          keysByHash.putIfAbsent(event.key().keyHash(), event.key());
          if (report.query.keyHashes().isEmpty()) {
            break;
          }
        }
      }
    }
    if (!keysByHash.isEmpty()) {
      report.addBufferedInputs(
          keysByHash.values().iterator().next().submitNanos(), keysByHash::get);
    }
  }

  private Map<Object, SingleEvent> getSingleEvents(long placementHash) {
    Placement placement = placementSupplier.get();
    return requireNonNull(
        singleEvents.get(
            placement.getFoundingAncestor(placement.findPartitionByHash(placementHash)).id()));
  }

  private PartitionState getState(int partition) {
    return requireNonNull(statesByPartition.get(partition), "unknown partition");
  }
}
