package dev.dockslip.client;

import static java.util.Objects.requireNonNull;

import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Tells the partitions which input this client holds for them, so that timers fire in order with
 * it.
 */
final class InputReporter {
  /** The time after which a caller that was blocked or refused counts as having caught up. */
  private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(3);

  /**
   * A source is stalled if its watermark is older, or if this process has paused for longer. That
   * exceeds the interval between calls of {@link #onTick}.
   */
  private static final long MAX_SOURCE_GAP_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * Input from {@code startNanos} on has been kept out of the client, and may come until {@code
   * endNanos}.
   */
  private record Delay(long startNanos, long endNanos) {}

  private record ReceivedQuery(NodeLink link, Response.InputQuery query, long arrivalNanos) {}

  private final ClientLoop loop;
  private final Supplier<Placement> placementSupplier;
  private final Map<Integer, Route> routesByPartition;
  private final ClientRegistration registration;
  private final StagedInputIndex stagedIndex = new StagedInputIndex();
  private final Set<ProducerSession> producers = new LinkedHashSet<>();
  private final Map<Integer, Delay> delaysByPartition = new HashMap<>();

  /** See {@link Producer#advanceSourceWatermark}. */
  private final Map<ProducerSession, Long> sourceWatermarkNanos = new LinkedHashMap<>();

  /** The queries that wait for a source's watermark to pass their arrival, oldest first. */
  private final ArrayDeque<ReceivedQuery> unansweredQueries = new ArrayDeque<>();

  private volatile boolean hasSource;
  private long lastRunNanos;

  /** Until this time, a caller may repeat unaccepted input, also through another client. */
  private long retryEndNanos;

  /** {@code routesByPartition} is the router's, which follows splits. */
  InputReporter(
      ClientLoop loop,
      Map<Integer, Route> routesByPartition,
      Supplier<Placement> placementSupplier,
      Supplier<List<NodeLink>> readyLinks) {
    this.loop = loop;
    this.routesByPartition = routesByPartition;
    this.placementSupplier = placementSupplier;
    registration =
        new ClientRegistration(
            loop,
            routesByPartition.values(),
            placementSupplier,
            readyLinks,
            this::collectHeldInputs);
    lastRunNanos = loop.getNanoTime();
    retryEndNanos = lastRunNanos;
  }

  /** Registers the client, unless it has done so. */
  void start() {
    registration.register();
  }

  /** Like {@link #start}, but thread-safe. */
  void requestStart() {
    if (registration.getClientId() == 0) {
      loop.execute(this::start);
    }
  }

  /** Thread-safe. */
  StagedInputIndex getStagedIndex() {
    return stagedIndex;
  }

  /** See {@link Router.NodeObserver#onSplit}. */
  void onSplit(Route parent, Route child) {
    Delay inherited = delaysByPartition.get(parent.getPartition());
    if (inherited != null) {
      delaysByPartition.put(child.getPartition(), inherited);
    }
    stagedIndex.clearIndex();
    registration.addChild(child);
  }

  void onTick() {
    registration.onTick();
    answerQueries();
  }

  /**
   * Records that a producer reads a source, whose events keep arriving after {@link #close}.
   * Thread-safe.
   */
  void recordSource() {
    hasSource = true;
  }

  /** Takes in that {@code producer} has submitted all that its source had at {@code readNanos}. */
  void advanceSourceWatermark(ProducerSession producer, long readNanos) {
    if (producers.contains(producer)) {
      long previousNanos = sourceWatermarkNanos.getOrDefault(producer, readNanos);
      sourceWatermarkNanos.put(producer, Math.max(previousNanos, readNanos));
      // The events of a stall have later submit times, and may still wait behind due timers.
      if (loop.getNanoTime() - previousNanos > MAX_SOURCE_GAP_NANOS) {
        recordDelayOfAllPartitions(previousNanos);
      }
      answerQueries();
    }
  }

  /**
   * Unregisters the client, unless it reads a source. It first keeps the watermark behind the input
   * that it has not delivered, as after any refusal. See {@link ClientRegistration#unregister}.
   */
  CompletableFuture<Void> close() {
    if (hasSource) {
      return CompletableFuture.completedFuture(null);
    }
    stagedIndex.releaseAllAsDelayed();
    Long arrivalNanos = stagedIndex.findArrivalNanos();
    if (arrivalNanos != null) {
      routesByPartition.keySet().forEach(partition -> recordDelay(partition, arrivalNanos));
    }
    return registration.unregister(retryEndNanos);
  }

  void addProducer(ProducerSession producer) {
    producers.add(producer);
  }

  void removeProducer(ProducerSession producer) {
    producers.remove(producer);
    Long readNanos = sourceWatermarkNanos.remove(producer);
    if (readNanos != null) {
      recordDelayOfAllPartitions(readNanos);
    }
  }

  /**
   * Records that input from {@code startNanos} on has been returned to its caller. That lowers the
   * watermark until what the caller submits next has been accepted.
   */
  void recordDelay(int partition, long startNanos) {
    retryEndNanos = loop.getNanoTime() + RETRY_NANOS;
    extendDelay(partition, startNanos);
  }

  private void extendDelay(int partition, long startNanos) {
    Delay previous = delaysByPartition.get(partition);
    delaysByPartition.put(
        partition,
        new Delay(
            previous == null ? startNanos : Math.min(previous.startNanos(), startNanos),
            loop.getNanoTime() + RETRY_NANOS));
  }

  /** Like {@link #recordDelay}, for input that has been kept out of the client. */
  void recordDelayOfAllPartitions(long startNanos) {
    routesByPartition.keySet().forEach(partition -> extendDelay(partition, startNanos));
  }

  void handleQuery(NodeLink link, Response.InputQuery query) {
    unansweredQueries.add(new ReceivedQuery(link, query, loop.getNanoTime()));
    answerQueries();
  }

  private void answerQueries() {
    detectPause();
    while (!unansweredQueries.isEmpty()
        && !awaitsSource(unansweredQueries.element().arrivalNanos())) {
      answerQuery(unansweredQueries.remove());
    }
  }

  /**
   * Returns whether a source or an {@link InputArrival} that is not stalled has yet to be read up
   * to {@code timeNanos}.
   */
  private boolean awaitsSource(long timeNanos) {
    for (long readNanos : sourceWatermarkNanos.values()) {
      if (awaitsReader(readNanos, timeNanos)) {
        return true;
      }
    }
    Long arrivalNanos = stagedIndex.findArrivalNanos();
    return arrivalNanos != null && awaitsReader(arrivalNanos, timeNanos);
  }

  private boolean awaitsReader(long readNanos, long timeNanos) {
    return readNanos < timeNanos && loop.getNanoTime() - readNanos <= MAX_SOURCE_GAP_NANOS;
  }

  /**
   * Answers only the node that the route leads to, because an answer repeats a time of the asking
   * node's clock, and its receiver takes that for a sample. A change of the route registers the
   * client again, which causes a new query.
   */
  private void answerQuery(ReceivedQuery received) {
    int partition = received.query().partition();
    Route route = requireNonNull(routesByPartition.get(partition), "unknown partition");
    if (!route.isConnectedBy(received.link())) {
      return;
    }
    InputReport report = collectInputs(received.query(), received.arrivalNanos());
    sourceWatermarkNanos.values().forEach(report::addDelayedInputs);
    Delay delay = delaysByPartition.get(partition);
    if (delay != null && report.getOldestNanos() < delay.endNanos()) {
      report.addDelayedInputs(delay.startNanos());
    } else {
      delaysByPartition.remove(partition);
    }
    if (isIdle()) {
      report.addSourceTime(Request.ReportInputs.IDLE_SOURCE_TIME);
    }
    registration.sendReport(report.createRequest(registration.getClientId()));
  }

  private InputReport collectHeldInputs(int partition) {
    var query =
        new Response.InputQuery(
            partition, /* queryNanos= */ 0, /* maxStallMillis= */ Long.MAX_VALUE, List.of());
    return collectInputs(query, loop.getNanoTime());
  }

  /**
   * An input that the report misses has a later submit time. One that moves from the staged inputs
   * to a producer meanwhile is found in one of them.
   */
  private InputReport collectInputs(Response.InputQuery query, long reportNanos) {
    InputReport report = new InputReport(query, reportNanos);
    stagedIndex.reportInputs(report, placementSupplier.get());
    producers.forEach(producer -> producer.reportInputs(report));
    return report;
  }

  private boolean isIdle() {
    return !hasSource && delaysByPartition.isEmpty() && isDrained();
  }

  boolean isDrained() {
    return stagedIndex.isEmpty() && producers.stream().allMatch(ProducerSession::isIdle);
  }

  /**
   * A source that had caught up before a pause of this process has not yet seen what has arrived
   * since.
   */
  private void detectPause() {
    long nowNanos = loop.getNanoTime();
    if (hasSource && nowNanos - lastRunNanos > MAX_SOURCE_GAP_NANOS) {
      recordDelayOfAllPartitions(lastRunNanos);
    }
    lastRunNanos = nowNanos;
  }
}
