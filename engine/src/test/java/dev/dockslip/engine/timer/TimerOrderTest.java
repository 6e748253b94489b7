package dev.dockslip.engine.timer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.Context;
import dev.dockslip.api.FiredTimer;
import dev.dockslip.api.KeyedHandler;
import dev.dockslip.engine.NodeSettings;
import dev.dockslip.engine.invocation.Execution;
import dev.dockslip.engine.limit.EngineLimits;
import dev.dockslip.engine.limit.MemoryAccount;
import dev.dockslip.engine.limit.MemoryUse;
import dev.dockslip.engine.processor.LeaderFixture;
import dev.dockslip.engine.processor.PartitionProcessor;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Timers and timeouts of a partition that has a backlog. */
class TimerOrderTest {
  private static final Duration TIMER_DELAY = Duration.ofSeconds(1);
  private static final Duration RUN_DURATION = Duration.ofMillis(2);

  private final LeaderFixture fixture = new LeaderFixture();

  /** The events and timers that key "driver" has run. */
  private final List<String> triggers = new ArrayList<>();

  private PartitionProcessor leader = fixture.createLeader(new Handler());
  private Duration lateness = Duration.ZERO;
  private int eventCount;

  @Test
  void redriveDoesNotLetATimerOvertakeAQueuedInput() {
    redriveAfterDueTime("driver");

    assertThat(triggers).containsExactly("fail", "arm", "fail", "cancel");
  }

  @Test
  void queuedInputOfAnotherKeyDoesNotLetARedriveOvertakeATimer() {
    redriveAfterDueTime("other");

    assertThat(triggers).containsExactly("fail", "arm", "timer", "fail");
  }

  @Test
  void messageThatWasQueuedAtAHandoverLowersTheWatermark() {
    processEvent("driver", "arm");
    submitBacklog(1_000);
    submitEvent("driver", "cancel");
    while (fixture.nowNanos < TIMER_DELAY.plusMillis(200).toNanos()) {
      fixture.runRound(leader);
    }

    fixture.nowNanos += Duration.ofMillis(50).toNanos();
    leader = fixture.createSuccessor(new Handler());
    processEvent("driver", "cancel");

    assertThat(triggers).containsExactly("arm", "incomplete timer", "cancel");
  }

  @Test
  void outageWithoutTimersCausesNoTimerLag() {
    processEvent("driver", "work");
    fixture.nowNanos += Duration.ofMinutes(1).toNanos();
    leader = fixture.createSuccessor(new Handler());

    fixture.handleRequest(leader, new Request.GetPartitionStatus(0));
    fixture.runUntilIdle(leader);

    assertThat(((Response.PartitionStatus) fixture.responses.getLast()).timerLagMillis()).isZero();
  }

  @Test
  void keysWithManyDueTimersDoNotDelayAnIdleKey() {
    for (int index = 0; index < 5; index++) {
      processEvent("busy" + index, "arm many");
    }
    processEvent("driver", "arm");
    fixture.nowNanos += TIMER_DELAY.toNanos();

    assertTimerIsTimely("arm", "timer");
  }

  @Test
  void lateTimersDoNotStarveInput() {
    for (int index = 0; index < 10_000; index++) {
      submitEvent("fast" + index, "arm slow");
    }
    fixture.runUntilIdle(leader);
    fixture.nowNanos += TIMER_DELAY.toNanos();
    long submissionNanos = fixture.nowNanos + Duration.ofSeconds(4).toNanos();
    while (fixture.nowNanos < submissionNanos) {
      fixture.runRound(leader);
      fixture.nowNanos += RUN_DURATION.toNanos();
    }

    for (int index = 0; index < 2_000; index++) {
      submitEvent("fast input" + index, "work");
    }
    submitEvent("driver", "work");
    while (triggers.isEmpty()) {
      fixture.runRound(leader);
      fixture.nowNanos += RUN_DURATION.toNanos();
    }

    assertThat(Duration.ofNanos(fixture.nowNanos - submissionNanos))
        .as("latency of the input")
        .isLessThan(Duration.ofSeconds(2));
  }

  @Test
  void queuedInputsOfOtherKeysDoNotDelayAnIdleKey() {
    processEvent("driver", "arm");
    submitBacklog(5_000);

    assertTimerIsTimely("arm", "timer");
  }

  @Test
  void timerBehindAnEarlierInputWaitsForNoLaterOne() {
    processEvent("driver", "arm");
    submitBacklog(5_000);
    submitEvent("driver", "work");
    submitBacklog(5_000);
    while (!triggers.contains("work")) {
      fixture.runRound(leader);
    }

    runFor(Duration.ofSeconds(1));

    assertThat(triggers).containsExactly("arm", "work", "timer");
    assertThat(leader.getQueuedInputBytes()).isPositive();
  }

  @Test
  void inputDeepInTheQueueCancelsItsTimer() {
    processEvent("driver", "arm");
    submitBacklog(5_000);
    submitEvent("driver", "cancel");
    fixture.runUntilIdle(leader);
    runFor(TIMER_DELAY);

    assertThat(triggers).containsExactly("arm", "cancel");
  }

  @Test
  void timerFiresAfterTheInputThatDelayedItIsRefused() {
    processEvent("driver", "arm");
    submitBacklog(5_000);
    fixture.submitEvent(leader, "driver", /* idempotencyKey= */ "", "cancel".getBytes(UTF_8));
    fixture.runUntilIdle(leader);

    runFor(Duration.ofSeconds(2));

    assertThat(triggers).containsExactly("arm", "timer");
  }

  @Test
  void slowInputsDoNotDelayManyFastTimers() {
    for (int index = 0; index < 5_000; index++) {
      processEvent("fast" + index, "arm");
    }
    runFor(Duration.ofMillis(1));
    processEvent("driver", "arm");
    fixture.nowNanos += TIMER_DELAY.toNanos();
    submitBacklog(10_000);

    assertTimerIsTimely("arm", "timer");
  }

  @Test
  void lateTimersGetMostOfTheTimeBesideSlowerInputs() {
    for (int index = 0; index < 1_500; index++) {
      processEvent("fast" + index, "arm slow");
    }
    runFor(Duration.ofMillis(1));
    processEvent("driver", "arm");
    fixture.nowNanos += TIMER_DELAY.toNanos();
    for (int index = 0; index < 1_000; index++) {
      submitEvent("other" + index, "slow work");
    }

    assertTimerIsTimely("arm", "timer");
  }

  @Test
  void timerStartsWhileInputsHoldAllDetachedRuns() {
    processEvent("driver", "arm");
    submitBacklog(2 * EngineLimits.DEFAULT.maxDetachedRunCount());
    while (leader.findReadyClass() != null) {
      leader.beginRound(fixture.nowNanos, /* hasPermit= */ true);
      for (Execution run; (run = leader.startNextRun()) != null; ) {
        leader.detachRun(run);
      }
      fixture.finishRound(leader);
    }
    runFor(TIMER_DELAY.multipliedBy(2));

    assertTimerIsTimely("arm", "timer");
  }

  @Test
  void memoryThatRunsOutDuringTheChoiceOfAStepDoesNotChangeIt() {
    for (int index = 0; index <= EngineLimits.DEFAULT.pageRowCount(); index++) {
      processEvent("fast" + index, "arm");
    }
    runFor(Duration.ofMillis(1));
    processEvent("driver", "arm");
    fixture.nowNanos += TIMER_DELAY.toNanos();
    leader.beginRound(fixture.nowNanos, /* hasPermit= */ true);

    // Other partitions can exhaust the shared budget at any time: here, at the second page of
    // hints.
    MemoryAccount runMemory = fixture.firstAccountsByUse.get(MemoryUse.DETACHED_RUNS);
    fixture.loadListener = () -> runMemory.setUsedBytes(NodeSettings.DEFAULT.maxBufferBytes());
    for (Execution run; (run = leader.startNextRun()) != null; ) {
      run.execute();
      leader.completeRun(run);
    }

    assertThat(runMemory.isExhausted()).isTrue();
    assertTimerIsTimely("arm", "timer");
  }

  @Test
  void successiveShortPausesDoNotStopTimers() {
    processEvent("driver", "arm");

    for (int index = 0; index < 40; index++) {
      pauseLeader(Duration.ofMillis(250));
      fixture.runUntilIdle(leader);
    }

    assertTimerIsTimely("arm", "incomplete timer");
  }

  @Test
  void shortPauseLowersTheWatermark() {
    processEvent("driver", "arm");
    fixture.nowNanos += TIMER_DELAY.minusMillis(200).toNanos();

    pauseLeader(Duration.ofMillis(400));
    fixture.runUntilIdle(leader);
    processEvent("driver", "cancel");
    runFor(TIMER_DELAY);

    assertThat(triggers).containsExactly("arm", "incomplete timer", "cancel");
  }

  @Test
  void timersThatWereDueDuringAPauseDoNotDelayLaterOnes() {
    for (int index = 0; index < 5_000; index++) {
      processEvent("fast" + index, "arm slow");
    }
    pauseLeader(Duration.ofMinutes(1));

    processEvent("driver", "arm");
    runFor(TIMER_DELAY);

    assertTimerIsTimely("arm", "incomplete timer");
  }

  @Test
  void pauseOfTheNodeDoesNotCountTowardTheHandlerTimeout() {
    Execution run = startDetachedRun();

    pauseLeader(NodeSettings.DEFAULT.handlerTimeout().plusSeconds(2));
    fixture.runRound(leader);
    leader.completeDetachedRun(run);
    fixture.runUntilIdle(leader);

    assertThat(fixture.journal.getHeader().pausedKeyCount).isZero();
  }

  @Test
  void runDoesNotTimeOutWhileItsResultIsInTheMailbox() {
    Execution run = startDetachedRun();
    long handledNanos = fixture.nowNanos;

    fixture.nowNanos += NodeSettings.DEFAULT.handlerTimeout().toNanos();
    leader.beginRound(handledNanos, /* hasPermit= */ true);
    leader.completeDetachedRun(run);
    fixture.runUntilIdle(leader);

    assertThat(fixture.journal.getHeader().pausedKeyCount).isZero();
  }

  private Execution startDetachedRun() {
    submitEvent("driver", "work");
    leader.beginRound(fixture.nowNanos, /* hasPermit= */ true);
    Execution run = requireNonNull(leader.startNextRun());
    leader.detachRun(run);
    run.execute();
    fixture.nowNanos += Duration.ofMillis(20).toNanos();
    fixture.runRound(leader);
    return run;
  }

  private void pauseLeader(Duration duration) {
    long startNanos = fixture.nowNanos;
    fixture.nowNanos += duration.toNanos();
    leader.recordPause(startNanos, fixture.nowNanos);
  }

  private void runFor(Duration duration) {
    for (long endNanos = fixture.nowNanos + duration.toNanos(); fixture.nowNanos < endNanos; ) {
      fixture.nowNanos += Duration.ofMillis(1).toNanos();
      fixture.runRound(leader);
    }
  }

  private void redriveAfterDueTime(String cancelledKey) {
    processEvent("driver", "fail");
    long invocationId = fixture.journal.getHeader().lastInvocationId;
    controlKey(Request.KeyAction.SKIP, invocationId);
    processEvent("driver", "arm");
    submitEvent(cancelledKey, "cancel");
    fixture.nowNanos += TIMER_DELAY.multipliedBy(2).toNanos();
    leader.beginRound(fixture.nowNanos, /* hasPermit= */ true);
    controlKey(Request.KeyAction.REDRIVE, invocationId);
    fixture.runUntilIdle(leader);
  }

  private void controlKey(Request.KeyAction action, long invocationId) {
    fixture.handleRequest(
        leader, new Request.ControlKey(0, "item", "driver", action, invocationId, 1, 0));
  }

  private void assertTimerIsTimely(String... expectedTriggers) {
    fixture.runUntilIdle(leader);
    fixture.runUntilIdle(leader);
    assertThat(triggers).containsExactly(expectedTriggers);
    assertThat(lateness).as("lateness of the timer").isLessThan(Duration.ofSeconds(5));
  }

  private void submitBacklog(int inputCount) {
    for (int index = 0; index < inputCount; index++) {
      submitEvent("other" + index, "work");
    }
  }

  private void submitEvent(String key, String event) {
    fixture.submitEvent(leader, key, "id" + eventCount++, event.getBytes(UTF_8));
  }

  private void processEvent(String key, String event) {
    submitEvent(key, event);
    fixture.runUntilIdle(leader);
  }

  private final class Handler implements KeyedHandler<byte[]> {
    @Override
    public void onEvent(Context context, byte[] payload) {
      String event = new String(payload, UTF_8);
      recordRun(context, event);
      switch (event) {
        case "arm" -> context.timers().set("check-in", TIMER_DELAY);
        case "arm slow" -> context.timers().set("slow", TIMER_DELAY);
        case "cancel" -> context.timers().cancel("check-in");
        case "slow work" -> fixture.nowNanos += RUN_DURATION.multipliedBy(4).toNanos();
        case "arm many" -> {
          for (int index = 0; index < 1_000; index++) {
            context.timers().set("timer" + index, TIMER_DELAY);
          }
        }
        case "fail" -> {
          if (triggers.size() == 1) {
            throw new IllegalStateException("the first run fails");
          }
        }
        default -> {}
      }
    }

    @Override
    public void onTimer(Context context, FiredTimer timer) {
      recordRun(context, timer.hasCompleteInputs() ? "timer" : "incomplete timer");
      if (timer.name().equals("slow")) {
        fixture.nowNanos += RUN_DURATION.toNanos();
      }
      if (context.key().equals("driver")) {
        lateness = Duration.between(timer.dueTime(), context.now());
      }
    }

    private void recordRun(Context context, String trigger) {
      if (!context.key().startsWith("fast")) {
        fixture.nowNanos += RUN_DURATION.toNanos();
      }
      if (context.key().equals("driver")) {
        triggers.add(trigger);
      }
    }
  }
}
