package dev.dockslip.engine.deployment;

import dev.dockslip.api.Application;
import dev.dockslip.engine.spi.ApplicationStore;
import dev.dockslip.protocol.message.BundleMessage;
import dev.dockslip.protocol.transport.EventLoop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads one version from the node's store. While that lacks the bundle, it asks the peers in turn,
 * and copies it from the first one that has it. Runs on the event loop.
 */
final class VersionLoader {
  private enum State {
    /** The next tick after the deadline starts a load. */
    IDLE,
    LOADING,
    /** The next tick after the deadline asks the next peer. */
    FETCHING,
    WRITING,
    LOADED
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(VersionLoader.class);
  private static final long QUERY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long CHUNK_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long ROUND_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long RETRY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final String version;
  private final ApplicationStore store;
  private final DeploymentHost host;
  private final EventLoop eventLoop;
  private State state = State.IDLE;
  private long deadlineNanos;
  private @Nullable Application application;
  private @Nullable String error;
  private boolean hasAskedAllPeers;
  private List<Integer> remainingPeerIds = List.of();
  private int sourceId;
  private long offset;

  VersionLoader(String version, ApplicationStore store, DeploymentHost host, EventLoop eventLoop) {
    this.version = version;
    this.store = store;
    this.host = host;
    this.eventLoop = eventLoop;
    deadlineNanos = eventLoop.getNanoTime();
  }

  @Nullable Application getApplication() {
    return application;
  }

  /** Returns why the latest load or write has failed, or null. */
  @Nullable String getError() {
    return error;
  }

  /** Returns whether the version is loaded, or an attempt to get it has ended without it. */
  boolean hasFinishedAttempt() {
    return application != null || error != null || hasAskedAllPeers;
  }

  /** Returns whether the first load from the store is still to end. */
  boolean isLoadingLocally() {
    return (state == State.IDLE || state == State.LOADING) && !hasFinishedAttempt();
  }

  void tick(long nowNanos) {
    if (nowNanos - deadlineNanos < 0) {
      return;
    }
    if (state == State.IDLE) {
      startLoad();
    } else if (state == State.FETCHING) {
      askNextPeer();
    }
  }

  void handleChunk(int peerId, BundleMessage.Chunk chunk) {
    if (state != State.FETCHING || peerId != sourceId || chunk.offset() != offset) {
      return;
    }
    if (chunk.bytes().length == 0) {
      askNextPeer();
      return;
    }
    state = State.WRITING;
    runOnCompletion(
        store.writeChunk(peerId, chunk),
        _ -> {
          if (chunk.isLast()) {
            startLoad();
          } else {
            sendQuery(offset + chunk.bytes().length, CHUNK_TIMEOUT_NANOS);
          }
        });
  }

  private void startLoad() {
    state = State.LOADING;
    runOnCompletion(
        store.loadVersion(version),
        result -> {
          application = result.orElse(null);
          error = null;
          if (application != null) {
            state = State.LOADED;
          } else {
            remainingPeerIds = host.listPeerIds();
            askNextPeer();
          }
        });
  }

  private void askNextPeer() {
    if (remainingPeerIds.isEmpty()) {
      hasAskedAllPeers = true;
      scheduleLoad(ROUND_INTERVAL_NANOS);
      return;
    }
    sourceId = remainingPeerIds.getFirst();
    remainingPeerIds = remainingPeerIds.subList(1, remainingPeerIds.size());
    sendQuery(0, QUERY_TIMEOUT_NANOS);
  }

  private void sendQuery(long newOffset, long timeoutNanos) {
    state = State.FETCHING;
    offset = newOffset;
    deadlineNanos = eventLoop.getNanoTime() + timeoutNanos;
    host.sendMessage(sourceId, new BundleMessage.Query(version, offset));
  }

  private void scheduleLoad(long delayNanos) {
    state = State.IDLE;
    deadlineNanos = eventLoop.getNanoTime() + delayNanos;
  }

  private <T> void runOnCompletion(CompletableFuture<T> future, Consumer<T> action) {
    var _ =
        future.whenComplete(
            (result, failure) ->
                eventLoop.execute(
                    () -> {
                      if (failure == null) {
                        action.accept(result);
                      } else {
                        error = Deployments.describeFailure(failure);
                        LOGGER.error("Cannot load application version {}: {}", version, error);
                        scheduleLoad(RETRY_INTERVAL_NANOS);
                      }
                    }));
  }
}
