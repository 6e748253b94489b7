package dev.dockslip.client;

import static java.util.Objects.requireNonNull;

import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the client registered with all partitions, from its first input or producer until it is
 * closed, so that their timers wait for its {@linkplain InputReporter reports}.
 */
final class ClientRegistration {
  /** Long enough for a split or a failover. */
  private static final long REMOVAL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final class PartitionState implements Route.Observer {
    final Route route;
    boolean needsRequest = true;
    boolean isRemoved;

    PartitionState(Route route) {
      this.route = route;
    }

    @Override
    public void onRouteReset() {
      needsRequest = true;
      sendRequestIfNeeded();
    }

    void sendRequestIfNeeded() {
      if (needsRequest && !isRemoved && route.isConnected()) {
        needsRequest = false;
        var request = new Request.RegisterClient(route.getPartition(), clientId, !isRemoving);
        route.send(request, response -> handleResponse(request, response));
      }
    }

    private void handleResponse(Request.RegisterClient request, Response response) {
      if (response instanceof Response.Failure) {
        needsRequest = true;
      } else if (!request.isRegistered()) {
        isRemoved = true;
        finishRemovalIfDone();
      }
    }
  }

  private final ClientLoop loop;
  private final Map<Integer, PartitionState> statesByPartition = new LinkedHashMap<>();

  /** 0 until the client registers. */
  private volatile long clientId;

  /** Null until {@link #unregister}. */
  private @Nullable CompletableFuture<Void> removal;

  private long removalStartNanos;
  private long reportEndNanos;
  private boolean isRemoving;

  ClientRegistration(ClientLoop loop, Iterable<Route> routes) {
    this.loop = loop;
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

  /** Repeats the requests that were refused. */
  void onTick() {
    if (clientId != 0) {
      startRemovalIfDue();
      statesByPartition.values().forEach(PartitionState::sendRequestIfNeeded);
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
