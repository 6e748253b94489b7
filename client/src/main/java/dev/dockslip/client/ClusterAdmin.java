package dev.dockslip.client;

import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.ErrorCode;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.protocol.message.ServiceSample;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;

/** An operator's view of the nodes, and the commands that add and remove them. Thread-safe. */
public final class ClusterAdmin {
  static final Duration STATUS_TIMEOUT = Duration.ofSeconds(2);

  /** How long a node may wait for the archive and for silent members. */
  private static final Duration RECOVERY_POLL_TIMEOUT = Duration.ofSeconds(20);

  private static final int RETRY_INTERVAL_TICKS = 4;

  private final Router router;
  private final ClientLoop loop;

  ClusterAdmin(Router router) {
    this.router = router;
    this.loop = router.getLoop();
  }

  /**
   * Asks every node for its status, which needs no control group. A node that does not answer
   * within two seconds counts as unreachable.
   */
  public CompletableFuture<ClusterStatus> getStatus() {
    return queryNodes(
        new Request.GetNodeStatus(),
        Response.NodeStatus.class,
        STATUS_TIMEOUT,
        statuses -> ClusterStatus.create(router.getPlacement(), statuses, router::describeLink));
  }

  /** Returns each service's calls, added up over the nodes that answer within two seconds. */
  public CompletableFuture<List<ServiceSample>> listServices() {
    return queryNodes(
        new Request.GetServices(),
        Response.Services.class,
        STATUS_TIMEOUT,
        responses -> {
          Map<String, ServiceSample> totals = new TreeMap<>();
          for (Response.Services response : responses.values()) {
            response
                .services()
                .forEach(
                    sample -> totals.merge(sample.service(), sample, ServiceSample::addSample));
          }
          return List.copyOf(totals.values());
        });
  }

  /**
   * Sends {@code request} to every node, and combines the responses that arrive within {@code
   * timeout}, by node id. An exception of {@code combiner} fails the result.
   */
  <R extends Response, T> CompletableFuture<T> queryNodes(
      Request request,
      Class<R> responseType,
      Duration timeout,
      Function<Map<Integer, R>, T> combiner) {
    Requests.checkEncodable(request);
    return loop.startOperation(
        result -> {
          Map<Integer, R> responses = new TreeMap<>();
          Set<Integer> nodeIds = router.getLinkedNodeIds();
          Runnable finish =
              () -> {
                if (!result.isDone()) {
                  var unused = result.completeAsync(() -> combiner.apply(responses), Runnable::run);
                }
              };
          loop.schedule(timeout.toNanos(), finish);
          repeatUntilDone(
              result,
              () ->
                  nodeIds.stream()
                      .filter(nodeId -> !responses.containsKey(nodeId))
                      .forEach(
                          nodeId ->
                              router.sendIfReady(
                                  nodeId,
                                  request,
                                  response -> {
                                    if (responseType.isInstance(response)) {
                                      responses.put(nodeId, responseType.cast(response));
                                      if (responses.size() == nodeIds.size()) {
                                        finish.run();
                                      }
                                    }
                                  })));
        });
  }

  /**
   * Commits a node's new state in the control group. {@code DRAINING} starts to move its replicas
   * away, {@code ACTIVE} cancels that, and {@code REMOVED} ends the membership of a drained node.
   * Fails with {@code CONFLICT} if the change is not allowed. No delayed attempt undoes a command
   * that starts after this one has ended.
   */
  public CompletableFuture<Void> setMemberState(int nodeId, Placement.MemberState state) {
    AtomicLong knownVersion = new AtomicLong(router.getPlacement().version());
    CompletableFuture<Response> answer =
        loop.startOperation(
            result -> {
              loop.schedule(
                  router.getRequestTimeout().toNanos(),
                  () -> result.completeExceptionally(createTimeoutException()));
              Consumer<Response> callback =
                  response -> {
                    if (response.equals(Response.CommandResult.APPLIED)) {
                      result.complete(response);
                    } else if (response instanceof Response.CommandResult refusal) {
                      knownVersion.set(refusal.version());
                    } else if (!(response instanceof Response.Failure failure
                        && failure.code() == ErrorCode.NOT_LEADER)) {
                      result.completeExceptionally(
                          DockslipException.fromResponse(
                              "setting node " + nodeId + " to " + state, response));
                    }
                  };
              repeatUntilDone(
                  result,
                  () -> {
                    Placement placement = router.getPlacement();
                    Request request =
                        new Request.ChangeMemberState(nodeId, state, knownVersion.get());
                    placement
                        .controlGroup()
                        .replicas()
                        .forEach(replicaId -> router.sendIfReady(replicaId, request, callback));
                  });
            });
    return answer.thenAccept(done -> {});
  }

  /**
   * Has a node poll all members and the archive, and plan the recovery from a lost majority. It
   * applies the plan only if that has {@code planId}, which an earlier call has returned, and has
   * no refusals. So a repeated or delayed request applies no other plan, and 0 changes nothing.
   */
  public CompletableFuture<Response.RecoveryPlan> recover(RecoveryOptions options, long planId) {
    return loop.startOperation(
        result -> {
          AtomicReference<NodeLink> coordinator = new AtomicReference<>();
          Duration timeout = router.getRequestTimeout().plus(RECOVERY_POLL_TIMEOUT);
          loop.schedule(
              timeout.toNanos(),
              () ->
                  result.completeExceptionally(
                      new DockslipException(
                          DockslipException.Reason.TIMEOUT,
                          "no node has answered with a recovery plan within "
                              + timeout.toMillis()
                              + " ms")));
          repeatUntilDone(
              result,
              () -> {
                NodeLink previous = coordinator.get();
                List<NodeLink> links = router.getReadyLinks();
                if (links.isEmpty() || (previous != null && previous.isReady())) {
                  return;
                }
                coordinator.set(links.get(0));
                links
                    .get(0)
                    .send(
                        options.createRequest(planId),
                        response -> {
                          if (response instanceof Response.RecoveryPlan plan) {
                            result.complete(plan);
                          } else {
                            result.completeExceptionally(
                                DockslipException.fromResponse("the recovery", response));
                          }
                        });
              });
        });
  }

  /**
   * Lets the partitions that wait for an unreachable archive start without it, which is safe only
   * if no disk was rolled back. Returns the nodes that have answered within two seconds.
   */
  public CompletableFuture<Set<Integer>> skipArchiveCheck() {
    return queryNodes(
        new Request.SkipArchiveCheck(),
        Response.class,
        STATUS_TIMEOUT,
        responses -> {
          for (Response response : responses.values()) {
            if (!(response instanceof Response.Done)) {
              throw DockslipException.fromResponse("skipping the archive check", response);
            }
          }
          return responses.keySet();
        });
  }

  private void repeatUntilDone(CompletableFuture<?> result, Runnable attempt) {
    attempt.run();
    loop.addActivity(
        new ClientLoop.Activity() {
          private int tickCount;

          @Override
          public void onTick(long nowNanos) {
            if (result.isDone()) {
              loop.removeActivity(this);
            } else if (++tickCount % RETRY_INTERVAL_TICKS == 0) {
              attempt.run();
            }
          }

          @Override
          public void onClientClose(DockslipException cause) {
            loop.removeActivity(this);
            result.completeExceptionally(cause);
          }
        });
  }

  private DockslipException createTimeoutException() {
    return new DockslipException(
        DockslipException.Reason.TIMEOUT,
        "no leader of the control group on nodes %s answered within %d ms; a majority of them must be running"
            .formatted(
                router.getPlacement().controlGroup().replicas(),
                router.getRequestTimeout().toMillis()));
  }
}
