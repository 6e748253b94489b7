package dev.dockslip.client;

import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The loop's side of a consumer: it announces the instance, and runs a reader for each partition of
 * its share. The member list only guides the sharing; safety comes from the epochs of claims.
 *
 * <p>Each heartbeat lists the partitions that have a reader. A new reader claims its partition only
 * once a heartbeat that lists it has found no other instance that does. The previous owner lists it
 * until its handler has returned and its cursor is acknowledged, so a handover repeats nothing.
 *
 * <p>Readers start only in answer to a heartbeat. An instance that is cut off from the list keeps
 * its partitions until it is fenced, and does not take them back.
 */
final class SubscriptionMember implements ClientLoop.Activity, PartitionReader.Owner {
  private static final Logger LOGGER = LoggerFactory.getLogger(SubscriptionMember.class);
  private static final long HEARTBEAT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(400);
  private static final int RENEWALS_PER_SESSION_TIMEOUT = 4;

  /** How long a closing instance tries to acknowledge, and then to leave the member list. */
  private static final Duration RELEASE_TIMEOUT = Duration.ofSeconds(5);

  /**
   * Without a cursor store, the next owner repeats what a closing instance fails to acknowledge.
   */
  private static final Duration FINAL_ACKNOWLEDGEMENT_TIMEOUT = Duration.ofMinutes(5);

  /** Starts the name of an instance that holds some partitions, and takes no share. */
  private static final String CLOSING_PREFIX = "closing:";

  private final Router router;
  private final ClientLoop loop;
  private final Delivery<?> delivery;
  private final Executor executor;
  private final UndoneSplitCheck undoneSplits;
  private final SubscriptionCreation creation;
  private final Map<Integer, PartitionReader> readers = new TreeMap<>();
  private final CompletableFuture<Void> termination = new CompletableFuture<>();
  private String memberName = "";
  private @Nullable PartitionCall<?> joinCall;
  private long heartbeatTimeNanos;
  private long renewalTimeNanos;
  private long shareReleaseTimeNanos;
  private int partitionCount;
  private boolean hasRequestedNamePartition;
  private boolean closing;
  private boolean isLeaving;
  private @Nullable DockslipException failure;

  private SubscriptionMember(Router router, Delivery<?> delivery) {
    this.router = router;
    this.delivery = delivery;
    loop = router.getLoop();
    Executor configuredExecutor = delivery.settings().executor();
    executor =
        configuredExecutor != null
            ? configuredExecutor
            : createExecutor(delivery.getSubscription(), termination);
    undoneSplits = new UndoneSplitCheck(router, delivery, executor, this);
    creation =
        new SubscriptionCreation(
            router,
            delivery.getOutputName(),
            delivery.getSubscription(),
            /* maxDeletionTime= */ Long.MAX_VALUE,
            PartitionCall.NO_TIMEOUT,
            () -> {},
            this::onFailure);
  }

  /** Thread-safe. */
  static SubscriptionMember start(Router router, Delivery<?> delivery) {
    SubscriptionMember member = new SubscriptionMember(router, delivery);
    var unused =
        member
            .loop
            .<Boolean>startOperation(
                started -> {
                  member.join();
                  started.complete(true);
                })
            .exceptionally(member.termination::completeExceptionally);
    return member;
  }

  CompletableFuture<Void> getTermination() {
    return termination;
  }

  void close() {
    if (closing) {
      return;
    }
    closing = true;
    shareReleaseTimeNanos = loop.getNanoTime() + RELEASE_TIMEOUT.toNanos();
    creation.cancel();
    if (readers.isEmpty()) {
      leave();
    } else {
      Duration timeout =
          delivery.cursorStore() == null && failure == null
              ? FINAL_ACKNOWLEDGEMENT_TIMEOUT
              : RELEASE_TIMEOUT;
      List.copyOf(readers.values()).forEach(reader -> reader.close(timeout));
    }
  }

  @Override
  public void onReaderStopped(int partition) {
    readers.remove(partition);
    if (closing && readers.isEmpty()) {
      leave();
    } else {
      heartbeatTimeNanos = loop.getNanoTime();
    }
  }

  @Override
  public void onFailure(DockslipException cause) {
    if (failure == null) {
      failure = cause;
      if (cause.getReason() != DockslipException.Reason.CLOSED) {
        LOGGER.error(
            "Consumer of subscription '{}' failed: {}",
            delivery.getSubscription(),
            cause.getMessage());
      }
    }
    close();
  }

  @Override
  public void onTick(long nowNanos) {
    List.copyOf(readers.values()).forEach(reader -> reader.onTick(nowNanos));
    if (closing
        && !readers.isEmpty()
        && nowNanos - shareReleaseTimeNanos >= 0
        && !memberName.startsWith(CLOSING_PREFIX)) {
      releaseShare();
    } else if (joinCall == null
        && (nowNanos - heartbeatTimeNanos >= 0 || router.getRoutes().size() != partitionCount)) {
      sendHeartbeat();
    } else if (joinCall != null && !isLeaving && nowNanos - renewalTimeNanos >= 0) {
      renewSession();
    }
  }

  @Override
  public void onClientClose(DockslipException cause) {
    closing = true;
    failure = failure == null ? cause : failure;
    terminate();
  }

  private void join() {
    memberName = loop.createUniqueName();
    loop.addActivity(this);
    creation.createOnOthers(router.findNamePartition(delivery.getSubscription()));
    sendHeartbeat();
  }

  private void sendHeartbeat() {
    partitionCount = router.getRoutes().size();
    heartbeatTimeNanos = loop.getNanoTime() + HEARTBEAT_INTERVAL_NANOS;
    scheduleRenewal();
    List<PartitionReader> listedReaders = List.copyOf(readers.values());
    joinCall =
        new PartitionCall<>(
            router,
            createJoinRequest(delivery.settings().sessionTimeout()),
            Response.Members.class,
            response -> handleMembers(response, listedReaders),
            this::onFailure);
    joinCall.start(PartitionCall.NO_TIMEOUT);
  }

  /** Keeps the session alive while a heartbeat's answer is queued behind fetched emits. */
  private void renewSession() {
    scheduleRenewal();
    sendWithoutRetry(createJoinRequest(delivery.settings().sessionTimeout()));
  }

  /** Lets the other instances read the released partitions while the close waits for the rest. */
  private void releaseShare() {
    Request.JoinSubscription leaveRequest = createJoinRequest(Duration.ZERO);
    memberName = CLOSING_PREFIX + memberName;
    if (joinCall != null) {
      joinCall.cancel();
    }
    // One connection orders the two, so the held partitions stay listed. If they are not sent, the
    // session timeout removes the former name.
    renewSession();
    sendWithoutRetry(leaveRequest);
    sendHeartbeat();
  }

  private void sendWithoutRetry(Request.JoinSubscription request) {
    Route route = router.getRoute(request.partition());
    if (route.isConnected()) {
      route.send(request, response -> {});
    }
  }

  private void scheduleRenewal() {
    renewalTimeNanos =
        loop.getNanoTime()
            + delivery.settings().sessionTimeout().toNanos() / RENEWALS_PER_SESSION_TIMEOUT;
  }

  private void handleMembers(Response.Members response, List<PartitionReader> listedReaders) {
    joinCall = null;
    if (closing || !undoneSplits.pollPassed() || !response.complete()) {
      return;
    }
    List<String> members =
        response.members().stream().filter(name -> !name.startsWith(CLOSING_PREFIX)).toList();
    boolean hasNewReader = false;
    int memberIndex = members.indexOf(memberName);
    int partitionIndex = 0;
    for (Route route : router.getRoutes()) {
      boolean assigned = memberIndex >= 0 && partitionIndex++ % members.size() == memberIndex;
      PartitionReader reader = readers.get(route.getPartition());
      if (assigned && reader == null) {
        reader = new PartitionReader(router, route.getPartition(), delivery, executor, this);
        readers.put(route.getPartition(), reader);
        hasNewReader = true;
      } else if (!assigned && reader != null) {
        reader.stop();
      }
    }
    for (PartitionReader reader : listedReaders) {
      if (!response.contendedPartitions().contains(reader.getPartition())) {
        reader.start();
      }
    }
    if (hasNewReader) {
      sendHeartbeat();
    } else {
      createOnNamePartition();
    }
  }

  /** A claim there would make a new leader's list incomplete, so it follows the readers' start. */
  private void createOnNamePartition() {
    int partition = router.findNamePartition(delivery.getSubscription());
    if (!hasRequestedNamePartition && !readers.containsKey(partition)) {
      hasRequestedNamePartition = true;
      creation.createOnPartition(partition);
    }
  }

  private void leave() {
    if (termination.isDone()) {
      return;
    }
    isLeaving = true;
    if (joinCall != null) {
      joinCall.cancel();
    }
    // If this fails, the session timeout removes the instance.
    joinCall =
        new PartitionCall<>(
            router,
            createJoinRequest(Duration.ZERO),
            Response.Members.class,
            response -> terminate(),
            cause -> terminate());
    joinCall.start(RELEASE_TIMEOUT);
  }

  private void terminate() {
    loop.removeActivity(this);
    readers.values().forEach(PartitionReader::abort);
    if (failure == null) {
      termination.complete(null);
    } else {
      termination.completeExceptionally(failure);
    }
  }

  private Request.JoinSubscription createJoinRequest(Duration timeout) {
    String subscription = delivery.getSubscription();
    return new Request.JoinSubscription(
        router.findNamePartition(subscription),
        delivery.getOutputName(),
        subscription,
        memberName,
        timeout.toMillis(),
        List.copyOf(readers.keySet()));
  }

  private static Executor createExecutor(String subscription, CompletableFuture<Void> termination) {
    ExecutorService executor =
        Executors.newSingleThreadExecutor(
            task -> {
              Thread thread = new Thread(task, "dockslip-consumer-" + subscription);
              thread.setDaemon(true);
              return thread;
            });
    var unused = termination.whenComplete((result, cause) -> executor.shutdown());
    return executor;
  }
}
