package dev.dockslip.client;

import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.ErrorCode;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.protocol.message.ServiceSample;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Supplier;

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
    Placement earlier = router.getPlacement();
    return queryNodes(
            new Request.GetNodeStatus(),
            Response.NodeStatus.class,
            STATUS_TIMEOUT,
            Function.identity())
        .thenCompose(reports -> createStatus(reports, earlier));
  }

  /** Adds the full placement of the most current node, unless that is behind {@code earlier}. */
  private CompletableFuture<ClusterStatus> createStatus(
      Map<Integer, Response.NodeStatus> reports, Placement earlier) {
    Set<Integer> sourceIds =
        reports.entrySet().stream()
            .filter(
                report ->
                    report.getValue().maxFormatVersion()
                        >= Request.GetFullPlacement.MIN_FORMAT_VERSION)
            .max(Comparator.comparingLong(report -> report.getValue().placementVersion()))
            .map(report -> Set.of(report.getKey()))
            .orElse(Set.of());
    return queryNodes(
        () -> sourceIds,
        new Request.GetFullPlacement(),
        Response.FullPlacement.class,
        STATUS_TIMEOUT,
        responses -> {
          Placement known = router.getPlacement();
          Placement full =
              responses.values().stream()
                  .map(Response.FullPlacement::placement)
                  .filter(placement -> placement.timelineId() == known.timelineId())
                  .filter(placement -> placement.version() >= earlier.version())
                  .map(placement -> placement.finishSplitsOf(known))
                  .findAny()
                  .orElse(known);
          return ClusterStatus.create(full, reports, router::describeLink);
        });
  }

  public DeploymentAdmin getDeploymentAdmin() {
    return new DeploymentAdmin(router, this);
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
    return queryNodes(router::getLinkedNodeIds, request, responseType, timeout, combiner);
  }

  private <R extends Response, T> CompletableFuture<T> queryNodes(
      Supplier<Set<Integer>> nodeSelector,
      Request request,
      Class<R> responseType,
      Duration timeout,
      Function<Map<Integer, R>, T> combiner) {
    Requests.checkEncodable(request);
    return loop.startOperation(
        result -> {
          Map<Integer, R> responses = new TreeMap<>();
          Set<Integer> nodeIds = nodeSelector.get();
          Runnable finish =
              () -> {
                if (!result.isDone()) {
                  var unused = result.completeAsync(() -> combiner.apply(responses), Runnable::run);
                }
              };
          loop.schedule(nodeIds.isEmpty() ? 0 : timeout.toNanos(), finish);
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
                                    if (response instanceof Response.Failure failure
                                        && failure.code() == ErrorCode.FORBIDDEN) {
                                      result.completeExceptionally(
                                          DockslipException.fromResponse(
                                              "the query of node " + nodeId, response));
                                    } else if (responseType.isInstance(response)) {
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
    return sendCommand(
        "setting node " + nodeId + " to " + state,
        version -> new Request.ChangeMemberState(nodeId, state, version));
  }

  /**
   * Gives the upper half of the keys of {@code partition} to a new partition, and returns that
   * one's id. See {@link #startSplit} and {@link #waitForSplit}.
   */
  public CompletableFuture<Integer> splitPartition(int partition, Duration timeout) {
    Ranges.checkRange("timeout", timeout, Duration.ZERO, PartitionCall.NO_TIMEOUT);
    long firstHash = findMiddleHash(partition);
    return startSplit(firstHash).thenCompose(started -> waitForSplit(firstHash, timeout));
  }

  /** Returns the {@link Placement#hashKey} at which the upper half of {@code partition} starts. */
  public long findMiddleHash(int partition) {
    router.checkPartition(partition);
    Placement placement = router.getPlacement();
    long firstHash = placement.getGroup(partition).firstHash();
    long lastHash = placement.getLastHash(placement.getGroup(partition));
    if (firstHash == lastHash) {
      throw new IllegalArgumentException(
          "partition " + partition + " has only hash " + firstHash + ", and cannot be split");
    }
    return firstHash + (lastHash - firstHash) / 2 + 1;
  }

  /**
   * Starts to give the hashes from {@code firstHash} to the end of their partition to a new
   * partition. Repeating it has no effect. Fails with {@code CONFLICT} while that partition moves
   * or is being split, lacks a replica, has one on a draining node, or has suspended calls.
   */
  public CompletableFuture<Void> startSplit(long firstHash) {
    Ranges.checkRange("firstHash", firstHash, 0L, Long.MAX_VALUE);
    return sendCommand(
        "the split at hash " + firstHash, version -> new Request.SplitPartition(firstHash));
  }

  /**
   * Returns the id of the partition that starts at {@code firstHash}, once it owns its keys. Fails
   * with {@code TIMEOUT} after {@code timeout}, which does not stop the split.
   */
  public CompletableFuture<Integer> waitForSplit(long firstHash, Duration timeout) {
    Ranges.checkRange("timeout", timeout, Duration.ZERO, PartitionCall.NO_TIMEOUT);
    return loop.startOperation(
        result -> {
          long startNanos = loop.getNanoTime();
          repeatUntilDone(
              result,
              () -> {
                Placement.Partition owner = router.getPlacement().findPartitionByHash(firstHash);
                if (owner.firstHash() == firstHash) {
                  result.complete(owner.id());
                } else if (loop.getNanoTime() - startNanos >= timeout.toNanos()) {
                  result.completeExceptionally(
                      new DockslipException(
                          DockslipException.Reason.TIMEOUT,
                          "the split of partition %d at hash %d has not finished within %d ms; it continues, and needs all replicas of the new partition"
                              .formatted(owner.id(), firstHash, timeout.toMillis())));
                }
              });
        });
  }

  /**
   * Repeats a command to the control group, with the latest placement version that it has reported.
   */
  CompletableFuture<Void> sendCommand(String description, LongFunction<Request> requestFactory) {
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
                          DockslipException.fromResponse(description, response));
                    }
                  };
              repeatUntilDone(
                  result,
                  () -> {
                    Placement placement = router.getPlacement();
                    Request request = requestFactory.apply(knownVersion.get());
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

  void repeatUntilDone(CompletableFuture<?> result, Runnable attempt) {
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
