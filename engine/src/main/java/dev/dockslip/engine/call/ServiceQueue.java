package dev.dockslip.engine.call;

import dev.dockslip.api.Application;
import dev.dockslip.api.CallResult;
import dev.dockslip.api.ServicePolicy;
import dev.dockslip.engine.crash.CrashSuspects;
import dev.dockslip.engine.invocation.CallRequest;
import dev.dockslip.engine.replication.ClockBounds;
import dev.dockslip.engine.scheduler.BackgroundBudget;
import dev.dockslip.engine.spi.AttemptResult;
import dev.dockslip.engine.spi.ResponseReceiver;
import dev.dockslip.engine.spi.ServiceTransport;
import dev.dockslip.protocol.message.PermitMessage;
import dev.dockslip.protocol.message.ServiceSample;
import dev.dockslip.protocol.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the attempts of one service's calls. The partitions bound how many calls it holds. The calls
 * of all application versions share the limits of the current binding.
 */
final class ServiceQueue {
  private static final Logger LOGGER = LoggerFactory.getLogger(ServiceQueue.class);
  private static final long RECHECK_DELAY_MILLIS = 20;
  private static final long SWEEP_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long WARNING_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** A longer interval between two ticks is a stall, such as a pause of the process. */
  private static final long MIN_STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** The time for the transport to read the answers that have arrived during a stall. */
  private static final long STALL_GRACE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A call that has waited longer is paced. */
  private static final long MAX_FRESH_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** While live calls wait, the other priorities together get one turn in this many. */
  static final int BACKLOG_TURN_INTERVAL = 4;

  /** The backoff reaches its maximum with this many attempts. */
  private static final int MAX_RANKED_ATTEMPT_COUNT = 8;

  /** A call with fewer failures is more likely to succeed. */
  private static final Comparator<PendingCall> FEWEST_ATTEMPTS_FIRST =
      Comparator.<PendingCall>comparingLong(
              call -> Math.min(call.getTotalAttemptCount(), MAX_RANKED_ATTEMPT_COUNT))
          .thenComparingLong(call -> call.dueSequence);

  /** A shorter {@code Retry-After} is not worth a write: a failover takes about as long. */
  private static final long MIN_STORED_DELAY_MILLIS = 2_000;

  /** Results that commit further apart than this no longer delay a handover or shutdown. */
  private static final long MAX_COMMIT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(3);

  // Not the binding, which would keep a retired version in memory.
  private final String serviceName;
  private ServicePolicy policy;

  private final ServiceLimiter limiter;
  private final BacklogAllowance backlogAllowance;
  private final PermitHolder livePermits;
  private final PermitHolder backlogPermits;
  private final EventLoop eventLoop;
  private final ServiceTransport transport;
  private final AttemptEvaluator evaluator;
  private final LiveCalls liveCalls;
  private final Queue<PendingCall> backlogCalls = new PriorityQueue<>(FEWEST_ATTEMPTS_FIRST);
  private final Queue<PendingCall> timedOutCalls = new PriorityQueue<>(FEWEST_ATTEMPTS_FIRST);
  private final PriorityQueue<PendingCall> delayedCalls =
      new PriorityQueue<>(
          (first, second) -> Long.signum(first.nextAttemptNanos - second.nextAttemptNanos));

  /** The at-most-once attempts that wait for the commit of their markers. */
  private final Set<Attempt> markingAttempts = new LinkedHashSet<>();

  /** The at-most-once attempts whose markers have committed. They wait for a permit. */
  private final Queue<Attempt> markedAttempts = new ArrayDeque<>();

  private record Renewal(Attempt attempt, CompletableFuture<Boolean> grant) {}

  /** The sent attempts whose transport has delayed their start. They wait for a new permit. */
  private final Queue<Renewal> renewals = new ArrayDeque<>();

  private final NavigableSet<Attempt> sentAttempts =
      new TreeSet<>(
          (first, second) ->
              first.endNanos != second.endNanos
                  ? Long.signum(first.endNanos - second.endNanos)
                  : Long.compare(first.sequence, second.sequence));

  /**
   * When each leading owner has last committed a result, if that was recent. An ended leadership is
   * removed at once, because it retains its term's rows.
   */
  private final Map<CallOwner, Long> commitTimesByOwner = new HashMap<>();

  private long lastCommitNanos;

  private final ResponseBudget responseBudget;
  private long dueCount;
  private long sentCount;
  private long tickNanos;
  private long sweepNanos;
  private long nextWarningNanos;
  private long turnCount;
  private long responseCount;
  private long refusalCount;
  private long ambiguousCount;

  ServiceQueue(
      Application.ServiceBinding service,
      PermitNetwork network,
      EventLoop eventLoop,
      ServiceTransport transport,
      RandomGenerator random,
      BackgroundBudget backgroundBudget,
      ResponseBudget.Pool responsePool) {
    responseBudget = new ResponseBudget(responsePool);
    serviceName = service.name();
    policy = service.policy();
    backlogAllowance = new BacklogAllowance(backgroundBudget, eventLoop.getNanoTime());
    limiter = new ServiceLimiter(policy, eventLoop.getNanoTime());
    liveCalls = new LiveCalls(policy);
    livePermits = new PermitHolder(service, /* isBacklog= */ false, network);
    backlogPermits = new PermitHolder(service, /* isBacklog= */ true, network);
    this.eventLoop = eventLoop;
    this.transport = transport;
    evaluator = new AttemptEvaluator(random);
    sweepNanos = eventLoop.getNanoTime();
    nextWarningNanos = sweepNanos;
    tickNanos = sweepNanos;
    lastCommitNanos = sweepNanos - MAX_COMMIT_INTERVAL_NANOS;
  }

  /** Attempts in flight keep their slots, and count against the new limits. */
  void setService(Application.ServiceBinding newService) {
    if (!newService.policy().equals(policy)) {
      limiter.setPolicy(newService.policy());
      liveCalls.setPolicy(newService.policy());
      livePermits.setRate(newService.policy().maxRatePerSecond());
      backlogPermits.setRate(newService.policy().maxRatePerSecond());
    }
    policy = newService.policy();
  }

  void submitCall(PendingCall call) {
    if (call.isInherited && call.isAtMostOnce()) {
      call.callback.accept(
          AttemptResult.createUnknownOutcome("an earlier leader may have sent the request"));
      return;
    }
    call.submitNanos = eventLoop.getNanoTime();
    backlogAllowance.addCalls(call.newCallCount);
    long delayMillis =
        call.retryTime == 0
            ? 0
            : call.retryTime - call.owner.getClockBounds().getEarliestMillis(call.submitNanos);
    if (delayMillis > 0) {
      delayCall(call, Math.min(delayMillis, AttemptEvaluator.MAX_RETRY_AFTER_MILLIS));
      call.awaitsRetryTime = true;
    } else if (limiter.isProbing() && call.getPriority() == Priority.LIVE) {
      // The waiting calls may all fail by themselves, so the newest is the better probe.
      liveCalls.addFirst(call);
    } else {
      enqueueCall(call);
    }
    startAttempts();
  }

  void acceptGrant(int senderId, PermitMessage.Grant grant) {
    (grant.isBacklog() ? backlogPermits : livePermits)
        .acceptGrant(senderId, grant, eventLoop.getNanoTime());
    startAttempts();
  }

  boolean hasExtendedPermits(long nowNanos) {
    return livePermits.hasExtendedPermits(nowNanos) || backlogPermits.hasExtendedPermits(nowNanos);
  }

  boolean hasCalls() {
    return !sentAttempts.isEmpty() || countWaitingCalls() > 0;
  }

  boolean hasRecentCommit() {
    return eventLoop.getNanoTime() - lastCommitNanos < MAX_COMMIT_INTERVAL_NANOS;
  }

  boolean hasUncommittedResult(Predicate<CallOwner> isOwner) {
    return responseBudget.hasUncommittedResult(isOwner);
  }

  /**
   * See {@link CallScheduler#getRemainingAttemptNanos}. An unsent attempt counts as 1 ns, and so
   * does a result that waits behind others that are committing.
   */
  long getRemainingAttemptNanos(CallOwner owner) {
    boolean hasAttempt =
        Stream.of(markingAttempts, markedAttempts, sentAttempts)
            .flatMap(Collection::stream)
            .anyMatch(attempt -> attempt.call.owner.equals(owner));
    hasAttempt |=
        commitTimesByOwner.containsKey(owner) && responseBudget.hasUncommittedResult(owner::equals);
    long nowNanos = eventLoop.getNanoTime();
    return sentAttempts.stream()
        .filter(attempt -> attempt.call.owner.equals(owner))
        .mapToLong(attempt -> attempt.endNanos - nowNanos)
        .reduce(hasAttempt ? 1 : 0, Math::max);
  }

  void tick() {
    long nowNanos = eventLoop.getNanoTime();
    backlogAllowance.tick(nowNanos, limiter.isCircuitOpen());
    expireAttempts(nowNanos);
    responseBudget.releaseResults(
        owner -> {
          lastCommitNanos = nowNanos;
          commitTimesByOwner.put(owner, nowNanos);
        });
    commitTimesByOwner.values().removeIf(nanos -> nowNanos - nanos >= MAX_COMMIT_INTERVAL_NANOS);
    commitTimesByOwner.keySet().removeIf(owner -> !owner.isLeading());
    responseBudget.grantMemory(this::restartTimeout);
    while (!delayedCalls.isEmpty() && nowNanos - delayedCalls.element().nextAttemptNanos >= 0) {
      enqueueCall(delayedCalls.remove());
    }
    markingAttempts.removeIf(attempt -> cancelIfUnsendable(attempt, nowNanos));
    markedAttempts.removeIf(attempt -> cancelIfUnsendable(attempt, nowNanos));
    if (nowNanos - sweepNanos >= SWEEP_INTERVAL_NANOS) {
      sweepNanos = nowNanos;
      liveCalls.removeCalls(call -> endIfObsolete(call, nowNanos));
      Stream.of(backlogCalls, timedOutCalls, delayedCalls)
          .forEach(calls -> calls.removeIf(call -> endIfObsolete(call, nowNanos)));
      delayedCalls.removeIf(call -> enqueueIfRetryTimePassed(call, nowNanos));
    }
    startAttempts();
  }

  ServiceSample takeSample() {
    return new ServiceSample(
        serviceName,
        responseCount,
        refusalCount,
        ambiguousCount,
        sentAttempts.size(),
        countWaitingCalls(),
        hasCalls() && limiter.hasLastAttemptFailed(),
        limiter.isCircuitOpen()
            && (hasCalls() || limiter.hasRecentFailure(eventLoop.getNanoTime())));
  }

  /** An at-most-once attempt cannot be repeated, so a stall postpones its timeout once. */
  private void expireAttempts(long nowNanos) {
    boolean hasStalled = nowNanos - tickNanos > MIN_STALL_NANOS;
    tickNanos = nowNanos;
    while (!sentAttempts.isEmpty() && nowNanos - sentAttempts.getFirst().endNanos >= 0) {
      Attempt attempt = sentAttempts.getFirst();
      if (attempt.isAwaitingMemory && attempt.call.owner.isLeading()) {
        restartTimeout(attempt);
      } else if (attempt.delivery.compareAndSet(
          Attempt.Delivery.QUEUED, Attempt.Delivery.CANCELLED)) {
        finishAttempt(
            attempt,
            new AttemptResult.NotProcessed("not sent within " + attempt.call.getTimeout(), 0));
      } else if (hasStalled && attempt.call.isAtMostOnce() && !attempt.isExtended) {
        sentAttempts.remove(attempt);
        attempt.isExtended = true;
        attempt.endNanos = nowNanos + STALL_GRACE_NANOS;
        sentAttempts.add(attempt);
      } else {
        finishAttempt(
            attempt,
            new AttemptResult.Ambiguous("no answer within " + attempt.call.getTimeout(), 0));
      }
    }
  }

  private void restartTimeout(Attempt attempt) {
    if (sentAttempts.remove(attempt)) {
      attempt.endNanos = eventLoop.getNanoTime() + attempt.call.getTimeout().toNanos();
      sentAttempts.add(attempt);
    }
  }

  private int countWaitingCalls() {
    return liveCalls.getSize()
        + backlogCalls.size()
        + timedOutCalls.size()
        + delayedCalls.size()
        + countUnsentAttempts();
  }

  private int countUnsentAttempts() {
    return markingAttempts.size() + markedAttempts.size();
  }

  private Queue<PendingCall> getNextCalls(Priority priority, long nowNanos) {
    return switch (priority) {
      case LIVE ->
          liveCalls.getNextCalls(
              prefersNewest(priority, nowNanos),
              limiter.allowsRestrictedAttempt(nowNanos),
              nowNanos);
      case BACKLOG -> backlogCalls;
      case TIMED_OUT -> timedOutCalls;
    };
  }

  private PermitHolder getPermits(Priority priority) {
    return priority == Priority.LIVE ? livePermits : backlogPermits;
  }

  private void enqueueCall(PendingCall call) {
    call.dueSequence = ++dueCount;
    switch (call.getPriority()) {
      case LIVE -> liveCalls.addLast(call);
      case BACKLOG -> backlogCalls.add(call);
      case TIMED_OUT -> timedOutCalls.add(call);
    }
  }

  private void startAttempts() {
    if (!renewPermits()) {
      return;
    }
    sendMarkedAttempts();
    while (true) {
      long nowNanos = eventLoop.getNanoTime();
      Priority priority = choosePriority(nowNanos);
      if (priority == null) {
        return;
      }
      boolean isNewest = prefersNewest(priority, nowNanos);
      startAttempt(new Attempt(getNextCalls(priority, nowNanos).remove(), isNewest));
    }
  }

  /** Returns whether the rate is so low that the next permit is still over a second away. */
  private boolean isPermitExclusive(Attempt attempt) {
    return (eventLoop.getNanoTime() - attempt.startNanos) / 1e9 + 1 < 1 / policy.maxRatePerSecond();
  }

  /** Returns false if a renewal still waits. */
  private boolean renewPermits() {
    for (; !renewals.isEmpty(); renewals.remove()) {
      Attempt attempt = renewals.element().attempt();
      if (attempt.hasEnded) {
        continue;
      }
      if (!preparePermit(attempt.priority, renewals.size(), eventLoop.getNanoTime())) {
        return false;
      }
      getPermits(attempt.priority).usePermit();
      renewals.element().grant().complete(true);
    }
    return true;
  }

  /** While the limiter probes, the newest live calls are at the front of their queue. */
  private boolean prefersNewest(Priority priority, long nowNanos) {
    return priority == Priority.LIVE
        && !limiter.isProbing()
        && liveCalls.hasManyTimeouts(nowNanos)
        && !(liveCalls.hasSlotForOldest() && limiter.allowsRestrictedAttempt(nowNanos));
  }

  /**
   * After many timeouts, calls that have queued up without an attempt are likely to time out too.
   */
  private boolean isRestricted(PendingCall call, long nowNanos) {
    return call.hasFailedSlowly
        || (liveCalls.hasManyTimeouts(nowNanos)
            && call.getTotalAttemptCount() == 0
            && exceedsQueueDelay(call, nowNanos));
  }

  /** Returns the priority whose call starts next, or null if none can. */
  private @Nullable Priority choosePriority(long nowNanos) {
    boolean isLiveReady = prepareNextCall(Priority.LIVE, nowNanos);
    boolean isBacklogReady = prepareNextCall(Priority.BACKLOG, nowNanos);
    boolean isTimedOutReady = prepareNextCall(Priority.TIMED_OUT, nowNanos);
    if (!(isBacklogReady || isTimedOutReady)
        || (++turnCount % BACKLOG_TURN_INTERVAL != 0 && isLiveReady)) {
      return isLiveReady ? Priority.LIVE : null;
    }
    return isBacklogReady && (!isTimedOutReady || turnCount / BACKLOG_TURN_INTERVAL % 2 == 0)
        ? Priority.BACKLOG
        : Priority.TIMED_OUT;
  }

  /**
   * Removes the calls that cannot be sent from the front of the queue of {@code priority}. Returns
   * whether the next can start, and asks for permits if it lacks only that.
   */
  private boolean prepareNextCall(Priority priority, long nowNanos) {
    while (true) {
      Queue<PendingCall> calls = getNextCalls(priority, nowNanos);
      PendingCall call = calls.peek();
      if (call == null) {
        return false;
      }
      int slotCount =
          limiter.countFreeSlots(call, isRestricted(call, nowNanos), liveCalls.getSize(), nowNanos);
      CrashSuspects.Verdict verdict =
          call.owner.getCrashSuspects().judgeInput(call.inputId, 0, nowNanos);
      if (slotCount <= 0) {
        return false;
      } else if (endIfObsolete(call, nowNanos)) {
        calls.remove();
      } else if (!isSendable(call, nowNanos)) {
        delayCall(calls.remove(), RECHECK_DELAY_MILLIS);
      } else if (verdict == CrashSuspects.Verdict.HOLD) {
        delayCall(calls.remove(), CrashSuspects.RECHECK_DELAY.toMillis());
      } else if (verdict == CrashSuspects.Verdict.QUARANTINE) {
        quarantineCall(calls.remove());
      } else if (!responseBudget.allowsAttempt(sentAttempts.size() + countUnsentAttempts())) {
        return false;
      } else if (exceedsQueueDelay(call, nowNanos) && !backlogAllowance.allowsAttempt()) {
        return false;
      } else if (call.isAtMostOnce()) {
        // A crash makes each marked call unknown, so only as many as can soon be sent are marked.
        return countUnsentAttempts()
            < policy.maxRatePerSecond() * getPermits(priority).getValidityNanos() / 1e9;
      } else {
        return preparePermit(priority, Math.min(calls.size(), slotCount), nowNanos);
      }
    }
  }

  private void quarantineCall(PendingCall call) {
    ambiguousCount++;
    call.callback.accept(
        new AttemptResult.Violated(call.owner.getCrashSuspects().createViolation(call.inputId, 0)));
  }

  /** Returns whether {@code priority} has a permit, and asks for {@code count} if not. */
  private boolean preparePermit(Priority priority, int count, long nowNanos) {
    boolean hasPermit = getPermits(priority).hasPermit(nowNanos);
    if (!hasPermit) {
      getPermits(priority).requestPermits(count, nowNanos);
    }
    return hasPermit;
  }

  private static boolean exceedsQueueDelay(PendingCall call, long nowNanos) {
    return call.isResumed || nowNanos - call.submitNanos > MAX_FRESH_NANOS;
  }

  private boolean isSendable(PendingCall call, long nowNanos) {
    long latestEndTime =
        call.owner.getClockBounds().getLatestMillis(nowNanos) + call.getTimeout().toMillis();
    return call.owner.hasLease()
        && !(call.requiresArchivedIntent
            ? call.owner.areArchivedCallsSuspended()
            : call.owner.areCallsSuspended())
        && call.owner.allowsAttemptUntil(nowNanos + call.getTimeout().toNanos())
        && call.stopCallback == null
        && latestEndTime < call.deadline;
  }

  /**
   * Returns true if the call's leadership has ended, it was stopped, or its deadline has certainly
   * passed.
   */
  static boolean endIfObsolete(PendingCall call, long nowNanos) {
    if (!call.owner.isLeading()) {
      return true;
    }
    Runnable stopCallback = call.stopCallback;
    if (stopCallback != null) {
      stopCallback.run();
      return true;
    }
    boolean isExpired = call.owner.getClockBounds().getEarliestMillis(nowNanos) >= call.deadline;
    if (isExpired && call.getAttemptCount() == 0 && call.renewalCallback != null) {
      call.renewalCallback.run();
    } else if (isExpired) {
      call.callback.accept(
          new AttemptResult.Ambiguous(
              call.lastFailure.isEmpty() ? "no attempt was made by this leader" : call.lastFailure,
              0));
    }
    return isExpired;
  }

  private void startAttempt(Attempt attempt) {
    attempt.isRestricted = isRestricted(attempt.call, eventLoop.getNanoTime());
    limiter.acquireSlot(attempt, eventLoop.getNanoTime());
    liveCalls.countAttempt(attempt, 1);
    backlogAllowance.countAttempt();
    AttemptMarker marker = attempt.call.marker;
    if (marker == null) {
      sendAttempt(attempt);
      return;
    }
    markingAttempts.add(attempt);
    marker.set(
        () ->
            eventLoop.execute(
                () -> {
                  if (markingAttempts.remove(attempt)) {
                    markedAttempts.add(attempt);
                    startAttempts();
                  }
                }));
  }

  /** The permit is taken after the commit, whose latency would otherwise distort the rate. */
  private void sendMarkedAttempts() {
    while (!markedAttempts.isEmpty()) {
      long nowNanos = eventLoop.getNanoTime();
      Attempt attempt = markedAttempts.element();
      if (cancelIfUnsendable(attempt, nowNanos)) {
        markedAttempts.remove();
      } else if (preparePermit(attempt.priority, markedAttempts.size(), nowNanos)) {
        sendAttempt(markedAttempts.remove());
      } else {
        return;
      }
    }
  }

  private boolean cancelIfUnsendable(Attempt attempt, long nowNanos) {
    if (isSendable(attempt.call, nowNanos)) {
      return false;
    }
    releaseSlot(attempt);
    retryCall(attempt.call, RECHECK_DELAY_MILLIS);
    return true;
  }

  private void releaseSlot(Attempt attempt) {
    limiter.releaseSlot(attempt);
    liveCalls.countAttempt(attempt, -1);
  }

  private void sendAttempt(Attempt attempt) {
    CallRequest request = attempt.call.request;
    getPermits(attempt.priority).usePermit();
    attempt.startNanos = eventLoop.getNanoTime();
    attempt.endNanos = attempt.startNanos + attempt.call.getTimeout().toNanos();
    attempt.sequence = ++sentCount;
    attempt.call.attemptCount.incrementAndGet();
    sentAttempts.add(attempt);
    CrashSuspects suspects = attempt.call.owner.getCrashSuspects();
    attempt.isTrial =
        suspects.judgeInput(attempt.call.inputId, 0, attempt.startNanos)
            == CrashSuspects.Verdict.TRIAL;
    if (attempt.isTrial) {
      suspects.beginTrial(attempt.call.inputId, () -> false, attempt.startNanos);
    }
    transport.send(
        attempt.call.service,
        request.callId(),
        request.body(),
        attempt.call.traceContext,
        new AttemptReceiver(attempt));
  }

  private void finishAttempt(Attempt attempt, AttemptResult result) {
    if (!sentAttempts.remove(attempt)) {
      return;
    }
    releaseSlot(attempt);
    PendingCall call = attempt.call;
    long nowNanos = eventLoop.getNanoTime();
    call.hasFailedSlowly = nowNanos - attempt.startNanos > call.getTimeout().toNanos() / 2;
    if (call.hasFailedSlowly
        && attempt.priority != Priority.TIMED_OUT
        && !attempt.isFailing
        && result instanceof AttemptResult.Ambiguous) {
      liveCalls.recordTimeout(call, nowNanos);
    }
    switch (result) {
      case AttemptResult.Definite _, AttemptResult.Refused _ -> limiter.onAnswer();
      case AttemptResult.Ambiguous _,
          AttemptResult.Violated _,
          AttemptResult.NotProcessed _,
          AttemptResult.ProvisionalRefusal _,
          AttemptResult.Unusable _ ->
          recordFailure(attempt, nowNanos);
    }
    switch (evaluator.evaluateAttempt(attempt, result, nowNanos)) {
      case AttemptEvaluator.Complete(AttemptResult.CallOutcome outcome) -> {
        switch (outcome instanceof AttemptResult.Definite definite
            ? definite.refusalStatus()
            : CallResult.UNKNOWN_OUTCOME) {
          case 0 -> responseCount++;
          case CallResult.UNKNOWN_OUTCOME -> ambiguousCount++;
          default -> refusalCount++;
        }
        if (outcome instanceof AttemptResult.Definite definite) {
          responseBudget.addResult(call, definite.body().length);
        }
        call.callback.accept(outcome);
      }
      case AttemptEvaluator.Retry(String reason, long delayMillis, boolean isRequested) -> {
        ambiguousCount++;
        backlogAllowance.addCalls(1);
        call.lastFailure = reason;
        warnOfRetry(call);
        retryCall(call, delayMillis);
        if (call.getAttemptCount() == 1) {
          call.firstFailureCallback.run();
        }
        if (isRequested) {
          call.retryTime = call.owner.getClockBounds().getEarliestMillis(nowNanos) + delayMillis;
          if (delayMillis >= MIN_STORED_DELAY_MILLIS) {
            call.retryTimeCallback.run();
          }
        }
      }
    }
    responseBudget.endAttempt(attempt);
  }

  /** The first probe is the newest call, as in {@link #submitCall}. */
  private void recordFailure(Attempt attempt, long nowNanos) {
    boolean wasProbing = limiter.isProbing();
    limiter.onFailure(attempt, nowNanos);
    if (!wasProbing && limiter.isProbing()) {
      liveCalls.moveNewestToFront();
    }
  }

  /** An at-most-once call gets here only if its attempt has certainly had no effect. */
  private void retryCall(PendingCall call, long delayMillis) {
    if (call.marker != null) {
      call.marker.clear();
    }
    delayCall(call, delayMillis);
  }

  private void warnOfRetry(PendingCall call) {
    long nowNanos = eventLoop.getNanoTime();
    if (nowNanos - nextWarningNanos >= 0) {
      nextWarningNanos = nowNanos + WARNING_INTERVAL_NANOS;
      LOGGER.warn(
          "Retrying call {} to service '{}' after attempt {}: {}",
          call.request.callId(),
          serviceName,
          call.getAttemptCount(),
          call.lastFailure);
    }
  }

  /** The delay was computed from clock bounds that a slow clock may have widened. */
  private boolean enqueueIfRetryTimePassed(PendingCall call, long nowNanos) {
    boolean hasPassed =
        call.awaitsRetryTime
            && call.owner.getClockBounds().getEarliestMillis(nowNanos) >= call.retryTime;
    if (hasPassed) {
      enqueueCall(call);
    }
    return hasPassed;
  }

  private void delayCall(PendingCall call, long delayMillis) {
    call.awaitsRetryTime = false;
    call.nextAttemptNanos = eventLoop.getNanoTime() + TimeUnit.MILLISECONDS.toNanos(delayMillis);
    delayedCalls.add(call);
  }

  private final class AttemptReceiver implements ResponseReceiver {
    private final Attempt attempt;
    private final ClockBounds bounds;

    AttemptReceiver(Attempt attempt) {
      this.attempt = attempt;
      bounds = attempt.call.owner.getClockBounds();
    }

    @Override
    public OptionalLong findTimeMillis() {
      return OptionalLong.of(bounds.getEarliestMillis(eventLoop.getNanoTime()));
    }

    @Override
    public void accept(AttemptResult result) {
      responseBudget.chargeAttempt(
          attempt,
          switch (result) {
            case AttemptResult.Definite definite -> definite.body().length;
            case AttemptResult.Refused refused -> refused.body().length;
            case AttemptResult.ProvisionalRefusal provisional ->
                provisional.refusal().body().length;
            default -> 0;
          });
      eventLoop.execute(
          () -> {
            reportEndOfRun(result);
            finishAttempt(attempt, result);
            responseBudget.grantMemory(ServiceQueue.this::restartTimeout);
            startAttempts();
          });
    }

    /** A timeout is no such end, because the function may continue and then end the process. */
    private void reportEndOfRun(AttemptResult result) {
      boolean wasHarmless =
          !(result instanceof AttemptResult.Violated)
              && attempt.delivery.get() == Attempt.Delivery.STARTED;
      PendingCall call = attempt.call;
      call.owner.getCrashSuspects().endRun(call.inputId, 0, attempt.isTrial, wasHarmless);
    }

    @Override
    public void markQueued() {
      attempt.delivery.set(Attempt.Delivery.QUEUED);
    }

    @Override
    public boolean tryStartSending() {
      return attempt.delivery.compareAndSet(Attempt.Delivery.QUEUED, Attempt.Delivery.STARTED);
    }

    @Override
    public CompletableFuture<?> reserveMemory() {
      return responseBudget.reserveMemory(attempt);
    }

    @Override
    public boolean tryReservePartially(int byteCount) {
      return responseBudget.tryReservePartially(attempt, byteCount);
    }

    @Override
    public void limitReservation(int byteCount) {
      responseBudget.limitReservation(attempt, byteCount);
    }

    @Override
    public boolean isTrial() {
      return attempt.isTrial;
    }

    @Override
    public boolean hasRateLimit() {
      return Double.isFinite(policy.maxRatePerSecond());
    }

    @Override
    public CompletableFuture<?> renewRatePermit() {
      Renewal renewal = new Renewal(attempt, new CompletableFuture<>());
      eventLoop.execute(
          () -> {
            if (isPermitExclusive(attempt)) {
              renewal.grant().complete(true);
              return;
            }
            renewals.add(renewal);
            startAttempts();
          });
      return renewal.grant();
    }

    @Override
    public boolean hasMemory() {
      return responseBudget.hasMemory();
    }
  }
}
