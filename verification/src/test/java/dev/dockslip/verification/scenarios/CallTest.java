package dev.dockslip.verification.scenarios;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.Codec;
import dev.dockslip.api.Context;
import dev.dockslip.api.FailurePolicy;
import dev.dockslip.api.ServicePolicy;
import dev.dockslip.api.ValueState;
import dev.dockslip.engine.spi.AttemptResult;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A service sees one id and one request per call, and every replay sees one result. */
class CallTest extends SimulatedScenario {
  private static final Duration SHORT_WINDOW = Duration.ofSeconds(10);

  CallTest() {
    eventHandler = CallTest::placeHold;
  }

  @Test
  void callLeavesOnlyAfterItsIntentIsOnAMajority() {
    AtomicInteger runCount = new AtomicInteger();
    eventHandler =
        (context, event) -> {
          runCount.incrementAndGet();
          placeHold(context, event);
        };
    startCluster();
    findFollowers().forEach(follower -> follower.stallDisk(TimeUnit.MILLISECONDS.toNanos(500)));

    var _ = submitEvent("key", "hold");
    runFor(Duration.ofMillis(400));

    assertThat(runCount).hasValue(1);
    assertThat(services.getAttempts()).isEmpty();
    assertEmits("key", "hold: answer 0");
  }

  @Test
  void successorFinishesTheIntentBeforeAnyOtherInputWithoutTheClient() {
    services.responder = _ -> null;
    startCluster();
    connectToLeader()
        .sendRequest(new Request.SubmitEvent(0, "item", "key", "id", "A".getBytes(UTF_8), 0));
    waitUntil("the call is sent", () -> !services.getAttempts().isEmpty());

    findLeader().losePower();
    services.responder = RecordingServices::answerWithIndex;
    processEvent("key", "B");

    assertEmits("key", "A: answer 1", "B: answer 2");
    assertThat(services.getCallIds()).hasSize(2);
  }

  /** Report 6: two owners recover one invocation, and disagree about its result. */
  @Test
  void stateOutputAndCallerAgreeWhenOldAndNewOwnerBothGetAnAnswer() {
    ValueState<String> hold = new ValueState<>("hold", Codec.utf8());
    eventHandler =
        (context, event) -> {
          String answer = context.call("hold", PAYMENTS, event);
          context.state(hold).set(answer);
          context.emit(LOG, answer);
          context.reply(Codec.utf8(), answer);
        };
    startCluster();
    SimulatedNode oldOwner = findLeader();
    var outcome = submitEvent("key", "hold");
    waitUntil("the call is sent", () -> !services.getAttempts().isEmpty());

    oldOwner.pause();
    waitUntil("the new owner repeats the call", () -> services.getAttempts().size() == 2);
    oldOwner.resume();

    assertThat(awaitResult(outcome).decodeReply(Codec.utf8())).contains("answer 1");
    assertEmits("key", "answer 1");
    assertThat(awaitResult(client.getStateReader().readValue(ITEMS, "key", hold)))
        .contains("answer 1");
    assertThat(services.getCallIds()).hasSize(1);
  }

  /** Report 7: an added random draw shifts the ids of running invocations. */
  @Test
  void extraRandomDrawAfterADeploymentKeepsTheCallId() {
    crashDuringHold(
        (context, event) -> {
          context.random().nextLong();
          context.newId();
          placeHold(context, event);
        });

    assertEmits("key", "hold: answer 1");
    assertThat(services.getCallIds()).hasSize(1);
  }

  /** Report 7, and a deployment that changes a request while its intent is open. */
  @Test
  void earlierCallAfterADeploymentPausesTheKeyUntilTheRollback() {
    crashDuringHold(
        (context, event) -> {
          context.call("notify", TEXTS, "new call");
          placeHold(context, event);
        });

    assertThat(waitUntilPaused("key").error())
        .contains("has changed", "call 'hold'", "call 'notify'");
    eventHandler = CallTest::placeHold;
    awaitResult(client.getAdmin().retryKey("item", "key"));

    assertEmits("key", "hold: answer 1");
    assertThat(services.getCallIds()).hasSize(1);
    assertThat(services.getRequests()).containsExactly("hold");
  }

  @Test
  void timeRandomNumbersAndIdsAreTheSameInEveryReplay() {
    List<String> draws = new ArrayList<>();
    eventHandler =
        (context, event) -> {
          draws.add(context.now() + " " + context.random().nextLong() + " " + context.newId());
          context.call("hold", PAYMENTS, event);
          context.call("hold", PAYMENTS, event);
        };
    startCluster();
    var outcome = submitEvent("key", "hold");
    waitUntil("the call is sent", () -> !services.getAttempts().isEmpty());

    failOver();

    awaitProcessed(List.of(outcome));
    assertThat(draws).hasSize(3).containsOnly(draws.getFirst());
    assertThat(services.getCallIds()).hasSize(2);
  }

  @Test
  void zombieDoesNotRepeatACallThatItsSuccessorHasSettled() {
    services.responder = _ -> RecordingServices.UNAVAILABLE;
    startCluster();
    SimulatedNode zombie = findLeader();
    var outcome = submitEvent("key", "hold");
    waitUntil("the call is in backoff", () -> services.getAttempts().size() == 2);
    runFor(Duration.ofMillis(20));

    // The zombie wakes with a due retry, and hears from no peer that it has been replaced.
    findFollowers()
        .forEach(peer -> cluster.getNetwork().blockLink(peer.getHost(), zombie.getHost()));
    zombie.pause();
    services.responder = RecordingServices::answerWithIndex;
    awaitProcessed(List.of(outcome));
    zombie.resume();
    runFor(Duration.ofSeconds(10));

    assertThat(services.getAttempts()).hasSize(3);
    assertEmits("key", "hold: answer 2");
  }

  @Test
  void ambiguousAnswersAreRetriedWithTheSameIdAndBytes() {
    List<Integer> statuses = List.of(409, 429, 500, 503);
    services.responder =
        attempt -> {
          if (attempt.index() < statuses.size()) {
            return AttemptResult.classifyHttpResponse(
                statuses.get(attempt.index()), new byte[0], 0);
          }
          return attempt.index() == statuses.size()
              ? null
              : RecordingServices.answerWithIndex(attempt);
        };
    startCluster();

    processEvent("key", "hold");

    assertEmits("key", "hold: answer 5");
    assertThat(services.getCallIds()).hasSize(1);
    assertThat(services.getRequests()).containsExactly("hold");
  }

  /** Report 11: a restored backlog floods the services. */
  @Test
  void backlogDrainsWithinTheLimitsOfAThrottledServiceWhilePaymentsContinue() {
    partitionCount = 3;
    textPolicy = ServicePolicy.DEFAULT.withMaxRatePerSecond(300);
    services.responder =
        attempt ->
            attempt.service().equals(TEXTS.name()) && attempt.index() % 10 == 0
                ? AttemptResult.classifyHttpResponse(429, new byte[0], 1_000)
                : RecordingServices.answerWithIndex(attempt);
    eventHandler = (context, _) -> context.timers().set("check-in", Duration.ofMinutes(1));
    timerHandler =
        (context, _) -> {
          context.call("text", TEXTS, context.key());
          context.emit(LOG, "texted");
        };
    startCluster();
    List<String> keys = createNames("key", 3_000);
    processEvents(keys, "arm");
    eventHandler = CallTest::placeHold;

    cluster.getNodes().forEach(SimulatedNode::losePower);
    cluster.getNodes().forEach(node -> node.setClockOffset(TimeUnit.HOURS.toNanos(1)));
    restartAllNodes(Duration.ofSeconds(1));
    waitUntil("the backlog drains", () -> consumer.getEmitCount() > 100);
    Instant startTime = getTrueTime();
    processEvent("payer", "hold");

    assertThat(Duration.between(startTime, getTrueTime())).isLessThan(Duration.ofMillis(100));
    assertEmitsOfEach(keys, "texted");
    assertThat(services.getCallIds()).hasSize(keys.size() + 1);
    assertThat(
            services.getAttempts().stream()
                .collect(
                    Collectors.groupingBy(
                        attempt -> attempt.nanos() / 1_000_000_000, Collectors.counting()))
                .values())
        .hasSizeGreaterThan(10)
        .allMatch(attemptCount -> attemptCount <= 310);
  }

  @Test
  void liveCallsAtTheRateLimitDoNotStarveThoseOfOverdueTimers() {
    // The timers have to fire while the live calls are waiting.
    setTimerGracePeriod(Duration.ofSeconds(1));
    partitionCount = 3;
    textPolicy = ServicePolicy.DEFAULT.withMaxRatePerSecond(100);
    eventHandler = (context, _) -> context.timers().set("check-in", Duration.ofSeconds(5));
    timerHandler = (context, _) -> context.call("text", TEXTS, "overdue");
    startCluster();
    processEvents(createNames("overdue", 100), "arm");
    eventHandler = (context, event) -> context.callAsync("text", TEXTS, event);

    restartAllNodes(Duration.ofMinutes(1));
    processEvents(createNames("live", 1_000), "live");
    waitUntil("700 of the 1,100 calls are sent", () -> services.getAttempts().size() >= 700);

    assertThat(services.getAttempts())
        .filteredOn(attempt -> attempt.request().equals("overdue"))
        .hasSize(100);
  }

  @Test
  void callsThatAlwaysFailDoNotHoldBackTheCallsOfOtherKeys() {
    services.responder =
        attempt ->
            attempt.request().equals("poison")
                ? RecordingServices.UNAVAILABLE
                : RecordingServices.answerWithIndex(attempt);
    startCluster();
    createNames("key", 300)
        .forEach(
            key -> {
              var _ = submitEvent(key, "poison");
            });
    runFor(Duration.ofMinutes(1));
    Instant startTime = getTrueTime();

    processEvent("other", "hold");

    assertThat(Duration.between(startTime, getTrueTime())).isLessThan(Duration.ofMillis(200));
  }

  @Test
  void endlessIdempotencyWindowAndBackoffDoNotOverflow() {
    Duration forever = ChronoUnit.FOREVER.getDuration();
    paymentPolicy = ServicePolicy.DEFAULT.withIdempotencyWindow(forever);
    failurePolicy = new FailurePolicy(2, forever, FailurePolicy.Action.DEAD_LETTER);
    eventHandler =
        (context, event) -> {
          String response = context.call("hold", PAYMENTS, event);
          context.abandonCall("hold");
          throw new IllegalStateException(response);
        };
    startCluster();

    assertThat(processEvent("key", "hold").error()).contains("answer 0");
  }

  /** No node can prove that the first attempt came later than the lower bound of the time. */
  @Test
  void laterCallOfAnInvocationHasItsOwnWindow() {
    eventHandler =
        (context, _) -> {
          context.call("hold", PAYMENTS, "hold");
          context.call("capture", PAYMENTS, "capture");
        };
    services.responder = _ -> RecordingServices.UNAVAILABLE;
    startClusterWithShortWindow();
    var _ = submitEvent("key", "event");
    runFor(SHORT_WINDOW.dividedBy(4));
    Instant holdTime = getTrueTime();

    services.responder =
        attempt ->
            attempt.request().equals("hold")
                ? RecordingServices.answerWithIndex(attempt)
                : RecordingServices.UNAVAILABLE;

    assertThat(waitUntilPaused("key").error()).contains("'capture'", "reached its deadline");
    assertThat(Duration.between(holdTime, getTrueTime()))
        .isGreaterThanOrEqualTo(SHORT_WINDOW.multipliedBy(9).dividedBy(10));
  }

  @Test
  void windowStartsAtTheLowerBoundOfDisagreeingClocks() {
    Duration lag = Duration.ofSeconds(4);
    services.responder = _ -> RecordingServices.UNAVAILABLE;
    startClusterWithShortWindow();
    List<SimulatedNode> followers = findFollowers();
    cluster.getNodes().forEach(SimulatedNode::losePower);
    followers.getFirst().setClockOffset(-lag.toNanos());
    cluster.getNodes().stream()
        .filter(node -> !node.equals(followers.getLast()))
        .forEach(SimulatedNode::start);
    runFor(SHORT_WINDOW);
    Instant submitTime = getTrueTime();
    var _ = submitEvent("key", "hold");
    waitUntil("the call is sent", () -> !services.getAttempts().isEmpty());

    followers.getFirst().setClockOffset(0);

    assertThat(waitUntilPaused("key").error()).contains("reached its deadline");
    Duration sendingTime = SHORT_WINDOW.multipliedBy(9).dividedBy(10);
    assertThat(Duration.between(submitTime, getTrueTime()))
        .isGreaterThanOrEqualTo(sendingTime.minus(lag))
        .isLessThan(sendingTime);
    assertThat(services.getCallIds()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {-60, 60})
  void unattemptedCallIsSentOnceTheClockBoundsConverge(int clockOffsetSeconds) {
    submitCallWithWrongClockAndReplicaDown(clockOffsetSeconds);

    assertEmits("key", "hold: answer 0");
  }

  @ParameterizedTest
  @ValueSource(ints = {-60, 60})
  void renewedDeadlineLimitsTheAttemptsOfTheNextLeader(int clockOffsetSeconds) {
    services.responder = _ -> RecordingServices.UNAVAILABLE;
    submitCallWithWrongClockAndReplicaDown(clockOffsetSeconds);
    waitUntil("the call is sent", () -> !services.getAttempts().isEmpty());

    failOver();

    assertThat(waitUntilPaused("key").error()).contains("reached its deadline");
    var attempts = services.getAttempts();
    assertThat(Duration.ofNanos(attempts.getLast().nanos() - attempts.getFirst().nanos()))
        .isBetween(Duration.ofSeconds(1), SHORT_WINDOW);
  }

  @Test
  void inheritedCallExpiresWithoutARenewal() {
    services.responder = _ -> null;
    startClusterWithShortWindow();
    var _ = submitEvent("key", "hold");
    waitUntil("the call is sent", () -> !services.getAttempts().isEmpty());

    restartAllNodes(SHORT_WINDOW);

    assertThat(waitUntilPaused("key").error()).contains("no attempt was made by this leader");
    assertThat(services.getAttempts()).hasSize(1);
  }

  private void startClusterWithShortWindow() {
    paymentPolicy =
        ServicePolicy.DEFAULT
            .withTimeout(Duration.ofSeconds(1))
            .withIdempotencyWindow(SHORT_WINDOW);
    startCluster();
  }

  /** Restarts the replica once the call has had no attempt for {@link #SHORT_WINDOW}. */
  private void submitCallWithWrongClockAndReplicaDown(int clockOffsetSeconds) {
    startClusterWithShortWindow();
    SimulatedNode follower = findFollowers().getFirst();
    SimulatedNode leader = findLeader();
    // Without a restart, the follower's last sample would outvote the wrong clock.
    cluster.getNodes().forEach(SimulatedNode::losePower);
    leader.setClockOffset(TimeUnit.SECONDS.toNanos(clockOffsetSeconds));
    cluster.getNodes().stream()
        .filter(node -> !node.equals(follower))
        .forEach(SimulatedNode::start);
    runFor(SHORT_WINDOW.multipliedBy(2));
    var _ = submitEvent("key", "hold");
    runFor(SHORT_WINDOW);
    assertThat(services.getAttempts()).isEmpty();
    follower.start();
  }

  private void crashDuringHold(BiConsumer<Context, String> newHandler) {
    startCluster();
    var _ = submitEvent("key", "hold");
    waitUntil("the call is sent", () -> !services.getAttempts().isEmpty());
    eventHandler = newHandler;
    failOver();
  }

  private static void placeHold(Context context, String event) {
    context.emit(LOG, event + ": " + context.call("hold", PAYMENTS, event));
  }
}
