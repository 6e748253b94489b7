package dev.dockslip.engine.leader;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.Context;
import dev.dockslip.api.FiredTimer;
import dev.dockslip.api.KeyedHandler;
import dev.dockslip.engine.NodeSettings;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.testsupport.ExpectedFailure;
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

  private Leader leader = fixture.createLeader(new Handler());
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
  void inputThatWasQueuedAtAHandoverPrecedesALaterTimer() {
    processEvent("driver", "arm");
    submitBacklog(1_000);
    submitEvent("driver", "cancel");
    while (fixture.nowNanos < TIMER_DELAY.plusMillis(200).toNanos()) {
      fixture.runRound(leader);
    }

    fixture.nowNanos += Duration.ofMillis(50).toNanos();
    leader = fixture.createSuccessor(new Handler());
    processEvent("driver", "cancel");

    assertThat(triggers).containsExactly("arm", "cancel");
  }

  @Test
  void keysWithManyDueTimersDoNotDelayAnIdleKey() {
    for (int index = 0; index < 5; index++) {
      processEvent("busy" + index, "arm many");
    }
    processEvent("driver", "arm");
    fixture.nowNanos += TIMER_DELAY.toNanos();

    assertTimerIsTimely();
  }

  @Test
  @ExpectedFailure(bugs = "K1", message = "lateness of the timer")
  void queuedInputsOfOtherKeysDoNotDelayAnIdleKey() {
    processEvent("driver", "arm");
    submitBacklog(5_000);

    assertTimerIsTimely();
  }

  @Test
  void runDoesNotTimeOutWhileItsResultIsInTheMailbox() {
    submitEvent("driver", "work");
    leader.beginRound(fixture.nowNanos);
    Execution run = requireNonNull(leader.startNextRun());
    leader.detachRun(run);
    run.execute();
    fixture.nowNanos += Duration.ofMillis(20).toNanos();
    fixture.runRound(leader);
    long handledNanos = fixture.nowNanos;

    fixture.nowNanos += NodeSettings.DEFAULT.handlerTimeout().toNanos();
    leader.beginRound(handledNanos);
    leader.completeDetachedRun(run);
    fixture.runUntilIdle(leader);

    assertThat(fixture.journal.getHeader().pausedKeyCount).isZero();
  }

  private void redriveAfterDueTime(String cancelledKey) {
    processEvent("driver", "fail");
    long invocationId = fixture.journal.getHeader().lastInvocationId;
    controlKey(Request.KeyAction.SKIP, invocationId);
    processEvent("driver", "arm");
    submitEvent(cancelledKey, "cancel");
    fixture.nowNanos += TIMER_DELAY.multipliedBy(2).toNanos();
    leader.beginRound(fixture.nowNanos);
    controlKey(Request.KeyAction.REDRIVE, invocationId);
    fixture.runUntilIdle(leader);
  }

  private void controlKey(Request.KeyAction action, long invocationId) {
    fixture.handleRequest(
        leader, new Request.ControlKey(0, "item", "driver", action, invocationId, 1, 0));
  }

  private void assertTimerIsTimely() {
    fixture.runUntilIdle(leader);
    fixture.runUntilIdle(leader);
    assertThat(triggers).containsExactly("arm", "timer");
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
        case "cancel" -> context.timers().cancel("check-in");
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
      recordRun(context, "timer");
      if (context.key().equals("driver")) {
        lateness = Duration.between(timer.dueTime(), context.now());
      }
    }

    private void recordRun(Context context, String trigger) {
      fixture.nowNanos += RUN_DURATION.toNanos();
      if (context.key().equals("driver")) {
        triggers.add(trigger);
      }
    }
  }
}
