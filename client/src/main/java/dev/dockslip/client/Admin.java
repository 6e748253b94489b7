package dev.dockslip.client;

import dev.dockslip.api.KeyType;
import dev.dockslip.protocol.Limits;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * An operator's commands and reports. Thread-safe.
 *
 * <p>A command fails with {@code CONFLICT} if its target is gone. That includes a command which
 * took effect just before a failover and was then retried; the message says when this is possible.
 *
 * <p>A pause, retry or skip takes effect at most once, and no delayed attempt of it undoes a later
 * one. Commands that are in progress at the same time have no guaranteed order.
 *
 * <p>A bulk deletion commits page by page, so one that fails may have deleted a part, and can be
 * repeated. Its count omits a page whose answer was lost.
 */
public final class Admin {
  private static final long NO_INVOCATION = 0;
  private static final int NO_REFUSAL = 0;
  static final Duration STOP_POLL_INTERVAL = Duration.ofMillis(200);

  private final Router router;
  private final Supplier<CommandCondition> conditions;

  Admin(Router router) {
    this(router, () -> new CommandCondition(CommandCondition.Mode.READ_AND_APPLY));
  }

  private Admin(Router router, Supplier<CommandCondition> conditions) {
    this.router = router;
    this.conditions = conditions;
  }

  /**
   * Returns the state of the targets of {@code command}, for {@link #withCondition}, and changes
   * nothing. A gateway so passes the protection against delayed attempts on to its own callers.
   *
   * @param command starts one pause, retry, skip, redrive, discard, purge or deletion
   */
  public CompletableFuture<byte[]> readCondition(Function<Admin, CompletableFuture<?>> command) {
    CommandCondition condition = new CommandCondition(CommandCondition.Mode.READ_ONLY);
    return command.apply(new Admin(router, () -> condition)).thenApply(read -> condition.encode());
  }

  /**
   * Returns an instance for the command of {@link #readCondition}. A bulk deletion then spares what
   * has arrived since. Any other command fails with {@code OUTDATED_CONDITION} if a further command
   * has changed its target. Repeating it has no further effect.
   */
  public Admin withCondition(byte[] condition) {
    CommandCondition decoded = CommandCondition.decode(condition);
    return new Admin(router, () -> decoded);
  }

  /** Stops {@code key} from starting invocations. Its inputs are still accepted. */
  public CompletableFuture<Void> pauseKey(String keyType, String key) {
    return controlKey(keyType, key, Request.KeyAction.PAUSE, NO_INVOCATION);
  }

  /** Resumes a paused key, or ends its backoff, and runs its open invocation again. */
  public CompletableFuture<Void> retryKey(String keyType, String key) {
    return controlKey(keyType, key, Request.KeyAction.RETRY, NO_INVOCATION);
  }

  /**
   * Like {@link #retryKey}, for a key that has paused because the history that a recovery has lost
   * may have sent other requests under the ids of its asynchronous calls.
   */
  public CompletableFuture<Void> forceRetryKey(String keyType, String key) {
    return controlKey(keyType, key, Request.KeyAction.FORCE_RETRY, NO_INVOCATION);
  }

  /**
   * Sends the key's open invocation to the dead letters, and resumes the key. Fails with {@code
   * CONFLICT} if one of its calls, or the call whose result it handles, may have taken effect.
   */
  public CompletableFuture<Void> skipInvocation(String keyType, String key, long invocationId) {
    return controlKey(keyType, key, Request.KeyAction.SKIP, invocationId);
  }

  /**
   * Like {@link #skipInvocation}, whatever effect its calls have had. The key's state will not show
   * them, so a later input may repeat them under new ids.
   */
  public CompletableFuture<Void> skipInvocationAndAbandonCalls(
      String keyType, String key, long invocationId) {
    return controlKey(keyType, key, Request.KeyAction.SKIP_AND_ABANDON_CALLS, invocationId);
  }

  /** Appends a dead letter to its key's inputs, with its original call ids and results. */
  public CompletableFuture<Void> redriveDeadLetter(String keyType, String key, long invocationId) {
    return controlKey(keyType, key, Request.KeyAction.REDRIVE, invocationId);
  }

  /** Deletes a dead letter. */
  public CompletableFuture<Void> discardDeadLetter(String keyType, String key, long invocationId) {
    return controlKey(keyType, key, Request.KeyAction.DISCARD, invocationId);
  }

  /**
   * Stops the attempts of a call for good, and pauses its key until the call is resolved. Completes
   * once no attempt is in flight on any node, which can take as long as the service's timeout.
   * Fails with {@code CONFLICT} if the call gets a result first.
   *
   * <p>Earlier attempts may have taken effect. Ask the service, and pass its answer to {@link
   * #resolveCall} or {@link #resolveCallAsRefused}.
   */
  public CompletableFuture<Void> stopCall(String keyType, String key, String callId) {
    return router
        .call(
            new Request.StopCall(router.findPartition(key), keyType, key, callId),
            Response.CallStopped.class)
        .thenCompose(
            response ->
                response.resolvable()
                    ? CompletableFuture.completedFuture(null)
                    : router
                        .getLoop()
                        .startDelay(STOP_POLL_INTERVAL)
                        .thenCompose(elapsed -> stopCall(keyType, key, callId)));
  }

  /**
   * Records the encoded {@code response} of a call that is stopped or past its deadline, or whose
   * unknown outcome has paused the key, and resumes the key. Fails with {@code INVALID_REQUEST} if
   * the service's codec cannot decode it.
   */
  public CompletableFuture<Void> resolveCall(
      String keyType, String key, String callId, byte[] response) {
    return sendResolution(keyType, key, callId, NO_REFUSAL, response);
  }

  /**
   * Like {@link #resolveCall}, for a call that the service refused with the HTTP {@code status}.
   */
  public CompletableFuture<Void> resolveCallAsRefused(
      String keyType, String key, String callId, int status, byte[] body) {
    Ranges.checkRange("status", status, 100, 599);
    return sendResolution(keyType, key, callId, status, body);
  }

  /** Lists up to {@code limit} paused keys, partition by partition. */
  public CompletableFuture<List<Response.FailedInvocation>> listPausedKeys(int limit) {
    return listFailures(Request.FailureKind.PAUSED_KEY, limit, UnaryOperator.identity());
  }

  /** Like {@link #listPausedKeys}, without the keys that {@link #pauseKey} has paused. */
  public CompletableFuture<List<Response.FailedInvocation>> listFailedKeys(int limit) {
    return listFailures(Request.FailureKind.FAILED_KEY, limit, UnaryOperator.identity());
  }

  /** Lists up to {@code limit} dead letters, partition by partition. */
  public CompletableFuture<List<Response.FailedInvocation>> listDeadLetters(int limit) {
    return listFailures(Request.FailureKind.DEAD_LETTER, limit, UnaryOperator.identity());
  }

  /** Lists up to {@code limit} keys whose due timers wait, each partition's oldest first. */
  public CompletableFuture<List<Response.FailedInvocation>> listBlockedTimers(int limit) {
    return listFailures(Request.FailureKind.BLOCKED_TIMER, limit, UnaryOperator.identity());
  }

  /** Lists a key's oldest dead letters. The page token is not empty if it has more. */
  public CompletableFuture<Response.Failures> listKeyDeadLetters(String keyType, String key) {
    return router.call(
        new Request.ListKeyDeadLetters(router.findPartition(key), keyType, key),
        Response.Failures.class);
  }

  /**
   * Passes the entries of {@code kind} to {@code visitor}, partition by partition, until it returns
   * false. It must not block.
   */
  public CompletableFuture<Void> visitFailures(
      Request.FailureKind kind, Predicate<? super Response.FailedInvocation> visitor) {
    // The listing holds only the entry at which the visitor stops.
    return listFailures(kind, 1, page -> page.stream().dropWhile(visitor).limit(1).toList())
        .thenAccept(unused -> {});
  }

  private CompletableFuture<List<Response.FailedInvocation>> listFailures(
      Request.FailureKind kind,
      int limit,
      UnaryOperator<List<Response.FailedInvocation>> pageFilter) {
    return PartitionListing.listEntries(
        router,
        limit,
        failure -> true,
        (partition, pageToken) ->
            router
                .call(new Request.ListFailures(partition, kind, pageToken), Response.Failures.class)
                .thenApply(
                    page ->
                        new PartitionListing.Page<>(
                            pageFilter.apply(page.failures()), page.nextPageToken())));
  }

  /**
   * Lists up to {@code limit} calls that are unresolved or have been open for {@code minAge},
   * partition by partition.
   */
  public CompletableFuture<List<Response.OpenCall>> listOpenCalls(Duration minAge, int limit) {
    return listOpenCalls(minAge, limit, call -> true);
  }

  /**
   * Like {@link #listOpenCalls(Duration, int)}, but ends before the first call that fails {@code
   * condition}, which can thereby bound the list's memory. It must not block.
   */
  public CompletableFuture<List<Response.OpenCall>> listOpenCalls(
      Duration minAge, int limit, Predicate<? super Response.OpenCall> condition) {
    return listOpenCalls(minAge, limit, call -> true, condition);
  }

  /**
   * Like {@link #listOpenCalls(Duration, int, Predicate)}, for the calls that pass {@code filter}.
   */
  public CompletableFuture<List<Response.OpenCall>> listOpenCalls(
      Duration minAge,
      int limit,
      Predicate<? super Response.OpenCall> filter,
      Predicate<? super Response.OpenCall> condition) {
    Ranges.checkRange("minAge", minAge, Duration.ZERO, Duration.ofMillis(Long.MAX_VALUE));
    return PartitionListing.listEntries(
        router,
        limit,
        condition,
        (partition, pageToken) ->
            router
                .call(
                    new Request.ListOpenCalls(partition, minAge.toMillis(), pageToken),
                    Response.OpenCalls.class)
                .thenApply(
                    page ->
                        new PartitionListing.Page<>(
                            page.calls().stream().filter(filter).toList(), page.nextPageToken())));
  }

  /** Reads the backlog, timer lag and subscription lags of {@code partition}. */
  public CompletableFuture<Response.PartitionStatus> getPartitionStatus(int partition) {
    return router.call(createStatusRequest(partition), Response.PartitionStatus.class);
  }

  /**
   * Returns the id of the node that serves {@code partition}, once one has answered as its leader.
   */
  public CompletableFuture<Integer> findLeaderId(int partition) {
    Request.GetPartitionStatus request = createStatusRequest(partition);
    return router
        .getLoop()
        .startOperation(
            result -> {
              Consumer<Response.PartitionStatus> onSuccess =
                  status -> result.complete(router.getRoute(partition).getLeaderId());
              new PartitionCall<>(
                      router,
                      request,
                      Response.PartitionStatus.class,
                      onSuccess,
                      result::completeExceptionally)
                  .start(router.getRequestTimeout());
            });
  }

  /**
   * Removes a subscription from every partition, which releases the emits that were kept for it
   * alone. An output's last subscription releases nothing, because an output without one keeps all
   * emits. Close its consumers first, because a running one creates it again.
   */
  public CompletableFuture<Void> deleteSubscription(String output, String subscription) {
    Limits.checkKey("subscription name", subscription);
    CommandCondition condition = conditions.get();
    SplitTracker splits = new SplitTracker(router, listPartitions());
    IntFunction<CompletableFuture<Void>> deletion =
        partition -> deleteSubscription(partition, output, subscription, condition, splits);
    return findPartitionsWithOutput(output)
        .thenCompose(
            partitions ->
                partitions.size() == 1
                    ? deletion.apply(partitions.get(0))
                    : new DeletionCheck(router)
                        .checkSubscription(partitions, output, subscription)
                        .thenCompose(
                            accepted ->
                                callPartitions(partitions, deletion::apply)
                                    .exceptionallyCompose(Admin::failAsPartlyApplied)));
  }

  /**
   * Deletes the events and messages that wait in the inbox of a paused key, and returns their
   * count. Their outcome is {@code FAILED}, without a dead letter. The open invocation, the results
   * of asynchronous calls and inputs that arrive meanwhile stay.
   */
  public CompletableFuture<Long> purgeInbox(String keyType, String key) {
    List<Integer> partitions = List.of(router.findPartition(key));
    CommandCondition condition = conditions.get();
    return router
        .getLoop()
        .<Long>startOperation(
            commandId -> commandId.complete(condition.getCommandId(router.getLoop())))
        .thenCompose(
            commandId ->
                PagedPurge.start(
                    router,
                    condition,
                    partitions,
                    (partition, pageToken) ->
                        new Request.PurgeInbox(partition, keyType, key, commandId, pageToken)));
  }

  /**
   * Deletes the dead letters that exist now, and returns their count.
   *
   * @param keyType selects one key type, unless it is empty
   * @param errorText selects the letters whose error contains it
   */
  public CompletableFuture<Long> discardDeadLetters(String keyType, String errorText) {
    return PagedPurge.start(
        router,
        conditions.get(),
        listPartitions(),
        (partition, pageToken) ->
            new Request.DiscardDeadLetters(partition, keyType, errorText, pageToken));
  }

  /**
   * Deletes the emits that {@code output} keeps now, and returns their count. The application may
   * have dropped the output. Fails with {@code CONFLICT} if it has a subscription.
   */
  public CompletableFuture<Long> discardEmits(String output) {
    return findPartitionsWithOutput(output)
        .thenCompose(
            partitions ->
                PagedPurge.start(
                    router,
                    conditions.get(),
                    partitions,
                    (partition, pageToken) ->
                        new Request.DiscardEmits(partition, output, pageToken)));
  }

  /**
   * Deletes the keys of a type that the application no longer has, and returns their count. Their
   * state, timers, inputs and dead letters go with them, and their calls are stopped and dropped.
   * Fails with {@code CONFLICT} while any version of a node's application has the type, or a member
   * does not answer.
   */
  public CompletableFuture<Long> purgeKeyType(String keyType) {
    Limits.checkKey("keyType", keyType);
    return new DeletionCheck(router)
        .checkKeyType(keyType)
        .thenCompose(
            accepted ->
                PagedPurge.start(
                    router,
                    conditions.get(),
                    listPartitions(),
                    (partition, pageToken) ->
                        new Request.PurgeKeyType(partition, keyType, pageToken)));
  }

  /**
   * Sends {@code event} to every key of a type, exactly once per {@code name}. A broadcast that has
   * failed or was interrupted continues when it is repeated, and a complete one then does nothing.
   * A key that is created meanwhile gets the event at most once.
   *
   * <p>The future completes when every key has accepted the event, with the count of the pages that
   * were answered to this call. It fails with {@code CONFLICT} if the name was used for other
   * bytes.
   */
  public <E> CompletableFuture<Long> broadcastEvent(KeyType<E> keyType, String name, E event) {
    return broadcastPayload(
        keyType.name(), name, keyType.eventCodec().encode(event), keyCount -> {});
  }

  /**
   * Like {@link #broadcastEvent}, for an encoded event.
   *
   * @param progressListener gets the count so far, on the event loop
   */
  public CompletableFuture<Long> broadcastPayload(
      String keyType, String name, byte[] payload, LongConsumer progressListener) {
    return new KeyBroadcast(router, keyType, name, payload, progressListener).start();
  }

  /**
   * Erases a key for good: its state, timers, journal, waiting inputs, calls, dead letters, stored
   * replies and kept emits. None of that can be read once the future has completed, and the nodes
   * remove the bytes within their {@code erasure.deadline}. A resent input is still a duplicate,
   * and a new one creates the key again. After a failure, repeat the command.
   */
  public CompletableFuture<Void> eraseKey(String keyType, String key) {
    return KeyErasure.start(router, keyType, key);
  }

  /** Reports what the partitions with suspended calls have lost in a recovery or a restore. */
  public CompletableFuture<LossReport> getLossReport() {
    // A sender's acknowledgements are compared with what its receiver has at a later time.
    return readLosses(listPartitions(), List.of())
        .thenCompose(
            senders ->
                readAncestorOutboxes(List.copyOf(senders.keySet()))
                    .thenCompose(
                        outboxes ->
                            readLosses(
                                    List.copyOf(outboxes.keySet()),
                                    LossReport.listRecoveryIds(senders))
                                .thenApply(
                                    receivers ->
                                        LossReport.create(
                                            router.getPlacement(),
                                            senders,
                                            receivers,
                                            outboxes.values()))));
  }

  /**
   * Accepts {@code report}, and lets its partitions make calls and send messages again. Fails with
   * {@code CONFLICT} for a partition that was recovered again since.
   */
  public CompletableFuture<Void> enableCalls(LossReport report) {
    return CompletableFuture.allOf(
        report.partitions().stream()
            .map(loss -> sendCommand(new Request.EnableCalls(loss.partition(), loss.recoveryId())))
            .toArray(CompletableFuture<?>[]::new));
  }

  /**
   * Returns the partitions of {@code report} that do not confirm a complete search for their
   * recorded lost calls. Below format 5, none can confirm it.
   */
  public CompletableFuture<List<Integer>> listUnsearchedPartitions(LossReport report) {
    List<Integer> partitions =
        report.partitions().stream().map(LossReport.PartitionLoss::partition).toList();
    if (router.getPlacement().formatVersion() < Request.GetLostCallSearch.MIN_FORMAT_VERSION) {
      return CompletableFuture.completedFuture(partitions);
    }
    return collectAnswers(
            partitions,
            partition ->
                router
                    .call(new Request.GetLostCallSearch(partition), Response.LostCallSearch.class)
                    .thenApply(Response.LostCallSearch::isComplete))
        .thenApply(
            answers -> partitions.stream().filter(id -> !answers.getOrDefault(id, false)).toList());
  }

  /** Completes once the leader of every partition has answered, or fails after {@code timeout}. */
  public CompletableFuture<Void> waitUntilServing(Duration timeout) {
    Ranges.checkRange("timeout", timeout, Duration.ZERO, PartitionCall.NO_TIMEOUT);
    return callAllPartitions(
        partition ->
            router.call(createStatusRequest(partition), Response.PartitionStatus.class, timeout));
  }

  private CompletableFuture<Map<Integer, Response.PartitionLoss>> readLosses(
      List<Integer> partitions, List<Integer> recoveryIds) {
    return collectAnswers(
        partitions,
        partition ->
            router.call(new Request.GetLoss(partition, recoveryIds), Response.PartitionLoss.class));
  }

  private CompletableFuture<Map<Integer, Response.AncestorOutboxes>> readAncestorOutboxes(
      List<Integer> partitions) {
    return collectAnswers(
        partitions,
        partition ->
            router.getPlacement().formatVersion() < Request.GetAncestorOutboxes.MIN_FORMAT_VERSION
                ? CompletableFuture.completedFuture(new Response.AncestorOutboxes(List.of()))
                : router.call(
                    new Request.GetAncestorOutboxes(partition), Response.AncestorOutboxes.class));
  }

  /** Omits the partitions that do not answer within the request timeout. */
  private <T> CompletableFuture<Map<Integer, T>> collectAnswers(
      List<Integer> partitions, IntFunction<CompletableFuture<T>> query) {
    Map<Integer, T> answers = new ConcurrentSkipListMap<>();
    return callPartitions(
            partitions,
            partition ->
                query
                    .apply(partition)
                    .thenAccept(answer -> answers.put(partition, answer))
                    .exceptionallyCompose(
                        failure ->
                            failure.getCause() instanceof DockslipException cause
                                    && cause.getReason() == DockslipException.Reason.TIMEOUT
                                ? CompletableFuture.completedFuture(null)
                                : CompletableFuture.failedFuture(failure)))
        .thenApply(done -> answers);
  }

  /**
   * Deletes a subscription from {@code partition}, and from the children that have inherited it.
   */
  private CompletableFuture<Void> deleteSubscription(
      int partition,
      String output,
      String subscription,
      CommandCondition condition,
      SplitTracker splits) {
    return ConditionalCommand.start(
            router,
            condition,
            (commandId, version) ->
                new Request.DeleteSubscription(partition, output, subscription, version))
        .thenCompose(
            deleted ->
                callPartitions(
                    splits.takeNewChildren(partition),
                    child -> deleteSubscription(child, output, subscription, condition, splits)));
  }

  private Request.GetPartitionStatus createStatusRequest(int partition) {
    router.checkPartition(partition);
    return new Request.GetPartitionStatus(partition);
  }

  private CompletableFuture<Void> controlKey(
      String keyType, String key, Request.KeyAction action, long invocationId) {
    int partition = router.findPartition(key);
    return ConditionalCommand.start(
        router,
        conditions.get(),
        (commandId, version) ->
            new Request.ControlKey(
                partition, keyType, key, action, invocationId, commandId, version));
  }

  private CompletableFuture<Void> sendResolution(
      String keyType, String key, String callId, int refusalStatus, byte[] body) {
    return sendCommand(
        new Request.ResolveCall(
            router.findPartition(key),
            keyType,
            key,
            callId,
            refusalStatus,
            Limits.checkPayload("response", body)));
  }

  private CompletableFuture<Void> sendCommand(Request.ToPartition request) {
    return router.call(request, Response.Done.class).thenAccept(done -> {});
  }

  private CompletableFuture<Void> callAllPartitions(IntFunction<CompletableFuture<?>> call) {
    return callPartitions(listPartitions(), call);
  }

  static CompletableFuture<Void> callPartitions(
      List<Integer> partitions, IntFunction<CompletableFuture<?>> call) {
    return CompletableFuture.allOf(
        partitions.stream().map(call::apply).toArray(CompletableFuture<?>[]::new));
  }

  private List<Integer> listPartitions() {
    return router.listPartitions();
  }

  /**
   * An output that the application has dropped exists only on the partitions that have used it. If
   * it exists on none, all are returned, so that the command fails with their error.
   */
  private CompletableFuture<List<Integer>> findPartitionsWithOutput(String output) {
    Set<Integer> partitions = new ConcurrentSkipListSet<>();
    return callAllPartitions(
            partition ->
                probeOutput(partition, output)
                    .thenAccept(
                        exists -> {
                          if (exists) {
                            partitions.add(partition);
                          }
                        }))
        .thenApply(answered -> partitions.isEmpty() ? listPartitions() : List.copyOf(partitions));
  }

  /** Sends the first request of a purge, which deletes nothing and needs only the role admin. */
  private CompletableFuture<Boolean> probeOutput(int partition, String output) {
    return router
        .call(new Request.DiscardEmits(partition, output, new byte[0]), Response.Purged.class)
        .handle(
            (page, failure) -> {
              if (failure == null || hasReason(failure, DockslipException.Reason.CONFLICT)) {
                return true;
              }
              if (hasReason(failure, DockslipException.Reason.INVALID_REQUEST)) {
                return false;
              }
              throw new CompletionException(failure);
            });
  }

  private static CompletableFuture<Void> failAsPartlyApplied(Throwable failure) {
    return CompletableFuture.failedFuture(
        failure.getCause() instanceof DockslipException refusal
            ? refusal.markPartlyApplied()
            : failure);
  }

  private static boolean hasReason(Throwable failure, DockslipException.Reason reason) {
    return failure instanceof DockslipException refusal && refusal.getReason() == reason;
  }
}
