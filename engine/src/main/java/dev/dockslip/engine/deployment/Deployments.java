package dev.dockslip.engine.deployment;

import dev.dockslip.api.Application;
import dev.dockslip.engine.processor.RequestException;
import dev.dockslip.engine.spi.ApplicationStore;
import dev.dockslip.protocol.Deployment;
import dev.dockslip.protocol.message.BundleMessage;
import dev.dockslip.protocol.message.ErrorCode;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.protocol.transport.EventLoop;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads the versions of the cluster's {@link Deployment}, and combines them into the application
 * that the node runs. A node that lacks the active version runs none. Runs on the event loop.
 */
public final class Deployments {
  private static final Logger LOGGER = LoggerFactory.getLogger(Deployments.class);
  private static final int CLIENT_SOURCE_ID = 0;

  private final Application configured;
  private final ApplicationStore store;
  private final DeploymentHost host;
  private final EventLoop eventLoop;
  private final Map<String, VersionLoader> loaders = new LinkedHashMap<>();
  private Deployment deployment = Deployment.NONE;

  /** The versions of the running application, the active one first; empty if there is none. */
  private List<String> runningVersions;

  private @Nullable Application running;
  private boolean hasReleasedVersions = true;

  /** Starts with {@code configured}, which the host runs too until it is given another. */
  public Deployments(
      Application configured, ApplicationStore store, DeploymentHost host, EventLoop eventLoop) {
    this.configured = configured;
    this.store = store;
    this.host = host;
    this.eventLoop = eventLoop;
    running = configured;
    runningVersions = List.of(configured.version());
  }

  /** Follows the placement. No leader starts on a replaced version after this call. */
  public void setDeployment(Deployment next) {
    if (next.equals(deployment)) {
      return;
    }
    deployment = next;
    hasReleasedVersions = false;
    loaders.keySet().retainAll(next.listVersions());
    for (String version : next.listVersions()) {
      loaders.computeIfAbsent(version, _ -> new VersionLoader(version, store, host, eventLoop));
    }
    updateApplication();
  }

  public void tick(long nowNanos) {
    if (deployment.sequence() == 0) {
      return;
    }
    loaders.forEach(
        (version, loader) -> {
          // A load may have failed by exhausting the heap, so only a needed version is retried.
          if (loader.getError() == null || !isOnlyCandidate(version)) {
            loader.tick(nowNanos);
          }
        });
    updateApplication();
    if (!hasReleasedVersions && host.haveLeadersSwitched()) {
      hasReleasedVersions = true;
      store.retainVersions(Set.copyOf(loaders.keySet()));
    }
  }

  /** Returns whether the node lacks an application only until it has read its own store. */
  public boolean isLoadingLocally() {
    return running == null && loaders.values().stream().anyMatch(VersionLoader::isLoadingLocally);
  }

  public Response.ApplicationStatus getStatus() {
    return new Response.ApplicationStatus(
        deployment,
        running == null ? "" : running.version(),
        running != null && host.haveLeadersSwitched(),
        filterVersions(loader -> loader.getApplication() != null),
        filterVersions(loader -> loader.getError() != null));
  }

  public void handleMessage(int peerId, BundleMessage message) {
    switch (message) {
      case BundleMessage.Chunk chunk -> {
        VersionLoader loader = loaders.get(chunk.version());
        if (loader != null) {
          loader.handleChunk(peerId, chunk);
        }
      }
      case BundleMessage.Query query -> {
        BundleMessage.Chunk none =
            new BundleMessage.Chunk(query.version(), query.offset(), 0, new byte[0]);
        CompletableFuture<BundleMessage.Chunk> chunk =
            isShareable(query.version())
                ? store.readChunk(query).exceptionally(_ -> none)
                : CompletableFuture.completedFuture(none);
        var _ =
            chunk.thenAccept(result -> eventLoop.execute(() -> host.sendMessage(peerId, result)));
      }
    }
  }

  public void handleUpload(Request.UploadBundle request, Consumer<Response> responder) {
    BundleMessage.Chunk chunk = request.chunk();
    if (loaders.containsKey(chunk.version())) {
      respondOnCompletion(
          store.writeChunk(CLIENT_SOURCE_ID, chunk).thenApply(_ -> new Response.Done()), responder);
    } else {
      responder.accept(
          new Response.Failure(
              ErrorCode.CONFLICT, "version " + chunk.version() + " is not being deployed"));
    }
  }

  public void handleCheck(Request.CheckVersion request, Consumer<Response> responder) {
    VersionLoader loader = loaders.get(request.version());
    Application candidate = loader == null ? null : loader.getApplication();
    String error = loader == null ? null : loader.getError();
    if (error != null) {
      responder.accept(new Response.Failure(ErrorCode.INVALID_REQUEST, error));
    } else if (candidate == null || running == null) {
      responder.accept(
          new Response.Failure(
              ErrorCode.CONFLICT,
              "the node has not loaded both the active version and " + request.version()));
    } else {
      respondOnCompletion(store.compareVersions(running, candidate, request.keyCount()), responder);
    }
  }

  static String describeFailure(Throwable failure) {
    Throwable cause = unwrapFailure(failure);
    return Objects.toString(cause.getMessage(), cause.toString());
  }

  private static Throwable unwrapFailure(Throwable failure) {
    return failure instanceof CompletionException && failure.getCause() != null
        ? failure.getCause()
        : failure;
  }

  /** A candidate that stops the node which loads it must not reach the others. */
  private boolean isShareable(String version) {
    VersionLoader loader = loaders.get(version);
    return loader != null && (loader.getApplication() != null || !isOnlyCandidate(version));
  }

  private boolean isOnlyCandidate(String version) {
    return !version.equals(deployment.activeVersion())
        && !deployment.listOtherVersions().contains(version);
  }

  private void updateApplication() {
    List<String> versions = selectVersions();
    if (versions.equals(runningVersions)) {
      return;
    }
    runningVersions = versions;
    running = versions.isEmpty() ? null : combineVersions(versions);
    if (running == null) {
      LOGGER.info(
          "The node leads no partition until it has loaded application version {}",
          deployment.activeVersion());
    } else {
      LOGGER.info(
          "The node runs the deployed application version {}, and keeps {} for open calls",
          versions.getFirst(),
          versions.subList(1, versions.size()));
    }
    host.setApplication(running);
  }

  /** A starting node also waits for the other versions, unless they fail or no peer has them. */
  private List<String> selectVersions() {
    if (deployment.activeVersion().isEmpty()) {
      return List.of(configured.version());
    }
    List<String> others = deployment.listOtherVersions();
    boolean isAwaitingOthers =
        others.stream()
            .anyMatch(
                version ->
                    findApplication(version) == null
                        && !Objects.requireNonNull(loaders.get(version)).hasFinishedAttempt());
    return findApplication(deployment.activeVersion()) == null || isAwaitingOthers
        ? List.of()
        : Stream.concat(Stream.of(deployment.activeVersion()), others.stream())
            .filter(version -> findApplication(version) != null)
            .toList();
  }

  /** The configured version brings its {@code application.other-jars} along. */
  private Application combineVersions(List<String> versions) {
    List<Application> parts =
        versions.stream().map(version -> Objects.requireNonNull(findApplication(version))).toList();
    return Stream.concat(
            parts.stream(), parts.stream().flatMap(part -> part.otherVersions().values().stream()))
        .reduce(Application::withOtherVersion)
        .orElseThrow();
  }

  private @Nullable Application findApplication(String version) {
    if (version.equals(configured.version())) {
      return configured;
    }
    VersionLoader loader = loaders.get(version);
    return loader == null ? null : loader.getApplication();
  }

  private List<String> filterVersions(Predicate<VersionLoader> condition) {
    return loaders.entrySet().stream()
        .filter(entry -> condition.test(entry.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }

  private void respondOnCompletion(
      CompletableFuture<? extends Response> result, Consumer<Response> responder) {
    var _ =
        result.whenComplete(
            (response, failure) ->
                eventLoop.execute(
                    () -> responder.accept(failure == null ? response : createRefusal(failure))));
  }

  private static Response.Failure createRefusal(Throwable failure) {
    return unwrapFailure(failure) instanceof RequestException refusal
        ? refusal.toFailure()
        : new Response.Failure(ErrorCode.INVALID_REQUEST, describeFailure(failure));
  }
}
