package dev.dockslip.client;

import static java.util.Objects.requireNonNull;

import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the client registered with all partitions, from its first input or producer until it is
 * closed, so that their timers wait for its {@linkplain InputReporter reports}.
 */
final class ClientRegistration {
  /** Long enough for a split or a failover. */
  private static final long REMOVAL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** A leader that is within reach has usually confirmed a registration by then. */
  private static final long RELAY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** The same for a partition that knows the client, and forgets it only after a minute. */
  private static final long KNOWN_RELAY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** A relayed registration can be lost, and keeps the client from being forgotten. */
  private static final long RELAY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final class PartitionState implements Route.Observer {
    final Route route;
    boolean needsRequest = true;
    boolean isRemoved;

    /** Whether a registration has committed since the last reset of the route. */
    boolean isConfirmed;

    long nextRelayNanos;

    PartitionState(Route route) {
      this.route = route;
      nextRelayNanos = loop.getNanoTime() + KNOWN_RELAY_DELAY_NANOS;
    }

    @Override
    public void onRouteReset() {
      if (isConfirmed) {
        isConfirmed = false;
        nextRelayNanos = loop.getNanoTime() + KNOWN_RELAY_DELAY_NANOS;
      }
      needsRequest = true;
      sendRequestIfNeeded();
    }

    void sendRequestIfNeeded() {
      if (needsRequest && !isRemoved && route.isConnected()) {
        needsRequest = false;
        boolean isRemoval = isRemoving;
        Request.ToPartition request = isRemoval ? null : describeInputs(/* isRelayed= */ false);
        route.send(
            request != null
                ? request
                : new Request.RegisterClient(route.getPartition(), clientId, !isRemoval),
            response -> handleResponse(isRemoval, response));
      }
    }

    /** Lets a leader that this client cannot reach learn of the input for it from another node. */
    void relayIfDue() {
      if (isConfirmed || isRemoving || loop.getNanoTime() - nextRelayNanos < 0) {
        return;
      }
      Request.RegisterInputs request = describeInputs(/* isRelayed= */ true);
      if (request == null) {
        return;
      }
      List<NodeLink> links =
          readyLinks.get().stream().filter(link -> !route.isConnectedBy(link)).toList();
      if (!links.isEmpty()) {
        nextRelayNanos = loop.getNanoTime() + RELAY_INTERVAL_NANOS;
        links.get(loop.getRandom().nextInt(links.size())).send(request, response -> {});
      }
    }

    /** Returns null if the client holds no input for the partition, or cannot say so. */
    private Request.@Nullable RegisterInputs describeInputs(boolean isRelayed) {
      if (placementSupplier.get().formatVersion() < Request.RegisterInputs.MIN_FORMAT_VERSION) {
        return null;
      }
      InputReport report = reportFactory.apply(route.getPartition());
      return report.getOldestNanos() == report.reportNanos
          ? null
          : new Request.RegisterInputs(
              route.getPartition(),
              clientId,
              report.getOldestNanos(),
              report.reportNanos,
              isRelayed);
    }

    private void handleResponse(boolean isRemoval, Response response) {
      if (response instanceof Response.Failure) {
        needsRequest = true;
      } else if (isRemoval) {
        isRemoved = true;
        finishRemovalIfDone();
      } else {
        isConfirmed = true;
      }
    }
  }

  private final ClientLoop loop;
  private final Supplier<Placement> placementSupplier;
  private final Supplier<List<NodeLink>> readyLinks;
  private final IntFunction<InputReport> reportFactory;
  private final Map<Integer, PartitionState> statesByPartition = new LinkedHashMap<>();

  /** 0 until the client registers. */
  private volatile long clientId;

  /** Null until {@link #unregister}. */
  private @Nullable CompletableFuture<Void> removal;

  private long removalStartNanos;
  private long reportEndNanos;
  private boolean isRemoving;

  /** {@code reportFactory} returns what the client holds for a partition. */
  ClientRegistration(
      ClientLoop loop,
      Iterable<Route> routes,
      Supplier<Placement> placementSupplier,
      Supplier<List<NodeLink>> readyLinks,
      IntFunction<InputReport> reportFactory) {
    this.loop = loop;
    this.placementSupplier = placementSupplier;
    this.readyLinks = readyLinks;
    this.reportFactory = reportFactory;
    routes.forEach(route -> statesByPartition.put(route.getPartition(), new PartitionState(route)));
  }

  /** Thread-safe. */
  long getClientId() {
    return clientId;
  }

  /** Registers the client, unless it has done so or is closing. */
  void register() {
    if (clientId == 0 && removal == null) {
      clientId = loop.createCommandId();
      for (PartitionState state : statesByPartition.values()) {
        state.nextRelayNanos = loop.getNanoTime() + RELAY_DELAY_NANOS;
        state.route.addObserver(state);
        state.sendRequestIfNeeded();
      }
    }
  }

  /**
   * Keeps reporting until {@code endNanos}, and then removes the registrations. The future
   * completes once each removal has committed, its partition is out of reach, or the timeout has
   * passed. Such a partition forgets the silent client later.
   */
  CompletableFuture<Void> unregister(long endNanos) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    removal = result;
    removalStartNanos = loop.getNanoTime();
    reportEndNanos = endNanos;
    startRemovalIfDue();
    finishRemovalIfDone();
    return result;
  }

  /** A child inherits its parent's registrations. */
  void addChild(Route child) {
    PartitionState state = new PartitionState(child);
    statesByPartition.put(child.getPartition(), state);
    if (clientId != 0) {
      child.addObserver(state);
    }
  }

  /** Repeats the requests that were refused, and relays those that are unanswered. */
  void onTick() {
    if (clientId != 0) {
      startRemovalIfDue();
      statesByPartition.values().forEach(PartitionState::sendRequestIfNeeded);
      statesByPartition.values().forEach(PartitionState::relayIfDue);
      finishRemovalIfDone();
    }
  }

  /** Sends {@code report} on a connected route, unless that would undo a removal. */
  void sendReport(Request.ReportInputs report) {
    PartitionState state = requireNonNull(statesByPartition.get(report.partition()));
    if (!isRemoving) {
      state.route.send(
          report,
          /* mayWait= */ true,
          response -> state.needsRequest |= response instanceof Response.Failure);
    }
  }

  private void startRemovalIfDue() {
    if (removal != null
        && clientId != 0
        && !isRemoving
        && loop.getNanoTime() - reportEndNanos >= 0) {
      isRemoving = true;
      statesByPartition.values().forEach(PartitionState::onRouteReset);
    }
  }

  private void finishRemovalIfDone() {
    if (removal != null
        && (clientId == 0
            || loop.getNanoTime() - removalStartNanos >= REMOVAL_TIMEOUT_NANOS
            || statesByPartition.values().stream()
                .allMatch(state -> state.isRemoved || !state.route.mayReachMajority()))) {
      removal.complete(null);
    }
  }
}
