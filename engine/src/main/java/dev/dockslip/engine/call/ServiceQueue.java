package dev.dockslip.engine.call;

import dev.dockslip.api.Application;
import dev.dockslip.engine.invocation.CallRequest;
import dev.dockslip.engine.metrics.BacklogPacer;
import dev.dockslip.engine.metrics.EngineMetrics;
import dev.dockslip.engine.metrics.ServiceSample;
import dev.dockslip.engine.spi.AttemptResult;
import dev.dockslip.engine.spi.ServiceTransport;
import dev.dockslip.protocol.Limits;
import dev.dockslip.protocol.message.PermitMessage;
import dev.dockslip.protocol.transport.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the attempts of one service's calls. The partitions bound how many calls it holds. */
final class ServiceQueue {
  private static final Logger LOGGER = LoggerFactory.getLogger(ServiceQueue.class);
  private static final long INITIAL_BACKOFF_MILLIS = 50;
  private static final long MAX_BACKOFF_MILLIS = 5_000;
  private static final long MAX_RETRY_AFTER_MILLIS = 600_000;
  private static final long RECHECK_DELAY_MILLIS = 20;
  private static final long SWEEP_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long WARNING_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** The calls per second that pacing always allows. */
  static final double MIN_DRAIN_RATE = 1_000;

  /** A call that has waited longer is paced. */
  private static final long MAX_FRESH_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A call that keeps failing joins the backlog, so that it does not delay other keys' calls. */
  private static final int MAX_LIVE_ATTEMPT_COUNT = 3;

  /** While both kinds of calls wait, the backlog gets one turn in this many. */
  static final int BACKLOG_TURN_INTERVAL = 4;

  /** Compared by identity, so that the late result of an attempt that timed out is ignored. */
  private static final class Attempt {
    final PendingCall call;
    final long startNanos;

    Attempt(PendingCall call, long startNanos) {
      this.call = call;
      this.startNanos = startNanos;
    }
  }

  private final Application.ServiceBinding service;
  private final ServiceLimiter limiter;
  private final BacklogPacer pacer;
  private final PermitHolder livePermits;
  private final PermitHolder backlogPermits;
  private final EventLoop eventLoop;
  private final ServiceTransport transport;
  private final RandomGenerator random;
  private final ArrayDeque<PendingCall> liveCalls = new ArrayDeque<>();
  private final ArrayDeque<PendingCall> backlogCalls = new ArrayDeque<>();
  private final PriorityQueue<PendingCall> delayedCalls =
      new PriorityQueue<>(
          (first, second) -> Long.signum(first.nextAttemptNanos - second.nextAttemptNanos));
  private final LinkedHashSet<Attempt> attempts = new LinkedHashSet<>();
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
      EngineMetrics metrics) {
    this.service = service;
    pacer = new BacklogPacer(metrics, MIN_DRAIN_RATE, eventLoop.getNanoTime());
    limiter = new ServiceLimiter(service.policy(), eventLoop.getNanoTime());
    livePermits = new PermitHolder(service, /* isBacklog= */ false, network);
    backlogPermits = new PermitHolder(service, /* isBacklog= */ true, network);
    this.eventLoop = eventLoop;
    this.transport = transport;
    this.random = random;
    sweepNanos = eventLoop.getNanoTime();
    nextWarningNanos = sweepNanos;
  }

  void submitCall(PendingCall call) {
    call.submitNanos = eventLoop.getNanoTime();
    pacer.addTokens(call.newCallCount);
    enqueueCall(call);
    startAttempts();
  }

  void acceptGrant(int senderId, PermitMessage.Grant grant) {
    (grant.isBacklog() ? backlogPermits : livePermits)
        .acceptGrant(senderId, grant, eventLoop.getNanoTime());
    startAttempts();
  }

  boolean hasCalls() {
    return !(attempts.isEmpty()
        && liveCalls.isEmpty()
        && backlogCalls.isEmpty()
        && delayedCalls.isEmpty());
  }

  void tick() {
    long nowNanos = eventLoop.getNanoTime();
    pacer.tick(nowNanos);
    if (limiter.isCircuitOpen()) {
      pacer.resetDrainRate();
    }
    Duration timeout = service.policy().timeout();
    while (!attempts.isEmpty() && nowNanos - attempts.getFirst().startNanos >= timeout.toNanos()) {
      finishAttempt(
          attempts.getFirst(), new AttemptResult.Ambiguous("no answer within " + timeout, 0));
    }
    while (!delayedCalls.isEmpty() && nowNanos - delayedCalls.element().nextAttemptNanos >= 0) {
      enqueueCall(delayedCalls.remove());
    }
    if (nowNanos - sweepNanos >= SWEEP_INTERVAL_NANOS) {
      sweepNanos = nowNanos;
      for (Queue<PendingCall> calls : List.of(liveCalls, backlogCalls, delayedCalls)) {
        calls.removeIf(call -> endIfObsolete(call, nowNanos));
      }
    }
    startAttempts();
  }

  ServiceSample takeSample() {
    int waitingCount = liveCalls.size() + backlogCalls.size() + delayedCalls.size();
    return new ServiceSample(
        service.name(),
        responseCount,
        refusalCount,
        ambiguousCount,
        attempts.size(),
        waitingCount,
        limiter.isCircuitOpen());
  }

  private void enqueueCall(PendingCall call) {
    (call.isBacklog || call.getAttemptCount() >= MAX_LIVE_ATTEMPT_COUNT ? backlogCalls : liveCalls)
        .add(call);
  }

  private void startAttempts() {
    while (!liveCalls.isEmpty() || !backlogCalls.isEmpty()) {
      long nowNanos = eventLoop.getNanoTime();
      int allowedCount = limiter.countAllowedAttempts(attempts.size(), nowNanos);
      if (allowedCount == 0) {
        return;
      }
      boolean isLiveReady = prepareNextCall(liveCalls, livePermits, allowedCount, nowNanos);
      boolean isBacklogReady =
          prepareNextCall(backlogCalls, backlogPermits, allowedCount, nowNanos);
      if (!isLiveReady && !isBacklogReady) {
        return;
      }
      boolean isBacklogTurn =
          !isLiveReady || (isBacklogReady && ++turnCount % BACKLOG_TURN_INTERVAL == 0);
      (isBacklogTurn ? backlogPermits : livePermits).usePermit();
      startAttempt(new Attempt((isBacklogTurn ? backlogCalls : liveCalls).remove(), nowNanos));
    }
  }

  /**
   * Removes the calls that cannot be sent from the front of {@code calls}. Returns whether the next
   * has a permit, and asks for up to {@code allowedCount} permits if not.
   */
  private boolean prepareNextCall(
      Queue<PendingCall> calls, PermitHolder permits, int allowedCount, long nowNanos) {
    while (!calls.isEmpty()) {
      PendingCall call = calls.element();
      if (endIfObsolete(call, nowNanos)) {
        calls.remove();
      } else if (!isSendable(call, nowNanos)) {
        delayCall(calls.remove(), RECHECK_DELAY_MILLIS);
      } else if (isOld(call, nowNanos) && !pacer.hasToken(nowNanos)) {
        return false;
      } else if (permits.hasPermit(nowNanos)) {
        return true;
      } else {
        permits.requestPermits(Math.min(calls.size(), allowedCount), nowNanos);
        return false;
      }
    }
    return false;
  }

  private static boolean isOld(PendingCall call, long nowNanos) {
    return call.isResumed || nowNanos - call.submitNanos > MAX_FRESH_NANOS;
  }

  private boolean isSendable(PendingCall call, long nowNanos) {
    long latestEndTime =
        call.owner.getClockBounds().getLatestMillis(nowNanos)
            + service.policy().timeout().toMillis();
    return call.owner.hasLease()
        && !call.owner.areCallsSuspended()
        && latestEndTime < call.deadline;
  }

  /**
   * Returns true if the call's leadership has ended, it was stopped, or its deadline has certainly
   * passed.
   */
  private static boolean endIfObsolete(PendingCall call, long nowNanos) {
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
    CallRequest request = attempt.call.request;
    attempt.call.attemptCount.incrementAndGet();
    attempts.add(attempt);
    pacer.takeToken();

    transport.send(
        service,
        request.callId(),
        request.body(),
        attempt.call.traceContext,
        result ->
            eventLoop.execute(
                () -> {
                  finishAttempt(attempt, rejectIfOversized(result));
                  startAttempts();
                }));
  }

  private static AttemptResult rejectIfOversized(AttemptResult result) {
    return result instanceof AttemptResult.Definite definite
            && definite.body().length > Limits.MAX_PAYLOAD_BYTES
        ? new AttemptResult.Ambiguous(
            "the response has "
                + definite.body().length
                + " bytes; the limit is "
                + Limits.MAX_PAYLOAD_BYTES,
            MAX_BACKOFF_MILLIS)
        : result;
  }

  private void finishAttempt(Attempt attempt, AttemptResult result) {
    if (!attempts.remove(attempt)) {
      return;
    }
    PendingCall call = attempt.call;
    switch (result) {
      case AttemptResult.Definite definite -> {
        if (definite.refusalStatus() == 0) {
          responseCount++;
        } else {
          refusalCount++;
        }
        limiter.onDefiniteResult();
        call.callback.accept(definite);
      }
      case AttemptResult.Ambiguous(String reason, long retryAfterMillis) -> {
        ambiguousCount++;
        pacer.addTokens(1);
        limiter.onAmbiguousResult(eventLoop.getNanoTime());
        call.lastFailure = reason;
        warnOfRetry(call);
        delayCall(call, chooseRetryDelayMillis(call, retryAfterMillis));
      }
    }
  }

  /**
   * A delay that the service asks for replaces the backoff. A throttled call would otherwise wait
   * longer after each attempt, while newer calls use the service's capacity.
   */
  private long chooseRetryDelayMillis(PendingCall call, long retryAfterMillis) {
    if (retryAfterMillis > 0) {
      return Math.clamp(retryAfterMillis, INITIAL_BACKOFF_MILLIS, MAX_RETRY_AFTER_MILLIS)
          + random.nextLong(INITIAL_BACKOFF_MILLIS);
    }
    long backoffMillis =
        Math.min(
            MAX_BACKOFF_MILLIS, INITIAL_BACKOFF_MILLIS << Math.min(call.getAttemptCount() - 1, 16));
    return backoffMillis / 2 + random.nextLong(backoffMillis / 2);
  }

  /** A key shows a call's failure only at the deadline, so the log has to show it before. */
  private void warnOfRetry(PendingCall call) {
    long nowNanos = eventLoop.getNanoTime();
    if (nowNanos - nextWarningNanos >= 0) {
      nextWarningNanos = nowNanos + WARNING_INTERVAL_NANOS;
      LOGGER.warn(
          "Retrying call {} to service '{}' after attempt {}: {}",
          call.request.callId(),
          service.name(),
          call.getAttemptCount(),
          call.lastFailure);
    }
  }

  private void delayCall(PendingCall call, long delayMillis) {
    call.nextAttemptNanos = eventLoop.getNanoTime() + TimeUnit.MILLISECONDS.toNanos(delayMillis);
    delayedCalls.add(call);
  }
}
