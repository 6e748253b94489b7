package dev.dockslip.client;

import dev.dockslip.protocol.Deployment;
import dev.dockslip.protocol.message.BundleMessage;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The steps of which {@code dockslip deploy} consists. Thread-safe. */
public final class DeploymentAdmin {
  private final Router router;
  private final ClusterAdmin cluster;

  DeploymentAdmin(Router router, ClusterAdmin cluster) {
    this.router = router;
    this.cluster = cluster;
  }

  /** Returns the status of each node that answers within two seconds, by node id. */
  public CompletableFuture<Map<Integer, Response.ApplicationStatus>> getStatuses() {
    return cluster.queryNodes(
        new Request.GetApplicationStatus(),
        Response.ApplicationStatus.class,
        ClusterAdmin.STATUS_TIMEOUT,
        statuses -> statuses);
  }

  /** Commits {@code next}. Fails with {@code CONFLICT} unless it follows the current deployment. */
  public CompletableFuture<Void> setDeployment(Deployment next) {
    next.checkVersions();
    return cluster.sendCommand("the deployment", version -> new Request.SetDeployment(next));
  }

  /**
   * Sends one chunk to a node whose deployment names its version. The others copy it from there.
   */
  public CompletableFuture<?> uploadChunk(int nodeId, BundleMessage.Chunk chunk, Duration timeout) {
    return callNode(
        nodeId, "the upload", new Request.UploadBundle(chunk), Response.Done.class, timeout);
  }

  /**
   * Replays {@code keyCount} recent keys on a node, or fails with its error of loading the jars.
   */
  public CompletableFuture<Response.VersionCheck> checkVersion(
      int nodeId, String version, int keyCount, Duration timeout) {
    return callNode(
        nodeId,
        "the check of version " + version,
        new Request.CheckVersion(version, keyCount),
        Response.VersionCheck.class,
        timeout);
  }

  /** Sends {@code request} once, and fails at the timeout or when the connection does. */
  private <R extends Response> CompletableFuture<R> callNode(
      int nodeId, String description, Request request, Class<R> responseType, Duration timeout) {
    Requests.checkEncodable(request);
    ClientLoop loop = router.getLoop();
    String subject = description + " on node " + nodeId;
    return loop.startOperation(
        result -> {
          long startNanos = loop.getNanoTime();
          router.sendIfReady(
              nodeId,
              request,
              response -> {
                if (responseType.isInstance(response)) {
                  result.complete(responseType.cast(response));
                } else {
                  result.completeExceptionally(DockslipException.fromResponse(subject, response));
                }
              });
          cluster.repeatUntilDone(
              result,
              () -> {
                if (!router.isLinkReady(nodeId)
                    || loop.getNanoTime() - startNanos >= timeout.toNanos()) {
                  result.completeExceptionally(
                      new DockslipException(
                          DockslipException.Reason.TIMEOUT, subject + " got no answer"));
                }
              });
        });
  }
}
