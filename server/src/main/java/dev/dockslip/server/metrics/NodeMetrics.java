package dev.dockslip.server.metrics;

import static java.util.Objects.requireNonNull;

import dev.dockslip.engine.Node;
import dev.dockslip.engine.metrics.EngineMetrics;
import dev.dockslip.engine.metrics.InvocationKind;
import dev.dockslip.engine.metrics.LeaderSample;
import dev.dockslip.engine.replication.PartitionStatus;
import dev.dockslip.protocol.message.ErrorCode;
import dev.dockslip.protocol.message.ServiceSample;
import dev.dockslip.protocol.transport.EventLoop;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmThreadMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;

/**
 * Publishes the engine's counters and samples through Micrometer. A scrape reads only what has
 * already been sampled, so it answers even while the event loop or a partition is stalled.
 */
public final class NodeMetrics implements AutoCloseable {
  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(500);
  private static final Duration[] LATENCY_BUCKETS =
      DoubleStream.of(0.25, 0.5, 1, 2.5, 5, 10, 25, 50, 100, 250, 500, 1000, 2500, 10_000)
          .mapToObj(millis -> Duration.ofNanos((long) (millis * 1e6)))
          .toArray(Duration[]::new);

  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final JvmGcMetrics garbageCollection = new JvmGcMetrics();
  private final Timer logSyncs =
      addHistogram("log.fsync", "The duration of each fsync of the write-ahead log");

  /** Refresh the gauges whose label values change. Guarded by this. */
  private final List<Runnable> gaugeUpdates = new ArrayList<>();

  private final Map<String, ServiceSample> serviceSamples = new ConcurrentHashMap<>();
  private volatile List<PartitionStatus> replicaStatuses = List.of();
  private volatile long remainingHoldNanos;

  public NodeMetrics(BooleanSupplier isReady, BooleanSupplier isDiskSpaceLow) {
    Stream.of(
            garbageCollection,
            new JvmMemoryMetrics(),
            new JvmThreadMetrics(),
            new ProcessorMetrics(),
            new FileDescriptorMetrics(),
            new UptimeMetrics())
        .forEach(binder -> binder.bindTo(registry));
    addGauge(
        "ready",
        "1 if the node has caught up and its partitions have leaders",
        Tags.empty(),
        () -> toNumber(isReady.getAsBoolean()));
    addGauge(
        "disk.space.low",
        "1 if the node has less free disk space than limits.min-free-disk",
        Tags.empty(),
        () -> toNumber(isDiskSpaceLow.getAsBoolean()));
    addGauge(
        "slow.hold.seconds",
        "For how much longer a slow or saturated node must be fit before it takes partitions",
        Tags.empty(),
        () -> remainingHoldNanos / 1e9);
  }

  public void addRowIndex(LongSupplier usedBytes, long maxBytes) {
    addGauge(
        "row.index.bytes",
        "The heap that the index of recently written rows can need",
        Tags.empty(),
        usedBytes::getAsLong);
    addGauge(
        "row.index.limit.bytes",
        "The size of that index at which it moves to the disk",
        Tags.empty(),
        () -> maxBytes);
  }

  public void addPurge(DoubleSupplier lagSeconds, Duration deadline) {
    addGauge(
        "erasure.lag.seconds",
        "The age of the oldest deleted data that the node may still store",
        Tags.empty(),
        lagSeconds::getAsDouble);
    addGauge(
        "erasure.deadline.seconds",
        "The setting erasure.deadline, or 0",
        Tags.empty(),
        deadline::toSeconds);
  }

  public void addSecurity(
      Supplier<Instant> certificateExpiryTime, BooleanSupplier hasReloadFailed) {
    addGauge(
        "certificate.expiry.timestamp.seconds",
        "When the node's certificate expires, in Unix time, or 0",
        Tags.empty(),
        () -> certificateExpiryTime.get().getEpochSecond());
    addGauge(
        "security.reload.failed",
        "1 while the node keeps earlier tokens or certificates, because its files are invalid",
        Tags.empty(),
        () -> toNumber(hasReloadFailed.getAsBoolean()));
  }

  public void recordLogSync(long nanos) {
    logSyncs.record(nanos, TimeUnit.NANOSECONDS);
  }

  /** Starts publishing the metrics of {@code node}, which runs on {@code eventLoop}. */
  public synchronized void addNode(Node node, EventLoop eventLoop) {
    CompletableFuture.runAsync(() -> sampleNode(node, eventLoop), eventLoop).join();
    addEngineCounters(node.getMetrics());
    addLeaderGauges(node.getMetrics());
    addReplicaGauges();
    // A deployment can add services.
    Set<String> registeredServices = new HashSet<>();
    gaugeUpdates.add(
        () ->
            serviceSamples.keySet().stream()
                .filter(registeredServices::add)
                .forEach(this::addServiceMeters));
  }

  /** Returns all metrics in the Prometheus text format. Reads files, so it may block. */
  public synchronized String scrapeMetrics() {
    gaugeUpdates.forEach(Runnable::run);
    return registry.scrape();
  }

  @Override
  public void close() {
    garbageCollection.close();
    registry.close();
  }

  private void sampleNode(Node node, EventLoop eventLoop) {
    if (!registry.isClosed()) {
      node.sampleServices().forEach(sample -> serviceSamples.put(sample.service(), sample));
      replicaStatuses = node.getReplication().getStatus();
      remainingHoldNanos = node.getReplication().getRemainingHoldNanos();
      eventLoop.schedule(SAMPLE_INTERVAL.toNanos(), () -> sampleNode(node, eventLoop));
    }
  }

  private void addEngineCounters(EngineMetrics engine) {
    for (InvocationKind kind : InvocationKind.values()) {
      addCounter(
          "invocations",
          "Invocation records that this node committed as a leader",
          createTags("kind", kind),
          () -> engine.getInvocationCount(kind));
    }
    for (ErrorCode code : ErrorCode.values()) {
      addCounter(
          "refusals",
          "Requests that a partition refused",
          createTags("reason", code),
          () -> engine.getRefusalCount(code));
    }
    addCounter(
        "dead.letters",
        "Invocations that ended in a failure record",
        Tags.empty(),
        engine::getDeadLetterCount);
    addCounter(
        "handler.failures",
        "Runs of a handler that threw or timed out",
        Tags.empty(),
        engine::getFailedRunCount);
    Timer latency =
        addHistogram(
            "commit.latency",
            "The time from the arrival of a batch or single event until it is durable");
    engine.setCommitLatencyListener(nanos -> latency.record(nanos, TimeUnit.NANOSECONDS));
  }

  private void addLeaderGauges(EngineMetrics engine) {
    addGauge(
        "leaders",
        "Partitions that this node leads",
        Tags.empty(),
        () -> engine.getLeaderSamples().size());
    addPartitionGauge(
        "queue.bytes",
        "Input that waits for admission",
        engine,
        sample -> (double) sample.queuedInputBytes());
    addPartitionGauge(
        "backlog.bytes",
        "Unacknowledged emits and messages, inboxes, open calls and dead letters",
        engine,
        sample -> (double) sample.status().backlogBytes());
    addPartitionGauge(
        "timer.lag.seconds",
        "How long the oldest timer without a committed invocation has been due",
        engine,
        sample -> sample.status().timerLagMillis() / 1e3);
    addPartitionGauge(
        "call.age.seconds",
        "The age of the oldest call that is still being sent",
        engine,
        sample -> sample.status().callAgeMillis() / 1e3);
    addPartitionGauge(
        "archive.enabled",
        "1 if the partition is archived, and 0 if it has no backup",
        engine,
        sample -> toNumber(sample.status().archive().enabled()));
    addPartitionGauge(
        "archive.lag.seconds",
        "How long ago the archive last had everything that was committed",
        engine,
        sample -> sample.status().archive().lagMillis() / 1e3);
    addPartitionGauge(
        "archive.backlog.bytes",
        "The committed log that the archive lacks, as archive.max-backlog counts it",
        engine,
        sample -> (double) sample.status().archive().backlogBytes());
    addPartitionGauge(
        "paused.keys",
        "Keys that wait for an operator",
        engine,
        sample -> (double) sample.pausedKeyCount());
    addMultiGauge(
        "subscription.lag.emits",
        "Emits that a subscription has not acknowledged",
        () -> engine.getLeaderSamples().stream().flatMap(NodeMetrics::createLagRows));
  }

  private void addReplicaGauges() {
    addGauge(
        "replicas",
        "Partitions that this node replicates",
        Tags.empty(),
        () -> replicaStatuses.size());
    addGauge(
        "replicas.leaderless",
        "Replicas of this node that know no leader",
        Tags.empty(),
        () -> replicaStatuses.stream().filter(status -> status.leaderId() == 0).count());
  }

  private void addServiceMeters(String service) {
    Supplier<ServiceSample> sample = () -> requireNonNull(serviceSamples.get(service));
    Tags tags = Tags.of("service", service);
    String description = "Attempts of calls, by result";
    addCounter(
        "call.attempts",
        description,
        tags.and("result", "response"),
        () -> sample.get().responseCount());
    addCounter(
        "call.attempts",
        description,
        tags.and("result", "refusal"),
        () -> sample.get().refusalCount());
    addCounter(
        "call.attempts",
        description,
        tags.and("result", "ambiguous"),
        () -> sample.get().ambiguousCount());
    addGauge("calls.in.flight", "Unanswered attempts", tags, () -> sample.get().inFlightCount());
    addGauge(
        "calls.waiting",
        "Calls in memory that wait for a limit or a backoff",
        tags,
        () -> sample.get().waitingCount());
    addGauge(
        "circuit.open",
        "1 if the service gets only single probes",
        tags,
        () -> toNumber(sample.get().isCircuitOpen()));
  }

  private static Stream<MultiGauge.Row<Number>> createLagRows(LeaderSample sample) {
    return sample.status().subscriptions().stream()
        .map(
            lag ->
                MultiGauge.Row.of(
                    createTags("partition", sample.partition())
                        .and("output", lag.output(), "subscription", lag.subscription()),
                    lag.emitCount()));
  }

  private void addPartitionGauge(
      String name, String description, EngineMetrics engine, ToDoubleFunction<LeaderSample> value) {
    addMultiGauge(
        name,
        description,
        () ->
            engine.getLeaderSamples().stream()
                .map(
                    sample ->
                        MultiGauge.Row.of(
                            createTags("partition", sample.partition()),
                            value.applyAsDouble(sample))));
  }

  private void addMultiGauge(
      String name, String description, Supplier<Stream<MultiGauge.Row<Number>>> rows) {
    MultiGauge gauge =
        MultiGauge.builder("dockslip." + name).description(description).register(registry);
    gaugeUpdates.add(() -> gauge.register(rows.get().toList(), /* overwrite= */ true));
  }

  private void addGauge(String name, String description, Tags tags, Supplier<Number> value) {
    Gauge.builder("dockslip." + name, value).description(description).tags(tags).register(registry);
  }

  /** Micrometer holds a counter's object weakly and its function strongly. */
  private void addCounter(String name, String description, Tags tags, LongSupplier value) {
    FunctionCounter.builder("dockslip." + name, this, _ -> (double) value.getAsLong())
        .description(description)
        .tags(tags)
        .register(registry);
  }

  private Timer addHistogram(String name, String description) {
    return Timer.builder("dockslip." + name)
        .description(description)
        .serviceLevelObjectives(LATENCY_BUCKETS)
        .register(registry);
  }

  private static Tags createTags(String name, Object value) {
    return Tags.of(name, value.toString().toLowerCase(Locale.ROOT));
  }

  private static int toNumber(boolean condition) {
    return condition ? 1 : 0;
  }
}
