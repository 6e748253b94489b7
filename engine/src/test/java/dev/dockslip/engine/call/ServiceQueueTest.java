package dev.dockslip.engine.call;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.Application;
import dev.dockslip.api.ServiceEndpoint;
import dev.dockslip.api.ServicePolicy;
import dev.dockslip.engine.crash.CrashSuspects;
import dev.dockslip.engine.invocation.CallRequest;
import dev.dockslip.engine.replication.ClockBounds;
import dev.dockslip.engine.scheduler.BackgroundBudget;
import dev.dockslip.engine.spi.AttemptResult;
import dev.dockslip.engine.spi.ResponseReceiver;
import dev.dockslip.engine.spi.ServiceTransport;
import dev.dockslip.protocol.TraceContext;
import dev.dockslip.protocol.message.Crash;
import dev.dockslip.protocol.message.PermitMessage;
import dev.dockslip.protocol.transport.EventLoop;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ServiceQueueTest {
  private static final long DEADLINE_MILLIS = 100_000;
  private static final ServicePolicy POLICY =
      ServicePolicy.DEFAULT.withTimeout(Duration.ofSeconds(1));
  private static final AttemptResult RESPONSE = new AttemptResult.Definite(0, new byte[0]);
  private static final AttemptResult FAILURE = new AttemptResult.Ambiguous("HTTP status 503", 0);

  private record Attempt(String callId, long startMillis, ResponseReceiver callback) {}

  private record DelayedMessage(long arrivalMillis, Runnable delivery) {}

  private final Queue<DelayedMessage> delayedMessages = new ArrayDeque<>();
  private final List<Attempt> attempts = new ArrayList<>();
  private final List<AttemptResult> results = new ArrayList<>();
  private final Queue<Runnable> loopTasks = new ArrayDeque<>();
  private final BackgroundBudget backgroundBudget =
      new BackgroundBudget(/* workerThreadCount= */ 2, () -> 2, /* nowNanos= */ 0);
  private final CrashSuspects crashSuspects = new CrashSuspects();
  private final Host host = new Host();
  private final PermitIssuer issuer = new PermitIssuer("service", 0, host, 0);
  private final ResponseBudget.Pool responsePool = new ResponseBudget.Pool(64 << 20);
  private Application.ServiceBinding service;
  private ServiceQueue queue = createQueue(POLICY);
  private @Nullable AttemptResult automaticAnswer;
  private long nowMillis;
  private long messageDelayMillis;
  private boolean isLeading = true;
  private boolean hasLease = true;

  @Test
  void uncommittedResponsesDelayFurtherAttempts() {
    queue = createQueue(POLICY.withMaxConcurrency(8));
    automaticAnswer = new AttemptResult.Definite(0, new byte[1 << 20]);
    List<PendingCall> calls = new ArrayList<>();
    for (int index = 0; index < 200; index++) {
      calls.add(submitCall("live" + index, false));
    }

    advanceClock(500);
    assertThat(attempts.size()).as("attempts before a commit").isBetween(8, 72);
    calls.forEach(PendingCall::markResultCommitted);
    advanceClock(500);

    assertThat(results.size()).isEqualTo(200);
  }

  @Test
  void firstResponsesOfABurstStayWithinTheBudget() {
    automaticAnswer = new AttemptResult.Definite(0, new byte[1 << 20]);
    submitCalls(1_000, false);

    advanceClock(500);

    assertThat(results.size()).as("uncommitted responses of 1 MiB").isLessThanOrEqualTo(72);
  }

  @Test
  void responseThatWaitsForMemoryDoesNotTimeOut() {
    automaticAnswer = new AttemptResult.Definite(0, new byte[1 << 20]);
    List<PendingCall> calls =
        IntStream.range(0, 200).mapToObj(index -> submitCall("live" + index, false)).toList();
    advanceClock(5_000);

    calls.forEach(PendingCall::markResultCommitted);
    advanceClock(500);

    assertThat(results.size()).isEqualTo(200);
    assertThat(attempts).hasSize(200);
    assertThat(responsePool.usedBytes()).hasValue(0);
  }

  @Test
  void stalledResponsesReserveOnlyTheirAnnouncedSizes() {
    submitCalls(200, false);

    for (var attempt : attempts) {
      assertThat(attempt.callback().reserveMemory()).isCompleted();
      attempt.callback().limitReservation(20_000);
    }

    assertThat(responsePool.usedBytes()).hasValue(200 * 20_000);
  }

  @Test
  void stalledResponsesOfUnknownSizeDelayNoOthers() {
    submitCalls(200, false);

    assertThat(attempts).allMatch(attempt -> attempt.callback().tryReservePartially(24_000));

    assertThat(attempts.getLast().callback().reserveMemory().isDone())
        .as("the healthy response may be read")
        .isTrue();
    isLeading = false;
    advanceClock(1_100);
    assertThat(responsePool.usedBytes()).hasValue(0);
  }

  @ParameterizedTest
  @CsvSource({"0", "67108864"})
  void partialResponsesThatExhaustTheirMemoryStillFinish(long otherServiceBytes) {
    List<PendingCall> calls =
        IntStream.range(0, 200).mapToObj(index -> submitCall("live" + index, false)).toList();
    calls.forEach(PendingCall::markResultCommitted);
    assertThat(attempts.stream().filter(attempt -> attempt.callback().tryReservePartially(1 << 19)))
        .hasSize(96);
    responsePool.usedBytes().addAndGet(otherServiceBytes);

    for (var attempt : attempts) {
      var _ = attempt.callback().reserveMemory().thenRun(() -> attempt.callback().accept(RESPONSE));
    }
    advanceClock(500);

    assertThat(results).hasSize(200);
    assertThat(responsePool.usedBytes()).hasValue(otherServiceBytes);
  }

  @Test
  void responseOfAnEndedLeadershipStopsWaitingForMemory() {
    responsePool.usedBytes().set(responsePool.maxBytes());
    submitCalls(10, false);
    var reservations =
        attempts.stream().map(attempt -> attempt.callback().reserveMemory()).toList();
    assertThat(reservations.stream().filter(Future::isDone).count())
        .as("minimum share")
        .isEqualTo(4);

    isLeading = false;
    advanceClock(1_100);

    assertThat(reservations.stream().filter(Future::isCancelled).count()).isEqualTo(6);
    assertThat(responsePool.usedBytes()).hasValue(responsePool.maxBytes());
  }

  @Test
  void answerThatArrivedDuringAProcessPauseCompletesAnAtMostOnceCall() {
    hasLease = false;
    submitCall("live", false)
        .markAtMostOnce(
            new AttemptMarker() {
              @Override
              public void set(Runnable callback) {
                callback.run();
              }

              @Override
              public void clear() {}
            });
    hasLease = true;
    advanceClock(100);

    nowMillis += 5_000;
    advanceClock(20);
    attempts.getFirst().callback().accept(RESPONSE);
    advanceClock(10);

    assertThat(results).containsExactly(RESPONSE);
  }

  @Test
  void repeatsAnUnansweredAttemptAndIgnoresItsLateAnswer() {
    submitCalls(1, false);
    advanceClock(1_100);

    attempts.getFirst().callback().accept(RESPONSE);
    advanceClock(10);
    assertThat(results).isEmpty();
    attempts.getLast().callback().accept(RESPONSE);
    advanceClock(5_000);

    assertThat(results).containsExactly(RESPONSE);
    assertThat(attempts).map(Attempt::callId).containsExactly("live0", "live0");
  }

  @Test
  void backsOffAndEndsEveryAttemptBeforeTheDeadline() {
    automaticAnswer = FAILURE;
    submitCalls(1, false);

    advanceClock(DEADLINE_MILLIS - 10);
    assertThat(results).isEmpty();
    advanceClock(1_100);

    assertThat(results).containsExactly(FAILURE);
    assertThat(attempts).hasSizeBetween(25, 48);
    assertThat(attempts.getLast().startMillis()).isLessThan(DEADLINE_MILLIS - 1_000);
  }

  @Test
  void circuitIsNotReportedAsOpenLongAfterItsLastCall() {
    queue = createQueue(POLICY.withMaxConcurrency(2));
    automaticAnswer = FAILURE;
    submitCalls(2, false);
    advanceClock(5_000);
    assertThat(queue.takeSample().isCircuitOpen()).isTrue();

    isLeading = false;
    advanceClock(5_000);
    assertThat(queue.takeSample().isCircuitOpen()).isTrue();
    advanceClock(60_000);

    assertThat(queue.takeSample().isCircuitOpen()).as("circuit without calls").isFalse();
  }

  @Test
  void waitsForTheDelayThatTheServiceAskedFor() {
    automaticAnswer = new AttemptResult.Ambiguous("HTTP status 429", 30_000);
    submitCalls(1, false);

    advanceClock(31_000);

    assertThat(attempts).hasSize(2);
    assertThat(attempts.getLast().startMillis()).isGreaterThanOrEqualTo(30_000);
  }

  @Test
  void requestedDelayDoesNotGrowWithTheAttempts() {
    automaticAnswer = new AttemptResult.Ambiguous("HTTP status 429", 1_000);
    submitCalls(1, false);

    advanceClock(20_000);

    assertThat(attempts).hasSizeBetween(19, 20);
  }

  @Test
  void sendsOnlyUnderALeaseAndDropsTheCallsOfAnEndedLeadership() {
    automaticAnswer = FAILURE;
    hasLease = false;
    submitCalls(1, false);
    advanceClock(1_000);
    assertThat(attempts).isEmpty();

    hasLease = true;
    advanceClock(30);
    isLeading = false;
    advanceClock(2 * DEADLINE_MILLIS);

    assertThat(attempts).hasSize(1);
    assertThat(results).isEmpty();
  }

  @Test
  void stoppedCallEndsOnceNoAttemptIsInFlight() {
    PendingCall call = submitCall("id", false);
    List<Long> stopTimes = new ArrayList<>();

    call.stopAttempts(() -> stopTimes.add(nowMillis));
    advanceClock(10_000);

    assertThat(stopTimes).hasSize(1).allMatch(time -> time >= POLICY.timeout().toMillis());
    assertThat(call.getAttemptCount()).isEqualTo(1);
    assertThat(call.getLastFailure()).contains("no answer");
    assertThat(results).isEmpty();
  }

  @Test
  void limitsTheAttemptsInFlight() {
    queue = createQueue(POLICY.withMaxConcurrency(3));
    submitCalls(10, false);
    assertThat(attempts).hasSize(3);

    attempts.getFirst().callback().accept(RESPONSE);
    advanceClock(10);

    assertThat(attempts).hasSize(4);
  }

  @Test
  void sendsOnlyProbesDuringAnOutageAndRecoversAfterIt() {
    queue = createQueue(POLICY.withMaxConcurrency(16));
    automaticAnswer = FAILURE;
    submitCalls(500, false);
    advanceClock(5_000);
    assertThat(attempts).hasSizeBetween(80, 140);

    automaticAnswer = RESPONSE;
    advanceClock(500);

    assertThat(results).hasSize(500);
  }

  @Test
  void givesAQuarterOfALimitedRateToTheBacklog() {
    queue = createQueue(POLICY.withMaxRatePerSecond(100));
    automaticAnswer = RESPONSE;
    submitCalls(1_000, false);
    submitCalls(1_000, true);

    advanceClock(4_000);

    assertThat(attempts).hasSizeBetween(354, 357); // 100 per 1.12 s
    assertThat(attempts)
        .filteredOn(attempt -> attempt.callId().startsWith("backlog"))
        .hasSizeBetween(88, 90);
  }

  @ParameterizedTest
  @CsvSource({"200, 20", "200, 40", "20, 40", "2000, 30"})
  void roundTripToTheIssuerDoesNotLowerTheRate(int ratePerSecond, int oneWayDelayMillis) {
    queue = createQueue(POLICY.withMaxRatePerSecond(ratePerSecond));
    messageDelayMillis = oneWayDelayMillis;
    automaticAnswer = RESPONSE;
    submitCalls(12 * ratePerSecond, false);

    advanceClock(10_000);

    assertThat(attempts.size()).as("attempts in 10 s").isGreaterThan(ratePerSecond * 86 / 10);
    for (int index = ratePerSecond; index < attempts.size(); index++) {
      assertThat(attempts.get(index).startMillis())
          .isGreaterThanOrEqualTo(attempts.get(index - ratePerSecond).startMillis() + 1_000);
    }
  }

  @Test
  void functionThatReturnsNullIsRetried() {
    automaticAnswer =
        AttemptResult.runFunction(new ServiceEndpoint.Local((_, _) -> null), "id", new byte[0]);
    submitCalls(1, false);

    advanceClock(200);

    assertThat(attempts).hasSizeGreaterThan(1);
    assertThat(results).isEmpty();
  }

  @Test
  void drainsABacklogAtTheMinimumRateWhileCommitsAreSlowAndFasterAfterwards() {
    createBacklog(50_000);

    assertThat(countResultsDuringSlowCommits(/* newCallsPerTick= */ 0)).isBetween(1_200, 1_300);
    advanceClock(5_000);
    assertThat(results).hasSize(50_000);
  }

  @Test
  void pacesOnlyTheCallsBeyondTheRateOfNewOnes() {
    createBacklog(50_000);

    assertThat(countResultsDuringSlowCommits(/* newCallsPerTick= */ 100)).isBetween(11_150, 11_350);
  }

  @Test
  void startsSlowlyAfterAnOutage() {
    automaticAnswer = FAILURE;
    submitCalls(50_000, false);
    advanceClock(10_000);

    automaticAnswer = RESPONSE;
    advanceClock(500);
    assertThat(results).hasSizeBetween(500, 2_000);
    advanceClock(10_000);
    assertThat(results).hasSize(50_000);
  }

  @Test
  void doesNotPaceABurstOfNewCalls() {
    automaticAnswer = RESPONSE;
    countResultsDuringSlowCommits(/* newCallsPerTick= */ 0);

    submitCalls(20_000, false);
    advanceClock(10);

    assertThat(results).hasSize(20_000);
  }

  @Test
  void recentCommitDoesNotRetainAnEndedLeadership() {
    WeakReference<CallOwner> owner = commitCallOfNewOwner();

    isLeading = false;
    advanceClock(10);

    System.gc();
    assertThat(owner.refersTo(null)).as("the ended leadership is collected").isTrue();
    assertThat(queue.hasRecentCommit()).isTrue();
    advanceClock(3_000);
    assertThat(queue.hasRecentCommit()).isFalse();
  }

  private WeakReference<CallOwner> commitCallOfNewOwner() {
    CallOwner owner = new Host();
    automaticAnswer = new AttemptResult.Definite(0, new byte[1]);
    PendingCall call = submitCall(owner, "live", false);
    advanceClock(10);
    call.markResultCommitted();
    advanceClock(10);
    attempts.clear();
    return new WeakReference<>(owner);
  }

  @Test
  void renewedPermitsCountAgainstTheRateAndPrecedeNewAttempts() {
    queue = createQueue(POLICY.withTimeout(Duration.ofSeconds(30)).withMaxRatePerSecond(20));
    submitCalls(200, false);
    advanceClock(3_000);
    var renewals = attempts.stream().map(attempt -> attempt.callback().renewRatePermit()).toList();

    advanceClock(1_000);
    assertThat(renewals.stream().filter(Future::isDone).count())
        .as("starts in one second")
        .isBetween(15L, 20L);
    assertThat(attempts).hasSameSizeAs(renewals);

    advanceClock(3_000);
    assertThat(renewals).allMatch(Future::isDone);
    assertThat(attempts).hasSizeGreaterThan(renewals.size());
  }

  @Test
  void permitIsRenewedAtOnceWhileTheNextIsOverASecondAway() {
    queue = createQueue(POLICY.withTimeout(Duration.ofSeconds(30)).withMaxRatePerSecond(0.1));
    submitCalls(1, false);
    advanceClock(12_000);
    assertThat(attempts).hasSize(1);

    var earlyRenewal = attempts.getFirst().callback().renewRatePermit();
    advanceClock(10);
    assertThat(earlyRenewal).isDone();

    advanceClock(9_000);
    var lateRenewal = attempts.getFirst().callback().renewRatePermit();
    advanceClock(10);
    assertThat(lateRenewal).isNotDone();
  }

  @Test
  void functionThatOutlivesItsTimeoutIsNotClearedOfACrash() {
    PendingCall call = submitCall("live", false);
    reportExit(/* nodeId= */ 2, call);
    advanceClock(1_100);
    assertThat(attempts).isNotEmpty();

    reportExit(/* nodeId= */ 3, call);
    advanceClock(20_000);

    assertThat(attempts.getLast().callback().isTrial()).as("the last attempt is a trial").isTrue();
  }

  @Test
  void trialOfAFunctionLastsUntilItReturns() {
    hasLease = false;
    for (PendingCall call : List.of(submitCall("first", false), submitCall("second", false))) {
      reportExit(/* nodeId= */ 2, call);
      reportExit(/* nodeId= */ 3, call);
    }
    hasLease = true;
    advanceClock(20_000);
    assertThat(attempts).as("attempts while the first function runs").hasSize(1);

    attempts.getFirst().callback().accept(FAILURE);
    advanceClock(2_000);

    assertThat(attempts.stream().filter(attempt -> attempt.callback().isTrial()))
        .extracting(Attempt::callId)
        .containsExactlyInAnyOrder("first", "second");
  }

  private void reportExit(int nodeId, PendingCall call) {
    var run = new Crash.Run(call.inputId, 0, /* isTrial= */ false);
    crashSuspects.mergeCrash(
        new Crash(
            nodeId, /* restartTime= */ call.inputId, /* isSelfInflicted= */ true, List.of(run)),
        host.getNanoTime());
  }

  /** Leaves {@code callCount} old calls, and commits that have been slow for a second. */
  private void createBacklog(int callCount) {
    automaticAnswer = RESPONSE;
    hasLease = false;
    submitCalls(callCount, false);
    advanceClock(1_000);
    countResultsDuringSlowCommits(/* newCallsPerTick= */ 0);
    hasLease = true;
    countResultsDuringSlowCommits(/* newCallsPerTick= */ 0);
  }

  /** Advances the clock by one second. */
  private int countResultsDuringSlowCommits(int newCallsPerTick) {
    int startCount = results.size();
    for (int tickCount = 0; tickCount < 100; tickCount++) {
      backgroundBudget.recordCommitLatency(/* nanos= */ 0);
      backgroundBudget.recordCommitLatency(TimeUnit.MILLISECONDS.toNanos(50));
      submitCalls(newCallsPerTick, false);
      advanceClock(10);
    }
    return results.size() - startCount;
  }

  private ServiceQueue createQueue(ServicePolicy policy) {
    ServiceEndpoint endpoint = new ServiceEndpoint.Local((_, request) -> request);
    service = new Application.ServiceBinding("service", endpoint, policy);

    return new ServiceQueue(
        service, host, host, host, new SplittableRandom(1), backgroundBudget, responsePool);
  }

  private void submitCalls(int count, boolean isBacklog) {
    for (int index = 0; index < count; index++) {
      submitCall((isBacklog ? "backlog" : "live") + index, isBacklog);
    }
  }

  private PendingCall submitCall(String callId, boolean isBacklog) {
    return submitCall(host, callId, isBacklog);
  }

  private PendingCall submitCall(CallOwner owner, String callId, boolean isBacklog) {
    CallRequest request = new CallRequest(callId, "name", "service", new byte[0]);
    PendingCall call =
        new PendingCall(owner, service, request, null, DEADLINE_MILLIS, isBacklog, results::add);
    queue.submitCall(call);
    return call;
  }

  private void advanceClock(long durationMillis) {
    for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; ) {
      while (!delayedMessages.isEmpty() && delayedMessages.element().arrivalMillis() <= nowMillis) {
        loopTasks.add(delayedMessages.remove().delivery());
      }
      while (!loopTasks.isEmpty()) {
        loopTasks.remove().run();
      }
      nowMillis += 10;
      issuer.tick(host.getNanoTime());
      backgroundBudget.tick(host.getNanoTime());
      crashSuspects.tick(host.getNanoTime());
      queue.tick();
    }
  }

  private final class Host implements EventLoop, CallOwner, ServiceTransport, PermitNetwork {
    @Override
    public List<Integer> listIssuerCandidates(String service) {
      return List.of(1);
    }

    @Override
    public long getLeaseTerm(String service) {
      return 1;
    }

    @Override
    public void sendMessage(int nodeId, PermitMessage message) {
      switch (message) {
        case PermitMessage.ExtendedDemand _, PermitMessage.LoanRequest _, PermitMessage.Loan _ ->
            throw new AssertionError(message);
        case PermitMessage.Demand demand ->
            deliverMessage(() -> issuer.handleDemand(nodeId, demand, getNanoTime()));
        case PermitMessage.Grant grant -> deliverMessage(() -> queue.acceptGrant(nodeId, grant));
      }
    }

    private void deliverMessage(Runnable delivery) {
      if (messageDelayMillis == 0) {
        execute(delivery);
      } else {
        delayedMessages.add(new DelayedMessage(nowMillis + messageDelayMillis, delivery));
      }
    }

    @Override
    public boolean areCallsSuspended() {
      return false;
    }

    @Override
    public void execute(Runnable task) {
      loopTasks.add(task);
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
      throw new UnsupportedOperationException("the queue is driven by ticks");
    }

    @Override
    public long getNanoTime() {
      return TimeUnit.MILLISECONDS.toNanos(nowMillis);
    }

    @Override
    public boolean isLeading() {
      return isLeading;
    }

    @Override
    public boolean hasLease() {
      return hasLease;
    }

    @Override
    public CrashSuspects getCrashSuspects() {
      return crashSuspects;
    }

    @Override
    public ClockBounds getClockBounds() {
      return new ClockBounds(0, 0);
    }

    @Override
    public void send(
        Application.ServiceBinding service,
        String callId,
        byte[] request,
        TraceContext traceContext,
        ResponseReceiver callback) {
      attempts.add(new Attempt(callId, nowMillis, callback));
      if (automaticAnswer instanceof AttemptResult.Definite answer && answer.body().length > 0) {
        var _ = callback.reserveMemory().thenRun(() -> callback.accept(answer));
      } else if (automaticAnswer != null) {
        callback.accept(automaticAnswer);
      }
    }
  }
}
