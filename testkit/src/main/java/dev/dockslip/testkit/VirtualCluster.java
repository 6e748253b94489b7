package dev.dockslip.testkit;

import dev.dockslip.api.Application;
import dev.dockslip.engine.NodeSettings;
import dev.dockslip.engine.invocation.InvocationEnvironment;
import dev.dockslip.protocol.message.ErrorCode;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.raft.Entry;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What outlives a node: the log, the clock and the services. It runs the node and restarts it. */
final class VirtualCluster implements InvocationEnvironment.PreviewSink {
  private static final Instant START_TIME = Instant.parse("2030-01-01T00:00:00Z");
  private static final Instant MAX_TIME = Instant.parse("2200-01-01T00:00:00Z");

  /** Turns keys that trigger each other without end into a failure. */
  private static final int MAX_COMMITS_PER_INSTANT = 100_000;

  private static final long MIN_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  final FakeServices services = new FakeServices();
  final List<Response.Preview> previews = new ArrayList<>();

  private final Supplier<Application> applicationFactory;
  private final CrashPlan crashPlan;
  private final NodeSettings settings;
  private final Executor handlerExecutor;
  private final List<Entry> log = new ArrayList<>();

  /** The inputs that a client would send again after a crash. */
  private final List<Runnable> resendActions = new ArrayList<>();

  private long epochNanos = Duration.between(Instant.EPOCH, START_TIME).toNanos();
  private VirtualNode node;
  private boolean isRequestOpen;
  private int crashPointCount;

  VirtualCluster(
      Supplier<Application> applicationFactory,
      CrashPlan crashPlan,
      NodeSettings settings,
      Executor handlerExecutor) {
    this.settings = settings;
    this.handlerExecutor = handlerExecutor;
    this.applicationFactory = applicationFactory;
    this.crashPlan = crashPlan;
    node = startNode();
    runUntilIdle();
  }

  /**
   * Submits {@code events} in one batch, and returns the answers that come without time passing.
   */
  List<Optional<Response.Submitted>> submitEvents(List<Request.SubmitEvent> events) {
    Map<String, Response> responses = new HashMap<>();
    for (Request.SubmitEvent event : events) {
      resendActions.add(
          () ->
              node.sendRequest(
                  event,
                  response -> {
                    if (!(response instanceof Response.InputsCompleted)) {
                      responses.put(event.idempotencyKey(), response);
                    }
                  }));
    }
    try {
      resendActions.forEach(Runnable::run);
      runUntilIdle();
    } finally {
      resendActions.clear();
    }
    return events.stream()
        .map(
            event ->
                Optional.ofNullable(responses.get(event.idempotencyKey()))
                    .map(response -> castResponse(response, Response.Submitted.class)))
        .toList();
  }

  /** Runs a read or a command. The node does not crash before it has answered. */
  <R extends Response> R runRequest(Request.ToPartition request, Class<R> responseType) {
    List<Response> responses = new ArrayList<>();
    isRequestOpen = true;
    node.sendRequest(
        request,
        response -> {
          responses.add(response);
          isRequestOpen = false;
        });
    runUntilIdle();
    return castResponse(responses.getFirst(), responseType);
  }

  void advanceTime(Duration duration, @Nullable Instant sourceTime) {
    if (duration.isNegative() || duration.compareTo(Duration.between(getTime(), MAX_TIME)) > 0) {
      throw new IllegalArgumentException(
          "duration " + duration + " is negative, or ends after " + MAX_TIME);
    }
    long endNanos = epochNanos + duration.toNanos();
    while (epochNanos < endNanos) {
      epochNanos += Math.min(endNanos - epochNanos, Math.max(MIN_STEP_NANOS, node.getIdleNanos()));
      node.tick(sourceTime);
      runUntilIdle();
    }
  }

  void crashNode() {
    restartNode();
    runUntilIdle();
  }

  Instant getTime() {
    return Instant.EPOCH.plusNanos(epochNanos);
  }

  List<Entry> getLog() {
    return Collections.unmodifiableList(log);
  }

  int getCrashPointCount() {
    return crashPointCount;
  }

  @Override
  public boolean isWatched(String output) {
    return true;
  }

  @Override
  public void publishPreview(Response.Preview preview) {
    previews.add(preview);
  }

  private void runUntilIdle() {
    for (int commitCount = 0; node.runUntilProposal(); commitCount++) {
      if (commitCount == MAX_COMMITS_PER_INSTANT) {
        throw new AssertionError(
            "the application is still busy after "
                + commitCount
                + " log entries at "
                + getTime()
                + "; its messages or calls form a cycle");
      }
      if (!crashIfPlanned(/* committedEntry= */ null)) {
        node.commitProposal();
        crashIfPlanned(log.getLast());
      }
    }
  }

  private boolean crashIfPlanned(@Nullable Entry committedEntry) {
    boolean shouldCrash =
        !isRequestOpen && crashPlan.shouldCrash(crashPointCount++, committedEntry);
    if (shouldCrash) {
      restartNode();
    }
    return shouldCrash;
  }

  private void restartNode() {
    node = startNode();
    resendActions.forEach(Runnable::run);
  }

  private VirtualNode startNode() {
    return new VirtualNode(
        applicationFactory.get(),
        log,
        new VirtualProcess(() -> epochNanos, handlerExecutor),
        settings,
        services,
        this);
  }

  private static <R extends Response> R castResponse(Response response, Class<R> type) {
    if (response instanceof Response.Failure failure) {
      throw failure.code() == ErrorCode.INVALID_REQUEST
          ? new IllegalArgumentException(failure.message())
          : new IllegalStateException(failure.message());
    }
    return type.cast(response);
  }
}
